package judge

import (
	"strings"
	"sync/atomic"
)

// A pair is two words that someone saw side by side, or that an author meant to be.
type pair struct{ left, right word }

func (d *document) startOrder() {
	d.successor = make([]atomic.Int32, len(d.words))
	for w := word(1); int(w) < d.opening; w++ {
		d.noteOrder([]word{w - 1, w})
	}
}

// noteOrder notes that the words stand in this order.
func (d *document) noteOrder(words []word) {
	for i := 1; i < len(words); i++ {
		left, right := words[i-1], words[i]
		if d.successor[left].Load() != right+1 {
			d.successor[left].Store(right + 1)
			d.mu.Lock()
			d.pairs = append(d.pairs, pair{left, right})
			d.mu.Unlock()
		}
	}
}

// checkOrder looks for one order of all the words that fits every pair: there is one unless the pairs form a cycle.
// Deleted words keep their place in it, so an insert is held to its neighbours even after they are gone.
func (t *trial) checkOrder(d *document) {
	// The pairs that start at a word form a linked list, counted from 1.
	head, next := make([]int32, len(d.words)), make([]int32, len(d.pairs)+1)
	waiting := make([]int32, len(d.words))
	for i, p := range d.pairs {
		next[i+1], head[p.left] = head[p.left], int32(i+1)
		waiting[p.right]++
	}
	var free []word
	for w, n := range waiting {
		if n == 0 {
			free = append(free, word(w))
		}
	}
	for placed := 0; placed < len(free); placed++ {
		for i := head[free[placed]]; i != 0; i = next[i] {
			right := d.pairs[i-1].right
			if waiting[right]--; waiting[right] == 0 {
				free = append(free, right)
			}
		}
	}
	if len(free) < len(d.words) {
		t.report(wrongOrder, t.closing.Agreed, "each of these was seen after the next, in a circle: %s", d.cycle(waiting))
	}
}

// cycle walks back through the words that could not be placed until it meets its own track.
func (d *document) cycle(waiting []int32) string {
	previous := map[word]word{}
	var w word
	for _, p := range d.pairs {
		if waiting[p.left] > 0 && waiting[p.right] > 0 {
			previous[p.right], w = p.left, p.right
		}
	}
	visited := map[word]bool{}
	for ; !visited[w]; w = previous[w] {
		visited[w] = true
	}
	names := []string{d.describe(w)}
	for x := previous[w]; x != w && len(names) < 8; x = previous[x] {
		names = append(names, d.describe(x))
	}
	return strings.Join(names, "; ")
}
