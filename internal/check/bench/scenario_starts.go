package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
)

func starts() *Scenario {
	s := newScenario("starts", "After 3,600,000 edits one site restarts, then all do, then one starts blank: time, memory and disk")
	edits := s.Flags.Int("edits", 3_600_000, "the edits to make first")
	ids := s.Flags.String("ids", "counted", "counted; new-writers, which has a new writer every five edits; or uuid")
	documents := s.Flags.Int("documents", 1, "spread the text and the edits evenly over this many")
	bases := s.Flags.Duration("oldest-base", oldestBase, "how long ago an agent may have read the text that it edits, at most a minute")
	rounds := s.Flags.Int("rounds", 1, "how often to do the restarts")
	s.play = func(ctx context.Context, r *run) (err error) {
		if r.ids, err = r.newIDForm(*ids); err != nil {
			return err
		}
		r.oldestBase = min(max(*bases, time.Millisecond), oldestBase)
		idle := r.largestMemory(ctx, r.sites)
		c := r.peakCast()
		c.active = max(1, *documents)
		c.sizes, c.even = slices.Repeat([]int{c.sizes[0] / c.active}, c.active), true
		if err := r.open(ctx, c); err != nil {
			return err
		}
		oldest, err := r.firstAcknowledgements(ctx, r.sites[0])
		if err != nil {
			return err
		}
		if err := r.age(ctx, *edits); err != nil {
			return err
		}
		if err := r.settleAfterAgeing(ctx, idle); err != nil {
			return err
		}
		return r.playStarts(ctx, *rounds, oldest)
	}
	return s
}

// settleAfterAgeing goes on at Peak for a while, and then notes what the edits have cost in memory and on disk.
func (r *run) settleAfterAgeing(ctx context.Context, idle reading) error {
	settled, err := r.hold(ctx, "after the ageing", r.steady(peakRate), r.lasting(10*time.Second))
	if err != nil {
		return err
	}
	r.show(settled)
	aged := r.largestMemory(ctx, r.sites)
	r.figure("resident_above_idle_mb", megabytes(aged.resident-idle.resident))
	r.figure("ageing_peak_mb", megabytes(aged.peak))
	if r.lab == nil {
		return nil
	}
	disk, err := diskBytes(r.lab.Site(lab.Varnholm))
	r.figure("disk_bytes_per_edit", round(float64(disk)/float64(r.sent())))
	return err
}

// A start is one way of bringing nodes back.
type start struct {
	name  string
	sites []*site
	stop  func(lab.Group) error
}

// playStarts reports the slowest and the largest of each kind of start. The site that is furthest from the others is the one to restart alone.
func (r *run) playStarts(ctx context.Context, rounds int, oldest []client.Edit) error {
	kill := func(g lab.Group) error { g.Kill(); return nil }
	for _, s := range []start{{"restart_one", r.sites[2:], kill}, {"restart_all", r.sites, kill}, {"blank", r.sites[2:], lab.Group.Wipe}} {
		var slowestToServe, slowest time.Duration
		var largest int64
		for range rounds {
			serving, took, peak, err := r.playStart(ctx, s, oldest)
			if err != nil {
				return fmt.Errorf("%s: %w", s.name, err)
			}
			slowestToServe, slowest, largest = max(slowestToServe, serving), max(slowest, took), max(largest, peak)
		}
		r.figure(s.name+"_serving_ms", millis(slowestToServe))
		r.figure(s.name+"_ms", millis(slowest))
		r.figure(s.name+"_peak_mb", megabytes(largest))
	}
	took, err := r.awaitFullCopy(ctx, r.sites[2])
	r.figure("full_copy_after_ms", millis(took))
	return err
}

// playStart returns how long it took, under load, until each of the sites had acknowledged a new edit in every document;
// how long until its own copies were current too; and the most memory that any of their nodes has had since it started.
func (r *run) playStart(ctx context.Context, s start, oldest []client.Edit) (serving, took time.Duration, peak int64, err error) {
	began, err := r.causeStart(ctx, s)
	if err != nil {
		return 0, 0, 0, err
	}
	err = each(ctx, len(s.sites), func(ctx context.Context, i int) error {
		_, err := r.firstAcknowledgements(ctx, s.sites[i])
		return err
	})
	if serving = r.now() - began; err == nil {
		err = each(ctx, len(s.sites), func(ctx context.Context, i int) error { return r.awaitOwnCopies(ctx, s.sites[i]) })
	}
	if err != nil {
		return 0, 0, 0, err
	}
	took = r.now() - began
	if r.lab == nil {
		r.figure(s.name+"_unix", Number(time.Now().UnixMilli())/1000)
	}
	for _, site := range s.sites {
		r.checkRemembered(ctx, site, oldest)
	}
	after, err := r.hold(ctx, fmt.Sprintf("after %s, which took %v ms", s.name, millis(took)), r.steady(peakRate), r.lasting(10*time.Second))
	r.show(after)
	return serving, took, r.largestMemory(ctx, s.sites).peak, err
}

// causeStart returns when the nodes were started. In a cluster that is not our own,
// someone else must stop and start them, and the start shows as the first site's first sign of life.
func (r *run) causeStart(ctx context.Context, s start) (began time.Duration, err error) {
	if r.lab == nil {
		r.stage("waiting for " + s.name + " from outside")
		for began = never; began == never && err == nil; {
			began, err = outage{run: r, site: s.sites[0]}.signOfLife(ctx)
			err = cmp.Or(err, sleep(ctx, 10*time.Millisecond))
		}
		return began, err
	}
	var nodes lab.Group
	for _, site := range s.sites {
		nodes = append(nodes, r.lab.Site(site.name)...)
	}
	r.stage(s.name)
	if err := s.stop(nodes); err != nil {
		return 0, err
	}
	began = r.now()
	return began, nodes.Start()
}

// firstAcknowledgements has one site acknowledge a new edit in each document, and returns those edits.
func (r *run) firstAcknowledgements(ctx context.Context, s *site) ([]client.Edit, error) {
	edits := make([]client.Edit, len(r.docs))
	err := each(ctx, len(r.docs), func(ctx context.Context, i int) error {
		base := r.docs[i].source(s, r.now()).newest.Load()
		at, _ := editable(base, 0)
		edits[i] = client.Edit{
			ID:   fmt.Sprintf("%s%s-first-at-%s-%d", r.prefix, r.id, s.name, r.now()),
			Base: base.version, Patches: []client.Patch{{At: at, Insert: " "}},
		}
		_, err := r.insist(ctx, r.docs[i], s, edits[i])
		return err
	})
	return edits, err
}

func (r *run) awaitOwnCopies(ctx context.Context, s *site) error {
	ctx, cancel := context.WithTimeout(ctx, giveUp)
	defer cancel()
	return each(ctx, len(r.docs), func(ctx context.Context, i int) error {
		url := r.docs[i].sender(s).url + "/v1/docs/" + r.docs[i].name + "?local=true&to=0"
		return until(ctx, 20*time.Millisecond, func() error { return r.getJSON(ctx, url, new(client.Document)) })
	})
}

// checkRemembered sends the run's oldest edits again.
func (r *run) checkRemembered(ctx context.Context, s *site, oldest []client.Edit) {
	each(ctx, len(oldest), func(ctx context.Context, i int) error {
		ack, err := r.insist(ctx, r.docs[i], s, oldest[i])
		if err != nil || !ack.Duplicate {
			r.fail("old ID forgotten", "%s at %s: %+v, %v", oldest[i].ID, s.name, ack, err)
		}
		return nil
	})
}

// insist sends an edit to one site until it is acknowledged. A client's own retries would back off, and so blur the time.
func (r *run) insist(ctx context.Context, doc *document, s *site, edit client.Edit) (ack client.Ack, err error) {
	ctx, cancel := context.WithTimeout(ctx, giveUp)
	defer cancel()
	body, err := json.Marshal(edit)
	if err != nil {
		return ack, err
	}
	err = until(ctx, 20*time.Millisecond, func() error {
		answer, err := r.request(ctx, http.MethodPost, doc.sender(s).url+"/v1/docs/"+doc.name+"/edits", string(body))
		return cmp.Or(err, json.Unmarshal(answer, &ack))
	})
	return ack, err
}

// awaitFullCopy waits until a site says that it has every text, all history and the whole ledger.
func (r *run) awaitFullCopy(ctx context.Context, s *site) (took time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Minute)
	defer cancel()
	r.stage("waiting until " + s.name + " is a full copy")
	began := r.now()
	err = until(ctx, 200*time.Millisecond, func() error {
		var status struct{ Ready, Backfilled bool }
		if err := r.getJSON(ctx, s.senders[0].url+"/v1/cluster", &status); err != nil {
			return err
		}
		if !status.Ready || !status.Backfilled {
			return fmt.Errorf("%s is not a full copy yet", s.name)
		}
		return nil
	})
	return r.now() - began, err
}

// largestMemory is the most memory that any node of the sites has, and has had.
func (r *run) largestMemory(ctx context.Context, sites []*site) (largest reading) {
	for _, s := range sites {
		for _, l := range s.senders {
			node := r.readNode(ctx, l)
			largest.resident, largest.peak = max(largest.resident, node.resident), max(largest.peak, node.peak)
		}
	}
	return largest
}

func diskBytes(nodes lab.Group) (total int64, err error) {
	for _, n := range nodes {
		bytes, err := n.DiskBytes()
		if err != nil {
			return 0, err
		}
		total += bytes
	}
	return total, nil
}
