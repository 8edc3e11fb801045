package redline

import (
	"sync"
	"time"
)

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
	room := spareRoom.Get().(*frontRoom)
	defer spareRoom.Put(room)
	forward, backward := newFront(a, b, room[0][:], false), newFront(a, b, room[1][:], true)
	m.effort.steps -= steps
	for d := 0; d <= steps; d++ {
		if m.effort.isSpent() || !forward.advance(d, m.effort) {
			return 0, 0, false
		}
		if x, y, met := forward.meets(&backward, d); met {
			return x, y, true
		}
		if !backward.advance(d, m.effort) {
			return 0, 0, false
		}
		if x, y, met := forward.meets(&backward, d); met {
			return x, y, true
		}
	}
	return forward.bestX, forward.bestY, true
}

// front holds, for each diagonal k = x - y, the furthest x reached from one end, or -1.
// Most searches end within a few differences, so a diagonal is cleared only when the front comes near it.
type front struct {
	a, b         []int32
	reversed     bool
	reach        []int32 // diagonal k is at centre + k
	bestX, bestY int
}

// centre leaves room for a cleared diagonal beyond the last on each side.
const centre = enough + 2

// frontRoom is for a search's two fronts.
type frontRoom [2][2*centre + 1]int32

var spareRoom = sync.Pool{New: func() any { return new(frontRoom) }}

func newFront(a, b []int32, room []int32, reversed bool) front {
	room[centre-1], room[centre], room[centre+1] = -1, -1, -1
	return front{a: a, b: b, reversed: reversed, reach: room}
}

// longRun is a run of equal tokens that is worth a look at the clock. In a repetitive text every diagonal has one.
const longRun = 1024

// advance finds how far d differences reach, unless the effort is spent. Call it for each d in turn, from zero.
func (f *front) advance(d int, e *effort) bool {
	reach, lenA, lenB := f.reach, len(f.a), len(f.b)
	reach[centre-d-2], reach[centre+d+2] = -1, -1
	for k := -d; k <= d; k += 2 {
		near := reach[centre+k-1 : centre+k+2]
		right, x, down := int(near[0]), int(near[1]), int(near[2])
		if d == 0 {
			x = 0
		}
		if down-k <= lenB {
			x = max(x, down)
		}
		if right >= 0 && right < lenA {
			x = max(x, right+1)
		}
		if x < 0 {
			continue
		}
		from := x
		for end := min(lenA, lenB+k); x < end && f.same(x, x-k); {
			x++
		}
		e.steps -= 1 + x - from
		if x-from > longRun && e.isSpent() {
			return false
		}
		if near[1] = int32(x); 2*x-k > f.bestX+f.bestY {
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

// meets looks only at the diagonals that both fronts can have reached with d differences, and only once they have come far enough.
func (f *front) meets(backward *front, d int) (x, y int, met bool) {
	if f.bestX+f.bestY+backward.bestX+backward.bestY < len(f.a)+len(f.b) {
		return 0, 0, false
	}
	gap := len(f.a) - len(f.b)
	first := max(-d, gap-d)
	for k := first + (first+d)%2; k <= min(d, gap+d); k += 2 {
		if x, back := int(f.reach[centre+k]), int(backward.reach[centre+gap-k]); x >= 0 && back >= 0 && x+back >= len(f.a) {
			return x, x - k, true
		}
	}
	return 0, 0, false
}
