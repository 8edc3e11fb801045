package api

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"

	"quillmesh.dev/quillmesh/internal/core/structure"
	"quillmesh.dev/quillmesh/internal/formats/docx"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/word"
	"quillmesh.dev/quillmesh/internal/problem"
)

const (
	wordMedia   media = docx.MediaType
	maxWordFile       = 32 << 20
	// A request with operations is parsed into maps, so it is kept smaller than a plain edit.
	maxStructureBody = 2 << 20
	maxOperations    = 10_000
)

var (
	choiceParameters = readParameters[2:]
	exportParameters = slices.Concat(choiceParameters, []parameter{
		{"internal", "boolean", "the firm's own copy, with internal comments, reasons and outdated suggestions"},
		{"clean", "boolean", "only the agreed text, with no tracked changes and no comments"},
		{"force", "boolean", "gives a clean file even while a conflict is open"},
	})
	structureParameters = slices.Concat(readParameters, []parameter{{"limit", "integer", "paragraphs: at most 5,000; 500 if absent"}})
)

type importAnswer struct {
	Version string `json:"version"`
	docx.Report
}

func (s *server) importWord(c *call) error {
	author, err := c.who.actor(c.query().Get("author"))
	if err != nil {
		return err
	}
	author.Name = cmp.Or(c.who.signature(), author.Name, "import")
	var b body
	defer s.release(&b)
	if err := s.readBody(c, &b, maxWordFile); err != nil {
		return err
	}
	imported, err := word.ImportOp.Do(&c.req, word.WordImport{Doc: c.doc, Author: author, File: b.bytes, MarkNames: c.who.credential != nil})
	if err != nil {
		return err
	}
	c.begin()
	c.w.WriteHeader(http.StatusCreated)
	writeJSON(c.w, importAnswer{imported.Version, imported.Report})
	return nil
}

func (c *call) choice(read docs.Read) docs.Choice {
	return docs.Choice{Doc: read.Doc, After: read.After, At: read.At, Fresh: read.Fresh, Caller: c.who.name()}
}

// exportWord gives a version that was named, or else a fresh one, since a file cannot say that it is stale.
func (s *server) exportWord(c *call) error {
	q := c.query()
	export := word.WordExport{Choice: c.choice(q.read(c.doc)), Force: q.flag("force")}
	export.Fresh = export.Fresh || export.At == ""
	switch clean, internal := q.flag("clean"), q.flag("internal"); {
	case q.err != nil:
		return q.err
	case clean && internal:
		return problem.New(problem.BadRequest, "a clean file has no internal matter: ask for clean or for internal, not both")
	case clean:
		export.Edition, c.detail = docx.Clean, "clean"
	case internal:
		export.Edition, c.detail = docx.Internal, "internal"
	}
	file, err := word.ExportOp.Do(&c.req, export)
	if err == nil {
		err = c.chargeAnswer(len(file.Bytes))
	}
	if err != nil {
		return err
	}
	c.restsOn(file.Of.Staleness)
	c.beginFile(docx.MediaType)
	h := c.w.Header()
	h.Set("Content-Length", strconv.Itoa(len(file.Bytes)))
	h.Set("Content-Disposition", `attachment; filename="`+c.doc+`.docx"`)
	h.Set("Quillmesh-Version", file.Of.Version)
	c.w.Write(file.Bytes)
	return nil
}

type structureAnswer struct {
	state
	structure.View
}

// paragraphBytes is about what a paragraph of an answer takes, beyond its text.
const paragraphBytes = 512

func (s *server) structure(c *call) error {
	q := c.query()
	read := q.read(c.doc)
	query := word.StructureQuery{Choice: c.choice(read), To: maxOffset, Limit: q.number("limit", 500, 1, 5000)}
	if read.Range != nil {
		query.From, query.To = read.Range.From, read.Range.To
	}
	if q.err != nil {
		return q.err
	}
	answer, err := word.StructureOp.Do(&c.req, query)
	if paragraphs := answer.View.Paragraphs; err == nil && len(paragraphs) > 0 {
		err = c.chargeAnswer(len(paragraphs)*paragraphBytes + jsonGrowth*(paragraphs[len(paragraphs)-1].To-paragraphs[0].From))
	}
	if err != nil {
		return err
	}
	return c.reply(structureAnswer{stateOf(answer.Of, 0), answer.View})
}

type stylesAnswer struct {
	state
	stylesAndLists
}

// Embedded under its own name, the type would hide its field Styles from the schema.
type stylesAndLists = structure.Styles

func (s *server) styles(c *call) error {
	q := c.query()
	query := word.StructureQuery{Choice: c.choice(q.read(c.doc)), Styles: true}
	if q.err != nil {
		return q.err
	}
	answer, err := word.StructureOp.Do(&c.req, query)
	if err == nil {
		err = c.chargeAnswer((len(answer.Styles.Styles) + len(answer.Styles.Lists)) * paragraphBytes)
	}
	if err != nil {
		return err
	}
	return c.reply(stylesAnswer{stateOf(answer.Of, 0), answer.Styles})
}

type structureRequest struct {
	editTerms
	Patches    []docs.Patch          `json:"patches,omitempty"`
	Operations []structure.Operation `json:"operations,omitempty" jsonschema:"their offsets are in the text with the patches applied"`
}

func (s *server) editStructure(c *call) error {
	var b body
	defer s.release(&b)
	if err := s.readBody(c, &b, maxStructureBody); err != nil {
		return err
	}
	if countObjects(b.bytes) > 3*maxOperations {
		return problem.New(problem.TooLarge, "this request may have up to %d operations and as many patches: split it into several", maxOperations)
	}
	var request structureRequest
	if err := unmarshal(b.bytes, &request); err != nil {
		return err
	}
	edit, err := c.who.newEdit(c.doc, request.editTerms)
	if err == nil && request.Mode != "" && request.Mode != "merge" {
		err = problem.New(problem.BadRequest, "a change of structure cannot be suggested: leave mode out")
	}
	if err == nil && (len(request.Patches) > 0 || len(request.Operations) == 0) {
		err = checkPatches(request.Patches)
	}
	if err != nil {
		return err
	}
	edit.Patches = request.Patches
	ack, err := word.EditStructureOp.Do(&c.req, word.StructureEdit{Edit: edit, Caller: c.who.name(), Operations: request.Operations})
	if err != nil {
		return err
	}
	return c.acknowledge(edit.ID, ack)
}
