package api

import (
	"slices"

	"github.com/go-json-experiment/json"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/catalog"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/ops/dispatch"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/reviews"
	"quillmesh.dev/quillmesh/internal/ops/sheets"
	"quillmesh.dev/quillmesh/internal/problem"
)

const (
	// A request with operations is parsed into maps, so it is kept smaller than a plain edit.
	maxStructureBody = 2 << 20
	maxOperations    = 10_000
)

var structureParameters = slices.Concat(readParameters, []parameter{{"limit", "integer", "paragraphs: at most 5,000; 500 if absent"}, anyAgeParameter})

var anyAgeParameter = parameter{"any_age", "boolean", "at may be any version that the history holds"}

// sheetQuery is about the version and the range that a read asks for.
func (c *call) sheetQuery(read docs.Read) sheets.Query {
	query := sheets.Query{Choice: c.choice(read), To: maxOffset}
	if read.Range != nil {
		query.From, query.To = read.Range.From, read.Range.To
	}
	return query
}

// askSheet counts the answer against the caller.
func askSheet[T any](c *call, op dispatch.Op[sheets.Query, sheets.Answer[T]], query sheets.Query) (state, T, error) {
	answer, err := op.Do(&c.req, query)
	if err == nil {
		err = c.chargeAnswer(answer.Bytes)
	}
	if err != nil {
		return state{}, answer.Found, err
	}
	return c.stateOf(answer.Of), answer.Found, nil
}

type structureAnswer struct {
	state
	read.View
}

func (s *server) structure(c *call) error {
	q := c.query()
	query := c.sheetQuery(q.read(c.doc))
	query.AnyAge = q.flag("any_age")
	if query.Limit = q.number("limit", 500, 1, 5000); q.err != nil {
		return q.err
	}
	seen, view, err := askSheet(c, sheets.ViewOp, query)
	if err != nil {
		return err
	}
	return c.reply(structureAnswer{seen, view})
}

type stylesAnswer struct {
	state
	stylesAndLists
}

// Embedded under its own name, the type would hide its field Styles from the schema.
type stylesAndLists = catalog.Styles

func (s *server) styles(c *call) error {
	q := c.query()
	query := c.sheetQuery(q.read(c.doc))
	if q.err != nil {
		return q.err
	}
	seen, styles, err := askSheet(c, sheets.StylesOp, query)
	if err != nil {
		return err
	}
	return c.reply(stylesAnswer{seen, styles})
}

type sliceAnswer struct {
	state
	Slice operation.Slice `json:"slice" jsonschema:"a patch to the structure takes it as it is"`
}

func (s *server) slice(c *call) error {
	q := c.query()
	query := c.sheetQuery(q.read(c.doc))
	if q.err != nil {
		return q.err
	}
	seen, slice, err := askSheet(c, sheets.SliceOp, query)
	if err != nil {
		return err
	}
	return c.reply(sliceAnswer{seen, slice})
}

type toCheckAnswer struct {
	reviewPage
	Items []read.Item `json:"items"`
}

func (s *server) toCheck(c *call) error {
	listing, err := c.reviewListing()
	if err != nil {
		return err
	}
	found, err := sheets.ToCheckOp.Do(&c.req, sheets.Query{
		Choice: docs.Choice{Doc: c.doc, After: listing.After, At: listing.At, Fresh: listing.Fresh, Caller: listing.Caller},
		From:   listing.Range.From, To: listing.Range.To, Skip: listing.Skip, Limit: listing.Limit,
	})
	if err == nil {
		err = c.chargeAnswer(found.Bytes)
	}
	if err != nil {
		return err
	}
	page := reviews.ReviewPage{Version: found.Of.Version, Staleness: found.Of.Staleness, More: found.Found.More}
	return c.reply(toCheckAnswer{c.pageOf(listing, page, len(found.Found.Items)), found.Found.Items})
}

type structureRequest struct {
	editTerms
	Patches    []operation.Patch     `json:"patches,omitempty"`
	Operations []operation.Operation `json:"operations,omitempty" jsonschema:"their offsets are in the text with the patches applied"`
	Undo       bool                  `json:"undo,omitzero" jsonschema:"puts slices back just as they are, and loses to concurrent changes"`
	Exact      bool                  `json:"exact,omitzero" jsonschema:"it states its whole result, so nothing is fitted or handed on for it"`
	Retypes    bool                  `json:"retypes,omitzero" jsonschema:"your next edit writes new words where this one deletes, so it conflicts as a replacement does"`
}

type structureAck struct {
	ackAnswer
	Dropped []operation.Dropped `json:"dropped,omitempty" jsonschema:"what the slices had, and could not bring"`
}

func (s *server) editStructure(c *call) error {
	var b body
	defer s.release(&b)
	if err := s.readBody(c, &b, maxStructureBody); err != nil {
		return err
	}
	if countObjects(b.bytes) > 10*maxOperations {
		return errManyOperations
	}
	var request structureRequest
	if err := unmarshal(b.bytes, &request); err != nil {
		return err
	}
	edit, err := c.who.checkedStructureEdit(c.doc, request)
	if err != nil {
		return err
	}
	return s.sendStructureEdit(c, edit, request.mode())
}

var errManyOperations = problem.New(problem.TooLarge, "this request may have up to %d operations and as many patches, and its slices about %d runs: split it into several",
	maxOperations, 4*maxOperations)

func (who caller) checkedStructureEdit(doc string, r structureRequest) (sheets.Edit, error) {
	terms, err := who.newEdit(doc, r.editTerms)
	if err != nil {
		return sheets.Edit{}, err
	}
	if len(r.Operations) > maxOperations || len(r.Patches) > maxOperations {
		return sheets.Edit{}, errManyOperations
	}
	if len(r.Patches) > 0 || len(r.Operations) == 0 {
		err = checkRichPatches(r.Patches)
	}
	change := sheets.Change{Caller: who.name(), Patches: r.Patches, Operations: r.Operations, Undo: r.Undo, IsExact: r.Exact, Retypes: r.Retypes, IsUnseen: terms.Author.Agent}
	return sheets.Edit{Terms: terms, Change: change}, err
}

// checkRichPatches is checkPatches for those that may have slices.
func checkRichPatches(patches []operation.Patch) error {
	places := make([]docs.Patch, len(patches))
	for i, p := range patches {
		places[i] = docs.Patch{At: p.At, Delete: p.Delete}
	}
	err := checkPatches(places)
	for i, place := range places {
		patches[i].Delete = place.Delete
	}
	return err
}

// withCopies is for a plain edit some of whose patches have a copy. Its author has seen only the text.
func (who caller) withCopies(edit docs.Edit, copies map[int]*operation.Copy) sheets.Edit {
	change := sheets.Change{Caller: who.name(), IsUnseen: true}
	for i, p := range edit.Patches {
		change.Patches = append(change.Patches, operation.Patch{At: p.At, Delete: p.Delete, Insert: p.Insert, Copy: copies[i]})
	}
	edit.Patches = nil
	return sheets.Edit{Terms: edit, Change: change}
}

func editStructure(r *dispatch.Request, edit sheets.Edit, mode review.Mode) (reviews.Proposed, []operation.Dropped, error) {
	edit.Mode = mode
	edited, err := sheets.EditOp.Do(r, edit)
	return edited.Proposed, edited.Dropped, err
}

// sendStructureEdit answers with a structureAck.
func (s *server) sendStructureEdit(c *call, edit sheets.Edit, mode review.Mode) error {
	result, dropped, err := editStructure(&c.req, edit, mode)
	if err != nil {
		return err
	}
	s.recordWording(c, c.doc, &result)
	b := appendProposed([]byte{'{'}, edit.Terms.ID, s.otherOwner(c.doc), result)
	if len(dropped) > 0 {
		list, _ := json.Marshal(dropped) // Our own plain type.
		b = append(append(b, `,"dropped":`...), list...)
	}
	c.begin()
	c.w.WriteHeader(statusOfState(result.State))
	c.w.Write(append(b, "}\n"...))
	return nil
}
