package service

import (
	"slices"
	"strconv"
	"time"

	"quillmesh.dev/quillmesh/internal/core/dedup"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Verdict asks how a suggestion has been decided. The Answer has the Verdicts that are known here, and a Version that includes them.
// It comes as soon as any of Awaited is among them, or else after Wait.
type Verdict struct {
	Doc, ID string
	Awaited []review.Act
	Wait    time.Duration
	// Author and Digest are those of the edit that recorded the suggestion, if its author asks. A settlement needs no Digest.
	// Should another have been accepted under its ID, this one never can be, and is said to be outdated.
	Author text.Author
	Digest string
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
	a, key := &s.awaited, v.subject()
	if a.bySuggestion == nil {
		a.bySuggestion = map[dedup.Key][]*call{}
	}
	a.inOrder, a.bySuggestion[key] = append(a.inOrder, c), append(a.bySuggestion[key], c)
	return nil
}

// subject is the ID by which its client knows the suggestion.
func (v *Verdict) subject() dedup.Key {
	id, _, _ := review.ParseSettlementID(v.ID)
	return dedup.Key{Doc: v.Doc, ID: id}
}

// answerIfKnown gives an error if the call should be tried again after the next change.
func (v *Verdict) answerIfKnown(s *Service, c *call) (answered bool, why *problem.Error) {
	d := s.state.Docs.Get(v.Doc)
	if d == nil && v.Digest != "" && s.state.Docs.Erased(v.Doc) {
		d = document.Blank(v.Doc) // The retry of a rewrite that was applied must still be told so.
	}
	if d == nil {
		return true, s.refuseMissing(c, v.Doc)
	}
	if !s.config.Log.MayAcknowledgeDecisions() {
		why = ErrRejoining
	}
	var known []review.Act
	for _, verdict := range verdicts {
		applied, sure := v.has(s, verdict)
		if applied && verdict == review.Accepted && v.Digest != "" {
			verdict, sure = v.ownVerdict(s)
		}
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
	return true, s.answer(c, Answer{Verdicts: known, IDsGivenUp: s.mayRepeatForgotten(d, mesh.Vector{}), Version: s.versionOf(d, d.Show())})
}

// has reports whether a verdict has been applied under the suggestion's ID.
func (v *Verdict) has(s *Service, verdict review.Act) (applied, sure bool) {
	if id, digest, settles := review.ParseSettlementID(v.ID); settles && verdict == review.Accepted {
		return s.hasApplied(&Edit{Doc: v.Doc, ID: id, Author: v.Author, Digest: digest})
	}
	_, applied, sure = s.lookUp(v.Doc, review.VerdictID(verdict, v.ID))
	return applied, sure
}

// hasApplied is for a decision that has a Digest.
func (s *Service) hasApplied(edit *Edit) (applied, sure bool) {
	contents, sure := s.contentsOf(edit.Doc, edit.ID)
	applied = slices.ContainsFunc(s.signer.keysOfDecision(edit), func(key uint64) bool { return slices.Contains(contents, entry.Content(key, 0)) })
	return applied, sure || applied
}

// keysOfDecision lists the keys that one with a Digest may have. Releases before 0.3 ordered an acceptance's words by the first bits of its key.
func (s *signer) keysOfDecision(decision *Edit) []uint64 {
	const orders, rest = 32, 1<<48 - 1
	hash := s.key(decision, mesh.Vector{})
	keys := []uint64{hash}
	for order := range uint64(orders) {
		keys = append(keys, order<<48|hash&rest, (0xffff-order)<<48|hash&rest)
	}
	return keys
}

// ownVerdict is for a suggestion under whose ID one has been accepted.
func (v *Verdict) ownVerdict(s *Service) (verdict review.Act, sure bool) {
	isOwn, sure := s.hasApplied(s.signer.acceptanceOf(&Edit{Doc: v.Doc, ID: v.ID, Author: v.Author, Digest: v.Digest}))
	if isOwn {
		return review.Accepted, true
	}
	// An acceptance of format 8 does not say what it applied. It is this suggestion's unless the ID was shared.
	shared, sureOfThat := s.isShared(v.Doc, v.ID)
	if shared {
		return review.Outdated, sure
	}
	return review.Accepted, sure && sureOfThat
}

// acceptanceOf has what decides the key of the edit that would accept a suggestion.
func (s *signer) acceptanceOf(suggestion *Edit) *Edit {
	firstPin := text.PinIDOf(s.key(suggestion, mesh.Vector{}), 0)
	return &Edit{Doc: suggestion.Doc, ID: review.VerdictID(review.Accepted, suggestion.ID), Author: suggestion.Author, Digest: digestOfAcceptance(firstPin)}
}

// digestOfAcceptance ties a decision's dedup record, which is kept for ever, to the very suggestion that it applies.
func digestOfAcceptance(applies text.PinID) string { return strconv.FormatUint(uint64(applies), 16) }

// isShared reports whether two suggestions may have one ID: they raced as two sites restarted, or one raced with the revert that made the other.
func (s *Service) isShared(doc, id string) (shared, sure bool) {
	contents, sure := s.contentsOf(doc, id)
	if maker, found := review.MakerOf(id); found && len(contents) == 1 {
		_, shared, sureOfMaker := s.lookUp(doc, maker)
		return shared, sure && sureOfMaker
	}
	return len(contents) > 1, sure
}

// contentsOf lists the different contents that have been applied under an ID.
func (s *Service) contentsOf(doc, id string) (contents []uint32, sure bool) {
	key := dedup.Key{Doc: doc, ID: id}
	contents, sure = s.state.Archive.Contents(key, s.state.Applied())
	for record := range s.state.Records.Copies(key) {
		if record.Applied() {
			contents = append(contents, record.Content)
		}
	}
	slices.Sort(contents)
	return slices.Compact(contents), sure
}

// hasVerdict reports whether any has been logged under a suggestion's ID.
func (s *Service) hasVerdict(doc, id string) (logged, sure bool) {
	sure = true
	for _, verdict := range verdicts {
		found, _, sureOfIt := s.lookUp(doc, review.VerdictID(verdict, id))
		logged, sure = logged || found, sure && sureOfIt
	}
	return logged, sure
}

// KnowsID asks whether an edit with an ID is applied here. Its Answer is a Duplicate if so.
type KnowsID struct{ Doc, ID string }

func (q *KnowsID) try(s *Service, c *call) *problem.Error {
	_, applied, sure := s.lookUp(q.Doc, q.ID)
	if !sure {
		return errLookingUp
	}
	return s.answer(c, Answer{Duplicate: applied})
}

func (*KnowsID) documents() []string { return nil }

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
	if slices.Contains(verdicts[:], act) || act == "" && !e.Edit.Asks { // A settlement is accepted under its client's ID.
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
			s.stopAwaiting(v.subject())
		}
	}
}
