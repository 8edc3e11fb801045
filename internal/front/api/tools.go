package api

import (
	"cmp"
	"context"
	"math"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/formats/clause"
	"quillmesh.dev/quillmesh/internal/formats/redline"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/past"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
	"quillmesh.dev/quillmesh/internal/problem"
)

const (
	maxWords     = 1000 // bytes of a search
	maxContext   = 1000
	usualContext = 60
)

// inspect puts a question about the range and the version that a read asks for.
func (s *server) inspect(c *call, read docs.Read, question clause.Question) (state, clause.Answer, error) {
	question.From, question.To = 0, maxOffset
	if read.Range != nil {
		question.From, question.To = read.Range.From, read.Range.To
	}
	result, err := docs.InspectOp.Do(&c.req, docs.Inspection{Doc: read.Doc, After: read.After, At: read.At, Fresh: read.Fresh, Caller: c.who.name(), Question: question})
	if err == nil {
		err = c.chargeAnswer(result.Answer.Bytes())
	}
	if err != nil {
		return state{}, clause.Answer{}, err
	}
	return c.stateOf(result.Of), result.Answer, nil
}

type outlineAnswer struct {
	state
	clause.Outline
}

func (s *server) outline(c *call) error {
	q := c.query()
	read := q.read(c.doc)
	query := clause.OutlineQuery{Depth: q.number("depth", math.MaxInt, 1, 100), Limit: q.number("limit", 100, 1, 10_000)}
	if q.err != nil {
		return q.err
	}
	seen, answer, err := s.inspect(c, read, clause.Question{Outline: &query})
	if err != nil {
		return err
	}
	return c.reply(outlineAnswer{seen, answer.Outline})
}

type searchAnswer struct {
	state
	clause.Found
}

func (s *server) search(c *call) error {
	q := c.query()
	read := q.read(c.doc)
	query := clause.SearchQuery{
		// case tells "Term" from "term". Off so that a search misses nothing; turn it on to find a defined term. Not measured;
		// journal/decisions/search-in-place.md is about searching.
		Words: q.Get("q"), MatchCase: q.flag("case"),
		Limit: q.number("limit", 10, 1, 1000), Context: q.number("context", usualContext, 0, maxContext),
	}
	if query.Words == "" || len(query.Words) > maxWords || !utf8.ValidString(query.Words) {
		q.refuse("q must be the words to find, in 1 to %d bytes of UTF-8", maxWords)
	}
	if q.err != nil {
		return q.err
	}
	seen, answer, err := s.inspect(c, read, clause.Question{Search: &query})
	if err != nil {
		return err
	}
	return c.reply(searchAnswer{seen, answer.Found})
}

type replaceRequest struct {
	editTerms
	Old  string  `json:"old" jsonschema:"the words to replace; any form of a quote, a space or a line end matches any other"`
	New  *string `json:"new"`
	From int     `json:"from,omitzero" jsonschema:"look for old only from here"`
	To   int     `json:"to,omitzero" jsonschema:"look for old only up to here"`
}

// noEnd stands for an absent To. It is part of the digest by which a retry is known, so it must never change.
const noEnd = 1 << 40

// replace finds the quotation in the text at base, never in the newest text. So every
// copy of the request, at any site, becomes the same edit, which is applied once.
func (s *server) replace(c *call) error {
	var b body
	defer s.release(&b)
	request := replaceRequest{To: noEnd}
	if err := s.decodeLarge(c, &b, maxEditBody, &request); err != nil {
		return err
	}
	if request.Old == "" || request.New == nil || request.From < 0 || request.To < request.From {
		return problem.New(problem.BadRequest, "a replace needs old, which is not empty, and new; from must be from 0 to to")
	}
	edit, err := c.who.newEdit(c.doc, request.editTerms)
	if err != nil {
		return err
	}

	if request.mode() != review.Merge {
		return s.proposeReplacement(c, edit, request)
	}
	ack, err := s.mergeReplacement(c, edit, request)
	if err != nil {
		return err
	}
	return s.acknowledge(c, edit.ID, ack)
}

// locate also gives the request as it would be had it quoted the text's own forms of quotes, spaces and line ends.
func (s *server) locate(c *call, r replaceRequest) (at int, found replaceRequest, err error) {
	places, err := c.placesOf(r, false)
	if err != nil {
		return 0, r, err
	}
	place, err := places.Only()
	if err != nil { // Even "no match" tells something of the text.
		err = cmp.Or(s.recordQuoting(c, c.doc), err)
	}
	if place.Text != "" {
		r.Old, r.New = place.Text, new(redline.KeepForms(place.Text, r.Old, *r.New, trimSteps))
	}
	return place.From, r, err
}

func (c *call) placesOf(r replaceRequest, exact bool) (clause.Places, error) {
	question := clause.Question{From: min(r.From, maxOffset), To: min(r.To, maxOffset), Quotation: r.Old, Exact: exact}
	result, err := docs.InspectOp.Do(&c.req, docs.Inspection{Doc: c.doc, At: r.Base, Caller: c.who.name(), Question: question})
	return result.Answer.Places, err
}

func (r replaceRequest) patchesAt(at int) []docs.Patch {
	return []docs.Patch{{At: at, Delete: utf8.RuneCountInString(r.Old), Insert: *r.New}}
}

// retryAsExact is for a replace that was refused for its ID, and so cannot be applied. It tries the patch that
// releases 0.1 and 0.2 made, which matched a quotation exactly. The history cannot show that, since 0.1 kept none.
func (c *call) retryAsExact(edit docs.Edit, request replaceRequest, refusal error) (docs.Ack, error) {
	places, err := c.placesOf(request, true)
	if err != nil && !problem.IsRefusal(err) {
		return docs.Ack{}, err
	} else if len(places) != 1 {
		return docs.Ack{}, refusal
	}
	edit.Patches = request.patchesAt(places[0].From)
	return docs.EditInTimeOp.Do(&c.req, edit)
}

// mergeReplacement makes the edit, or else finds out whether an earlier copy of the request did.
func (s *server) mergeReplacement(c *call, edit docs.Edit, request replaceRequest) (ack docs.Ack, err error) {
	send := func(_ context.Context, edit docs.Edit) (docs.Ack, error) { return docs.EditInTimeOp.Do(&c.req, edit) }
	at, found, failure := s.locate(c, request)
	if failure == nil {
		edit.Patches = found.patchesAt(at)
		ack, err = send(c.req.Context, edit)
	} else {
		ack, err = docs.AckIfApplied(c.req.Context, edit, failure, send)
	}
	isAsQuoted := failure == nil && found.Old == request.Old // Every build has made the same patch of that.
	if isAsQuoted || !problem.Has(err, problem.IDReused) {
		return ack, err
	}
	if ack, err = c.retryAsExact(edit, request, err); !problem.Has(err, problem.IDReused) {
		return ack, err
	}
	old := past.OldReplace{
		Doc: edit.Doc, ID: edit.ID, Base: edit.Base, Author: edit.Author, Caller: c.who.name(),
		Old: past.QuotationOf(request.Old), New: past.QuotationOf(*request.New), Within: docs.Range{From: request.From, To: request.To},
		IsBaseGone: problem.Has(failure, problem.VersionTooOld),
	}
	if edit.Hold == "" || !tokens.NamesCall(edit.Hold) {
		old.Tokens = &edit.Tokens
	}
	return c.recallReplacement(old, err)
}

// recallReplacement acknowledges a replace that was refused for its ID, unless that is another request's.
func (c *call) recallReplacement(old past.OldReplace, refusal error) (docs.Ack, error) {
	reused, err := past.IsReusedOp.Do(&c.req, old)
	if reused {
		return docs.Ack{}, refusal
	}
	var text docs.Text
	if err == nil {
		text, err = docs.ReadOp.Do(&c.req, docs.Read{Doc: old.Doc, Range: &docs.Range{}, Fresh: true})
	}
	if problem.Has(err, problem.NoSuchDocument) { // It has been erased, and has no later version.
		return docs.Ack{Version: old.Base, Duplicate: true}, nil
	}
	return docs.Ack{Version: text.Version, Duplicate: true}, err
}
