package sim

import (
	"fmt"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

// edit is one content sent under an ID. It inserts characters that no other edit
// does, so the text alone tells which edits it holds, and how often.
type edit struct {
	request replica.Edit
	base    *reading
	inserts []rune
	deletes []rune
	left    rune // its neighbours at its base; 0 at either end
	right   rune

	attempts, refusals int // refusals are 4xx
	composed, acked    time.Duration
	shown              bool
	shownIn            int       // the number of the first read that showed it
	proposal           *proposal // if it is sent as a suggestion
}

// reading is one answer to a read.
type reading struct {
	version string
	at      mesh.Vector
	text    []rune
	givenUp bool // it holds an edit that an operator gave up

	conflicts []text.Conflict // only if there are several authors
}

// pendingRequest is a request in flight.
type pendingRequest struct {
	request replica.Request
	edit    *edit
	forged  bool // it names a version that no site issued
	apart   bool // it is about a document that the oracle does not follow
	sent    time.Duration
	then    func(replica.Answer)
}

// anyProcess is where a client's request lands: sometimes at a zombie.
func (w *World) anyProcess() *process {
	s := w.sites[w.anySite()]
	if s.zombie != nil && w.chance(0.5) {
		return s.zombie
	}
	return s.process
}

func (w *World) submit(p *process, doc string, e *pendingRequest) {
	w.noteHold(e)
	e.sent = w.now
	shard := mesh.ShardOf(doc)
	p = p.hostOf(shard)
	if p == nil {
		return
	}
	p.handle(func() {
		if h := p.host(shard); h != nil {
			h.Submit(e.request, e)
			p.step(h)
		}
	})
}

// call sends a request and waits for its answer.
func (w *World) call(p *process, doc string, e *pendingRequest) (answer replica.Answer) {
	answered := false
	e.then = func(a replica.Answer) { answer, answered = a, true }
	w.submit(p, doc, e)
	if !w.runUntil(5*time.Second, func() bool { return answered }) {
		answer.Err = problem.New(problem.CutOff, "no answer")
	}
	return answer
}

// compose makes an edit of a text that some site has shown, more often a recent one.
func (w *World) compose(doc, id string, tokens int64) *edit {
	return w.composeOn(w.recentReading(doc), doc, id, tokens)
}

func (w *World) recentReading(doc string) *reading { return recent(w, w.docs[doc].readings) }

// recent picks from the last 64, more often a late one.
func recent[T any](w *World, from []T) T {
	return from[len(from)-1-w.rand.IntN(min(len(from), 1<<w.rand.IntN(7)))]
}

func (w *World) composeOn(base *reading, doc, id string, tokens int64) *edit {
	at := w.rand.IntN(len(base.text) + 1)
	end := min(len(base.text), at+w.rand.IntN(2+len(base.text)/8))
	return w.newEdit(base, at, end, w.newRunes(), replica.Edit{Doc: doc, ID: id, Tokens: tokens})
}

// newRunes returns one or two characters that no edit has inserted.
func (w *World) newRunes() []rune {
	next := firstRune + rune(len(w.byRune))
	return []rune{next, next + 1}[:1+w.rand.IntN(2)]
}

// newEdit completes a request so that it replaces a range of base.
func (w *World) newEdit(base *reading, at, end int, inserts []rune, request replica.Edit) *edit {
	e := &edit{request: request, base: base, inserts: inserts, deletes: base.text[at:end], composed: w.now}
	for _, c := range e.deletes {
		w.deleted[c] = true
	}
	if at > 0 {
		e.left = base.text[at-1]
	}
	if end < len(base.text) {
		e.right = base.text[end]
	}
	for _, c := range inserts {
		w.byRune[c] = e
	}
	e.request.Base, e.request.Author = base.version, text.Author{Name: w.authorOf(request.ID, request.Tokens), Agent: request.Tokens > 0}
	e.request.Patches = []text.Patch{{At: at, Delete: end - at, Insert: string(inserts)}}
	w.docs[request.Doc].edits = append(w.docs[request.Doc].edits, e)
	return e
}

const firstRune = 0x4e00

func (w *World) newID() string {
	w.ids++
	if w.chance(0.1) {
		return fmt.Sprintf("free-%d", w.ids)
	}
	return fmt.Sprintf("w%d:%d", w.ids%5, w.ids*37)
}

func (e *edit) pending() *pendingRequest {
	e.attempts++
	return &pendingRequest{request: &e.request, edit: e}
}

// act is one thing that some client does.
func (w *World) act() {
	doc := pick(w, w.docsInUse()...)
	d := w.docs[doc]
	switch n := w.rand.IntN(100); {
	case len(d.readings) == 0:
		w.submit(w.anyProcess(), doc, &pendingRequest{request: &replica.Create{Doc: doc}})
		w.submit(w.anyProcess(), doc, &pendingRequest{request: &replica.Read{Doc: doc}})
	case w.chance(w.conflicts):
		w.sendConflict(doc)
	case n < 35:
		read := &replica.Read{Doc: doc, Fresh: w.chance(0.3)}
		if w.chance(0.2) {
			read.At = pick(w, d.readings...).version
		} else if len(d.acks) > 0 && w.chance(0.3) {
			read.After = d.acks[len(d.acks)-1].version
		}
		w.submit(w.anyProcess(), doc, &pendingRequest{request: read})
	case w.nearMisses && n < 60:
		w.missNarrowly(doc)
	case w.setup.Reviews && w.chance(w.reviewShare):
		w.actOnReview(doc)
	case w.setup.Calls && n >= 60 && n < 85:
		w.spend(doc)
	case w.setup.Dry && n < 40:
		w.drip()
	case w.setup.Dry && n < 70:
		w.useHold(doc)
	case n < 40 && w.reserves:
		w.usePool(doc)
	case n < 85 || len(d.edits) == 0:
		w.sendEdit(w.compose(doc, w.newID(), pick(w, 0, 1, 1+w.rand.Int64N(w.dearest))))
	default:
		w.sendEdit(d.edits[len(d.edits)-1-w.rand.IntN(min(len(d.edits), 1<<w.rand.IntN(9)))])
	}
}

// sendConflict sends different contents under one ID, new or old.
func (w *World) sendConflict(doc string) {
	id := w.newID()
	if edits := w.docs[doc].edits; len(edits) > 0 && w.chance(0.3) {
		if old := pick(w, edits...).request.ID; isCounted(old) || !w.setup.Expires { // Any other may be free again.
			id = old
		}
	}
	for range 2 + w.rand.IntN(2) {
		w.sendEdit(w.compose(doc, id, w.rand.Int64N(3)))
	}
}

func (w *World) sendEdit(e *edit) {
	if e.proposal != nil {
		w.propose(w.anyProcess(), e.proposal)
		return
	}
	w.submit(w.anyProcess(), e.request.Doc, e.pending())
	if w.chance(0.1) {
		w.afterInChaos(w.spread(time.Second), func() { w.submit(w.anyProcess(), e.request.Doc, e.pending()) })
	}
}
