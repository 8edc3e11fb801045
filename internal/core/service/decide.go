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
	// decisionsPerCycle keeps one document's requests from holding up the loop.
	decisionsPerCycle = 64
	// restAfter is how long a document has no requests before the log is told so. It is also the least time between nominations.
	restAfter = time.Second
	// lookEvery is how often a document's requests are listed though no merge has called for it, as when its text was replaced.
	lookEvery = 250 * time.Millisecond
	// The outdated suggestions are counted after one in this many of them, or more often if fewer are to be kept.
	expireEvery = 256
)

// termState is what this site remembers while it is the decider. It is forgotten when the term ends.
type termState struct {
	view, number uint64
	resigned     bool         // it has logged the appointment of another site
	claimed      bool         // another site decides, and this one has logged a Claim
	nominee      mesh.SiteSet // the site that another member would rather have
	inherited    *barrier     // nil once it has been passed
	arrivals     []*arrival
	pipelines    map[string]*pipeline
	due          []string // the documents whose requests may have changed
	unlogged     []*unloggedDecision
	closings     map[string]*closing // by document
}

// pipeline is the decisions about one document, with the times that pace the work on it.
type pipeline struct {
	*decider.Pipeline
	busyAt   mesh.Instant // when it last held a request, or the log was told that it held none
	lookedAt mesh.Moment
}

// unloggedDecision is a decision on its way to the log. It waits only to look up its ID, for its pins, or for its payload if it is large.
type unloggedDecision struct {
	review.Decision
	pipeline *pipeline
	edit     Edit
	call     call
}

// beginTermIfDue forgets what this site knew in a term that has ended.
func (s *Service) beginTermIfDue() {
	if s.term.view != s.state.View() || s.term.number != s.state.Decider.Term() {
		s.term = termState{view: s.state.View(), number: s.state.Decider.Term(), inherited: &barrier{entries: s.state.Applied()}, closings: map[string]*closing{}}
	}
}

// mayDecide reports whether this site may log decisions now.
func (s *Service) mayDecide() bool {
	s.beginTermIfDue()
	term, state := &s.term, &s.state.Decider
	barred := state.Site() != s.config.Site || term.resigned
	return !barred && s.config.Log.Serving() && s.config.Log.Writable()
}

// decide does the decider's work, if that is this site.
func (s *Service) decide(tick bool) {
	term, state := &s.term, &s.state.Decider
	if !s.mayDecide() {
		if term.due = nil; tick {
			s.claim()
		}
		return
	}
	// An appointment follows all that is applied here, and a site applies its own entries only once it has synced them.
	// A nominee whose disk is behind with those could neither decide nor resign, so it is kept waiting.
	if term.nominee &= s.state.Members() & s.config.Log.Heard(); term.nominee != 0 && s.config.Log.HasSyncedItsOwn(term.nominee.First()) {
		s.config.Log.Append(&entry.Entry{Kind: entry.Appoint, Members: term.nominee})
		term.resigned = true
		return
	}
	if tick && (state.Waiting() || len(term.pipelines) > 0) {
		for _, doc := range state.Docs() {
			if p := term.pipelines[doc]; p == nil || s.now().Since(p.lookedAt) >= lookEvery {
				s.noteRequests(doc)
			}
		}
		maps.DeleteFunc(term.pipelines, func(doc string, p *pipeline) bool {
			return !state.Asked(doc) || s.state.Docs.Erased(doc)
		})
	}
	if !s.releaseArrivals() {
		return
	}
	due := term.due
	term.due = nil
	for _, doc := range due {
		if state.Asked(doc) {
			s.decideFor(doc)
		}
	}
	term.unlogged = slices.DeleteFunc(term.unlogged, s.logDecision)
}

// requestsChanged is told of each merged edit that added or removed a request. Listing them all is the dearest part of deciding.
func (s *Service) requestsChanged(doc string) {
	if p := s.term.pipelines[doc]; p == nil || p.HasPutOff() {
		s.noteRequests(doc)
	}
}

// noteRequests has a document's requests looked at in this cycle or the next.
func (s *Service) noteRequests(doc string) {
	if !slices.Contains(s.term.due, doc) {
		s.term.due = append(s.term.due, doc)
	}
}

func (s *Service) decideFor(doc string) {
	if !s.state.Docs.Current(doc, s.state) {
		s.noteRequests(doc)
		return
	}
	d := s.state.Docs.Get(doc)
	if d == nil {
		return // It has been erased, and the entry that says so will end its requests.
	}
	p := s.pipelineOf(doc, d)
	t, _ := s.state.Docs.Text(d, p.Since())
	if t == nil || !t.Version().Includes(p.Since()) || s.isClosing(d, t) {
		s.noteRequests(doc)
		return
	}
	p.lookedAt = mesh.At(s.now())
	var cold *mesh.Vector // a base that the text holds only in compact form
	usable := func(base mesh.Vector) bool {
		if d.Admits(base) && t.IsCold(base) {
			cold = &base
		}
		return d.Admits(base) && !t.IsCold(base)
	}
	var decisions []review.Decision
	var requests int
	if !s.state.Docs.Try(d, func() { decisions, requests = p.Decide(t, usable, decisionsPerCycle) }) {
		s.noteRequests(doc)
		return
	}
	if cold != nil { // They are decided again once it has been decoded.
		for _, r := range decisions {
			p.Withdraw(r.Request)
		}
		s.state.Docs.TextForBase(d, *cold)
		s.noteRequests(doc)
		return
	}
	if requests == 0 {
		s.rest(doc, p, t.Version())
		return
	}
	p.busyAt = s.now()
	if p.CutShort() {
		s.noteRequests(doc)
	}
	for _, r := range decisions {
		s.addDecision(doc, p, r)
		s.expireSometimes(doc, p, t, r.Verdict)
	}
}

// pipelineOf keeps a pipeline until the document has had no request for a while.
func (s *Service) pipelineOf(doc string, d *document.Document) *pipeline {
	term := &s.term
	if term.pipelines[doc] == nil {
		if term.pipelines == nil {
			term.pipelines = map[string]*pipeline{}
		}
		term.pipelines[doc] = &pipeline{Pipeline: decider.NewPipeline(d.Version(), d.Inherited(s.state.Timeline())), busyAt: s.now()}
	}
	return term.pipelines[doc]
}

// rest tells the log that a version holds no request, so that no decider need load the document again.
func (s *Service) rest(doc string, p *pipeline, version mesh.Vector) {
	if s.now().Sub(p.busyAt) < restAfter {
		return
	}
	p.busyAt = s.now()
	e := &entry.Entry{Kind: entry.Decided, Doc: doc}
	e.Edit.Base = version
	s.config.Log.Append(e)
}

func (s *Service) expireSometimes(doc string, p *pipeline, t *text.Doc, verdict review.Act) {
	if verdict != review.Outdated || s.config.Random()>>1%uint64(min(expireEvery, max(1, s.config.MaxOutdated))) != 0 {
		return
	}
	decision, tooMany := review.TextOf(t, t.Version()).Expire(s.config.MaxOutdated)
	if tooMany {
		s.addDecision(doc, p, decision)
	}
}

func (s *Service) addDecision(doc string, p *pipeline, r review.Decision) {
	s.term.unlogged = append(s.term.unlogged, &unloggedDecision{Decision: r, pipeline: p, edit: s.editOf(doc, r), call: call{planning: planning{accepts: r.Accepts}}})
}

func (s *Service) editOf(doc string, r review.Decision) Edit {
	edit := Edit{Doc: doc, ID: review.VerdictID(r.Verdict, r.Subject), Author: r.Author, Reason: r.Rejection}
	edit.setBody(&r.Edit)
	if r.Verdict == review.Accepted {
		edit.Digest, edit.Reason = digestOfAcceptance(r.Applies), r.Accepts.Reason
	}
	if id, digest, settles := review.ParseSettlementID(r.Subject); settles && r.Verdict == review.Accepted {
		edit.ID, edit.Digest = id, digest
	}
	if r.Verdict == review.Cleared {
		edit.ID = review.UniqueID(r.Verdict, r.Subject, s.config.Random())
	}
	return edit
}

// logDecision reports whether it is done with a decision.
func (s *Service) logDecision(r *unloggedDecision) (done bool) {
	c, edit, d := &r.call, &r.edit, s.state.Docs.Get(r.edit.Doc)
	if d == nil || !d.Admits(r.OldestBase()) {
		r.pipeline.Withdraw(r.Request)
		s.noteRequests(edit.Doc)
		return true
	}
	if c.key == 0 && c.large == nil {
		switch taken, sure := s.isTaken(r); {
		case !sure:
			return false
		case taken && r.Verdict == review.Accepted:
			r.pipeline.Bar(r.Request)
			s.noteRequests(edit.Doc)
			return true
		case taken: // A second content under the verdict's ID would be an ID conflict.
			edit.ID = review.UniqueID(r.Verdict, r.Subject, s.config.Random())
		}
		c.size = document.SizeOf(edit.body())
		isLarge := c.size.Bytes() >= s.config.PayloadBytes
		if !isLarge || edit.Digest != "" { // Otherwise it is hashed as it is packed.
			c.key = s.signer.key(edit, r.Base)
		}
		if isLarge {
			s.pack(c, edit, r.Base)
		}
	}
	if s.travelling(c) || !s.plan(c, d, edit, r.Base) {
		return false
	}
	if c.large != nil && !c.large.pushed() {
		s.push(c, edit)
		return false
	}
	e := s.entryOf(c, d, edit, r.Base)
	if r.Asked {
		e.Edit.SetReviewer(r.Reviewer)
		e.Edit.Facts[document.FactTakesBack] = r.Accepts.TakesBack
	}
	s.config.Log.AppendDecision(e)
	return true
}

// isTaken reports whether a decision comes after one for another suggestion with its ID, as when two sites restarted while the two raced.
// A suggestion that is accepted has had no verdict of its own before. A settlement needs its client's ID to be free.
func (s *Service) isTaken(r *unloggedDecision) (taken, sure bool) {
	_, _, settles := review.ParseSettlementID(r.Subject)
	switch {
	case r.Verdict == review.Cleared:
		return false, true
	case r.Verdict == review.Accepted && !settles:
		return s.hasVerdict(r.edit.Doc, r.Subject)
	}
	taken, _, sure = s.lookUp(r.edit.Doc, r.edit.ID)
	return taken, sure
}

// nominate is called when this site has logged a request. If the third site is much nearer than the decider, it asks for that one.
// Each such change lengthens the link that avoids the decider, so the role comes to rest at the site between the other two.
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

// claim asks for the role in the next view, if a client has waited long for the decider.
func (s *Service) claim() {
	isOverdue := len(s.awaited.inOrder) > 0 && s.now().Sub(s.awaited.inOrder[0].arrived) >= restAfter
	if isOverdue && !s.term.claimed && s.config.Log.Writable() {
		s.term.claimed = true
		s.config.Log.Append(&entry.Entry{Kind: entry.Claim})
	}
}
