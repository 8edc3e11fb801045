package service

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/dedup"
	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/setting"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Every change of a setting, and every erasure, follows one rule. It names the version that it replaces, it has an ID,
// and only the decider logs it, with nothing else of that document's settings in flight. The decider then knows every
// change that will ever come before its own, so it can compare the versions. No version ever comes back.
//
// This file has that rule. set.go and erase.go have what is changed.

// Fence is what keeps a change in its place, however late a copy of it arrives.
type Fence struct {
	IfMatch []string // the versions that it may replace
	// Implied means that the client named none, so IfMatch is from a read, and may differ between copies.
	Implied bool
	// Key is the same in every copy. Without one, each copy is a new change.
	Key string
}

var (
	errKeyReused = problem.New(problem.IDReused, "this Idempotency-Key was used for a different change: retry with exactly the same request, or use a new key")
	errUndecided = problem.New(problem.CutOff, "no second site has confirmed an earlier change of this setting yet: send the same request again, to any site")
)

func errChanged(kind setting.Kind) *problem.Error {
	return problem.New(problem.Changed, "the %v has changed since you read it, so nothing was done: read it again, and send a new request if you still want this", kind)
}

// ownerOf is the document whose settings bear on a name, which may be a companion's.
func ownerOf(name string) string {
	owner, _, _ := strings.Cut(name, mesh.VersionSeparator)
	return owner
}

// register is the last change of a setting of a document, or for "" of the cluster.
func (s *Service) register(doc string, kind setting.Kind) (setting.Register, bool) {
	if d := s.state.Docs.Get(doc); d != nil {
		return d.Settings().Get(kind)
	}
	return s.state.Settings.Get(kind)
}

// etag names a setting's present version.
func (s *Service) etag(doc string, kind setting.Kind) string {
	if last, changed := s.register(doc, kind); changed {
		return etagOf(last.Tag)
	}
	return etagOf(s.hashOf("first", doc, kind))
}

func etagOf(tag uint64) string { return strconv.FormatUint(tag, 36) }

// hashOf is the same at every site.
func (s *Service) hashOf(parts ...any) uint64 {
	return s.signer.key(&Edit{Digest: fmt.Sprintf("%#v", parts)}, mesh.Vector{})
}

func (s *Service) matches(f Fence, doc string, kind setting.Kind) bool {
	return slices.Contains(f.IfMatch, s.etag(doc, kind))
}

// findDecision reports whether an entry under an ID has been applied, and whether it had this key. With an error, it cannot tell yet.
func (s *Service) findDecision(c *call, doc, id string, key uint64) (found, same bool, why *problem.Error) {
	name, content := dedup.Key{Doc: doc, ID: id}, entry.Content(key, 0)
	for held := range s.state.Records.Copies(name) {
		if !held.Applied() {
			c.awaitsTerm = true // If its site is lost, only the next term will tell.
			return false, false, errUncommitted
		}
		found, same = true, held.Content == content
	}
	sure := true
	if !found {
		found, same, sure = s.state.Archive.Lookup(name, content, s.state.Applied())
	}
	switch {
	case !sure:
		return false, false, errLookingUp
	case found && !s.config.Log.MayAcknowledgeDecisions():
		return false, false, errUnsure
	}
	return found, same, nil
}

// changeInFlight reports whether this site has logged, and not yet applied, a decision about the settings of a document, or for "" of the cluster.
func (s *Service) changeInFlight(doc string) bool {
	return s.config.Log.AwaitsOwn(func(e *entry.Entry) bool { return e.DecidesSetting() && ownerOf(e.Doc) == ownerOf(doc) })
}

// mayLogChange is false if the call has been refused or must wait.
func (s *Service) mayLogChange(c *call, doc string) (may bool, why *problem.Error) {
	if why, wait := s.config.Log.Unwritable(); why != nil {
		return false, s.awaitWritable(c, why, wait)
	}
	if s.changeInFlight(doc) {
		return false, s.awaitNews(c, errUndecided)
	}
	return true, nil
}

// decideSetting logs an entry as the decider, or asks for that role. Once the entry is applied, the call is tried again.
func (s *Service) decideSetting(c *call, e *entry.Entry) *problem.Error {
	if !s.mayDecide() {
		return s.awaitTerm(c)
	}
	s.awaitEntry(c, e)
	s.config.Log.AppendDecision(e)
	return nil
}

// A refusal is one that would not repeat itself, as when a legal hold is lifted afterwards. So it is logged, under an ID of its own.
// That depends on the whole request, so the key stays free for another.
type refusal struct {
	doc, id string
	why     *problem.Error
}

func (s *Service) refusalOf(f Fence, doc string, request any, why *problem.Error) refusal {
	if f.Implied {
		f.IfMatch = nil
	}
	return refusal{doc, review.UniqueID(review.Refused, string(why.Code), s.hashOf(f.Key, f.IfMatch, request)), why}
}

// repeatRefusal gives a call the refusal that an earlier copy got, or has it wait until that can be told.
func (s *Service) repeatRefusal(c *call, f Fence, candidates ...refusal) (known bool, why *problem.Error) {
	if f.Key == "" {
		return false, nil
	}
	for _, r := range candidates {
		switch found, _, why := s.findDecision(c, r.doc, r.id, 0); {
		case why != nil:
			return true, s.awaitNews(c, why)
		case found:
			return true, s.refuse(c, r.why)
		}
	}
	return false, nil
}

func (s *Service) logRefusal(c *call, r refusal) *problem.Error {
	e := &entry.Entry{Kind: entry.Refuse, Doc: r.doc}
	e.Edit.ID = r.id
	return s.decideSetting(c, e)
}
