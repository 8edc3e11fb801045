package judge

import (
	"fmt"
	"math"
)

// A view is one whole text of a document, asked about the edits behind it.
//
// A text lacks an edit if it shows a word that the edit deleted, or misses a word that the edit inserted while
// it also lacks every edit that deleted that word. That is a proof. An edit that a text does not provably lack
// may be in it, or may have left no mark either way.
type view struct {
	doc    *document
	clocks *clocks
	has    []bool
	seen   moment // The text cannot include what was sent after this.
	depth  int32  // How many deleters of deleters to follow.
	glance bool   // Look at only a sample of a very large edit's words, as a stream's every version must.
	stamp  int32
	memo   []memo // By edit, for the text of one stamp.
}

type memo struct {
	stamp, depth int32
	lacks        bool
}

const (
	shallow    = 3
	exhaustive = math.MaxInt32
)

// views lets one goroutine reuse a view for each document.
type views map[*document]*view

func (vs views) of(d *document, c *clocks) *view {
	if vs[d] == nil {
		vs[d] = &view{doc: d, clocks: c, has: make([]bool, len(d.words)), memo: make([]memo, len(d.edits)), depth: shallow}
	}
	return vs[d]
}

// changed must follow every change to has.
func (v *view) changed(seen moment) { v.seen, v.stamp = seen, v.stamp+1 }

func (v *view) hide(words []word) {
	for _, w := range words {
		v.has[w] = false
	}
}

func (v *view) lacks(e *edit) bool { return v.lacksWithin(e, v.depth) }

func (v *view) lacksWithin(e *edit, depth int32) bool {
	m := &v.memo[e.number]
	if m.stamp != v.stamp || !m.lacks && m.depth < depth {
		*m = memo{stamp: v.stamp, depth: depth}
		m.lacks = e.neverApplied || v.clocks.before(v.seen, e.sent) || v.evidence(e, depth) >= 0
	}
	return m.lacks
}

// evidence returns a word that proves the edit absent, or -1.
func (v *view) evidence(e *edit, depth int32) word {
	for i, step := 0, v.step(len(e.deleted)); i < len(e.deleted); i += step {
		if w := e.deleted[i]; v.has[w] {
			return w
		}
	}
	for w, step := e.first, word(v.step(int(e.inserts))); w < e.first+e.inserts; w += step {
		if v.unexplained(w, depth) {
			return w
		}
	}
	return -1
}

// step is 1, but for a glance at more words than any ordinary edit has.
func (v *view) step(words int) int {
	if v.glance {
		return 1 + words/64
	}
	return 1
}

// unexplained says that a word is missing although no edit in the text deleted it.
func (v *view) unexplained(w word, depth int32) bool {
	if v.has[w] {
		return false
	}
	for _, deleter := range v.doc.words[w].deleters {
		if depth == 0 || !v.lacksWithin(deleter, depth-1) {
			return false
		}
	}
	return true
}

// why says, if a finding is printed, how the text proves that it lacks an edit.
type why struct {
	v *view
	e *edit
}

func (y why) String() string {
	w := y.v.evidence(y.e, y.v.depth)
	switch {
	case w < 0:
		return fmt.Sprintf("%v, which was refused or not yet sent", y.e)
	case y.v.has[w]:
		return fmt.Sprintf("%v: the word %v that it deleted is there", y.e, y.v.doc.words[w].word)
	}
	return fmt.Sprintf("%v: its word %v is missing", y.e, y.v.doc.words[w].word)
}
