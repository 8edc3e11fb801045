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
}

type flight struct {
	subject          string
	accepts, settles bool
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
	busy := k.land(all)
	for _, r := range all {
		if len(rulings) == limit {
			break
		}
		_, answered := k.inFlight[r.ID]
		if answered || slices.ContainsFunc(busy.words, r.Span.Touches) {
			continue
		}
		decision := review.Decide(d, r, usable)
		f := flight{decision.Subject, decision.Verdict == review.Accepted, decision.Settles != nil}
		if busy.subjects[f.subject] || f.settles && busy.settling {
			continue
		}
		k.inFlight[r.ID] = f
		busy.add(r, f)
		rulings = append(rulings, Ruling{decision, r.ID})
	}
	return rulings, len(all)
}

// Withdraw has a request decided again, because its ruling was not logged.
func (k *Docket) Withdraw(request text.PinID) { delete(k.inFlight, request) }

// claims is what the decisions in flight may change.
type claims struct {
	words    []review.Range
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
func (k *Docket) land(requests []review.Request) claims {
	busy := claims{subjects: map[string]bool{}}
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
