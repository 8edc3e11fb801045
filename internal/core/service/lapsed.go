package service

import (
	"maps"

	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Nothing is logged for a caller who has been shut out. But what was logged just before may not be committed yet, and a request
// for the deciding site changes the text later still. A wall or a revocation is confirmed only after both, by these two requests.

// Lapsed waits until every entry that this site has logged, for a caller whose right has lapsed since, is applied or cut.
// Its Answer says whether the shard may hold Undecided requests, and which sites it has Dropped. A replica that does not serve yet answers it too.
type Lapsed struct{}

// Decisions waits until every request for the deciding site that was committed before it has been decided, in the documents that it covers.
type Decisions struct {
	Covers func(doc string) bool

	awaited map[string]*undecided // by document; nil until the replica is fresh
}

// undecided is one document's requests.
type undecided struct {
	version  mesh.Vector         // has them all
	requests map[text.PinID]bool // nil until the text has that version
}

var (
	errLapsedEntry = problem.New(problem.Behind, "a change by someone who has been shut out is still on its way between the sites")
	errUnanswered  = problem.New(problem.Behind, "the deciding site has yet to answer some requests")
)

func (*Lapsed) try(s *Service, c *call) *problem.Error {
	log := s.config.Log
	hasLapsed := func(e *entry.Entry) bool {
		if by := callOf(e); by != nil {
			return by.lapsed != nil && by.lapsed()
		}
		return e.Doc != "" && !log.Serving() // An earlier process logged it, for who knows whom.
	}
	if log.AwaitsOwn(hasLapsed) {
		return errLapsedEntry
	}
	asks := func(e *entry.Entry) bool { return e.Edit.Asks }
	a := Answer{Undecided: s.state.Decider.Waiting() || log.Awaits(asks)}
	if log.Writable() { // No site can have come back since, without this one's promise.
		a.Dropped = mesh.Everyone &^ s.state.Members()
	}
	return s.answer(c, a)
}

func (q *Decisions) try(s *Service, c *call) *problem.Error {
	if q.awaited == nil {
		if !s.sureFor(c) {
			return s.awaitNews(c, errUnsure)
		}
		q.awaited = map[string]*undecided{}
		for _, doc := range s.state.Decider.Docs() {
			if q.Covers(doc) {
				q.awaited[doc] = &undecided{version: s.state.Decider.AskedBy(doc)}
			}
		}
	}
	if maps.DeleteFunc(q.awaited, s.hasDecided); len(q.awaited) > 0 {
		return errUnanswered
	}
	return s.answer(c, Answer{})
}

// hasDecided takes no notice of later requests, so a busy document cannot keep it waiting.
func (s *Service) hasDecided(doc string, u *undecided) bool {
	if !s.state.Decider.Asked(doc) {
		return true
	} else if !s.state.Docs.Current(doc, s.state) {
		return false
	}
	d := s.state.Docs.Get(doc)
	if d == nil || d.TextGivenUp() {
		return true
	}
	t, _ := s.state.Docs.Text(d, u.version)
	if t == nil || !t.Version().Includes(u.version) {
		return false
	}
	left := map[text.PinID]bool{}
	for _, r := range review.TextOf(t, t.Version()).Requests() {
		if u.requests == nil || u.requests[r.ID] {
			left[r.ID] = true
		}
	}
	u.requests = left
	return len(left) == 0
}

func (*Lapsed) documents() []string    { return nil }
func (*Decisions) documents() []string { return nil }
