package footprints

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// world is three sites and their logs. A step makes a new one, and leaves the old as it was.
type world struct {
	sites     [mesh.Sites]*site
	logs      [mesh.Sites][]entry
	oracle    oracle
	held      []mesh.Vector // the versions that some site has held, from the watermark on
	watermark mesh.Vector
	story     []string
}

func newWorld(rules Rules, length int) world {
	w := world{oracle: oracle{length: length}, held: []mesh.Vector{{}}}
	for s := range w.sites {
		w.sites[s] = newSite(rules, length)
	}
	return w
}

func (w world) told(format string, args ...any) world {
	w.story = append(slices.Clip(w.story), fmt.Sprintf(format, args...))
	return w
}

func (w world) log(s mesh.Site, r *request) world {
	at := w.sites[s]
	e := entry{r, dot{s, at.version[s] + 1}, at.version}
	w.logs[s], w.oracle = append(slices.Clip(w.logs[s]), e), w.oracle.with(e)
	return w.apply(s, e).told("%d logs %+v", s, *r)
}

func (w world) apply(s mesh.Site, e entry) world {
	w.sites[s] = w.sites[s].clone()
	w.sites[s].apply(e)
	if v := w.sites[s].version; v.Includes(w.watermark) && !slices.Contains(w.held, v) {
		w.held = append(slices.Clip(w.held), v)
	}
	return w
}

// deliver reports whether the next entry of one site was ready for another.
func (w world) deliver(from, to mesh.Site) (world, bool) {
	has := w.sites[to].version
	if has[from] == uint64(len(w.logs[from])) || !has.Includes(w.logs[from][has[from]].seen) {
		return w, false
	}
	return w.apply(to, w.logs[from][has[from]]).told("%d hears from %d", to, from), true
}

// purge has a site purge as far as the entries that it still lacks allow.
func (w world) purge(s mesh.Site) world {
	own := w.sites[s].clone()
	safe := w.watermark.Meet(own.version)
	for from, log := range w.logs {
		for _, e := range log[own.version[from]:] {
			safe = safe.Meet(e.base)
		}
	}
	own.purge(safe)
	w.sites[s] = own
	return w.told("%d purges to %v", s, safe)
}

func (w world) raiseWatermark(v mesh.Vector) world {
	w.watermark = v
	w.held = slices.DeleteFunc(slices.Clone(w.held), func(h mesh.Vector) bool { return !h.Includes(v) })
	return w
}

func (w world) usableAt(s mesh.Site) []mesh.Vector {
	return slices.DeleteFunc(slices.Clone(w.held), func(v mesh.Vector) bool { return !w.sites[s].version.Includes(v) })
}

// requests lists all that a client could send on a base.
func (w world) requests(base mesh.Vector, authors int) (all []*request) {
	id, length := len(w.oracle.facts), len(w.oracle.textAt(base))
	for author := 1; author <= authors; author++ {
		for at := range length + 1 {
			for deletes := range min(length-at, 3) + 1 {
				all = append(all, &request{id, author, base, at, deletes, true, false})
				if deletes > 0 {
					all = append(all, &request{id, author, base, at, deletes, false, false})
				}
			}
		}
	}
	for _, c := range w.oracle.conflictsAt(base) {
		all = append(all, &request{id, 1, base, c.From, c.To - c.From, true, true})
	}
	return all
}

// mayCopy reports whether a site would log a retry of a request.
func (w world) mayCopy(s mesh.Site, f fact) bool {
	has := w.sites[s].version
	return has.Includes(f.base) && f.base.Includes(w.watermark) && !f.copies.in(has)
}

// check holds a site's list of each usable version against the oracle's.
func (w world) check(s mesh.Site) error {
	for _, v := range w.usableAt(s) {
		if got, want := w.sites[s].conflictsAt(v), w.oracle.conflictsAt(v); !reflect.DeepEqual(got, want) {
			return fmt.Errorf("site %d lists %v at %v, and not %v, after %q", s, got, v, want, w.story)
		}
	}
	return nil
}

// Run plays one random history.
func Run(rules Rules, seed uint64) error {
	random := rand.New(rand.NewPCG(seed, 0))
	w, authors, eagerness := newWorld(rules, 1+random.IntN(8)), 1+random.IntN(3), 2+random.IntN(12)
	for range 100 {
		s := mesh.Site(random.IntN(mesh.Sites))
		switch usable, n := w.usableAt(s), random.IntN(7+eagerness); {
		case n >= 7:
			w, _ = w.deliver(mesh.Site(random.IntN(mesh.Sites)), s)
		case n >= 5:
			w = w.purge(s)
		case len(usable) == 0:
		case n == 4:
			w = w.raiseWatermark(usable[random.IntN(1+len(usable)/2)])
		case n == 3 && len(w.oracle.facts) > 0:
			if f := w.oracle.facts[max(0, len(w.oracle.facts)-1-random.IntN(3))]; w.mayCopy(s, f) {
				w = w.log(s, f.request)
			}
		default:
			all := w.requests(usable[max(random.IntN(len(usable)), random.IntN(len(usable)))], authors)
			r := all[random.IntN(len(all))]
			if last := all[len(all)-1]; last.settles && random.IntN(4) == 0 {
				r = last
			}
			w = w.log(s, r)
		}
		if err := w.check(s); err != nil {
			return err
		}
	}
	return nil
}

// Explore tries every history of so many entries by two authors at two sites, with each delivered at any time. It counts the states that it checks.
// In each, it also has each site purge as far as it could.
func Explore(rules Rules, length, entries int) (states int, err error) {
	err = newWorld(rules, length).explore(entries, &states)
	return states, err
}

func (w world) explore(entries int, states *int) error {
	*states++
	var next []world
	for s := range mesh.Site(2) {
		if err := w.check(s); err != nil {
			return err
		}
		if err := w.raiseWatermark(w.sites[s].version).purge(s).check(s); err != nil {
			return err
		}
		if heard, ok := w.deliver(1-s, s); ok {
			if err := heard.explore(entries, states); err != nil {
				return err
			}
		}
		if entries > 0 && (s == 0 || len(w.oracle.facts) > 0) { // The sites are alike until one has an entry.
			next = append(next, w.afterAnyEntry(s)...)
		}
	}
	for _, later := range next {
		if err := later.explore(entries-1, states); err != nil {
			return err
		}
	}
	return nil
}

func (w world) afterAnyEntry(s mesh.Site) (next []world) {
	for _, base := range w.usableAt(s) {
		for _, r := range w.requests(base, min(len(w.oracle.facts)+1, 2)) {
			next = append(next, w.log(s, r))
		}
	}
	for _, f := range w.oracle.facts {
		if w.mayCopy(s, f) {
			next = append(next, w.log(s, f.request))
		}
	}
	return next
}
