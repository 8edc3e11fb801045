package decider

import (
	"cmp"
	"maps"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Pipeline is what the decider remembers of one document, for one term.
//
// A decision takes a round trip to commit, and only then reaches the text, where it removes its request. The decider does not wait for that.
// It goes on to other requests, and puts off only those whose answers the decisions in flight could change.
type Pipeline struct {
	since     mesh.Vector
	inherited mesh.Vector           // the document as it was before this timeline
	lapsed    map[text.PinID]bool   // the requests of that version; nil until a text has been seen
	inFlight  map[text.PinID]effect // by request
	barred    map[text.PinID]bool   // requests whose suggestions must not be accepted
	arrivals  []*arrival
	putOff    bool // a request waits for a decision in flight
	cutShort  bool // the last Decide left some requests for the next
}

// effect is what a decision will do once it reaches the text.
type effect struct {
	subject string // For a suggestion on top of another it is that other, so that they are decided in turn.
	accepts bool
	settles *text.Settlement // may be nil
	base    mesh.Vector      // of that
}

// reachIn gives a range of the newest text that has both ends of every patch which a settlement closes.
// Two settlements can be about one conflict though their own words have drifted apart.
func (f effect) reachIn(d *text.Doc) review.Range {
	reach := review.Everywhere
	if !f.base.Includes(d.Watermark()) || d.IsCold(f.base) {
		return reach
	}
	if f.settles.From > 0 {
		reach.From = d.Locate(f.base, f.settles.From-1)
	}
	if f.settles.To < d.Len(f.base) {
		reach.To = d.Locate(f.base, f.settles.To)
	}
	return reach
}

// NewPipeline is given the document's applied version, which has the decisions of all earlier terms,
// and the version that it had when the present timeline began.
func NewPipeline(applied, inherited mesh.Vector) *Pipeline {
	return &Pipeline{since: applied, inherited: inherited, inFlight: map[text.PinID]effect{}, barred: map[text.PinID]bool{}}
}

// wordsAtOnce is the code points of suggestions after which Decide stops, since it copies and compares them on the node's loop.
const wordsAtOnce = 1 << 20

// Decide answers up to limit of the requests in the newest text, and returns how many requests that holds, answered or not.
// The caller must log each decision in this term, or else Withdraw it.
func (p *Pipeline) Decide(d *text.Doc, usable func(base mesh.Vector) bool, limit int) (decisions []review.Decision, requests int) {
	all := review.TextOf(d, d.Version()).Requests()
	busy := p.forgetMerged(d, all)
	p.forgetDue(d.Version())
	p.putOff, p.cutShort = false, slices.ContainsFunc(p.arrivals, (*arrival).isReleased)
	if p.lapsed == nil {
		p.lapsed = review.RequestsMadeBy(d, p.inherited)
	}
	words, made := 0, map[text.PinID]effect{} // They are in flight only once all are made: the text may fail to read its disk.
	for _, r := range all {
		_, answered := p.inFlight[r.ID]
		if answered || p.holdsBack(r.ID) {
			continue
		}
		if slices.ContainsFunc(busy.words, r.Span.Touches) || busy.subjects[r.Subject()] {
			p.putOff = true
			continue
		}
		r.Barred, r.Lapsed = p.barred[r.ID], p.lapsed[r.ID]
		decision := review.Decide(d, r, usable)
		f := effect{cmp.Or(decision.On, decision.Subject), decision.Verdict == review.Accepted, decision.Settles, decision.Base}
		if busy.subjects[f.subject] || f.settles != nil && slices.ContainsFunc(busy.conflicts, f.reachIn(d).Touches) {
			p.putOff = true
			continue
		}
		made[r.ID] = f
		busy.add(d, r, f)
		decisions = append(decisions, decision)
		words += r.Span.To - r.Span.From
		if len(decisions) == limit || words > wordsAtOnce {
			p.cutShort = true
			break
		}
	}
	maps.Copy(p.inFlight, made)
	return decisions, len(all)
}

// CutShort reports whether Decide may have more to answer at once.
func (p *Pipeline) CutShort() bool { return p.cutShort }

// HasPutOff reports whether Decide may have more to answer once a decision is merged.
func (p *Pipeline) HasPutOff() bool { return p.putOff }

// Withdraw has a request decided again, because its decision was not logged.
func (p *Pipeline) Withdraw(request text.PinID) { delete(p.inFlight, request) }

// Bar is Withdraw for a request whose suggestion has turned out to share its ID with one that has been decided.
func (p *Pipeline) Bar(request text.PinID) {
	p.Withdraw(request)
	p.barred[request] = true
}

// affected is what the decisions in flight may change.
type affected struct {
	words     []review.Range
	subjects  map[string]bool
	conflicts []review.Range
}

func (a *affected) add(d *text.Doc, r review.Request, f effect) {
	if f.subject != "" {
		a.subjects[f.subject] = true
	}
	if f.accepts {
		a.words = append(a.words, r.Span)
	}
	if f.settles != nil {
		a.conflicts = append(a.conflicts, f.reachIn(d))
	}
}

// forgetMerged forgets the decisions that have reached the text, and returns what the others may change.
func (p *Pipeline) forgetMerged(d *text.Doc, requests []review.Request) affected {
	busy := affected{subjects: map[string]bool{}}
	remaining := make(map[text.PinID]effect, len(p.inFlight))
	for _, r := range requests {
		if f, answered := p.inFlight[r.ID]; answered {
			remaining[r.ID] = f
			busy.add(d, r, f)
		}
	}
	p.inFlight = remaining
	return busy
}
