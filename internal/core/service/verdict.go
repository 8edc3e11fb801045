package service

import (
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/dedup"
	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Verdict asks how a suggestion has been decided. The Answer has the Verdicts that are known here, and a Version that includes them.
// It comes as soon as any of Awaited is among them, or else after Wait.
type Verdict struct {
	Doc, ID string
	Awaited []review.Act
	Wait    time.Duration
}

var verdicts = [...]review.Act{review.Accepted, review.Rejected, review.Outdated}

// awaited is the calls that wait for verdicts. They are many, and wait long, so they are not tried after every change.
type awaited struct {
	inOrder      []*call
	bySuggestion map[dedup.Key][]*call
}

func (v *Verdict) try(s *Service, c *call) *problem.Error {
	answered, why := v.answerIfKnown(s, c)
	if answered || why != nil {
		return why
	}
	a, key := &s.awaited, dedup.Key{Doc: v.Doc, ID: v.ID}
	if a.bySuggestion == nil {
		a.bySuggestion = map[dedup.Key][]*call{}
	}
	a.inOrder, a.bySuggestion[key] = append(a.inOrder, c), append(a.bySuggestion[key], c)
	return nil
}

// answerIfKnown gives an error if the call should be tried again after the next change.
func (v *Verdict) answerIfKnown(s *Service, c *call) (answered bool, why *problem.Error) {
	d := s.state.Docs.Get(v.Doc)
	if d == nil {
		return true, s.refuseMissing(c, v.Doc)
	}
	if !s.config.Log.MayAcknowledgeDecisions() {
		why = ErrRejoining
	}
	var known []review.Act
	for _, verdict := range verdicts {
		_, applied, sure := s.lookUp(v.Doc, review.VerdictID(verdict, v.ID))
		if !sure {
			why = errLookingUp
		}
		if applied {
			known = append(known, verdict)
		}
	}
	overdue := s.now().Sub(c.arrived) >= v.Wait
	switch {
	case why != nil && overdue && v.Wait > 0:
		return true, s.refuse(c, why)
	case why != nil:
		return false, why
	case !overdue && !slices.ContainsFunc(known, func(verdict review.Act) bool { return slices.Contains(v.Awaited, verdict) }):
		return false, nil
	}
	return true, s.answer(c, Answer{Verdicts: known, Version: s.versionOf(d, d.Show())})
}

// lookUp says whether an edit with an ID has been logged, and whether applied. It may have to read the disk first.
func (s *Service) lookUp(doc, id string) (logged, applied, sure bool) {
	key := dedup.Key{Doc: doc, ID: id}
	for record := range s.state.Records.Copies(key) {
		logged, applied = true, applied || record.Applied()
	}
	if logged {
		return true, applied, true
	}
	archived, _, sure := s.state.Archive.Lookup(key, 0, s.state.Applied())
	return archived, archived, sure
}

// appliedEdit has the calls that wait for a decision tried again.
func (s *Service) appliedEdit(e *entry.Entry) {
	if len(s.awaited.inOrder) == 0 {
		return
	}
	act, subject := review.ParseID(e.Edit.ID)
	if slices.Contains(verdicts[:], act) {
		s.stopAwaiting(dedup.Key{Doc: e.Doc, ID: subject})
	}
}

func (s *Service) stopAwaiting(key dedup.Key) {
	calls := s.awaited.bySuggestion[key]
	if len(calls) > 0 {
		delete(s.awaited.bySuggestion, key)
		s.awaited.inOrder = slices.DeleteFunc(s.awaited.inOrder, func(c *call) bool { return slices.Contains(calls, c) })
		s.waiting, s.woken = append(s.waiting, calls...), true
	}
}

// expireAwaited has the calls that have waited long enough tried again, or all of them.
func (s *Service) expireAwaited(all bool) {
	for _, c := range slices.Clone(s.awaited.inOrder) {
		v := c.request.(*Verdict)
		if all || s.now().Sub(c.arrived) >= v.Wait {
			s.stopAwaiting(dedup.Key{Doc: v.Doc, ID: v.ID})
		}
	}
}
