package api

import (
	"cmp"
	"slices"
	"strconv"

	"quillmesh.dev/quillmesh/internal/formats/docx"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/word"
	"quillmesh.dev/quillmesh/internal/problem"
)

const (
	wordMedia   media = docx.MediaType
	maxWordFile       = 32 << 20
)

var (
	choiceParameters = readParameters[2:]
	exportParameters = slices.Concat(choiceParameters, []parameter{
		{"internal", "boolean", "the firm's own copy, with internal comments, reasons and outdated suggestions"},
		{"clean", "boolean", "only the agreed text, with no tracked changes and no comments"},
		{"force", "boolean", "gives a clean file even while a conflict or an item to check is open"},
		anyAgeParameter,
	})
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
	return c.replyCreated(true, importAnswer{imported.Version, imported.Report})
}

func (c *call) choice(read docs.Read) docs.Choice {
	return docs.Choice{Doc: read.Doc, After: read.After, At: read.At, Fresh: read.Fresh, Caller: c.who.name()}
}

// exportWord gives a version that was named, or else a fresh one, since a file cannot say that it is stale.
func (s *server) exportWord(c *call) error {
	q := c.query()
	export := word.WordExport{Choice: c.choice(q.read(c.doc)), Force: q.flag("force")}
	export.Fresh = export.Fresh || export.At == ""
	export.AnyAge = q.flag("any_age")
	switch clean, internal := q.flag("clean"), q.flag("internal"); {
	case q.err != nil:
		return q.err
	case clean && internal:
		return problem.New(problem.BadRequest, "a clean file has no internal matter: ask for clean or for internal, not both")
	case export.AnyAge && !clean:
		return problem.New(problem.BadRequest, "any_age needs clean=true, since an old version may have comments that were taken back later")
	case clean:
		export.Edition, c.detail = docx.Clean, "clean"
	case internal:
		export.Edition, c.detail = docx.Internal, "internal"
	}
	return c.replyWithWord(word.ExportOp.Do(&c.req, export))
}

func (c *call) replyWithWord(file word.WordFile, err error) error {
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
