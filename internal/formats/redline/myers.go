package redline

import "time"

// effort bounds a comparison, by the clock or by the steps that it takes.
type effort struct {
	deadline time.Time // if it is zero, steps are counted instead
	steps    int       // that are left
}

// isSpent may read the clock, so it is not for every step.
func (e *effort) isSpent() bool {
	if e.deadline.IsZero() {
		return e.steps <= 0
	}
	return time.Now().After(e.deadline)
}

// myers finds a shortest edit script between two lists of tokens, in linear space ("An O(ND)
// Difference Algorithm", 1986). It is ours because it must stop on time whatever the text.
type myers struct {
	a, b   []int32
	effort *effort
	most   int    // spans, after which it splits no further; no bound if zero
	spans  []span // in tokens
}

func (m *myers) compare(s span) {
	for s.oldStart < s.oldEnd && s.newStart < s.newEnd && m.a[s.oldStart] == m.b[s.newStart] {
		s.oldStart, s.newStart = s.oldStart+1, s.newStart+1
	}
	for s.oldStart < s.oldEnd && s.newStart < s.newEnd && m.a[s.oldEnd-1] == m.b[s.newEnd-1] {
		s.oldEnd, s.newEnd = s.oldEnd-1, s.newEnd-1
	}
	if s.oldStart == s.oldEnd && s.newStart == s.newEnd {
		return
	}
	if x, y, found := m.middle(m.a[s.oldStart:s.oldEnd], m.b[s.newStart:s.newEnd]); found {
		m.compare(span{s.oldStart, s.oldStart + x, s.newStart, s.newStart + y})
		m.compare(span{s.oldStart + x, s.oldEnd, s.newStart + y, s.newEnd})
	} else if n := len(m.spans) - 1; n >= 0 && m.spans[n].oldEnd == s.oldStart && m.spans[n].newEnd == s.newStart {
		m.spans[n].oldEnd, m.spans[n].newEnd = s.oldEnd, s.newEnd
	} else {
		m.spans = append(m.spans, s)
	}
}

// enough is the most differences that one search looks at from each end. It then settles for the
// furthest point reached, which keeps the time linear in a text that has changed all over.
const enough = 1024

// middle finds a point that a short script passes through, between lists that differ at both ends.
func (m *myers) middle(a, b []int32) (x, y int, found bool) {
	if len(a) == 0 || len(b) == 0 || len(a)+len(b) == 2 || m.most > 0 && len(m.spans) >= m.most {
		return 0, 0, false
	}
	steps := min((len(a)+len(b)+1)/2, enough)
	forward, backward := newFront(a, b, steps, false), newFront(a, b, steps, true)
	m.effort.steps -= steps
	for d := 0; d <= steps; d++ {
		if m.effort.isSpent() || !forward.advance(d, m.effort) {
			return 0, 0, false
		}
		if x, y, met := forward.meets(backward, d); met {
			return x, y, true
		}
		if !backward.advance(d, m.effort) {
			return 0, 0, false
		}
		if x, y, met := forward.meets(backward, d); met {
			return x, y, true
		}
	}
	return forward.bestX, forward.bestY, true
}

// front holds, for each diagonal k = x - y, the furthest x reached from one end, or -1.
type front struct {
	a, b         []int32
	reversed     bool
	reach        []int
	bestX, bestY int
}

func newFront(a, b []int32, steps int, reversed bool) *front {
	f := &front{a: a, b: b, reversed: reversed, reach: make([]int, 2*steps+1)}
	for i := range f.reach {
		f.reach[i] = -1
	}
	return f
}

func (f *front) on(k int) int {
	if i := k + len(f.reach)/2; i >= 0 && i < len(f.reach) {
		return f.reach[i]
	}
	return -1
}

// longRun is a run of equal tokens that is worth a look at the clock. In a repetitive text every diagonal has one.
const longRun = 1024

// advance finds how far d differences reach, unless the effort is spent.
func (f *front) advance(d int, e *effort) bool {
	for k := -d; k <= d; k += 2 {
		x := f.on(k)
		if d == 0 {
			x = 0
		}
		if down := f.on(k + 1); down >= 0 && down-k <= len(f.b) {
			x = max(x, down)
		}
		if right := f.on(k - 1); right >= 0 && right < len(f.a) {
			x = max(x, right+1)
		}
		if x < 0 {
			continue
		}
		from := x
		for x < len(f.a) && x-k < len(f.b) && f.same(x, x-k) {
			x++
		}
		e.steps -= 1 + x - from
		if x-from > longRun && e.isSpent() {
			return false
		}
		if f.reach[k+len(f.reach)/2] = x; 2*x-k > f.bestX+f.bestY {
			f.bestX, f.bestY = x, x-k
		}
	}
	return true
}

func (f *front) same(x, y int) bool {
	if f.reversed {
		x, y = len(f.a)-1-x, len(f.b)-1-y
	}
	return f.a[x] == f.b[y]
}

func (f *front) meets(backward *front, d int) (x, y int, met bool) {
	for k := -d; k <= d; k += 2 {
		if x, back := f.on(k), backward.on(len(f.a)-len(f.b)-k); x >= 0 && back >= 0 && x+back >= len(f.a) {
			return x, x - k, true
		}
	}
	return 0, 0, false
}
