package reviews

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/history"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Decision is a person's wish that a suggestion be accepted or rejected.
type Decision struct {
	Doc, Suggestion string
	Verdict         review.Act // Accepted or Rejected
	Reviewer        docs.Author
	Reason          string // for a rejection
	OnlyOwn         bool   // the reviewer may only withdraw what they have suggested
	MarkNames       bool   // see review.FromFile
}

func (d Decision) mark(s *review.Suggestion) {
	if d.MarkNames {
		s.MarkAuthor()
	}
}

// Decided says that the suggestion has that verdict, which Version includes.
type Decided struct{ Version string }

var (
	errNoSuggestion = problem.New(problem.NotFound, "this document has no such suggestion: list them again")
	errWordsChanged = problem.New(problem.Outdated, "the words of this suggestion have changed since it was made: reject it, or ask its author for another")
	errSharedID     = problem.New(problem.Outdated, "another suggestion was kept under this one's ID, so nothing says which you have read: reject it, and ask its author to send it under a new ID")
	errNotOwn       = problem.New(problem.Forbidden, "this credential may only suggest, so it may reject only its own suggestions")
	errUndecided    = problem.New(problem.CutOff, "the deciding site has not answered yet, and this may still take effect: send the same request again, to any site")

	errVerdictGivenUp = problem.New(problem.VersionTooOld, "no such suggestion is open, and an override gave up the record of some decisions, so it may have been accepted or rejected: "+
		"read the text, or its history")
)

func (o *Ops) decideHere(ctx context.Context, d Decision) (Decided, error) {
	began := time.Now()
	decided, err := o.outcomeOf(ctx, d, 0)
	if err == errWordsChanged { // Someone may have rejected it since, at another site.
		_, err = o.node.Ask(ctx, mesh.ShardOf(d.Doc), &replica.Read{Doc: d.Doc, Fresh: true, Brief: true, Bare: true})
		if err == nil {
			decided, err = o.outcomeOf(ctx, d, 0)
		}
	}
	if err == nil || problem.Has(err, problem.AlreadyDecided) {
		return o.decideAgain(ctx, d, decided, err)
	}
	if err != errUndecided {
		return decided, err
	}
	decided, shared, err := o.askOnce(ctx, d, began)
	if shared && (err == errNoSuggestion || err == errVerdictGivenUp) { // The copy that looked may be older than the suggestion. A second is newer than this one.
		decided, _, err = o.askOnce(ctx, d, began)
	}
	return decided, err
}

// askOnce has the copies of a decision share one request, since each would cost this node and the decider a copy of the suggestion's words.
func (o *Ops) askOnce(ctx context.Context, d Decision, began time.Time) (_ Decided, shared bool, _ error) {
	decided, err, shared := o.deciding.Do(fmt.Sprintf("%#v", d), func() (any, error) { return o.askForVerdict(ctx, d, began) })
	if errors.Is(err, context.Canceled) && ctx.Err() == nil {
		err = errUndecided // Another copy's client has gone.
	}
	return decided.(Decided), shared, err
}

// listForVerdict finds the suggestions under a decision's ID, and asks the history what an accept needs to know and the text does not.
func (o *Ops) listForVerdict(ctx context.Context, d Decision) (listed []*review.Suggestion, version string, err error) {
	var noSlot error
	var accepts, conflictsOnBase bool
	list := func(t review.Text) bool {
		listed, noSlot = o.namedInSlot(ctx, t, d)
		accepts = d.Verdict == review.Accepted && len(listed) == 1 && !listed[0].Outdated
		conflictsOnBase = accepts && t.ConflictsOnBase(listed[0])
		return len(listed) > 0 || noSlot != nil
	}
	version, err = o.find(ctx, d.Doc, errNoSuggestion, list)
	if err == nil && d.Verdict == review.Accepted && len(listed) == 1 && listed[0].Outdated {
		// Its words may be back at another site, and a request that is not around them would lapse.
		version, err = o.lookFor(ctx, replica.Read{Doc: d.Doc, Fresh: true}, errNoSuggestion, list)
	}
	if err == nil && accepts && listed[0].MayLackEdges() {
		if err = o.restoreEdges(ctx, d); err == nil {
			version, err = o.find(ctx, d.Doc, errNoSuggestion, list)
		}
	}
	if err == nil && accepts && listed[0].LacksLookouts() {
		err = o.findMeetings(ctx, d, listed[0], conflictsOnBase)
	}
	return listed, version, cmp.Or(noSlot, err)
}

func (o *Ops) askForVerdict(ctx context.Context, d Decision, began time.Time) (Decided, error) {
	listed, version, err := o.listForVerdict(ctx, d)
	if err == errNoSuggestion { // It may have been decided just now.
		decided, err := o.outcomeOf(ctx, d, 0)
		if err == errUndecided {
			return o.outcomeInHistory(ctx, d)
		}
		return decided, err
	}
	if err == nil && d.Verdict == review.Accepted && len(listed) == 1 && listed[0].WasRuledOutdated() {
		err = refuseRepeatedVerdict(o.HasGivenUpIDs(ctx, d.Doc, d.Suggestion))
	}
	if err == nil {
		err = o.request(ctx, d, listed, version)
	}
	if err != nil {
		return Decided{}, err
	}
	return o.outcomeOf(ctx, d, verdictWithin-time.Since(began))
}

// refuseRepeatedVerdict is for a suggestion that was ruled outdated. If the record of that verdict may have been given up, it is not given again.
func refuseRepeatedVerdict(hasGivenUpIDs bool, err error) error {
	if err == nil && hasGivenUpIDs {
		return errWordsChanged
	}
	return err
}

// outcomeInHistory is for a suggestion that is not in the text, and has no verdict on record.
func (o *Ops) outcomeInHistory(ctx context.Context, d Decision) (Decided, error) {
	if givenUp, err := o.HasGivenUpIDs(ctx, d.Doc, d.Suggestion); !givenUp {
		return Decided{}, cmp.Or(err, error(errNoSuggestion))
	}
	verdicts, version, err := o.recallVerdicts(ctx, d.Reviewer, replica.Verdict{Doc: d.Doc, ID: d.Suggestion})
	if err != nil {
		return Decided{}, err
	}
	decided, err := d.answerTo(verdicts, version)
	if err == errUndecided {
		err = errVerdictGivenUp
	}
	return decided, err
}

// HasGivenUpIDs reports whether a suggestion may have a verdict whose record an override has given up.
func (o *Ops) HasGivenUpIDs(ctx context.Context, doc, suggestion string) (bool, error) {
	a, err := o.node.Ask(ctx, mesh.ShardOf(doc), &replica.Verdict{Doc: doc, ID: suggestion})
	return a.IDsGivenUp, err
}

// namedInSlot is heavy work of the reviewer's, since it copies the words of each suggestion that it finds. Those with no name take no slots.
func (o *Ops) namedInSlot(ctx context.Context, t review.Text, d Decision) ([]*review.Suggestion, error) {
	if name := text.LoginOf(d.Reviewer.Name); name != "" {
		freeSlot, err := o.work.TakeSlot(ctx, name)
		if err != nil {
			return nil, err
		}
		defer freeSlot()
	}
	return t.Named(d.Suggestion), nil
}

// request logs a person's wish about the suggestions that a version lists under its ID.
func (o *Ops) request(ctx context.Context, d Decision, listed []*review.Suggestion, version string) error {
	act := review.AskedToReject
	for _, s := range listed {
		d.mark(s)
	}
	switch {
	case d.OnlyOwn && slices.ContainsFunc(listed, func(s *review.Suggestion) bool { return !docs.IsSamePerson(s.Author, d.Reviewer) }):
		return errNotOwn
	case d.Verdict == review.Accepted && len(listed) > 1:
		return errSharedID
	case d.Verdict == review.Accepted:
		act = review.AskedToAccept
	}
	listed[0].Rejection = d.Reason
	_, err := o.docs.EditHere(ctx, docs.Edit{
		Doc: d.Doc, ID: review.UniqueID(act, d.Suggestion, rand.Uint64()), Author: d.Reviewer, Base: version,
		Pins: listed[0].RequestPins(d.Verdict, d.Reviewer),
	})
	return err
}

// decideAgain is for an ID that has had its final verdict, and is given the answer that follows from that.
// A suggestion that is listed under it all the same is another, which can only be rejected.
func (o *Ops) decideAgain(ctx context.Context, d Decision, decided Decided, refusal error) (Decided, error) {
	ctx, cancel := context.WithTimeout(ctx, verdictWithin)
	defer cancel()
	for asked := false; ; asked = true {
		a, err := o.node.Ask(ctx, mesh.ShardOf(d.Doc), &replica.Read{Doc: d.Doc, Fresh: asked, Brief: true})
		if err != nil {
			return Decided{}, node.InTime(err)
		}
		listed := review.FrozenTextOf(a.Reading.Text, a.Reading.At).Named(d.Suggestion)
		a.Reading.Text.Release()
		switch {
		case len(listed) == 0 && asked:
			return Decided{a.Version}, nil
		case len(listed) == 0:
			return decided, refusal
		case d.Verdict == review.Accepted:
			return Decided{}, errSharedID
		case !asked:
			if err := o.request(ctx, d, listed, a.Version); err != nil {
				return Decided{}, err
			}
		}
	}
}

// outcomeOf gives errUndecided unless the suggestion has a verdict that answers the decision, or gets one within the wait.
func (o *Ops) outcomeOf(ctx context.Context, d Decision, wait time.Duration) (Decided, error) {
	verdicts, version, err := o.verdicts(ctx, replica.Verdict{Doc: d.Doc, ID: d.Suggestion, Wait: wait, Awaited: d.awaited()})
	if err != nil {
		return Decided{}, err
	}
	return d.answerTo(verdicts, version)
}

// awaited lists the verdicts that answer a decision.
func (d Decision) awaited() []review.Act {
	if d.Verdict == review.Accepted {
		return []review.Act{review.Accepted, review.Rejected, review.Outdated}
	}
	return []review.Act{review.Accepted, review.Rejected}
}

func (d Decision) answerTo(verdicts []review.Act, version string) (Decided, error) {
	awaited := d.awaited()
	first := slices.IndexFunc(awaited, func(verdict review.Act) bool { return slices.Contains(verdicts, verdict) })
	switch {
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
func (o *Ops) find(ctx context.Context, doc string, missing error, has func(review.Text) bool) (version string, err error) {
	if version, err = o.lookFor(ctx, replica.Read{Doc: doc}, missing, has); err != missing {
		return version, err
	}
	return o.lookFor(ctx, replica.Read{Doc: doc, Fresh: true}, missing, has)
}

// lookFor gives the version that a read finds, if its text has something.
func (o *Ops) lookFor(ctx context.Context, read replica.Read, missing error, has func(review.Text) bool) (version string, err error) {
	read.Brief = true
	a, err := o.node.Ask(ctx, mesh.ShardOf(read.Doc), &read)
	if err != nil {
		return "", err
	}
	defer a.Reading.Text.Release()
	if has(review.FrozenTextOf(a.Reading.Text, a.Reading.At)) {
		return a.Version, nil
	}
	return "", missing
}

// recallVerdicts is for a suggestion that is not open, and has no verdict on record. It gives errVerdictGivenUp unless the history has one.
func (o *Ops) recallVerdicts(ctx context.Context, caller docs.Author, question replica.Verdict) (verdicts []review.Act, version string, err error) {
	request := replica.History{Doc: question.Doc, Fresh: true, Unindexed: true}
	_, err = o.work.WithHistory(ctx, text.LoginOf(caller.Name), request, func(_ context.Context, past *service.Past, _ *history.Reader) (err error) {
		version = past.NameOf(past.Version)
		if verdicts, err = past.Verdicts(&question); err == nil && len(verdicts) == 0 {
			return errVerdictGivenUp
		}
		return err
	})
	if err == nil {
		version, err = o.docs.ShownAfter(ctx, question.Doc, version)
	}
	return verdicts, version, err
}
