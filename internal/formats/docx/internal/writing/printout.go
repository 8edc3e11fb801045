package writing

import (
	"bytes"
	"cmp"
	"context"
	"reflect"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// Printout is what a document has on paper besides its structure. It is read from a clean export, so it has only what that shows.
type Printout struct {
	Sections []PrintedSection        `json:"sections"`
	Objects  map[string][]PrintedRun `json:"objects" jsonschema:"what each picture, text box, equation or embedded file shows, and the pictures of each note, by ID"`
	Pictures map[string]string       `json:"pictures" jsonschema:"data URLs, by name"`
}

// PrintedSection begins a page.
type PrintedSection struct {
	From       int            `json:"from"`
	FirstPage  *int           `json:"first_page,omitempty" jsonschema:"the number of its first page, if numbering starts again"`
	PageFormat string         `json:"page_format,omitzero" jsonschema:"Word's name for the form of its page numbers"`
	Header     PrintedMargins `json:"header"`
	Footer     PrintedMargins `json:"footer"`
}

// PrintedMargins are the headers, or the footers, of a section's pages.
type PrintedMargins struct {
	Usual PrintedMargin `json:"usual"`
	First PrintedMargin `json:"first"`
	Even  PrintedMargin `json:"even"`
}

// PrintedMargin is one header or footer.
type PrintedMargin struct {
	Left      []PrintedRun `json:"left"`
	Centre    []PrintedRun `json:"centre"`
	Right     []PrintedRun `json:"right"`
	Watermark string       `json:"watermark,omitzero"`
}

// PrintedRun is some words, a page number, or a drawing.
type PrintedRun struct {
	Text    string    `json:"text,omitzero"`
	Count   string    `json:"count,omitzero" jsonschema:"page or pages: the number that stands here"`
	Picture string    `json:"picture,omitzero" jsonschema:"a name in pictures"`
	Undrawn string    `json:"undrawn,omitzero" jsonschema:"what stands here that no browser can draw, such as a chart"`
	Width   float64   `json:"width,omitzero" jsonschema:"in points"`
	Height  float64   `json:"height,omitzero"`
	Crop    []float64 `json:"crop,omitempty" jsonschema:"the shares of the picture that are cut off at its left, top, right and bottom"`
}

// ForPrinting gives a document's Printout. Pictures beyond mostPictureBytes in all are left undrawn.
func ForPrinting(ctx context.Context, s *sheet.Sheet, mostPictureBytes int) (*Printout, error) {
	out := &Printout{Objects: map[string][]PrintedRun{}, Pictures: map[string]string{}}
	if !vocab.OpenCatalog(s).IsImported() {
		return out, nil
	}
	origin, original, err := OpenPackage(ctx, s)
	if err != nil {
		return nil, err
	}
	e := NewExporter(ctx, Document{Sheet: s.Loaded()}, original, origin, Clean)
	var written bytes.Buffer
	if err := e.Write(&written); err != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	clean, err := wordfile.OpenFile(written.Bytes(), func(int) bool { return ctx.Err() == nil })
	if err != nil {
		return nil, err
	}
	p := &printer{Printout: out, exporter: e, gallery: &gallery{file: clean, pictures: out.Pictures, room: mostPictureBytes},
		margins: map[string]PrintedMargin{"": {}}}
	return out, cmp.Or(p.readSections(), p.readObjects(), e.scrubber.err, ctx.Err())
}

type printer struct {
	*Printout
	exporter *Exporter
	gallery  *gallery
	margins  map[string]PrintedMargin // by their parts
}

func (p *printer) readSections() error {
	last, from := p.exporter.Origin.LastSection(), 0
	shown := p.gallery.file.ShownHeaders(p.exporter.Lines, last)
	for ; len(shown) > 0 && len(shown[0].Lines) > 0; shown = shown[wordfile.PerSection:] {
		end := shown[0].Lines[len(shown[0].Lines)-1]
		properties := ooxml.Parse(cmp.Or(end.Section, last)).Child("sectPr")
		s := PrintedSection{From: from, PageFormat: strings.Clone(properties.Child("pgNumType").Attr("fmt"))}
		if first, isGiven := properties.Child("pgNumType").Int("start"); isGiven {
			s.FirstPage = &first
		}
		// ShownHeaders has them in this order, each followed by a spare.
		for i, margin := range []*PrintedMargin{&s.Header.Usual, &s.Header.First, &s.Header.Even, &s.Footer.Usual, &s.Footer.First, &s.Footer.Even} {
			var err error
			if *margin, err = p.margin(shown[2*i].Target); err != nil {
				return err
			}
		}
		if properties.Val("type") != "continuous" || !p.goesOnAlike(s) {
			p.Sections = append(p.Sections, s)
		}
		from = end.End + 1
	}
	return nil
}

// goesOnAlike reports whether a section's pages need nothing that those of the one before do not have.
func (p *printer) goesOnAlike(s PrintedSection) bool {
	if len(p.Sections) == 0 {
		return false
	}
	before := p.Sections[len(p.Sections)-1]
	later := func(s PrintedSection) []any {
		return []any{s.Header.Usual, s.Header.Even, s.Footer.Usual, s.Footer.Even}
	}
	return s.FirstPage == nil && reflect.DeepEqual(later(s), later(before))
}

func (p *printer) margin(part string) (PrintedMargin, error) {
	if _, isRead := p.margins[part]; !isRead {
		root, err := p.gallery.file.Whole(part)
		related, relatedErr := p.gallery.file.Relationships(part)
		if err = cmp.Or(err, relatedErr); err != nil {
			return PrintedMargin{}, err
		}
		p.margins[part] = p.readerOf(related, true).Read(root)
	}
	return p.margins[part], nil
}

func (p *printer) readerOf(related []ooxml.Relationship, isMargin bool) *RunReader {
	return &RunReader{gallery: p.gallery, related: related, Catalog: p.exporter.Doc.Catalog, IsMargin: isMargin}
}

func (p *printer) readObjects() error {
	e, f := p.exporter, p.gallery.file
	notes := map[[2]string][]PrintedRun{}
	for _, kind := range []string{vocab.Footnote, vocab.Endnote} {
		part := f.Part(kind + "s")
		if part == "" {
			continue
		}
		related, err := f.Relationships(part)
		err = cmp.Or(err, f.Each(part, func(n *ooxml.Node) {
			if drawn := drawingsAmong(p.readerOf(related, false).Read(n).Left); len(drawn) > 0 {
				notes[[2]string{kind, strings.Clone(n.Attr("id"))}] = drawn
			}
		}))
		if err != nil {
			return err
		}
	}
	for _, l := range e.Lines {
		for _, piece := range l.Pieces {
			switch piece.Kind {
			case vocab.Picture, vocab.TextBox, vocab.Embedded:
				shown := e.scrubber.sift(f.MainPart, "<w:p><w:r>"+piece.Item[markup.KeyXML]+"</w:r></w:p>", e.prefix, (*sieve).blocks)
				p.Objects[string(piece.ID)] = p.readerOf(f.Related, false).Read(ooxml.Parse(shown)).Left
			case vocab.Equation: // Its bare words would run a fraction together.
				formula := story.Formula(ooxml.Scan(piece.Item[markup.KeyXML], "w:").Next(), wordfile.StylesOf(e.Doc.Catalog), story.AsAgreed)
				p.Objects[string(piece.ID)] = []PrintedRun{{Text: formula}}
			case vocab.Footnote, vocab.Endnote:
				if len(notes) > 0 && notes[piece.NoteName()] != nil {
					p.Objects[string(piece.ID)] = notes[piece.NoteName()]
				}
			}
		}
	}
	return nil
}

func drawingsAmong(runs []PrintedRun) (drawings []PrintedRun) {
	for _, r := range runs {
		if r.Picture != "" || r.Undrawn != "" {
			drawings = append(drawings, r)
		}
	}
	return drawings
}
