package reading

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
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// Reading is a file that one side of a negotiation has sent the other. It is for one goroutine.
type Reading struct {
	wordfile.File
	Doc         *read.Document // has only its definitions, styles and lists
	Root        string         // the start of its main part, which declares the namespaces
	Lines       []wordfile.Line
	LastSection string
	Notes       map[[2]string]*wordfile.Part
	notesParts  map[string]*writtenNotes // see NotesOf
	Headers     []wordfile.ShownHeader
	Comments    []*review.Comment
	AuthorSet   map[string]bool // of its tracked changes and its comments
	Exported    map[string]bool // as in an importer
	LastOwnTie  int             // likewise
	surveyor    *surveyor

	WithFormsAsObjects func() (*Reading, error) // see HasTextInForms
}

// Read has the errors of Import.
func Read(ctx context.Context, bytes []byte, reserve Reserve) (*Reading, error) {
	return ReadWith(ctx, bytes, Options{}, reserve)
}

// ReadWith is Read with options.
func ReadWith(ctx context.Context, bytes []byte, o Options, reserve Reserve) (*Reading, error) {
	return newImporter(ctx, o, reserve).reading(bytes)
}

func (im *importer) reading(bytes []byte) (*Reading, error) {
	body, comments, err := im.read(bytes)
	if err = im.explain(err); err != nil {
		return nil, err
	}
	vocab.AddCatalog(im.plan, "", im.catalog.Catalog)
	r := &Reading{File: im.File, Root: body.origin.Prologue, Lines: im.linesOf(body), Notes: im.notes, notesParts: map[string]*writtenNotes{}, Comments: comments.threads(), AuthorSet: im.authors, Exported: im.exported}
	r.WithFormsAsObjects = func() (*Reading, error) {
		return ReadWith(im.ctx, bytes, Options{FormsAreObjects: true}, im.reserve)
	}
	r.surveyor, r.LastOwnTie = newSurveyor(im, bytes), im.lastOwnTie
	r.Doc, r.LastSection = read.Open(im.plan.Sheet), body.lastSection
	for _, c := range comments.all {
		r.AuthorSet[c.Author.Name] = true
	}
	r.Headers, err = im.readHeaders(r.Lines, body.lastSection)
	return r, im.explain(err)
}

// Authors are the names under which it has tracked changes or comments.
func (r *Reading) Authors() []string { return slices.Sorted(maps.Keys(r.AuthorSet)) }

func (im *importer) linesOf(body *bodyReader) (lines []wordfile.Line) {
	tokens := body.tokens
	pieces, items, first := make([]wordfile.Piece, 0, len(tokens)), map[sheet.Props]property.Props{}, 0
	for _, t := range tokens {
		switch t.kind {
		case textToken:
			pieces = append(pieces, wordfile.Piece{Tracking: t.Tracking, Text: t.text, Format: wordfile.Format{Look: im.builder.Look(t.format)}, IsUnseen: t.isHidden})
		case itemToken:
			if items[t.content] == nil {
				items[t.content] = vocab.Load(t.content)
			}
			pieces = append(pieces, wordfile.Piece{Tracking: t.Tracking, Item: items[t.content], Kind: t.ItemType, IsUnseen: t.isHidden})
		default:
			l := wordfile.Line{Path: t.containers(), Pieces: slices.Clip(pieces[first:]), Mark: t.Tracking, IsUnseen: t.isHidden, Section: body.origin.Sources[t.source-1].Section}
			l.Props, l.IsEndKept = im.builder.Mark(0, t.def, nil).Props(), body.origin.Sources[t.source-1].StillTracked
			lines, first = sheet.Append(lines, l), len(pieces)
		}
	}
	return lines
}

func (r *Reading) Draft(letters drafts.Alphabet, counts func(hidden string, t wordfile.Tracking) bool) *drafts.Draft {
	return drafts.NewDraft(r.Doc, r.File, r.Lines, letters, story.AsProposed, counts)
}

// NoteOf gives the note of a mark.
func (r *Reading) NoteOf(mark *wordfile.Piece) *wordfile.Part {
	return cmp.Or(r.Notes[mark.NoteName()], &wordfile.Part{})
}

// IsAsWritten reports whether this product wrote the file, for either side, and no editor has saved it since.
func (r *Reading) IsAsWritten() bool { return r.IsCopy(r.MainPart) }

// Gist gives the file with some of its tracked changes accepted.
func (r *Reading) Gist(d *drafts.Draft, way func(wordfile.Tracking) bool, fillers []collate.Span) drafts.Gist {
	return drafts.GistOf(d.View(way), fillers, func(mark *wordfile.Piece) (string, bool) {
		note := r.NoteOf(mark)
		return drafts.DraftOfPart(note).View(way).Words, len(note.References)+len(note.Recomputed) > 0
	})
}

func (im *importer) readHeaders(lines []wordfile.Line, lastSection string) ([]wordfile.ShownHeader, error) {
	return im.WithWords(im.ShownHeaders(lines, lastSection), func(root *ooxml.Node) *wordfile.Part {
		p, _ := im.readPart(root)
		return p
	})
}

// MarksOf gives those that a file still has, and reads no more of it. It has the errors of Import.
func MarksOf(ctx context.Context, bytes []byte, reserve Reserve) ([]wordfile.Mark, error) {
	im := newImporter(ctx, Options{}, reserve)
	f, err := wordfile.OpenFile(bytes, im.afford)
	if err != nil {
		return nil, im.explain(err)
	}
	return f.Marks(), im.refusal
}
