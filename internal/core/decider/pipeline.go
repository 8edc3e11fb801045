package decider

import (
	"cmp"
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
	early     []earlyDecision
	putOff    bool // a request waits for a decision in flight
	cutShort  bool // the last Decide left some requests for the next
}

// effect is what a decision will do once it reaches the text.
type effect struct {
	subject          string // For a suggestion on top of another it is that other, so that they are decided in turn.
	accepts, settles bool
}

// earlyDecision is a decision that was logged right behind its request. The text may never show that request, so it cannot tell when this has been merged.
type earlyDecision struct {
	effect
	request   review.Request // as it lies at base
	base      mesh.Vector    // the newest version when it was decided
	seq       uint64         // its place in this site's log
	appliedAt *mesh.Vector   // a version that has it, once it is applied
}

// NewPipeline is given the document's applied version, which has the decisions of all earlier terms,
// and the version that it had when the present timeline began.
func NewPipeline(applied, inherited mesh.Vector) *Pipeline {
	return &Pipeline{since: applied, inherited: inherited, inFlight: map[text.PinID]effect{}, barred: map[text.PinID]bool{}}
}

// Since is the least version of the text that Decide may be given.
func (p *Pipeline) Since() mesh.Vector { return p.since }

// wordsAtOnce is the code points of suggestions after which Decide stops, since it copies and compares them on the node's loop.
const wordsAtOnce = 1 << 20

// Decide answers up to limit of the requests in the newest text, and returns how many requests that holds, answered or not.
// The caller must log each decision in this term, or else Withdraw it.
func (p *Pipeline) Decide(d *text.Doc, usable func(base mesh.Vector) bool, limit int) (decisions []review.Decision, requests int) {
	all := review.TextOf(d, d.Version()).Requests()
	busy := p.forgetMerged(d, all)
	p.putOff, p.cutShort = false, false
	if p.lapsed == nil {
		p.lapsed = review.RequestsMadeBy(d, p.inherited)
	}
	words := 0
	for _, r := range all {
		_, answered := p.inFlight[r.ID]
		if answered || busy.requests[r.ID] {
			continue
		}
		if slices.ContainsFunc(busy.words, r.Span.Touches) || busy.subjects[r.Subject()] {
			p.putOff = true
			continue
		}
		r.Barred, r.Lapsed = p.barred[r.ID], p.lapsed[r.ID]
		decision := review.Decide(d, r, usable)
		f := effect{cmp.Or(decision.On, decision.Subject), decision.Verdict == review.Accepted, decision.Settles != nil}
		if busy.subjects[f.subject] || f.settles && busy.settling {
			p.putOff = true
			continue
		}
		p.inFlight[r.ID] = f
		busy.add(r, f)
		decisions = append(decisions, decision)
		words += r.Span.To - r.Span.From
		if len(decisions) == limit || words > wordsAtOnce {
			p.cutShort = true
			break
		}
	}
	return decisions, len(all) + len(p.early)
}

// CutShort reports whether Decide may have more to answer at once.
func (p *Pipeline) CutShort() bool { return p.cutShort }

// DecideEarly answers the request of an edit that this site has just logged, unless a decision in flight could change the answer.
// The text must have all that is applied. The caller must log the decision next, at the given place in the log.
func (p *Pipeline) DecideEarly(d *text.Doc, e *text.Edit, seq uint64) (review.Decision, bool) {
	decision, r, decided := review.DecideEarly(d, e)
	if !decided {
		return review.Decision{}, false
	}
	f := earlyDecision{effect: effect{subject: decision.Subject, accepts: decision.Verdict == review.Accepted}, request: r, base: e.Base, seq: seq}
	f.request, f.base = f.requestIn(d), d.Version()
	busy := p.forgetMerged(d, review.TextOf(d, d.Version()).Requests())
	if busy.subjects[f.subject] || f.accepts && slices.ContainsFunc(busy.words, f.request.Span.Touches) {
		return review.Decision{}, false
	}
	p.early = append(p.early, f)
	return decision, true
}

// requestIn places the request in the newest text, if its decision changes any words.
func (f *earlyDecision) requestIn(d *text.Doc) review.Request {
	r := f.request
	if f.accepts {
		r.Span = review.Range{From: d.Locate(f.base, r.Span.From), To: d.Locate(f.base, r.Span.To-1) + 1}
	}
	return r
}

// Applied is told how much of this site's log is applied, and the document's version then.
func (p *Pipeline) Applied(seq uint64, version mesh.Vector) {
	for i := range p.early {
		if f := &p.early[i]; f.seq <= seq && f.appliedAt == nil {
			f.appliedAt = new(version)
		}
	}
}

// Affects reports whether Decide has new work once an edit is merged that adds a request, or else removes one.
func (p *Pipeline) Affects(id string, asks bool) bool {
	decided := func(f earlyDecision) bool { return f.subject == id }
	return p.putOff || asks && !slices.ContainsFunc(p.early, decided)
}

// AwaitsRequests reports whether it has decided requests that may not be applied yet.
func (p *Pipeline) AwaitsRequests() bool { return len(p.early) > 0 }

// Withdraw has a request decided again, because its decision was not logged.
func (p *Pipeline) Withdraw(request text.PinID) { delete(p.inFlight, request) }

// WithdrawEarly is Withdraw for the decision that DecideEarly has just made.
func (p *Pipeline) WithdrawEarly() { p.early = p.early[:len(p.early)-1] }

// Bar is Withdraw for a request whose suggestion has turned out to share its ID with one that has been decided.
func (p *Pipeline) Bar(request text.PinID) {
	p.Withdraw(request)
	p.barred[request] = true
}

// affected is what the decisions in flight may change.
type affected struct {
	words    []review.Range
	requests map[text.PinID]bool // that were decided early
	subjects map[string]bool
	settling bool // Two requests can be about one conflict though their words have drifted apart.
}

func (a *affected) add(r review.Request, f effect) {
	if f.subject != "" {
		a.subjects[f.subject] = true
	}
	if f.accepts {
		a.words = append(a.words, r.Span)
	}
	a.settling = a.settling || f.settles
}

// forgetMerged forgets the decisions that have reached the text, and returns what the others may change.
func (p *Pipeline) forgetMerged(d *text.Doc, requests []review.Request) affected {
	busy := affected{requests: map[text.PinID]bool{}, subjects: map[string]bool{}}
	p.early = slices.DeleteFunc(p.early, func(f earlyDecision) bool {
		// Its base can be purged only after it has been merged.
		return f.appliedAt != nil && d.Version().Includes(*f.appliedAt) || !f.base.Includes(d.Watermark())
	})
	for _, f := range p.early {
		busy.requests[f.request.ID] = true
		busy.add(f.requestIn(d), f.effect)
	}
	remaining := make(map[text.PinID]effect, len(p.inFlight))
	for _, r := range requests {
		if f, answered := p.inFlight[r.ID]; answered {
			remaining[r.ID] = f
			busy.add(r, f)
		}
	}
	p.inFlight = remaining
	return busy
}
