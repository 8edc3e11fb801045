package service

import (
	"time"

	"quillmesh.dev/quillmesh/internal/core/change"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Changes asks for a page of this shard's changes. See package change.
type Changes struct {
	document.ChangeQuery
	// Now asks for no changes, but for the present place. That has all that was acknowledged before, unless the other sites are slow to say.
	Now bool
	// OwnSite has Now give this replica's place at once, without asking the other sites.
	OwnSite bool
}

// nowWithin is how long a request for the present place waits for the other sites. An earlier place only brings more events.
const nowWithin = time.Second

// ChangePage answers Changes. Read may be called once, on any goroutine, and may read the disk.
type ChangePage struct {
	// IsAhead says that the asker has passed entries that this replica has yet to apply.
	IsAhead bool
	// Kept is set at a reset, if the present history has carried on from the asker's. It is the entries that they share.
	Kept *mesh.Vector

	changes *document.Changes
	reset   bool
	secret  Secret
}

// Read gives document.ErrMoved if it must be asked for again.
func (p *ChangePage) Read() (change.Page, error) {
	page, err := p.changes.Read((&signer{secret: p.secret}).version)
	page.Reset = p.reset
	return page, err
}

// CursorKey is the same at every site, and gives nothing of the shard's secret away.
func (p *ChangePage) CursorKey() (key [2]uint64) {
	s := signer{secret: p.secret}
	for i := range key {
		s.begin(keysCursors).Count(i)
		key[i] = s.sum()
	}
	return key
}

func (q *Changes) try(s *Service, c *call) *problem.Error {
	log, query := s.config.Log, q.ChangeQuery
	present := change.After(uint32(s.state.Timeline()), s.state.Applied())
	asked, page := document.Timeline(query.After.Timeline), &ChangePage{secret: s.signer.secret}
	switch {
	case q.Now:
		if !q.OwnSite && log.Heard() != 0 && s.now().Sub(c.arrived) < nowWithin && !s.sureFor(c) {
			return errUnsure
		}
		query.After = present
	case asked != s.state.Timeline():
		kept, isEarlier := s.config.KeptOf(asked)
		if isEarlier && log.Follows(s.state.Timeline(), asked) {
			query.After = change.Place{Timeline: present.Timeline, Steps: query.After.Steps.Meet(change.After(0, kept).Steps)}
			page.Kept = &kept
		} else if s.sureFor(c) {
			query.After = present // Its timeline has been given up.
		} else {
			return s.awaitNews(c, errUnsure) // This site may have yet to hear of it.
		}
		page.reset = true
	}
	if s.state.Docs.Listing() && !q.Now {
		return s.refuse(c, errListing)
	}
	page.IsAhead, page.changes = !present.Includes(query.After), s.state.Docs.Changes(query, s.config.Saved(), s.state)
	return s.answer(c, Answer{ChangePage: page})
}

// noteNews gives an edit's entry what its followers must be told, if applying it could not find that out.
func (s *Service) noteNews(e *entry.Entry, edit *Edit) {
	if e.Edit.Payload == nil && len(edit.Mentions) == 0 && edit.Closes == "" || !s.config.Format.On().Has(wire.Events) {
		return
	}
	kinds := review.KindsOf(edit.ID, edit.body()) | change.KindsOf(change.Changed)
	if edit.Closes != "" { // Its ID is a client's, and it only takes pins away.
		kinds |= change.KindsOf(change.Decision)
	}
	e.Edit.Facts[document.FactNews] = change.News{Kinds: kinds, Mentions: edit.Mentions}.Encode()
}

// Announce tells a document's followers that it has changed, for a change that is kept outside the shard. It makes no new version.
type Announce struct{ Doc string }

func (a *Announce) try(s *Service, c *call) *problem.Error {
	if why := s.config.Format.On().Require(wire.Events); why != nil {
		return s.refuse(c, why)
	}
	if s.state.Docs.Get(a.Doc) == nil {
		return s.refuseMissing(c, a.Doc)
	}
	if why, wait := s.config.Log.Unwritable(); why != nil {
		return s.awaitWritable(c, why, wait)
	}
	s.log(c, &entry.Entry{Kind: entry.Announce, Doc: a.Doc})
	return nil
}

func (*Changes) documents() []string    { return nil }
func (a *Announce) documents() []string { return []string{a.Doc} }
