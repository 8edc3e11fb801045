package api

import (
	"cmp"
	"time"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/ops/past"
	"quillmesh.dev/quillmesh/internal/ops/reviews"
	"quillmesh.dev/quillmesh/internal/problem"
)

var (
	historyParameters = []parameter{
		{"author", "string", "only this author's"},
		{"from", "integer", "with to: only the changes that made this range of the text, deletions included"},
		{"to", "integer", "the end of that range"},
		{"at", "string", "the history as of this version, which from and to then refer to"},
		{"suggestions", "boolean", "also the suggestions that were rejected or found outdated"},
		{"runs", "boolean", "list a person's run of typing as one change, in whole words"},
		{"after", "string", "the next of the page before, or a version that the list must include"},
		freshParameter,
		pageSizeParameter,
	}
	pastTextParameters = []parameter{
		{"version", "string", "a version of any age"},
		{"time", "string", "in place of version: the one just after the last change made by this time"},
		{"from", "integer", "the start of a range, in code points"},
		{"to", "integer", "the end of that range"},
		freshParameter,
	}
)

type historyAnswer struct {
	reviewPage
	Entries []past.HistoryEntry `json:"entries"`
}

func (s *server) history(c *call) error {
	q := c.query()
	read := q.read(c.doc)
	query := past.HistoryQuery{
		// suggestions adds what was proposed and never applied. Off because that did not change the text; turn it on to see all that an author tried.
		// Not measured; journal/decisions/history-index.md is about the history.
		Choice: c.choice(read), Author: q.Get("author"), Range: read.Range, Refusals: q.flag("suggestions"), Limit: q.pageSize(),
		// runs is for a list that people read. Off because a program that traces an edit looks for its ID, and a run has only its last edit's.
		Runs: q.flag("runs"), MarkNames: c.who.credential != nil,
	}
	if q.err != nil {
		return q.err
	}
	found, err := past.HistoryOp.Do(&c.req, query)
	if err == nil {
		err = c.chargePage(found.Bytes)
	}
	if err != nil {
		return err
	}
	if c.who.credential != nil {
		markFilesNames(found.Entries)
	}
	page := c.pageOf(reviews.ReviewListing{}, found.ReviewPage, 0)
	page.Next = found.Next
	return s.replyWithIDs(c, historyAnswer{page, found.Entries})
}

// markFilesNames is for tracked changes that were decided without the mark: see review.FromFile.
func markFilesNames(entries []past.HistoryEntry) {
	for i, e := range entries {
		entries[i].Author = review.MarkedName(e.ID, e.Author)
	}
}

type pastTextAnswer struct {
	Version string `json:"version"`
	Text    string `json:"text"`
	Length  int    `json:"length" jsonschema:"of the whole text at that version"`
	Stale   bool   `json:"stale"`
}

func (s *server) pastText(c *call) error {
	q := c.query()
	read := past.PastRead{Doc: c.doc, Caller: c.who.name(), Version: q.version("version"), Range: q.read(c.doc).Range}
	at, err := time.Parse(time.RFC3339, q.Get("time"))
	if q.Has("version") == q.Has("time") || q.Has("time") && err != nil {
		q.refuse("give either version, or time in the form 2027-01-05T10:00:00Z")
	}
	if q.err != nil {
		return q.err
	}
	read.Time = at
	t, err := past.ReadPastOp.Do(&c.req, read)
	if err == nil {
		err = c.chargeAnswer(len(t.Text))
	}
	if err != nil {
		return err
	}
	return c.replyWithText(pastTextAnswer{Version: t.Version, Length: t.Length, Stale: c.stale()}, t.Text)
}

type restorationRequest struct {
	ID      string `json:"id" jsonschema:"as for any edit"`
	Base    string `json:"base" jsonschema:"the version that the caller sees now"`
	Version string `json:"version" jsonschema:"the version to go back to"`
	Reason  string `json:"reason,omitzero"`
	Author  string `json:"author,omitzero" jsonschema:"with security on, only the credential's name"`
}

func (s *server) restoreEarlier(c *call) error {
	var request restorationRequest
	if err := s.decode(c, &request); err != nil {
		return err
	}
	edit, err := c.who.newEdit(c.doc, editTerms{ID: request.ID, Base: request.Base, Author: request.Author, Reason: request.Reason})
	if err != nil {
		return err
	}
	if request.Version == "" {
		return problem.New(problem.BadRequest, "version is required: give one from the history")
	}
	ack, err := past.RestoreOp.Do(&c.req, past.Restoration{
		Doc: c.doc, ID: edit.ID, Author: edit.Author, Caller: c.who.name(), Base: edit.Base, Version: request.Version,
		Reason: cmp.Or(edit.Reason, "Restores an earlier version"),
	})
	if err != nil {
		return err
	}
	return s.acknowledge(c, edit.ID, ack)
}

type revertRequest struct {
	ID     string    `json:"id" jsonschema:"chosen as an edit's is"`
	Base   string    `json:"base,omitzero" jsonschema:"a recent version: edits that it lacks are not undone, by this request or by its retry"`
	Author string    `json:"author" jsonschema:"whose work is to be undone"`
	Since  time.Time `json:"since"`
	By     string    `json:"by,omitzero" jsonschema:"who suggests this; with security on, only the credential's name"`
}

type revertAnswer struct {
	ID          string   `json:"id"`
	Version     string   `json:"version"`
	Duplicate   bool     `json:"duplicate"`
	Suggestions []string `json:"suggestions" jsonschema:"the IDs of those that are undecided, in the order of the text"`
}

func (s *server) revert(c *call) error {
	var request revertRequest
	if err := s.decode(c, &request); err != nil {
		return err
	}
	by, err := c.who.writer(request.ID, request.By)
	if err != nil {
		return err
	}
	if request.Author == "" || request.Since.IsZero() {
		return problem.New(problem.BadRequest, "a revert needs author and since")
	}
	done, err := past.RevertOp.Do(&c.req, past.Reversion{
		Doc: c.doc, ID: request.ID, Base: request.Base, By: by, Caller: c.who.name(), Author: request.Author, Since: request.Since, MarkNames: c.who.credential != nil,
	})
	if err != nil {
		return err
	}
	return c.reply(revertAnswer{request.ID, done.Version, done.Duplicate, done.Suggestions})
}
