package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Decision is a person's wish that a suggestion be accepted or rejected.
type Decision struct {
	Doc, Suggestion string
	Verdict         review.Act // Accepted or Rejected
	Reviewer        Author
	OnlyOwn         bool // the reviewer may only withdraw what they have suggested
}

// Decided says that the suggestion has that verdict, which Version includes.
type Decided struct{ Version string }

var (
	errNoSuggestion = problem.New(problem.NotFound, "this document has no such suggestion: list them again")
	errWordsChanged = problem.New(problem.Outdated, "the words of this suggestion have changed since it was made: reject it, or ask its author for another")
	errNotOwn       = problem.New(problem.Forbidden, "this credential may only suggest, so it may reject only its own suggestions")
	errUndecided    = problem.New(problem.CutOff, "the deciding site has not answered yet, and this may still take effect: send the same request again, to any site")
)

// Decide asks the deciding site for a verdict, through the log, and waits for it.
func (n *Node) Decide(ctx context.Context, d Decision) (Decided, error) {
	return methodDecide.on(ctx, n, mesh.ShardOf(d.Doc), d)
}

func (n *Node) decideHere(ctx context.Context, d Decision) (Decided, error) {
	began := time.Now()
	decided, err := n.outcomeOf(ctx, d, 0)
	if err == errWordsChanged { // Someone may have rejected it since, at another site.
		_, err = n.ask(ctx, mesh.ShardOf(d.Doc), &replica.Read{Doc: d.Doc, Fresh: true, Brief: true, Bare: true})
		if err == nil {
			decided, err = n.outcomeOf(ctx, d, 0)
		}
	}
	if err != errUndecided {
		return decided, err
	}
	request := Edit{Doc: d.Doc, Author: d.Reviewer, ID: review.UniqueID(review.AskedToReject, d.Suggestion, rand.Uint64())}
	if d.Verdict == review.Accepted {
		request.ID = review.UniqueID(review.AskedToAccept, d.Suggestion, rand.Uint64())
	}
	var proposer Author
	request.Base, err = n.find(ctx, d.Doc, errNoSuggestion, func(t review.Text) bool {
		s := t.Find(d.Suggestion, review.Everywhere)
		if s != nil {
			request.Pins, proposer = s.RequestPins(d.Verdict, d.Reviewer), s.Author
		}
		return s != nil
	})
	if err == errNoSuggestion { // It may have been decided just now.
		decided, err = n.outcomeOf(ctx, d, 0)
		if err == errUndecided {
			err = errNoSuggestion
		}
		return decided, err
	}
	if err == nil && d.OnlyOwn && proposer != d.Reviewer {
		err = errNotOwn
	}
	if err == nil {
		_, err = n.editHere(ctx, request)
	}
	if err != nil {
		return Decided{}, err
	}
	return n.outcomeOf(ctx, d, verdictWithin-time.Since(began))
}

// outcomeOf gives errUndecided unless the suggestion has a verdict that answers the decision, or gets one within the wait.
func (n *Node) outcomeOf(ctx context.Context, d Decision, wait time.Duration) (Decided, error) {
	awaited := []review.Act{review.Accepted, review.Rejected}
	if d.Verdict == review.Accepted {
		awaited = append(awaited, review.Outdated)
	}
	verdicts, version, err := n.verdicts(ctx, d.Doc, d.Suggestion, wait, awaited...)
	first := slices.IndexFunc(awaited, func(verdict review.Act) bool { return slices.Contains(verdicts, verdict) })
	switch {
	case err != nil:
		return Decided{}, err
	case first < 0:
		return Decided{}, errUndecided
	case awaited[first] == d.Verdict:
		return Decided{version}, nil
	case awaited[first] == review.Outdated:
		return Decided{}, errWordsChanged
	}
	return Decided{}, problem.New(problem.AlreadyDecided, "this suggestion has been %s, and that is final", awaited[first])
}

// find looks for something in the newest text, and returns the version that has it.
// It gives the error missing only if a text with every acknowledged edit lacks it too.
func (n *Node) find(ctx context.Context, doc string, missing error, has func(review.Text) bool) (version string, err error) {
	for _, fresh := range []bool{false, true} {
		a, err := n.ask(ctx, mesh.ShardOf(doc), &replica.Read{Doc: doc, Fresh: fresh, Brief: true})
		if err != nil {
			return "", err
		}
		found := has(review.FrozenTextOf(a.Reading.Text, a.Reading.At))
		a.Reading.Text.Release()
		if found {
			return a.Version, nil
		}
	}
	return "", missing
}
