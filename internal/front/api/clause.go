package api

import (
	"math"
	"slices"
	"time"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/ops/reviews"
	"quillmesh.dev/quillmesh/internal/ops/sheets"
)

var clauseParameters = slices.Concat(readParameters, []parameter{
	{"number", "string", "the clause with this number, such as 4.2(a); from and to then say where to look for it"},
	{"around", "integer", "in place of a number and a range: the innermost clause that holds this offset"},
})

// clauseItems is how many suggestions, and how many comments, come with a clause.
const clauseItems = 100

type clauseAnswer struct {
	state
	sheets.Clause
	Suggestions []reviews.Suggestion `json:"suggestions" jsonschema:"the undecided ones with words in these paragraphs, wherever they begin"`
	Comments    []reviews.Thread     `json:"comments" jsonschema:"likewise"`
	More        bool                 `json:"more,omitzero" jsonschema:"some of those are left out: ask for a narrower range, or list them"`
}

func (s *server) clause(c *call) error {
	q := c.query()
	query := sheets.ClauseQuery{Query: c.sheetQuery(q.read(c.doc)), Number: q.Get("number")}
	if q.Has("number") && (query.Number == "" || len(query.Number) > maxName || !utf8.ValidString(query.Number)) {
		q.refuse("number must be a clause's, such as 4.2(a), in 1 to %d bytes", maxName)
	}
	if q.Has("around") {
		query.Around = new(min(q.number("around", 0, 0, math.MaxInt), maxOffset))
	}
	if q.Has("around") == (q.Has("number") || q.Has("from") || q.Has("to")) {
		q.refuse("give a number or a range, or else around")
	}
	if q.err != nil {
		return q.err
	}
	found, err := sheets.ClauseOp.Do(&c.req, query)
	if err != nil {
		return err
	}
	listing := reviews.ReviewListing{
		Doc: c.doc, At: found.Of.Version, Caller: c.who.name(), MarkNames: c.who.credential != nil,
		Range: found.Found.Shown(), Reaching: true, OnlyOpen: true, Limit: clauseItems,
	}
	suggestions, err := reviews.SuggestionsOp.Do(&c.req, listing)
	if err != nil {
		return err
	}
	comments, err := reviews.CommentsOp.Do(&c.req, listing)
	if err == nil {
		err = c.chargeAnswer(found.Bytes + jsonGrowth*(suggestions.Bytes+comments.Bytes))
	}
	if err != nil {
		return err
	}
	found.Of.Staleness = time.Since(found.Of.AsOf) // It has aged while the lists were made.
	return s.replyWithIDs(c, clauseAnswer{c.stateOf(found.Of), found.Found, suggestions.List, comments.List, suggestions.More || comments.More})
}
