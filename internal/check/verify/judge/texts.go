package judge

import (
	"fmt"
	"slices"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

// versionFacts is what the first reader of a version saw.
type versionFacts struct {
	length int
	digest uint64 // 0 until someone sees the whole text.
	node   string
}

const edge = word(-1)

// pairHash is summed over a text's neighbours. Words are unique, so the sum stands for the text, and a patch updates it cheaply.
func pairHash(left, right word) uint64 {
	x := (uint64(uint32(left))<<32 | uint64(uint32(right))) + 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func digest(left word, words []word, right word) (sum uint64) {
	for _, w := range words {
		sum, left = sum+pairHash(left, w), w
	}
	return sum + pairHash(left, right)
}

// checkVersion holds a version to one text, and says whether this is the first whole one seen for it.
func (t *trial) checkVersion(d *document, version string, seen versionFacts, who fmt.Stringer, at record.Time) bool {
	d.mu.Lock()
	known, ok := d.versions[version]
	first := seen.digest != 0 && known.digest == 0
	if !ok || first {
		d.versions[version] = seen
	}
	d.mu.Unlock()
	if ok && (known.length != seen.length || known.digest != 0 && seen.digest != 0 && known.digest != seen.digest) {
		t.report(twoTexts, at, "%v: version %s has %d characters, and another text of %d at %s", who, version, seen.length, known.length, known.node)
	}
	return first
}

// checkClaims holds all that was said of a version against its whole text: the acknowledgements that named it, and the ranges read from it.
func (t *trial) checkClaims(v *view, version string, slice func(from, to int) []word) {
	for _, e := range v.doc.ackedAt[version] {
		t.tally.ackVersions.Add(1)
		if v.lacks(e) {
			t.report(wrongAfter, e.ack.Done, "version %s was given in acknowledgement of, but lacks, %v", version, why{v, e})
		}
	}
	for _, r := range v.doc.rangesAt[version] {
		t.tally.rangesMatched.Add(1)
		if !slices.Equal(r.words, slice(r.From/record.Width, r.To/record.Width)) {
			t.report(twoTexts, r.Done, "%v is not that range of version %s", r, version)
		}
		t.checkRecency(r, v, 32)
	}
}

// show puts a whole text in an empty view, and checks what any text must satisfy by itself.
func (t *trial) show(v *view, words []word, seen moment, who fmt.Stringer) {
	d := v.doc
	for _, w := range words {
		if v.has[w] {
			t.report(appliedTwice, seen.at, "%v has twice the word %s", who, d.describe(w))
		}
		v.has[w] = true
	}
	v.changed(seen)
	d.noteOrder(words)
	var last *edit
	bulky := map[*edit]bool{} // One look is enough, however many pieces it is in.
	for _, w := range words {
		if e := d.words[w].author; e != nil && e != last && !bulky[e] {
			t.checkShown(v, e, who)
			if last = e; e.Bulk > 0 {
				bulky[e] = true
			}
		}
	}
	for w := range word(d.opening) {
		if v.unexplained(w, v.depth) {
			t.report(lostText, seen.at, "%v misses %s, and has no edit that deleted it", who, d.describe(w))
			break
		}
	}
}

// checkShown checks a text in which some of an edit shows.
func (t *trial) checkShown(v *view, e *edit, who fmt.Stringer) {
	if !e.shown.Load() {
		e.shown.Store(true)
	}
	if !e.neverApplied && v.lacks(e) {
		t.report(partEdit, v.seen.at, "%v has only part of %v", who, why{v, e})
	}
	for _, cause := range e.causes {
		if v.lacks(cause) {
			t.report(missingCause, v.seen.at, "%v has %v, but not its cause, %v", who, e, why{v, cause})
		}
	}
}

func sliceOf(words []word) func(from, to int) []word {
	return func(from, to int) []word { return words[min(from, len(words)):min(to, len(words))] }
}

// checkFinalTexts holds the converged texts to every edit that was acknowledged, shown or charged.
func (t *trial) checkFinalTexts() {
	views, first := views{}, map[*document]*read{}
	for _, r := range t.finals {
		if other := first[r.doc]; other == nil {
			first[r.doc] = r
		} else if other.Answer.Version == r.Answer.Version && slices.Equal(other.words, r.words) {
			continue
		} else {
			t.report(diverged, r.Done, "%v and %v differ", other, r)
		}
		v := views.of(r.doc, &t.clocks)
		v.depth = exhaustive
		t.show(v, r.words, r.done(), r)
		t.checkWhole(r, v)
		for _, e := range r.doc.edits {
			t.checkFate(e, v, r)
		}
		v.hide(r.words)
	}
	for _, d := range t.docs {
		if first[d] == nil {
			t.report(diverged, t.closing.Agreed, "no node gave a sound final text of %s", d.name)
		}
		for _, e := range d.edits {
			t.checkOnce(e)
		}
	}
}

func (t *trial) checkFate(e *edit, v *view, final *read) {
	switch {
	case e.neverApplied || !e.applied() && !e.charged || !v.lacks(e):
	case e.ack != nil:
		t.report(lostEdit, e.ack.Done, "the final %v lacks %v", final, why{v, e})
	case e.shown.Load():
		t.report(vanished, e.sent.at, "the final %v lacks, though a client saw it, %v", final, why{v, e})
	default:
		t.report(wrongCharge, e.sent.at, "the final %v lacks, though it was charged, %v", final, why{v, e})
	}
}
