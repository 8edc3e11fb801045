package decider

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Docket is what the decider remembers of one document, for one term.
//
// A decision takes a round trip to commit, and only then reaches the text, where it removes its request. The decider does not wait for that.
// It goes on to other requests, and puts off only those whose answers the decisions in flight could change.
type Docket struct {
	since    mesh.Vector
	inFlight map[text.PinID]flight // by request
	early    []earlyFlight
	putOff   bool // a request waits for a decision in flight
}

type flight struct {
	subject          string
	accepts, settles bool
}

// earlyFlight is a decision that was logged right behind its request. The text may never show that request, so it cannot tell when this has landed.
type earlyFlight struct {
	flight
	request review.Request // as it lies at base
	base    mesh.Vector    // the newest version when it was decided
	seq     uint64         // its place in this site's log
	landsAt *mesh.Vector   // a version that has it, once it is applied
}

// NewDocket is given the document's applied version, which has the decisions of all earlier terms.
func NewDocket(applied mesh.Vector) *Docket {
	return &Docket{since: applied, inFlight: map[text.PinID]flight{}}
}

// Since is the least version of the text that Decide may be given.
func (k *Docket) Since() mesh.Vector { return k.since }

// Ruling is a decision, and the request that it answers.
type Ruling struct {
	review.Decision
	Request text.PinID
}

// Decide answers up to limit of the requests in the newest text, and returns how many requests that holds, answered or not.
// The caller must log each ruling in this term, or else Withdraw it.
func (k *Docket) Decide(d *text.Doc, usable func(base mesh.Vector) bool, limit int) (rulings []Ruling, requests int) {
	all := review.TextOf(d, d.Version()).Requests()
	busy := k.land(d, all)
	k.putOff = false
	for _, r := range all {
		if len(rulings) == limit {
			break
		}
		_, answered := k.inFlight[r.ID]
		if answered || busy.requests[r.ID] {
			continue
		}
		if slices.ContainsFunc(busy.words, r.Span.Touches) {
			k.putOff = true
			continue
		}
		decision := review.Decide(d, r, usable)
		f := flight{decision.Subject, decision.Verdict == review.Accepted, decision.Settles != nil}
		if busy.subjects[f.subject] || f.settles && busy.settling {
			k.putOff = true
			continue
		}
		k.inFlight[r.ID] = f
		busy.add(r, f)
		rulings = append(rulings, Ruling{decision, r.ID})
	}
	return rulings, len(all) + len(k.early)
}

// DecideEarly answers the request of an edit that this site has just logged, unless a decision in flight could change the answer.
// The text must have all that is applied. The caller must log the ruling next, at the given place in the log.
func (k *Docket) DecideEarly(d *text.Doc, e *text.Edit, seq uint64) (ruling Ruling, decided bool) {
	decision, r, decided := review.DecideEarly(d, e)
	if !decided {
		return Ruling{}, false
	}
	f := earlyFlight{flight: flight{subject: decision.Subject, accepts: decision.Verdict == review.Accepted}, request: r, base: e.Base, seq: seq}
	f.request, f.base = f.requestIn(d), d.Version()
	busy := k.land(d, review.TextOf(d, d.Version()).Requests())
	if busy.subjects[f.subject] || f.accepts && slices.ContainsFunc(busy.words, f.request.Span.Touches) {
		return Ruling{}, false
	}
	k.early = append(k.early, f)
	return Ruling{decision, r.ID}, true
}

// requestIn places the request in the newest text, if its decision changes any words.
func (f *earlyFlight) requestIn(d *text.Doc) review.Request {
	r := f.request
	if f.accepts {
		r.Span = review.Range{From: d.Locate(f.base, r.Span.From), To: d.Locate(f.base, r.Span.To-1) + 1}
	}
	return r
}

// Applied is told how much of this site's log is applied, and the document's version then.
func (k *Docket) Applied(seq uint64, version mesh.Vector) {
	for i := range k.early {
		if f := &k.early[i]; f.seq <= seq && f.landsAt == nil {
			f.landsAt = new(version)
		}
	}
}

// Affects reports whether Decide has new work once an edit is merged that adds a request, or else removes one.
func (k *Docket) Affects(id string, asks bool) bool {
	decided := func(f earlyFlight) bool { return f.subject == id }
	return k.putOff || asks && !slices.ContainsFunc(k.early, decided)
}

// AwaitsRequests reports whether it has decided requests that may not be applied yet.
func (k *Docket) AwaitsRequests() bool { return len(k.early) > 0 }

// Withdraw has a request decided again, because its ruling was not logged.
func (k *Docket) Withdraw(request text.PinID) { delete(k.inFlight, request) }

// claims is what the decisions in flight may change.
type claims struct {
	words    []review.Range
	requests map[text.PinID]bool // that were decided early
	subjects map[string]bool
	settling bool // Two requests can be about one conflict though their words have drifted apart.
}

func (c *claims) add(r review.Request, f flight) {
	if f.subject != "" {
		c.subjects[f.subject] = true
	}
	if f.accepts {
		c.words = append(c.words, r.Span)
	}
	c.settling = c.settling || f.settles
}

// land forgets the decisions that have reached the text, and returns the claims of the others.
func (k *Docket) land(d *text.Doc, requests []review.Request) claims {
	busy := claims{requests: map[text.PinID]bool{}, subjects: map[string]bool{}}
	k.early = slices.DeleteFunc(k.early, func(f earlyFlight) bool {
		// Its base can be purged only after it has been merged.
		return f.landsAt != nil && d.Version().Includes(*f.landsAt) || !f.base.Includes(d.Watermark())
	})
	for _, f := range k.early {
		busy.requests[f.request.ID] = true
		busy.add(f.requestIn(d), f.flight)
	}
	flying := make(map[text.PinID]flight, len(k.inFlight))
	for _, r := range requests {
		if f, answered := k.inFlight[r.ID]; answered {
			flying[r.ID] = f
			busy.add(r, f)
		}
	}
	k.inFlight = flying
	return busy
}
