package latest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// In this model requests overlap, and any may be given up at any step. A record is confirmed once two sites have it,
// and a site that takes a request first fetches what one other site has.

type request struct {
	origin       int
	first        record
	began, ended int // steps; ended is 0 while it is under way
	isAnswered   bool
	records      []record
	// saw has the requests that bound at its origin as it began, and passed those that had given way there.
	saw, passed []int
}

type world struct {
	random   *rand.Rand
	sites    [3]*site
	requests []*request
	records  []record
	// oneRecord is the flaw that a request's first record is final.
	oneRecord bool
}

func (w *world) other(than int) *site { return w.sites[(than+1+w.random.IntN(2))%3] }

func (w *world) add(to *site, q *request, r record) {
	w.records, q.records = append(w.records, r), append(q.records, r)
	to.take(r, "")
}

// fetch goes through the records in the order of their making, so that a seed always gives the same walk.
func (w *world) fetch(to, from *site) {
	for _, r := range w.records {
		if _, has := from.has[r.ID]; has {
			to.take(r, "")
		}
	}
}

func (w *world) begin(step int) {
	q := &request{origin: w.random.IntN(3), began: step}
	origin, approver := w.sites[q.origin], w.other(q.origin)
	w.fetch(origin, approver)
	w.fetch(approver, origin)
	replaces, depth := origin.values.Changes().Next()
	q.first = record{Value[int]{Change{ID: w.random.Uint64(), Tag: w.random.Uint64(), Depth: depth, Tentative: !w.oneRecord}, len(w.requests)}, replaces}
	for i, v := range origin.values {
		if i < len(origin.values.Binding()) {
			q.saw = append(q.saw, v.Is)
		} else {
			q.passed = append(q.passed, v.Is)
		}
	}
	w.requests = append(w.requests, q)
	w.add(approver, q, q.first)
}

// advance confirms a request's last record, and then adds its second or answers it.
func (w *world) advance(q *request, step int) {
	origin, last := w.sites[q.origin], q.records[len(q.records)-1]
	origin.take(last, "")
	w.other(q.origin).take(last, "")
	if last.Tentative {
		last.ID, last.Tentative = w.random.Uint64(), false
		w.add(origin, q, last)
	} else {
		q.ended, q.isAnswered = step, true
	}
}

func walkWithFailures(seed uint64, oneRecord bool) error {
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), oneRecord: oneRecord}
	for i := range w.sites {
		w.sites[i] = &site{has: map[uint64]record{}, replaced: Replaced{}}
	}
	for step := 1; step < 20; step++ {
		open := slices.DeleteFunc(slices.Clone(w.requests), func(q *request) bool { return q.ended != 0 })
		switch choice := w.random.IntN(6); {
		case len(open) == 0 || choice == 0:
			w.begin(step)
		case choice == 1:
			open[w.random.IntN(len(open))].ended = step
		default:
			w.advance(open[w.random.IntN(len(open))], step)
		}
	}
	for _, s := range w.sites {
		for _, i := range w.random.Perm(len(w.records)) {
			s.take(w.records[i], "")
		}
		if !slices.Equal(s.values, w.sites[0].values) {
			return fmt.Errorf("sites with the same records have %v and %v", s.values, w.sites[0].values)
		}
	}
	return w.judge(w.sites[0].values.Binding())
}

func (w *world) judge(binding Values[int]) error {
	if len(binding) == 0 {
		return fmt.Errorf("nothing binds")
	}
	for number, q := range w.requests {
		binds := slices.ContainsFunc(binding, func(v Value[int]) bool { return v.Is == number })
		isFollowed := func(later *request) bool {
			// The later request cannot tell a second record that is stranded from one that is about to be answered.
			isStranded := !q.isAnswered && len(q.records) == 2 && slices.Contains(later.passed, number)
			return later.isAnswered && q.ended != 0 && later.began > q.ended && !isStranded
		}
		wasSeen := func(other *request) bool { return slices.Contains(other.saw, number) }
		switch {
		case binds && slices.ContainsFunc(w.requests, isFollowed):
			return fmt.Errorf("request %d binds, though a later one was answered", number)
		case !binds && q.isAnswered && !slices.ContainsFunc(w.requests, wasSeen):
			return fmt.Errorf("request %d was answered and does not bind, though no change was made in view of it", number)
		}
	}
	return nil
}

func TestNoRequestBindsOnceALaterOneIsAnswered(t *testing.T) {
	var withOneRecord error
	for seed := range uint64(20_000) {
		if err := walkWithFailures(seed, false); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if withOneRecord == nil {
			withOneRecord = walkWithFailures(seed, true)
		}
	}
	if withOneRecord == nil {
		t.Error("nothing goes wrong if a request's first record is final")
	}
}
