package judge

import (
	"fmt"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

// read is a read that was answered with a sound text.
type read struct {
	*record.Read
	doc      *document
	recorder int
	node     record.Node
	words    []word
}

// newRead returns nil unless the read has a sound text.
func (t *trial) newRead(raw *record.Read, recorder int) *read {
	if raw == nil || !raw.OK() || t.docs[raw.Doc] == nil {
		return nil
	}
	r := &read{Read: raw, doc: t.docs[raw.Doc], recorder: recorder, node: t.headers[recorder].Nodes[raw.Node]}
	var err error
	if r.words, err = r.doc.parse(raw.Answer.Text); err != nil {
		t.report(tornText, r.Done, "%v: %v", r, err)
		return nil
	}
	raw.Answer.Text = ""
	return r
}

func (r *read) sent() moment { return moment{r.recorder, r.Sent} }
func (r *read) done() moment { return moment{r.recorder, r.Done} }
func (r *read) plain() bool  { return r.After == "" && r.At == "" && !r.Fresh }
func (r *read) whole() bool  { return len(r.words)*record.Width == r.Answer.Length }

// vouched is the moment before which the read claims to have every acknowledged edit.
// The answer left the node no earlier than the request was sent.
func (r *read) vouched() moment { return r.sent().add(-staleness(r.Answer.StalenessMS)) }

// staleness allows for rounding, and caps a figure that means "never".
func staleness(ms int64) record.Time {
	return time.Duration(min(ms, 1<<40)+1) * time.Millisecond
}

func (r *read) String() string {
	kind := "plain"
	switch {
	case r.Fresh:
		kind = "fresh"
	case r.After != "":
		kind = "after=" + r.After
	case r.At != "":
		kind = "at=" + r.At
	}
	if r.Search {
		kind += ", by search"
	}
	return fmt.Sprintf("read of %s [%d:%d] (%s) at %s, %.3f-%.3fs, version %s, staleness %d ms",
		r.Doc, r.From, r.To, kind, r.node.Name, r.Sent.Seconds(), r.Done.Seconds(), r.Answer.Version, r.Answer.StalenessMS)
}

func (t *trial) checkRead(r *read, views views) {
	t.tally.reads.Add(1)
	if r.Search {
		t.tally.searches.Add(1)
	}
	t.checkEnvelope(r)
	if !r.whole() {
		t.checkRange(r)
		return
	}
	t.tally.wholeReads.Add(1)
	v := views.of(r.doc, &t.clocks)
	t.show(v, r.words, r.done(), r)
	t.checkWhole(r, v)
	v.hide(r.words)
}

func (t *trial) checkEnvelope(r *read) {
	a := r.Answer
	want := a.Length
	if r.To != 0 {
		want = min(r.To, a.Length) - min(r.From, a.Length)
	}
	if len(r.words)*record.Width != want || a.Version == "" || a.Site != r.node.Site {
		t.report(wrongError, r.Done, "%v: got %d characters of %d, from site %q", r, len(r.words)*record.Width, a.Length, a.Site)
	}
	if r.At != "" && a.Version != r.At {
		t.report(twoTexts, r.Done, "%v is not the version asked for", r)
	}
	if a.Stale != (a.StalenessMS > 1000) || a.StalenessMS < 0 {
		t.report(falseAge, r.Done, "%v says stale=%v", r, a.Stale)
	}
}

func (t *trial) checkWhole(r *read, v *view) {
	seen := versionFacts{r.Answer.Length, digest(edge, r.words, edge), r.node.Name}
	if t.checkVersion(r.doc, r.Answer.Version, seen, r, r.Done) {
		t.checkClaims(v, r.Answer.Version, sliceOf(r.words))
	}
	t.checkRecency(r, v, max(64, len(r.words)/8))
}

// checkRecency holds a read to the edits that it had to include. The view is the whole text of its version.
func (t *trial) checkRecency(r *read, v *view, n int) {
	if e := r.doc.serials[r.Needs]; e != nil && v.lacks(e) {
		t.report(wrongAfter, r.Done, "%v lacks %v", r, why{v, e})
	}
	if r.At != "" {
		return
	}
	if d, ok := r.doc.acked.unmet(v, r.vouched(), n); ok {
		t.report(falseAge, r.Done, "%v lacks %v", r, why{v, d.edit})
	}
	if r.Fresh {
		if d, ok := r.doc.acked.unmet(v, r.sent(), n); ok {
			t.report(notFresh, r.Done, "%v lacks %v", r, why{v, d.edit})
		}
	}
	if own := r.doc.byNode[r.node.Name]; own != nil && r.plain() {
		if d, ok := own.unmet(v, r.sent(), n); ok {
			t.report(ownWrites, r.Done, "%v lacks what that node acknowledged or showed at %.3fs: %v", r, d.since.Seconds(), why{v, d.edit})
		}
	}
}

// checkRange checks what a part of a text proves by itself: its order, and that it shows nothing known to be deleted.
func (t *trial) checkRange(r *read) {
	t.checkVersion(r.doc, r.Answer.Version, versionFacts{length: r.Answer.Length, node: r.node.Name}, r, r.Done)
	r.doc.noteOrder(r.words)
	for _, w := range r.words {
		facts := &r.doc.words[w]
		if facts.author != nil {
			facts.author.shown.Store(true)
		}
		for _, deleter := range facts.deleters {
			if broken := t.owed(r, deleter); broken != nil {
				t.report(broken, r.Done, "%v shows %v, deleted by %v", r, facts.word, deleter)
			}
		}
	}
}

// owed returns the rule, if any, by which a read had to include an edit.
func (t *trial) owed(r *read, e *edit) *Rule {
	switch {
	case e.Serial == r.Needs:
		return wrongAfter
	case e.ack == nil || r.At != "" || !t.clocks.before(e.acked(), r.sent()):
		return nil
	case r.Fresh:
		return notFresh
	case t.clocks.before(e.acked(), r.vouched()):
		return falseAge
	case r.plain() && e.node(e.ack.Node).Name == r.node.Name:
		return ownWrites
	}
	return nil
}
