package api

import (
	"strconv"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/reviews"
	"quillmesh.dev/quillmesh/internal/problem"
)

type conflictsAnswer struct {
	reviewPage
	Conflicts []reviews.Conflict `json:"conflicts"`
}

// conflicts' place in its list is an offset, so that a page need not work out the conflicts before it.
func (s *server) conflicts(c *call) error {
	listing, err := c.reviewListing()
	if err != nil {
		return err
	}
	listing.Range.From = max(listing.Range.From, listing.Skip)
	if listing.ChecksStructure {
		listing.Limit = 1 // Each may need a replay of the history.
	}
	found, err := reviews.ConflictsOp.Do(&c.req, listing)
	if err == nil {
		err = c.chargePage(found.Bytes)
	}
	if err != nil {
		return err
	}
	page := c.pageOf(listing, found.ReviewPage, 0)
	if found.More {
		page.Next = found.Version + "." + strconv.Itoa(found.List[len(found.List)-1].To+1)
	}
	return c.replyWithPage(conflictsAnswer{page, found.List})
}

type settleRequest struct {
	ID     string  `json:"id" jsonschema:"of this edit"`
	Base   string  `json:"base" jsonschema:"the version at which the conflict was listed"`
	Text   *string `json:"text" jsonschema:"takes the place of the conflict's range"`
	Reason string  `json:"reason,omitzero"`
	Author string  `json:"author,omitzero" jsonschema:"with security on, only the credential's name"`
}

var (
	errNoConflict = problem.New(problem.NotFound, "that is not the ID of a conflict: list them")
	errSettled    = problem.New(problem.AlreadyDecided, "someone else has settled this conflict, or another edit has taken this ID: list the conflicts again")
	errUnsettled  = problem.New(problem.CutOff, "the deciding site has not answered yet, and this may still take effect: send the same request again, to any site")
)

func (s *server) settle(c *call) error {
	var b body
	defer s.release(&b)
	var request settleRequest
	if err := s.decodeLarge(c, &b, maxEditBody, &request); err != nil {
		return err
	}
	edit, err := c.who.newEdit(c.doc, editTerms{ID: request.ID, Base: request.Base, Reason: request.Reason, Author: request.Author})
	conflict, isID := text.ParseConflictID(c.r.PathValue("id"))
	switch {
	case err != nil:
		return err
	case request.Text == nil:
		return problem.New(problem.BadRequest, "text is required, though it may be empty")
	case !isID:
		return errNoConflict
	}
	edit.Patches, edit.Digest = []docs.Patch{{Insert: *request.Text}}, docs.Digest(review.Settle, conflict, request.Base, request.Text)

	result, err := reviews.ProposeOp.Do(&c.req, reviews.Proposal{Edit: edit, Mode: review.Settle, Conflict: conflict})
	switch {
	case err != nil:
		return err
	case result.State == reviews.Pending:
		return errUnsettled
	case result.State != reviews.Applied:
		return errSettled
	}
	return s.acknowledge(c, edit.ID, result.Ack)
}
