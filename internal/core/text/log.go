package text

import (
	"math"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// log is what one site's edits did to the lengths of a history's children.
type log struct {
	pages  []page
	firsts []dot // of the pages again, close together for searching
}

// find returns the index of the page for d. It has no branch that waits
// for memory, so the searches of the three logs overlap.
func (l *log) find(d dot) (i int) {
	for n := len(l.firsts); n > 1; n -= n / 2 {
		i += n / 2 &^ int(int32(d-l.firsts[i+n/2])>>31)
	}
	return i
}

// reaches reports whether d is for page i or an earlier one.
func (l *log) reaches(i int, d dot) bool { return i+1 == len(l.firsts) || l.firsts[i+1].after(d) }

func (l *log) push(p page) *page {
	l.pages, l.firsts = append(l.pages, p), append(l.firsts, p.first)
	return &l.pages[len(l.pages)-1]
}

func (l *log) drop(n int) {
	l.pages, l.firsts = slices.Delete(l.pages, 0, n), slices.Delete(l.firsts, 0, n)
	if cap(l.pages) > 2*len(l.pages) {
		l.pages, l.firsts = cloneWithRoom(l.pages, len(l.pages)/8), cloneWithRoom(l.firsts, len(l.pages)/8)
	}
}

type page struct {
	first      dot // the page is for dots from here to the next page's first
	last       dot // the last that was added to it
	events     []event
	before     ends        // of all the log's earlier events
	upTo       mesh.Vector // at a version that includes this, no exception up to this page counts
	exceptions []exception
}

type event struct {
	dot   dot
	child child
	delta int16
}

// exception is a change that a concurrent edit had made already: the same text
// deleted twice, or inserted by two copies. It counts only where they are absent.
type exception struct {
	dot    dot
	unless [2]dot
	child  child
	delta  int32
}

func (x *exception) lapsedAt(v *versionSet) bool { return v.has(x.unless[0]) || v.has(x.unless[1]) }

// cloneEnds copies p.before. Pages get unequal spare room, to the item, or thousands would outgrow it in one call.
func (p *page) cloneEnds() ends {
	n := len(p.before)
	return append(make(ends, 0, n+1+int(p.last>>2)%(n/4+1)), p.before...)
}

// put adds to the change that edit d made to c. The edit's events end at index end.
func (p *page) put(end int, d dot, c child, delta int) {
	for i := end - 1; !d.after(p.last) && i >= 0 && p.events[i].dot == d; i-- {
		if p.events[i].child == c {
			delta += int(p.events[i].delta)
			p.events = slices.Delete(p.events, i, i+1)
			end--
			break
		}
	}
	if d.after(p.last) {
		p.last = d
	}
	for delta != 0 {
		part := min(max(delta, math.MinInt16), math.MaxInt16)
		p.events = insertSpace(p.events, end, 1)
		p.events[end] = event{d, c, int16(part)}
		delta -= part
		end++
	}
}

func (p *page) except(x exception, now mesh.Vector) {
	site := x.unless[0].site()
	p.upTo[site] = max(p.upTo[site], now[site]-x.unless[0].age(now))
	end := len(p.exceptions)
	for end > 0 && p.exceptions[end-1].dot.after(x.dot) {
		end--
	}
	// Merging only saves room, so an edit with very many exceptions need not try them all.
	for i := end - 1; i >= max(0, end-16); i-- {
		if y := &p.exceptions[i]; y.dot == x.dot && y.unless == x.unless && y.child == x.child {
			if y.delta += x.delta; y.delta == 0 {
				p.exceptions = slices.Delete(p.exceptions, i, i+1)
			}
			return
		}
	}
	p.exceptions = slices.Insert(p.exceptions, end, x)
}

// guess is roughly how many of the events are up to d, found without reading them.
func (p *page) guess(d dot) int {
	if !p.last.after(d) {
		return len(p.events)
	} else if !d.after(p.first) {
		return 0
	}
	return min(len(p.events), len(p.events)*int(d-p.first)/int(p.last-p.first))
}

// through counts the events up to and including d. Each step of a bisection would miss the cache.
func (p *page) through(d dot) int {
	i := p.guess(d)
	for i < len(p.events) && !p.events[i].dot.after(d) {
		i++
	}
	for i > 0 && p.events[i-1].dot.after(d) {
		i--
	}
	return i
}
