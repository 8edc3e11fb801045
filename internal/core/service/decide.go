package service

import (
	"maps"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/decider"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// This file is the work of the deciding site. Package decider says why one decision never contradicts another.

const (
	// decisionsPerTurn keeps one document's requests from holding up the loop.
	decisionsPerTurn = 64
	// restAfter is how long a document has no requests before the log is told so. It is also the least time between nominations.
	restAfter = time.Second
	// lookEvery is how often a document's requests are listed though no merge has called for it, as when its text was replaced.
	lookEvery = 250 * time.Millisecond
	// The outdated suggestions are counted after one in this many of them.
	expireEvery = 256
)

// office is what this site remembers while it is the decider. It is forgotten when the term ends.
type office struct {
	view, term uint64
	resigned   bool         // it has logged the appointment of another site
	nominee    mesh.SiteSet // the site that another member would rather have
	dockets    map[string]*docket
	due        []string  // the documents whose requests may have changed
	rulings    []*ruling // made, and not yet logged
}

type docket struct {
	*decider.Docket
	busyAt   mesh.Instant // when it last held a request, or the log was told that it held none
	lookedAt mesh.Moment
}

// ruling is a decision on its way to the log. It waits only to look up its ID, or for its payload if it is large.
type ruling struct {
	decider.Ruling
	docket *docket
	edit   Edit
	call   call
}

// inOffice reports whether this site may log decisions now. It also forgets the office of a term that has ended.
func (s *Service) inOffice() bool {
	o, state := &s.office, &s.state.Decider
	if o.view != s.state.View() || o.term != state.Term() {
		*o = office{view: s.state.View(), term: state.Term()}
	}
	barred := state.Site() != s.config.Site || o.resigned
	return !barred && s.config.Log.Serving() && s.config.Log.Writable()
}

// decide does the decider's work, if that is this site.
func (s *Service) decide(tick bool) {
	o, state := &s.office, &s.state.Decider
	if !s.inOffice() {
		o.due = nil
		return
	}
	if successor := o.nominee & s.state.Members() & s.config.Log.Heard(); successor != 0 {
		s.config.Log.Append(&entry.Entry{Kind: entry.Appoint, Members: successor})
		o.resigned = true
		return
	}
	if tick && (state.Waiting() || len(o.dockets) > 0) {
		for _, doc := range state.Docs() {
			if k := o.dockets[doc]; k == nil || s.now().Since(k.lookedAt) >= lookEvery {
				s.noteRequests(doc)
			}
		}
		maps.DeleteFunc(o.dockets, func(doc string, k *docket) bool {
			return !state.Asked(doc) && !k.AwaitsRequests() || s.state.Docs.Erased(doc)
		})
	}
	due := o.due
	o.due, o.nominee = nil, 0
	for _, doc := range due {
		if state.Asked(doc) {
			s.decideFor(doc)
		}
	}
	o.rulings = slices.DeleteFunc(o.rulings, s.logRuling)
}

// requestsChanged is told of each merged edit that added or removed a request. Listing them all is the dearest part of deciding.
func (s *Service) requestsChanged(doc, id string, asks bool) {
	if k := s.office.dockets[doc]; k == nil || k.Affects(id, asks) {
		s.noteRequests(doc)
	}
}

// noteRequests has a document's requests looked at in this turn or the next.
func (s *Service) noteRequests(doc string) {
	if !slices.Contains(s.office.due, doc) {
		s.office.due = append(s.office.due, doc)
	}
}

func (s *Service) decideFor(doc string) {
	d := s.state.Docs.Get(doc)
	if d == nil {
		return // It has been erased, and the entry that says so will end its requests.
	}
	k := s.docketOf(doc, d)
	t, _ := s.state.Docs.Text(d, k.Since())
	if t == nil || !t.Version().Includes(k.Since()) {
		s.noteRequests(doc)
		return
	}
	k.Applied(s.state.Applied()[s.config.Site], d.Version())
	k.lookedAt = mesh.At(s.now())
	usable := func(base mesh.Vector) bool { return d.Admits(base) && !t.IsCold(base) }
	rulings, requests := k.Decide(t, usable, decisionsPerTurn)
	if requests == 0 {
		s.rest(doc, k, t.Version())
		return
	}
	k.busyAt = s.now()
	if len(rulings) == decisionsPerTurn {
		s.noteRequests(doc)
	}
	for _, r := range rulings {
		s.addRuling(doc, k, r)
		s.expireSometimes(doc, k, t, r.Verdict)
	}
}

// decideEarly is called when this site has just logged a request. If it can, it logs the decision right behind, so that one round trip commits both.
// Should the request become a no-op, so does its decision: see Entry.Decides.
func (s *Service) decideEarly(c *call, d *document.Document, request *entry.Entry) {
	// A decision is at most about as large as its request, and must not wait for a payload.
	if !s.inOffice() || 2*c.size.Bytes() >= s.config.PayloadBytes || request.Record == nil {
		return
	}
	t, _ := s.state.Docs.Text(d, d.Version())
	if t == nil {
		return
	}
	for _, verdict := range verdicts {
		if logged, _, sure := s.lookUp(d.Name(), review.VerdictID(verdict, request.Edit.ID)); logged || !sure {
			return
		}
	}
	k := s.docketOf(d.Name(), d)
	k.Applied(s.state.Applied()[s.config.Site], d.Version())
	r, decided := k.DecideEarly(t, &request.Edit.Edit, request.Record.Seq+1)
	if !decided {
		return
	}
	edit := s.editOf(d.Name(), r)
	s.config.Log.AppendDecision(s.entryOf(&call{key: s.signer.key(&edit, r.Base)}, d, &edit, r.Base))
	s.expireSometimes(d.Name(), k, t, r.Verdict)
}

// docketOf keeps a docket until the document has had no request for a while.
func (s *Service) docketOf(doc string, d *document.Document) *docket {
	o := &s.office
	if o.dockets[doc] == nil {
		if o.dockets == nil {
			o.dockets = map[string]*docket{}
		}
		o.dockets[doc] = &docket{Docket: decider.NewDocket(d.Version()), busyAt: s.now()}
	}
	return o.dockets[doc]
}

// rest tells the log that a version holds no request, so that no decider need load the document again.
func (s *Service) rest(doc string, k *docket, version mesh.Vector) {
	if s.now().Sub(k.busyAt) < restAfter {
		return
	}
	k.busyAt = s.now()
	e := &entry.Entry{Kind: entry.Decided, Doc: doc}
	e.Edit.Base = version
	s.config.Log.Append(e)
}

func (s *Service) expireSometimes(doc string, k *docket, t *text.Doc, verdict review.Act) {
	if verdict != review.Outdated || s.config.Random()>>1%expireEvery != 0 {
		return
	}
	decision, tooMany := review.TextOf(t, t.Version()).Expire(s.config.MaxOutdated)
	if tooMany {
		s.addRuling(doc, k, decider.Ruling{Decision: decision})
	}
}

func (s *Service) addRuling(doc string, k *docket, r decider.Ruling) {
	s.office.rulings = append(s.office.rulings, &ruling{Ruling: r, docket: k, edit: s.editOf(doc, r)})
}

func (s *Service) editOf(doc string, r decider.Ruling) Edit {
	edit := Edit{Doc: doc, ID: review.VerdictID(r.Verdict, r.Subject), Author: r.Author, Reason: r.Reason}
	edit.setBody(&r.Edit)
	if r.Verdict == review.Cleared {
		edit.ID = review.UniqueID(r.Verdict, r.Subject, s.config.Random())
	}
	return edit
}

// logRuling reports whether it is done with a ruling.
func (s *Service) logRuling(r *ruling) (done bool) {
	c, edit, d := &r.call, &r.edit, s.state.Docs.Get(r.edit.Doc)
	if d == nil || !d.Admits(r.Base) {
		r.docket.Withdraw(r.Request)
		s.noteRequests(edit.Doc)
		return true
	}
	if c.key == 0 && c.large == nil {
		if r.Verdict != review.Cleared {
			logged, _, sure := s.lookUp(edit.Doc, edit.ID)
			if !sure {
				return false
			}
			if logged { // Two suggestions have one ID, as when a site was lost while they raced. A second content would be an ID conflict.
				edit.ID = review.UniqueID(r.Verdict, r.Subject, s.config.Random())
			}
		}
		c.size = document.SizeOf(edit.body())
		if c.size.Bytes() >= s.config.PayloadBytes {
			s.pack(c, edit, r.Base)
		} else {
			c.key = s.signer.key(edit, r.Base)
		}
	}
	if s.travelling(c) {
		return false
	}
	if c.large != nil && !c.large.pushed() {
		s.push(c, edit)
		return false
	}
	s.config.Log.AppendDecision(s.entryOf(c, d, edit, r.Base))
	return true
}

// nominate is called when this site has logged a request. If the third site is much nearer than the decider, it asks for that one.
// Each such change lengthens the link that avoids the decider, so the office comes to rest at the site between the other two.
func (s *Service) nominate() {
	current := s.state.Decider.Site()
	if current == s.config.Site || s.now().Since(s.nominatedAt) < restAfter || !s.config.Log.Writable() {
		return
	}
	third := mesh.Third(s.config.Site, current)
	if s.state.Members().Has(third) && s.config.Log.MuchNearer(third, current) {
		s.nominatedAt = mesh.At(s.now())
		s.config.Log.Append(&entry.Entry{Kind: entry.Nominate, Members: mesh.SiteSetOf(third)})
	}
}
