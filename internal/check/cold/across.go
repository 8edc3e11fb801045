package cold

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/identity/auth"
)

// The searches' pages are of the page's size, and of the usual one.
const shortPage, usualPage = 20, 100

// findWords needs the index of words to be whole.
func (r *run) findWords(ctx context.Context) error {
	for _, s := range []struct {
		what  string
		query func(number int) (q client.SearchQuery, matches int)
	}{
		{"a rare word", func(n int) (client.SearchQuery, int) { return client.SearchQuery{Words: fmt.Sprint("no ", n)}, 1 }},
		{"20 of a common word", func(n int) (client.SearchQuery, int) {
			return client.SearchQuery{Words: "no rent", After: min(paperOf(n).name, "w"), Limit: shortPage}, shortPage
		}},
		{"100 of a common word", func(n int) (client.SearchQuery, int) {
			return client.SearchQuery{Words: "no rent", After: min(paperOf(n).name, "w")}, usualPage
		}},
		{"20 of a phrase", func(n int) (client.SearchQuery, int) { // About a tenth of the documents with its words have it.
			return client.SearchQuery{Words: `"written consent"`, After: min(paperOf(n).name, "w"), Limit: shortPage}, shortPage
		}},
		{"20 in a matter", func(n int) (client.SearchQuery, int) {
			return client.SearchQuery{Words: "no", Matter: paperOf(n).matter, Limit: shortPage}, shortPage
		}},
		{"a word that none has", func(int) (client.SearchQuery, int) { return client.SearchQuery{Words: "rent quay"}, 0 }},
	} {
		reader, err := r.clientAt(r.Nodes[0], r.Credential("reader", auth.Reader)) // One that has written asks for fresh answers.
		if err != nil {
			return err
		}
		err = r.timed("text: "+s.what, func() error {
			q, matches := s.query(r.anyNumber())
			hits, err := reader.SearchDocuments(ctx, q)
			if err == nil && (hits.Partial || len(hits.Matches) != matches) {
				err = fmt.Errorf("%+v has %d matches, and partial is %t", q, len(hits.Matches), hits.Partial)
			}
			for _, hit := range hits.Matches {
				var number int
				fmt.Sscan(hit.Doc[strings.LastIndex(hit.Doc, "-")+1:], &number)
				if text := strings.ToLower(textOf(number)); hit.To > len(text) || !strings.Contains(q.Words, text[hit.From:hit.To]) {
					err = fmt.Errorf("%+v finds %+v", q, hit)
				}
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

const lawyers, mattersPerLawyer = 200, 20

// week has comments and suggestions made all over the firm, and then asks what needs each lawyer, and what a cursor from before has missed.
func (r *run) week(ctx context.Context) error {
	before, err := r.admin.Events(ctx, client.EventOptions{})
	if err != nil {
		return err
	}
	stamp, changed := time.Now().Unix(), rand.Perm(r.Documents)[:min(r.Missed, r.Documents)]
	lawyerOf := func(i int) string { return fmt.Sprint("lawyer-", stamp, "-", i%lawyers) }
	matters := min(lawyers*mattersPerLawyer, r.Documents/perMatter)
	err = inParallel(ctx, matters, 64, func(ctx context.Context, m int) error {
		_, err := r.admin.SetMatter(ctx, matterOf(m), client.MatterSettings{Title: "A matter", Team: []client.TeamMember{{Name: lawyerOf(m), Role: "editor"}}})
		return err
	})
	if err != nil {
		return err
	}
	err = inParallel(ctx, len(changed), 300, func(ctx context.Context, i int) error {
		doc := paperOf(changed[i]).name
		read, err := r.admin.Read(ctx, doc, client.ReadOptions{})
		if err == nil && i%2 == 0 {
			_, err = r.admin.Comment(ctx, doc, client.NewComment{Base: read.Version, To: 3, Text: "Look.", Mentions: []string{lawyerOf(i / 2)}})
		} else if err == nil {
			_, err = r.admin.Edit(ctx, doc, client.Edit{Base: read.Version, Mode: "suggest", Patches: []client.Patch{{Insert: "Draft "}}})
		}
		return err
	})
	needed := map[string][]string{}
	for i, number := range changed {
		if i%2 == 0 {
			needed[lawyerOf(i/2)] = append(needed[lawyerOf(i/2)], paperOf(number).name)
		} else if m := number / perMatter; m < matters {
			needed[lawyerOf(m)] = append(needed[lawyerOf(m)], paperOf(number).name)
		}
	}
	if err = errors.Join(err, r.awaitWords(ctx), r.Nodes.Stop(), r.startAll(ctx), r.catchUp(ctx, before.Next, len(changed)), r.awaitWords(ctx)); err != nil {
		return err
	}
	asked := 0
	return r.timed("needs me", func() error {
		asked++
		c, err := r.clientAt(r.Nodes[0], r.Credential(lawyerOf(asked), auth.Editor))
		if err != nil {
			return err
		}
		page, err := c.NeedsMe(ctx, client.NeedsQuery{})
		for _, doc := range needed[lawyerOf(asked)] {
			isListed := slices.ContainsFunc(page.Docs, func(d client.Summary) bool { return d.Name == doc })
			if err == nil && !isListed && (page.Next == "" || doc < page.Next) {
				err = fmt.Errorf("%s is not listed, and partial is %t", doc, page.Partial)
			}
		}
		return err
	})
}

func (r *run) catchUp(ctx context.Context, cursor string, docs int) (err error) {
	told, events, began := map[string]bool{}, 0, time.Now()
	for page := (client.EventPage{Next: cursor, More: true}); page.More && err == nil; {
		page, err = r.admin.Events(ctx, client.EventOptions{After: page.Next, Limit: 1000})
		for _, e := range page.Events {
			told[e.Doc], events = true, events+1
		}
	}
	r.print("an old cursor", "%d events, at %.0f a second", events, float64(events)/time.Since(began).Seconds())
	if err == nil && len(told) != docs {
		err = fmt.Errorf("a cursor leads to %d of %d documents", len(told), docs)
	}
	return err
}
