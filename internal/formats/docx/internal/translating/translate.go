package translating

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/writing"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// A Translator says in the document's own terms what the other side's file has. That file may have given every style, list and table
// another ID, so the translator learns which are which from the words that both have.
type Translator struct {
	from, into *drafts.Draft
	plan       *sheet.Plan // gets the definitions that the document lacks
	Builder    *vocab.Builder

	looks, paragraphs map[text.Look]text.Look
	styles            map[string]string // the document's, by their names
	lists, counters   map[string]string
	Containers        map[uint64][]grid.Container // each with the path to it
	Columns           map[[2]uint64]uint64        // the lines, by their table and their line there

	ourParagraphs map[string]bool                 // see likeOurs
	marksByWords  map[[2]string][]*wordfile.Piece // see ourMarkOf
	HasLostMark   bool

	// For a reply:
	Sent        *drafts.Draft
	sentRows    map[uint64]bool    // of their file, those that were sent
	sentColumns map[[2]uint64]bool // likewise
	inOurNotes  map[string]bool    // see withoutStrangeProperties
	IsComputed  vocab.IsComputedNumber
	Bookmarks   map[int][]string // those that their new words bring, by where they lie in their wording
}

// NewTranslator is given all that their draft, as the old one, has in common with ours.
func NewTranslator(from, into *drafts.Draft, plan *sheet.Plan, common iter.Seq[drafts.Match]) *Translator {
	t := &Translator{
		from: from, into: into, plan: plan, Builder: vocab.NewBuilder(plan, vocab.File(plan.NewID())),
		looks: map[text.Look]text.Look{}, paragraphs: map[text.Look]text.Look{}, styles: map[string]string{},
		Containers: map[uint64][]grid.Container{}, Columns: map[[2]uint64]uint64{}, Bookmarks: map[int][]string{},
	}
	for _, style := range into.Doc.Catalog.Styles().Styles {
		t.styles[strings.ToLower(style.Name)] = style.ID
	}
	uses := map[[2]sheet.Props]int{}
	for m := range common {
		theirs, ours := from.LineOf(m.OldAtom), into.LineOf(m.NewAtom)
		if p, q := from.PieceOf(m.OldAtom), into.PieceOf(m.NewAtom); p == nil || q == nil {
			t.learn(t.paragraphs, theirs.Props, ours.Props)
			t.learnPath(drafts.WithoutWrappers(theirs.Path), ours.Path)
			uses[[2]sheet.Props{theirs.Props, ours.ProposedProps().With(vocab.PathKey, "")}]++
		} else if p.Text != "" && q.Text != "" {
			t.learn(t.looks, p.Format.Look, q.Format.Look)
		}
	}
	t.pairLists(uses)
	return t
}

func (t *Translator) learn(known map[text.Look]text.Look, theirs, ours text.Look) {
	if _, found := known[theirs]; !found && t.mayRepeat(ours) {
		known[theirs] = ours
	}
}

// mayRepeat reports whether the document has the definition of a look or a paragraph, and that may serve for another.
func (t *Translator) mayRepeat(stored text.Look) bool {
	if id := vocab.DefOf(stored); id != 0 && vocab.Definition(t.into.Doc.Sheet, id) == "" { // A Document would remember that, though likeOurs may yet define it.
		return false
	}
	def := t.into.Doc.Definition(vocab.DefOf(stored))
	return def[vocab.EndsSectionKey] == "" && !strings.Contains(def[markup.KeyXML], "author=")
}

func (t *Translator) learnPath(theirs, ours []grid.Container) {
	if len(theirs) != len(drafts.WithoutWrappers(ours)) {
		return
	}
	next := 0
	for i, c := range ours {
		if c.Kind == grid.BlockWrapper {
			continue
		}
		if t.Containers[theirs[next].ID] = ours[: i+1 : i+1]; c.Kind == grid.Cell {
			t.Columns[grid.ColumnOf(theirs[:next+1])] = c.Line
		}
		next++
	}
}

// ShapeFor is that of one of their paragraphs. A style that the document lacks is taken for the one that ours has.
func (t *Translator) ShapeFor(theirs sheet.Props, ours drafts.Shape) drafts.Shape {
	s := t.from.ShapeOf(theirs)
	if s.List = t.listFor(s.List); s.Style != "" && t.styles[s.Style] == "" {
		s.Style = ours.Style
	}
	return s
}

// Reshaped gives one of our paragraphs the shape of one of theirs.
func (t *Translator) Reshaped(ours, theirs sheet.Props) sheet.Props {
	shown := t.into.ShapeOf(ours)
	wanted := t.ShapeFor(theirs, shown)
	if shown.Style != wanted.Style {
		ours = ours.With("style", t.styles[wanted.Style])
		shown = t.into.ShapeOf(ours)
	}
	if shown.Align != wanted.Align {
		ours = ours.With("align", wanted.Align)
	}
	if shown.List != wanted.List || shown.Level != wanted.Level {
		ours = ours.With("list", t.defineList(t.from.ShapeOf(theirs).List)).With("level", wanted.Level)
	}
	return ours
}

// own gives a look or a paragraph of theirs that has no counterpart, with only what the document defines.
func (t *Translator) own(theirs text.Look) text.Look {
	if style := theirs.Get("style"); style != "" {
		theirs = theirs.With("style", t.styles[strings.ToLower(t.from.Doc.Catalog.Style(style).Name)])
	}
	if t.mayRepeat(theirs) {
		return theirs
	}
	if story.IsSymbolFont(theirs.Get("font")) { // The text has the characters that it draws.
		theirs = theirs.With("font", "")
	}
	return vocab.WithDef(theirs, 0)
}

// look is for their words in a paragraph of theirs, which are to lie in one of ours.
func (t *Translator) look(theirs text.Look, theirParagraph, ourParagraph sheet.Props) text.Look {
	look, found := t.looks[theirs]
	if !found {
		look = t.own(theirs)
	}
	return drafts.Reformatted(look, t.into.ShownLook(look, ourParagraph), t.from.ShownLook(theirs, theirParagraph))
}

// paragraph is for one of theirs that is to lie beside one of ours.
func (t *Translator) paragraph(theirs, beside *wordfile.Line) sheet.Props {
	props, found := t.paragraphs[theirs.Props]
	if !found {
		props = t.own(t.likeOurs(theirs.Props))
	}
	path := t.Path(drafts.WithoutWrappers(theirs.Path))
	if slices.Equal(drafts.WithoutWrappers(path), drafts.WithoutWrappers(beside.Path)) {
		path = beside.Path
	}
	return t.Reshaped(props, theirs.Props).With(vocab.DoubtKey, "").With(vocab.PathKey, vocab.EncodePath(path))
}

// likeOurs gives a paragraph that differs from one of ours only in the formatting of its end a definition without that. It then keeps all else.
func (t *Translator) likeOurs(theirs sheet.Props) sheet.Props {
	if t.mayRepeat(theirs) {
		return theirs
	}
	withoutEnd := func(def property.Props) string {
		pPr := markup.ElementsOf(ooxml.Parse(def[markup.KeyXML]), nil)
		pPr.Set("rPr", "")
		return pPr.String()
	}
	if t.ourParagraphs == nil {
		t.ourParagraphs = map[string]bool{}
		for _, d := range []*drafts.Draft{t.into, cmp.Or(t.Sent, &drafts.Draft{})} {
			isPassed := map[property.Def]bool{}
			for _, l := range d.Lines {
				if def := vocab.DefOf(l.Props); !isPassed[def] {
					isPassed[def], t.ourParagraphs[withoutEnd(d.Doc.Definition(def))] = true, true
				}
			}
		}
	}
	def := t.from.Doc.Definition(vocab.DefOf(theirs))
	if xml := withoutEnd(def); xml != "" && t.ourParagraphs[xml] && def[vocab.EndsSectionKey] == "" && !strings.Contains(xml, "author=") {
		return t.Builder.Mark(0, t.Builder.Define(def.With(property.Props{markup.KeyXML: xml})), nil).Props()
	}
	return theirs
}

// IsSameCell is also true of two paths that have none.
func (t *Translator) IsSameCell(theirs, ours []grid.Container) bool {
	return len(theirs) == len(ours) && (len(ours) == 0 || slices.Equal(drafts.WithoutWrappers(t.Containers[theirs[len(theirs)-1].ID]), ours))
}

// LearnSent is given all that their wording, as the old one, has in common with what was sent.
func (t *Translator) LearnSent(common iter.Seq[drafts.Match]) {
	t.sentRows, t.sentColumns = map[uint64]bool{}, map[[2]uint64]bool{}
	for m := range common {
		if path := drafts.WithoutWrappers(t.from.LineOf(m.OldAtom).Path); m.OldAtom.Key == "\n" && len(path) > 0 {
			t.sentRows[path[len(path)-2].ID], t.sentColumns[grid.ColumnOf(path)] = true, true
		}
	}
}

// IsForSentColumn is true of a cell that a new row of theirs has in a column that was sent.
func (t *Translator) IsForSentColumn(cell []grid.Container) bool {
	return len(cell) > 0 && t.sentColumns[grid.ColumnOf(cell)] && !t.sentRows[cell[len(cell)-2].ID]
}

// Path makes the tables, rows and cells that the document lacks.
func (t *Translator) Path(theirs []grid.Container) []grid.Container {
	if len(theirs) == 0 {
		return nil
	}
	c := theirs[len(theirs)-1]
	if path, found := t.Containers[c.ID]; found {
		return path
	}
	made := grid.Container{Kind: c.Kind, ID: NewContainerID(t.plan), Line: c.Line}
	def := t.from.Doc.Definition(c.Def)
	if c.Kind == grid.Cell {
		made.Line = cmp.Or(t.Columns[grid.ColumnOf(theirs)], c.Line)
		if t.IsForSentColumn(theirs) {
			def = def.With(property.Props{grid.CellInColumn: made.Name()})
		}
	}
	properties := markup.ElementsOf(ooxml.Parse(writing.Untracked(ooxml.Parse(def[markup.KeyXML]))), nil)
	properties.Nodes = slices.DeleteFunc(properties.Nodes, func(n *ooxml.Node) bool { return !strings.HasSuffix(n.Name, "Pr") || !isPlainWord(n) })
	if properties.Get("tcPr").Child("vMerge") != nil {
		def = def.With(property.Props{grid.CellID: made.Name()})
	}
	made.Def = t.Builder.Define(def.With(property.Props{markup.KeyXML: properties.String(), markup.KeyOpen: "", markup.KeyClose: "", markup.KeyTracked: ""}))
	t.Builder.Mark(0, 0, []grid.Container{made}) // That records the definition's use.
	t.Containers[c.ID] = append(slices.Clip(t.Path(theirs[:len(theirs)-1])), made)
	return t.Containers[c.ID]
}

func NewContainerID(p *sheet.Plan) uint64 { return KeyOf(p.NewID())>>12 | grid.FirstNewID }

// KeyOf makes a number of a new ID.
func KeyOf(id sheet.ID) uint64 { return xxhash.Sum64String(string(id)) }

// isPlainWord reports whether an element needs no namespace but that of the prefix w.
func isPlainWord(element *ooxml.Node) bool {
	return element.Prefix() == "w:" && strings.Count(element.Raw, ":") == strings.Count(element.Raw, "w:")
}
