package writing

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

func PieceOf(item property.Props) wordfile.Piece {
	return wordfile.Piece{Item: item, Kind: item[vocab.KindKey]}
}

func WordsPiece(words string, look text.Look, isUnseen bool) wordfile.Piece {
	return wordfile.Piece{Text: words, Format: wordfile.Format{Look: look}, IsUnseen: isUnseen}
}

// An event is an item at its offset in a weave. At one offset they go by rank.
type event struct {
	at, rank int
	wordfile.Piece
}

const rankCommentEnd, rankCommentStart = -1, 1

// compose returns the paragraphs to write. With no remarks, it leaves out the file's own comments too.
func (w *Weave) compose(remarks []*remark, isClean bool, turn Negotiator) []wordfile.Line {
	lines := w.Lines(w.placeComments(w.Events(), remarks))
	dropComments(lines, remarks)
	if turn != nil {
		lines = turn.Track(w.TrackLastEnd(lines))
	}
	splitWrappers(lines)
	balance(lines, isClean)
	if isClean {
		dropUnusedBookmarks(w.Agreed, lines)
	}
	return lines
}

// Events gives the objects, and the markers of the ranges.
func (w *Weave) Events() (events []event) {
	edited, begun := map[sheet.ID]bool{}, map[sheet.Props]bool{}
	isUncomputed, addresses := map[sheet.ID]bool{}, map[sheet.ID]string{}
	for _, f := range w.Fields {
		first := vocab.FirstMarker(f.ID)
		if delete(isUncomputed, first); f.Reason == read.Uncomputed {
			isUncomputed[first] = true
		}
		if f.IsRedirected {
			addresses[f.ID] = f.Target
		}
		if f.IsRetyped || f.WouldBeOverwritten() || f.Tag.Words == "" && (f.Kind == vocab.Control || hasLostItsSource(f)) {
			edited[first] = true
		}
	}
	markers, loaded := w.trackedMarkers(), map[sheet.Props]property.Props{}
	items := vocab.Items(w.Sheet, w.Sheet)
	events = slices.Grow(events, len(items))
	for _, it := range items {
		kind := it.Kind()
		p := wordfile.Piece{Item: loaded[it.Props], Kind: kind, Edited: edited[it.ID], At: it.At, ID: it.ID, IsUnseen: w.held[it.ID]}
		if p.Item == nil {
			p.Item = WithXML(vocab.Load(it.Props))
			loaded[it.Props] = p.Item
		}
		if t, isRange := markers[rangeEnd{it.ID, it.At}]; isRange {
			p.Tracking = t
		} else {
			p.Tracking = w.objects[it.ID]
		}
		beginsField := kind == vocab.FieldStart || kind == vocab.SimpleField
		if beginsField && w.Content(it.ID).Get(vocab.EmptiedKey) != "" {
			p.Edited = true
		}
		if beginsField && isUncomputed[it.ID] {
			p.Item = p.Item.With(property.Props{markup.KeyXML: asDirty(p.Item[markup.KeyXML])})
		}
		if address := addresses[it.ID]; address != "" {
			p.Item = redirected(kind, address)
			p.Kind = p.Item[vocab.KindKey]
		}
		if vocab.IsNote(kind) {
			p.Note = w.original(it.ID)
		}
		if vocab.IsShown(kind) && reading.MayHaveFields(p.Item[markup.KeyXML]) {
			p.Item = p.Item.With(property.Props{markup.KeyXML: w.renumberedBox(it)})
		}
		if kind == vocab.Control {
			if begun[it.Props] { // It is a copy, or a later piece.
				p.Item = p.Item.With(property.Props{markup.KeyXML: controlWithout(markup.SetOf("id"), p.Item[markup.KeyXML])})
			}
			begun[it.Props] = true
		}
		events = append(events, event{at: it.At, Piece: p})
	}
	return events
}

// hasLostItsSource is for a field that an accepted change of theirs has given other words. Unless Word computes those from the text,
// they came from something that stayed in their file, such as a form's state or a property. Ours would bring the old words back.
func hasLostItsSource(f read.Field) bool {
	verb := numbering.VerbOf(f.Target)
	isFromText := liveFields[verb] && !selfContainedFields[verb] || verb == "SEQ"
	return f.Kind == vocab.Field && f.HasOtherWords() && !isFromText
}

// redirected takes the place of a marker of a link that has another address than the file gave it.
func redirected(kind, address string) property.Props {
	switch code := `HYPERLINK "` + address + `"`; {
	case kind == vocab.FieldStart || vocab.OpensWrapper(kind):
		return property.Props{vocab.KindKey: vocab.SimpleField, vocab.TargetKey: code, markup.KeyXML: `<w:fldSimple w:instr="` + ooxml.Escape(code) + `">`, markup.KeyClose: "</w:fldSimple>"}
	case kind == vocab.FieldEnd || kind == vocab.WrapperEnd:
		return property.Props{vocab.KindKey: vocab.WrapperEnd}
	}
	return nil
}

// asDirty is for the start of a field. Word brings such a one up to date when it opens the file.
func asDirty(xml string) string {
	name := strings.IndexAny(xml, " \t\r\n")
	if name < 0 || strings.Contains(xml, "dirty=") {
		return xml
	}
	return xml[:name] + ` w:dirty="true"` + xml[name:]
}

type rangeEnd struct {
	id sheet.ID
	at int
}

// trackedMarkers has the markers of a range come and go with its words, if those all do so together.
// But one that is in the agreed text without words, such as an empty control, stays when they are rejected.
func (w *Weave) trackedMarkers() map[rangeEnd]wordfile.Tracking {
	markers := map[rangeEnd]wordfile.Tracking{}
	if len(w.revisions) == 0 {
		return markers
	}
	for _, r := range vocab.Ranges(w.Sheet, 0, w.Len()) {
		t := w.trackingOf(w.LookAt(r.From))
		for span := range w.Spans(r.From, r.To) {
			own := w.trackingOf(span.Look)
			if !wordfile.SameRevision(own.Inserted, t.Inserted) {
				t.Inserted = nil
			}
			if !wordfile.SameRevision(own.Deleted, t.Deleted) {
				t.Deleted = nil
			}
			if t == (wordfile.Tracking{}) {
				break
			}
		}
		if t.Inserted != nil && w.Agreed.Sheet.Place(r.ID).State.IsPlaced() {
			t.Inserted = nil
		}
		if t != w.objects[r.ID] { // That is what any other marker gets.
			markers[rangeEnd{r.ID, r.From}], markers[rangeEnd{r.ID, r.To}] = t, t
		}
	}
	return markers
}

// Lines cuts the weave at its paragraphs, its formats and the events.
func (w *Weave) Lines(events []event) (lines []wordfile.Line) {
	length, paths, taken := w.Len(), map[string][]grid.Container{}, map[int]bool{}
	spans, whole, passed := sheet.Collect(w.Spans(0, length)), w.Text(0, length), 0 // passed is in bytes
	var scratch []wordfile.Piece
	for p := range w.Paragraphs(0, length) {
		l := wordfile.Line{Source: vocab.File("").Source(p.Mark), Props: p.Props(), Pieces: scratch, End: p.To}
		if taken[l.Source] {
			l.Source = 0
		}
		path := l.Props.Get(vocab.PathKey)
		if _, isKnown := paths[path]; !isKnown {
			paths[path] = vocab.PathOf(l.Props)
		}
		l.Path, taken[l.Source] = paths[path], true
		for at, joinable := p.From, 0; ; { // joinable is the bytes of the last piece, if that is words
			for ; len(events) > 0 && events[0].at <= at; events = events[1:] {
				l.Pieces, joinable = append(l.Pieces, events[0].Piece), 0
			}
			for len(spans) > 0 && spans[0].To <= at {
				spans = spans[1:]
			}
			if at == p.To {
				break
			}
			end, look := min(spans[0].To, p.To), spans[0].Look
			if len(events) > 0 {
				end = min(end, events[0].at)
			}
			words, _ := sheet.CutRunes(whole[passed:], end-at)
			next := wordfile.Piece{Tracking: w.trackingOf(look), Format: w.formatOf(look, l.Props), At: at}
			next.IsUnseen = w.FindsUnseen && w.Agreed.Hides(next.Format.Look, l.Props)
			switch last := len(l.Pieces) - 1; {
			case look.Get(replacedKey) != "":
				joinable = 0
			case joinable > 0 && l.Pieces[last].Format == next.Format && l.Pieces[last].Same(next.Tracking) && (!next.IsLater() || l.Pieces[last].Tracking == next.Tracking):
				l.Pieces[last].Text, joinable = whole[passed-joinable:passed+len(words)], joinable+len(words)
			default:
				next.Text, joinable = words, len(words)
				l.Pieces = append(l.Pieces, next)
			}
			at, passed = end, passed+len(words)
		}
		l.Pieces, scratch = slices.Clone(l.Pieces), l.Pieces[:0]
		if p.To < length {
			l.Mark, l.IsUnseen, passed = w.trackingOf(spans[0].Look), spans[0].Look.Get(hiddenKey) != "", passed+1
		}
		if l.Mark.Inserted == nil {
			l.Restyle = w.restyles[w.AgreedOffset(p.To)]
		}
		if p.To < length || w.NeedsLastLine(l, lines) {
			lines = sheet.Append(lines, l)
		} else if len(l.Pieces) > 0 {
			lines[len(lines)-1].Pieces = append(lines[len(lines)-1].Pieces, l.Pieces...)
		}
	}
	return lines
}

// NeedsLastLine is for the one that has no \n. Word needs a paragraph in an empty file, behind a table, and behind a tracked end.
// Markers that a deletion has left there join the paragraph above.
func (w *Weave) NeedsLastLine(last wordfile.Line, others []wordfile.Line) bool {
	followsParagraph := len(others) > 0 && len(others[len(others)-1].Path) == 0
	if last.Props != "" || len(last.Pieces) > 0 && (!followsParagraph || slices.ContainsFunc(last.Pieces, wordfile.Piece.IsShown)) {
		return true
	}
	return !w.Agreed.Catalog.IsImported() && (len(others) == 0 || len(others[len(others)-1].Path) > 0 || others[len(others)-1].Mark != wordfile.Tracking{})
}

// formatOf keeps hidden words hidden, whichever paragraph they have come to lie in.
func (w *Weave) formatOf(look text.Look, paragraph sheet.Props) wordfile.Format {
	f := wordfile.Format{Look: vocab.Formatting(look), By: w.named(look, paintedKey)}
	if look.Get(hiddenKey) != "" && !w.Agreed.Hides(look, paragraph) {
		f.Look = f.Look.With("hidden", "true")
	}
	if f.By == nil {
		return f
	}
	f.Proposed = f.Look
	for key, value := range look.All() {
		if name, isPaint := strings.CutPrefix(key, paintPrefix); isPaint {
			f.Proposed = f.Proposed.With(name, value[1:])
		}
	}
	return f
}

// dropUnusedBookmarks is for a clean export. One that has nothing to show, and that no field or link names, may be named after words that stay behind.
func dropUnusedBookmarks(doc *read.Document, lines []wordfile.Line) {
	var used map[string]bool
	isUsed := func(name string) bool {
		if used == nil {
			used = map[string]bool{}
			for _, f := range doc.AllFields() {
				for word := range strings.FieldsSeq(f.Target) {
					used[strings.Trim(word, `"#`)] = true
				}
			}
		}
		return used[name] || strings.HasPrefix(name, "_") // Word's own names say nothing, and a header may use them.
	}
	for _, l := range lines {
		empty := map[string]int{} // the starts that nothing shown has followed yet, by the names of their ranges
		for i, p := range l.Pieces {
			switch kind := p.Kind; {
			case p.IsShown():
				clear(empty)
			case kind == vocab.Bookmark && !isUsed(p.Item[vocab.TargetKey]):
				empty[wordfile.RangeNameOf(p.Item)] = i
			case kind == vocab.Markup && len(empty) > 0:
				if start, isEmpty := empty[wordfile.RangeNameOf(p.Item)]; isEmpty {
					l.Pieces[start], l.Pieces[i] = wordfile.Piece{}, wordfile.Piece{}
				}
			}
		}
	}
}
