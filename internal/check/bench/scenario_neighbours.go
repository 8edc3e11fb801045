package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/prose"
)

const crowdSize = 5_000

// A neighbour uses the Peak document from one site in a way that could hurt the others. Its act is repeated.
type neighbour struct {
	name  string
	pause time.Duration
	act   func(ctx context.Context, m *mirror) error
}

var allNeighbours = []neighbour{
	{"watchers", 0, crowd},
	{"paste", 3 * time.Second, paste},
	{"replace-all", time.Second, replaceAll},
	{"one-sentence", time.Second, oneSentence},
	{"full-reads", 0, fullReads},
}

func neighbours() *Scenario {
	s := newScenario("neighbours", "Peak beside 5,000 watchers, a 16 MiB paste, replace-all, 400 agents in one sentence, and full reads")
	only := s.Flags.StringSlice("only", nil, "some of watchers, paste, replace-all, one-sentence, full-reads")
	s.play = func(ctx context.Context, r *run) error {
		chosen := slices.DeleteFunc(slices.Clone(allNeighbours), func(n neighbour) bool { return *only != nil && !slices.Contains(*only, n.name) })
		if len(chosen) < len(*only) {
			return fmt.Errorf("one of %q is not a neighbour", *only)
		}
		c, p := r.peakCast(), r.steady(peakRate)
		if slices.ContainsFunc(chosen, func(n neighbour) bool { return n.name == "watchers" }) {
			c.moreWatchers = crowdSize
		}
		if err := r.prepare(ctx, c, p); err != nil {
			return err
		}
		alone, err := r.hold(ctx, "alone", p, r.lasting(10*time.Second))
		alone.to -= inTheAir // The first neighbour catches those.
		r.show(alone)
		for _, n := range chosen {
			if err == nil {
				err = r.beside(ctx, n, alone)
			}
		}
		return err
	}
	return s
}

func (r *run) beside(ctx context.Context, n neighbour, alone window) error {
	w, err := r.during(ctx, "beside "+n.name, func() error {
		for end := r.now() + r.lasting(10*time.Second); r.now() < end; {
			act, cancel := context.WithTimeout(ctx, time.Minute)
			err := n.act(act, r.docs[0].mirrors[r.homes[0].index])
			cancel()
			if err = errors.Join(err, sleep(ctx, n.pause)); err != nil {
				return fmt.Errorf("%s: %w", n.name, err)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	err = sleep(ctx, 3*settleTime)
	r.show(w)
	r.figure(strings.ReplaceAll(n.name, "-", "_")+"_adds_ms", round(float64(r.measure(w).ackP99()-r.measure(alone).ackP99())))
	return err
}

func crowd(ctx context.Context, m *mirror) error {
	watching, stop := context.WithCancel(ctx)
	defer stop()
	m.run.addWatchers(watching, m.site, crowdSize, fromNewest)
	return sleep(ctx, min(50*time.Second, m.run.lasting(10*time.Second)))
}

// paste puts as much as one request may hold after the last clause, and takes it away again.
func paste(ctx context.Context, m *mirror) error {
	const size = 16<<20 - 1024
	base := m.newest.Load()
	text := string(prose.New(uint64(base.at)).AppendWords(make([]byte, 0, size+64), size))
	ack, err := m.site.client.Edit(ctx, m.doc.name, client.Edit{Base: base.version, Patches: []client.Patch{{At: base.length, Insert: text}}})
	if err != nil {
		return err
	}
	doc, err := m.site.client.Read(ctx, m.doc.name, client.ReadOptions{At: ack.Version, Range: &client.Range{}})
	if err == nil {
		_, err = m.site.client.Edit(ctx, m.doc.name, client.Edit{Base: doc.Version, Patches: []client.Patch{{At: doc.Length - size, Delete: size}}})
	}
	return err
}

func replaceAll(ctx context.Context, m *mirror) error {
	const places = 500
	base := m.newest.Load()
	edit := client.Edit{Base: base.version, Tokens: 180}
	for clause := 0; clause < len(base.clauses); clause += max(1, len(base.clauses)/places) {
		from, room := editable(base, clause)
		edit.Patches = append(edit.Patches, client.Patch{At: from + room/2, Delete: min(9, room/2), Insert: "Purchaser"})
	}
	_, err := m.site.client.Edit(ctx, m.doc.name, edit)
	return err
}

// oneSentence has 400 agents, at all our sites, rewrite the same words from the same version at once.
func oneSentence(ctx context.Context, m *mirror) error {
	r := m.run
	base := m.since(r.now() - time.Second)
	from, room := editable(base, 0)
	words := prose.New(uint64(base.at))
	errs := make([]error, 400)
	var all sync.WaitGroup
	for i := range errs {
		edit := client.Edit{Base: base.version, Tokens: 180,
			Patches: []client.Patch{{At: from, Delete: min(room, 30), Insert: string(words.AppendWords(nil, 30))}}}
		all.Go(func() { _, errs[i] = r.homes[i%len(r.homes)].client.Edit(ctx, m.doc.name, edit) })
	}
	all.Wait()
	return cmp.Or(errs...)
}

// fullReads has four clients read the whole text, back to back, for a second.
func fullReads(ctx context.Context, m *mirror) error {
	end := m.run.now() + time.Second
	return each(ctx, 4, func(context.Context, int) error {
		c, err := m.doc.sender(m.site).dial()
		if err != nil {
			return err
		}
		defer c.Close()
		for m.run.now() < end {
			h, answer, err := c.exchange("", "GET /v1/docs/"+m.doc.name, nil)
			if err != nil {
				return err
			}
			if h.status == http.StatusServiceUnavailable {
				m.run.retries.count("a full read was shed")
			} else if h.status != http.StatusOK {
				return fmt.Errorf("answered %d: %s", h.status, answer)
			}
		}
		return nil
	})
}
