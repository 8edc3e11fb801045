package docx

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// Reading is a file that one side of a negotiation has sent the other. It is for one goroutine.
type Reading struct {
	file
	doc         *read.Document // has only its definitions, styles and lists
	root        string         // the start of its main part, which declares the namespaces
	lines       []line
	lastSection string
	notes       map[[2]string]*part
	notesParts  map[string]*writtenNotes // see notesOf
	headers     []shownHeader
	comments    []*review.Comment
	authors     map[string]bool // of its tracked changes and its comments
	exported    map[string]bool // as in an importer
	lastOwnTie  int             // likewise
	surveyor    *surveyor

	withFormsAsObjects func() (*Reading, error) // see hasTextInForms
}

// Read has the errors of Import.
func Read(ctx context.Context, bytes []byte, reserve Reserve) (*Reading, error) {
	return readWith(ctx, bytes, Options{}, reserve)
}

// readWith is Read with options.
func readWith(ctx context.Context, bytes []byte, o Options, reserve Reserve) (*Reading, error) {
	return newImporter(ctx, o, reserve).reading(bytes)
}

func (im *importer) reading(bytes []byte) (*Reading, error) {
	body, comments, err := im.read(bytes)
	if err = im.explain(err); err != nil {
		return nil, err
	}
	vocab.AddCatalog(im.plan, "", im.catalog.catalog)
	r := &Reading{file: im.file, root: body.origin.prologue, lines: im.linesOf(body), notes: im.notes, notesParts: map[string]*writtenNotes{}, comments: comments.threads(), authors: im.authors, exported: im.exported}
	r.withFormsAsObjects = func() (*Reading, error) {
		return readWith(im.ctx, bytes, Options{FormsAreObjects: true}, im.reserve)
	}
	r.surveyor, r.lastOwnTie = newSurveyor(im, bytes), im.lastOwnTie
	r.doc, r.lastSection = read.Open(im.plan.Sheet), body.lastSection
	for _, c := range comments.all {
		r.authors[c.Author.Name] = true
	}
	r.headers, err = im.readHeaders(r.lines, body.lastSection)
	return r, im.explain(err)
}

// Authors are the names under which it has tracked changes or comments.
func (r *Reading) Authors() []string { return slices.Sorted(maps.Keys(r.authors)) }

func (im *importer) linesOf(body *bodyReader) (lines []line) {
	tokens := body.tokens
	pieces, items, first := make([]piece, 0, len(tokens)), map[sheet.Props]property.Props{}, 0
	for _, t := range tokens {
		switch t.kind {
		case textToken:
			pieces = append(pieces, piece{tracking: t.tracking, text: t.text, format: format{look: im.builder.Look(t.format)}, isUnseen: t.isHidden})
		case itemToken:
			if items[t.content] == nil {
				items[t.content] = vocab.Load(t.content)
			}
			pieces = append(pieces, piece{tracking: t.tracking, item: items[t.content], kind: t.itemType, isUnseen: t.isHidden})
		default:
			l := line{path: t.containers(), pieces: slices.Clip(pieces[first:]), mark: t.tracking, isUnseen: t.isHidden, section: body.origin.sources[t.source-1].section}
			l.props, l.isEndKept = im.builder.Mark(0, t.def, nil).Props(), body.origin.sources[t.source-1].stillTracked
			lines, first = sheet.Append(lines, l), len(pieces)
		}
	}
	return lines
}

func (r *Reading) draft(letters alphabet, counts func(hidden string, t tracking) bool) *draft {
	return newDraft(r.doc, r.file, r.lines, letters, story.AsProposed, counts)
}

// noteOf gives the note of a mark.
func (r *Reading) noteOf(mark *piece) *part { return cmp.Or(r.notes[mark.noteName()], &part{}) }
