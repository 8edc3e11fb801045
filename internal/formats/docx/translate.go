package docx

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
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// A translator says in the document's own terms what the other side's file has. That file may have given every style, list and table
// another ID, so the translator learns which are which from the words that both have.
type translator struct {
	from, into *draft
	plan       *sheet.Plan // gets the definitions that the document lacks
	builder    *vocab.Builder

	looks, paragraphs map[text.Look]text.Look
	styles            map[string]string // the document's, by their names
	lists, counters   map[string]string
	containers        map[uint64][]grid.Container // each with the path to it
	columns           map[[2]uint64]uint64        // the lines, by their table and their line there

	ourParagraphs map[string]bool        // see likeOurs
	marksByWords  map[[2]string][]*piece // see ourMarkOf
	hasLostMark   bool

	// For a reply:
	sent        *draft
	sentRows    map[uint64]bool    // of their file, those that were sent
	sentColumns map[[2]uint64]bool // likewise
	inOurNotes  map[string]bool    // see withoutStrangeProperties
	isComputed  vocab.IsComputedNumber
	bookmarks   map[int][]string // those that their new words bring, by where they lie in their wording
}

// newTranslator is given all that their draft, as the old one, has in common with ours.
func newTranslator(from, into *draft, plan *sheet.Plan, common iter.Seq[match]) *translator {
	t := &translator{
		from: from, into: into, plan: plan, builder: vocab.NewBuilder(plan, vocab.File(plan.NewID())),
		looks: map[text.Look]text.Look{}, paragraphs: map[text.Look]text.Look{}, styles: map[string]string{},
		containers: map[uint64][]grid.Container{}, columns: map[[2]uint64]uint64{}, bookmarks: map[int][]string{},
	}
	for _, style := range into.doc.Catalog.Styles().Styles {
		t.styles[strings.ToLower(style.Name)] = style.ID
	}
	uses := map[[2]sheet.Props]int{}
	for m := range common {
		theirs, ours := from.lineOf(m.old), into.lineOf(m.new)
		if p, q := from.pieceOf(m.old), into.pieceOf(m.new); p == nil || q == nil {
			t.learn(t.paragraphs, theirs.props, ours.props)
			t.learnPath(withoutWrappers(theirs.path), ours.path)
			uses[[2]sheet.Props{theirs.props, ours.proposedProps().With(vocab.PathKey, "")}]++
		} else if p.text != "" && q.text != "" {
			t.learn(t.looks, p.format.look, q.format.look)
		}
	}
	t.pairLists(uses)
	return t
}

func (t *translator) learn(known map[text.Look]text.Look, theirs, ours text.Look) {
	if _, found := known[theirs]; !found && t.mayRepeat(ours) {
		known[theirs] = ours
	}
}

// mayRepeat reports whether the document has the definition of a look or a paragraph, and that may serve for another.
func (t *translator) mayRepeat(stored text.Look) bool {
	if id := vocab.DefOf(stored); id != 0 && vocab.Definition(t.into.doc.Sheet, id) == "" { // A Document would remember that, though likeOurs may yet define it.
		return false
	}
	def := t.into.doc.Definition(vocab.DefOf(stored))
	return def[vocab.EndsSectionKey] == "" && !strings.Contains(def[keyXML], "author=")
}

func (t *translator) learnPath(theirs, ours []grid.Container) {
	if len(theirs) != len(withoutWrappers(ours)) {
		return
	}
	next := 0
	for i, c := range ours {
		if c.Kind == grid.BlockWrapper {
			continue
		}
		if t.containers[theirs[next].ID] = ours[: i+1 : i+1]; c.Kind == grid.Cell {
			t.columns[grid.ColumnOf(theirs[:next+1])] = c.Line
		}
		next++
	}
}

// shapeFor is that of one of their paragraphs. A style that the document lacks is taken for the one that ours has.
func (t *translator) shapeFor(theirs sheet.Props, ours shape) shape {
	s := t.from.shapeOf(theirs)
	if s.list = t.listFor(s.list); s.style != "" && t.styles[s.style] == "" {
		s.style = ours.style
	}
	return s
}

// reshaped gives one of our paragraphs the shape of one of theirs.
func (t *translator) reshaped(ours, theirs sheet.Props) sheet.Props {
	shown := t.into.shapeOf(ours)
	wanted := t.shapeFor(theirs, shown)
	if shown.style != wanted.style {
		ours = ours.With("style", t.styles[wanted.style])
		shown = t.into.shapeOf(ours)
	}
	if shown.align != wanted.align {
		ours = ours.With("align", wanted.align)
	}
	if shown.list != wanted.list || shown.level != wanted.level {
		ours = ours.With("list", t.defineList(t.from.shapeOf(theirs).list)).With("level", wanted.level)
	}
	return ours
}

// own gives a look or a paragraph of theirs that has no counterpart, with only what the document defines.
func (t *translator) own(theirs text.Look) text.Look {
	if style := theirs.Get("style"); style != "" {
		theirs = theirs.With("style", t.styles[strings.ToLower(t.from.doc.Catalog.Style(style).Name)])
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
func (t *translator) look(theirs text.Look, theirParagraph, ourParagraph sheet.Props) text.Look {
	look, found := t.looks[theirs]
	if !found {
		look = t.own(theirs)
	}
	return reformatted(look, t.into.shownLook(look, ourParagraph), t.from.shownLook(theirs, theirParagraph))
}

// paragraph is for one of theirs that is to lie beside one of ours.
func (t *translator) paragraph(theirs, beside *line) sheet.Props {
	props, found := t.paragraphs[theirs.props]
	if !found {
		props = t.own(t.likeOurs(theirs.props))
	}
	path := t.path(withoutWrappers(theirs.path))
	if slices.Equal(withoutWrappers(path), withoutWrappers(beside.path)) {
		path = beside.path
	}
	return t.reshaped(props, theirs.props).With(vocab.DoubtKey, "").With(vocab.PathKey, vocab.EncodePath(path))
}

// likeOurs gives a paragraph that differs from one of ours only in the formatting of its end a definition without that. It then keeps all else.
func (t *translator) likeOurs(theirs sheet.Props) sheet.Props {
	if t.mayRepeat(theirs) {
		return theirs
	}
	withoutEnd := func(def property.Props) string {
		pPr := elementsOf(ooxml.Parse(def[keyXML]), nil)
		pPr.set("rPr", "")
		return pPr.String()
	}
	if t.ourParagraphs == nil {
		t.ourParagraphs = map[string]bool{}
		for _, d := range []*draft{t.into, cmp.Or(t.sent, &draft{})} {
			isPassed := map[property.Def]bool{}
			for _, l := range d.lines {
				if def := vocab.DefOf(l.props); !isPassed[def] {
					isPassed[def], t.ourParagraphs[withoutEnd(d.doc.Definition(def))] = true, true
				}
			}
		}
	}
	def := t.from.doc.Definition(vocab.DefOf(theirs))
	if xml := withoutEnd(def); xml != "" && t.ourParagraphs[xml] && def[vocab.EndsSectionKey] == "" && !strings.Contains(xml, "author=") {
		return t.builder.Mark(0, t.builder.Define(def.With(property.Props{keyXML: xml})), nil).Props()
	}
	return theirs
}

// isSameCell is also true of two paths that have none.
func (t *translator) isSameCell(theirs, ours []grid.Container) bool {
	return len(theirs) == len(ours) && (len(ours) == 0 || slices.Equal(withoutWrappers(t.containers[theirs[len(theirs)-1].ID]), ours))
}

// learnSent is given all that their wording, as the old one, has in common with what was sent.
func (t *translator) learnSent(common iter.Seq[match]) {
	t.sentRows, t.sentColumns = map[uint64]bool{}, map[[2]uint64]bool{}
	for m := range common {
		if path := withoutWrappers(t.from.lineOf(m.old).path); m.old.key == "\n" && len(path) > 0 {
			t.sentRows[path[len(path)-2].ID], t.sentColumns[grid.ColumnOf(path)] = true, true
		}
	}
}

// isForSentColumn is true of a cell that a new row of theirs has in a column that was sent.
func (t *translator) isForSentColumn(cell []grid.Container) bool {
	return len(cell) > 0 && t.sentColumns[grid.ColumnOf(cell)] && !t.sentRows[cell[len(cell)-2].ID]
}

// path makes the tables, rows and cells that the document lacks.
func (t *translator) path(theirs []grid.Container) []grid.Container {
	if len(theirs) == 0 {
		return nil
	}
	c := theirs[len(theirs)-1]
	if path, found := t.containers[c.ID]; found {
		return path
	}
	made := grid.Container{Kind: c.Kind, ID: newContainerID(t.plan), Line: c.Line}
	def := t.from.doc.Definition(c.Def)
	if c.Kind == grid.Cell {
		made.Line = cmp.Or(t.columns[grid.ColumnOf(theirs)], c.Line)
		if t.isForSentColumn(theirs) {
			def = def.With(property.Props{grid.CellInColumn: made.Name()})
		}
	}
	properties := elementsOf(ooxml.Parse(untracked(ooxml.Parse(def[keyXML]))), nil)
	properties.nodes = slices.DeleteFunc(properties.nodes, func(n *ooxml.Node) bool { return !strings.HasSuffix(n.Name, "Pr") || !isPlainWord(n) })
	if properties.get("tcPr").Child("vMerge") != nil {
		def = def.With(property.Props{grid.CellID: made.Name()})
	}
	made.Def = t.builder.Define(def.With(property.Props{keyXML: properties.String(), keyOpen: "", keyClose: "", keyTracked: ""}))
	t.builder.Mark(0, 0, []grid.Container{made}) // That records the definition's use.
	t.containers[c.ID] = append(slices.Clip(t.path(theirs[:len(theirs)-1])), made)
	return t.containers[c.ID]
}

func newContainerID(p *sheet.Plan) uint64 { return keyOf(p.NewID())>>12 | grid.FirstNewID }

// keyOf makes a number of a new ID.
func keyOf(id sheet.ID) uint64 { return xxhash.Sum64String(string(id)) }

// isPlainWord reports whether an element needs no namespace but that of the prefix w.
func isPlainWord(element *ooxml.Node) bool {
	return element.Prefix() == "w:" && strings.Count(element.Raw, ":") == strings.Count(element.Raw, "w:")
}
