package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
)

func history() *Scenario {
	s := newScenario("history", "After 3,600,000 edits, and beside Peak: pages of one clause's history and of one author's, old versions, and a refilled site's first pages")
	edits := s.Flags.Int("edits", 3_600_000, "the edits to make first")
	pages := s.Flags.Int("pages", 100, "how many pages of each kind to time")
	s.play = func(ctx context.Context, r *run) error {
		idle := r.largestMemory(ctx, r.sites)
		if err := r.open(ctx, r.peakCast()); err != nil {
			return err
		}
		if err := r.age(ctx, *edits); err != nil {
			return err
		}
		if err := r.settleAfterAgeing(ctx, idle); err != nil {
			return err
		}
		w, err := r.during(ctx, "beside the queries", func() error { return r.queryHistory(ctx, *pages) })
		if r.show(w); err != nil || r.lab == nil {
			return err
		}
		return r.queryAfterRefill(ctx)
	}
	return s
}

const clauseLength = 300

// queryAfterRefill wipes a site, and times its first pages from when it serves the text again.
func (r *run) queryAfterRefill(ctx context.Context) error {
	o, err := r.newOutage("wipe", lab.Northmoor)
	if err == nil {
		_, err = o.begin(ctx)
	}
	if err == nil {
		_, err = o.comeBack(ctx)
	}
	timePage := func(name string, filter client.HistoryFilter, part *client.Range) {
		if began := time.Now(); err == nil {
			for _, err = range o.site.client.History(ctx, r.docs[0].name, filter, client.ReadOptions{Range: part}) {
				break
			}
			r.figure(name, millis(time.Since(began)))
		}
	}
	timePage("refilled_author_page_ms", client.HistoryFilter{Author: r.hired[0].name}, nil)
	timePage("refilled_clause_page_ms", client.HistoryFilter{}, &client.Range{To: clauseLength})
	if err == nil {
		_, err = r.awaitFullCopy(ctx, o.site)
	}
	timePage("replaying_clause_page_ms", client.HistoryFilter{}, &client.Range{To: clauseLength})
	return err
}

// queryHistory asks at each site in turn. Most clauses are seldom edited, so the search for their page goes through the whole history.
func (r *run) queryHistory(ctx context.Context, pages int) error {
	doc := r.docs[0].name
	now, err := r.sites[0].client.Read(ctx, doc, client.ReadOptions{Range: &client.Range{}})
	if err != nil {
		return err
	}
	var versions []string // of each page's last entry
	firstPage := func(c *client.Client, filter client.HistoryFilter, part *client.Range) error {
		for page, err := range c.History(ctx, doc, filter, client.ReadOptions{Range: part}) {
			if n := len(page.Items); n > 0 && part != nil {
				versions = append(versions, page.Items[n/2].Version)
			}
			return err
		}
		return nil
	}
	kinds := []struct {
		name  string
		count int
		ask   func(*client.Client) error
	}{
		{"first_page", len(r.sites), func(c *client.Client) error { return firstPage(c, client.HistoryFilter{}, nil) }},
		{"clause_page", pages, func(c *client.Client) error {
			from := rand.IntN(now.Length - clauseLength)
			return firstPage(c, client.HistoryFilter{}, &client.Range{From: from, To: from + clauseLength})
		}},
		{"author_page", pages, func(c *client.Client) error {
			return firstPage(c, client.HistoryFilter{Author: r.hired[rand.IntN(len(r.hired))].name}, nil)
		}},
		{"old_version", pages/10 + 1, func(c *client.Client) error {
			_, err := c.ReadVersion(ctx, doc, versions[rand.IntN(len(versions))])
			return err
		}},
	}
	for _, kind := range kinds {
		var waits []time.Duration
		for i := range kind.count {
			began := time.Now()
			if err := kind.ask(r.sites[i%len(r.sites)].client); err != nil {
				return fmt.Errorf("%s: %w", kind.name, err)
			}
			waits = append(waits, time.Since(began))
		}
		slices.Sort(waits)
		r.figure(kind.name+"_p50_ms", millis(waits[len(waits)/2]))
		r.figure(kind.name+"_max_ms", millis(waits[len(waits)-1]))
	}
	return nil
}
