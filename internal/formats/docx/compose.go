package docx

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
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// A line is a paragraph as Word shows it, with the tracked changes in it.
type line struct {
	source   int // its number in the file, or 0
	props    sheet.Props
	path     []grid.Container
	pieces   []piece
	mark     tracking // of its end
	restyle  *restyle
	end      int      // its offset in the weave
	isUnseen bool     // its end lies in hidden words
	section  string   // the properties of the section that it ends, if any
	adopted  []string // what lay beside the paragraphs whose place it took, within a table or a control

	isEndKept  bool // a file tracked its end, but Word would keep that whatever is decided
	isRehoused bool // see keepRowsWhole
}

// A piece is some characters of one format, or an item.
type piece struct {
	tracking
	text     string
	format   format
	item     property.Props
	kind     string   // of the item
	note     sheet.ID // if the item is one
	isUnseen bool     // Word would hide it
	at       int      // its offset in the weave
	id       sheet.ID // of the item
	edited   bool     // the item begins a field or a control whose words someone may have changed
}

func pieceOf(item property.Props) piece { return piece{item: item, kind: item[vocab.KindKey]} }

func wordsPiece(words string, look text.Look, isUnseen bool) piece {
	return piece{text: words, format: format{look: look}, isUnseen: isUnseen}
}

// noteName is the kind and the ID by which a file knows the note of a mark.
func (p piece) noteName() [2]string {
	return [2]string{p.kind, ooxml.Scan(p.item[keyXML], "w:").Next().Attr("id")}
}

func (p piece) isShown() bool {
	return p.text != "" || vocab.IsShown(p.kind) && !p.isHidden()
}

// isHidden is true of the object that hidden words leave in a clean export. Nothing is written for it.
func (p piece) isHidden() bool { return p.kind == vocab.Hidden }

// A format is a look's formatting, and any that a suggestion would put in its place.
type format struct {
	look, proposed text.Look
	by             *revision
}

// An event is an item at its offset in a weave. At one offset they go by rank.
type event struct {
	at, rank int
	piece
}

const rankCommentEnd, rankCommentStart = -1, 1

// compose returns the paragraphs to write. With no remarks, it leaves out the file's own comments too.
func (w *weave) compose(remarks []*remark, isClean bool, turn negotiator) []line {
	lines := w.lines(w.placeComments(w.events(), remarks))
	dropComments(lines, remarks)
	if turn != nil {
		lines = turn.track(w.trackLastEnd(lines))
	}
	splitWrappers(lines)
	balance(lines, isClean)
	if isClean {
		dropUnusedBookmarks(w.agreed, lines)
	}
	return lines
}

// events gives the objects, and the markers of the ranges.
func (w *weave) events() (events []event) {
	edited, begun := map[sheet.ID]bool{}, map[sheet.Props]bool{}
	isUncomputed, addresses := map[sheet.ID]bool{}, map[sheet.ID]string{}
	for _, f := range w.fields {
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
		p := piece{item: loaded[it.Props], kind: kind, edited: edited[it.ID], at: it.At, id: it.ID, isUnseen: w.held[it.ID]}
		if p.item == nil {
			p.item = withXML(vocab.Load(it.Props))
			loaded[it.Props] = p.item
		}
		if t, isRange := markers[rangeEnd{it.ID, it.At}]; isRange {
			p.tracking = t
		} else {
			p.tracking = w.objects[it.ID]
		}
		beginsField := kind == vocab.FieldStart || kind == vocab.SimpleField
		if beginsField && w.Content(it.ID).Get(vocab.EmptiedKey) != "" {
			p.edited = true
		}
		if beginsField && isUncomputed[it.ID] {
			p.item = p.item.With(property.Props{keyXML: asDirty(p.item[keyXML])})
		}
		if address := addresses[it.ID]; address != "" {
			p.item = redirected(kind, address)
			p.kind = p.item[vocab.KindKey]
		}
		if vocab.IsNote(kind) {
			p.note = w.original(it.ID)
		}
		if vocab.IsShown(kind) && mayHaveFields(p.item[keyXML]) {
			p.item = p.item.With(property.Props{keyXML: w.renumberedBox(it)})
		}
		if kind == vocab.Control {
			if begun[it.Props] { // It is a copy, or a later piece.
				p.item = p.item.With(property.Props{keyXML: controlWithout(setOf("id"), p.item[keyXML])})
			}
			begun[it.Props] = true
		}
		events = append(events, event{at: it.At, piece: p})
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
		return property.Props{vocab.KindKey: vocab.SimpleField, vocab.TargetKey: code, keyXML: `<w:fldSimple w:instr="` + ooxml.Escape(code) + `">`, keyClose: "</w:fldSimple>"}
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
func (w *weave) trackedMarkers() map[rangeEnd]tracking {
	markers := map[rangeEnd]tracking{}
	if len(w.revisions) == 0 {
		return markers
	}
	for _, r := range vocab.Ranges(w.Sheet, 0, w.Len()) {
		t := w.trackingOf(w.LookAt(r.From))
		for span := range w.Spans(r.From, r.To) {
			own := w.trackingOf(span.Look)
			if !sameRevision(own.inserted, t.inserted) {
				t.inserted = nil
			}
			if !sameRevision(own.deleted, t.deleted) {
				t.deleted = nil
			}
			if t == (tracking{}) {
				break
			}
		}
		if t.inserted != nil && w.agreed.Sheet.Place(r.ID).State.IsPlaced() {
			t.inserted = nil
		}
		if t != w.objects[r.ID] { // That is what any other marker gets.
			markers[rangeEnd{r.ID, r.From}], markers[rangeEnd{r.ID, r.To}] = t, t
		}
	}
	return markers
}

// lines cuts the weave at its paragraphs, its formats and the events.
func (w *weave) lines(events []event) (lines []line) {
	length, paths, taken := w.Len(), map[string][]grid.Container{}, map[int]bool{}
	spans, whole, passed := sheet.Collect(w.Spans(0, length)), w.Text(0, length), 0 // passed is in bytes
	var scratch []piece
	for p := range w.Paragraphs(0, length) {
		l := line{source: vocab.File("").Source(p.Mark), props: p.Props(), pieces: scratch, end: p.To}
		if taken[l.source] {
			l.source = 0
		}
		path := l.props.Get(vocab.PathKey)
		if _, isKnown := paths[path]; !isKnown {
			paths[path] = vocab.PathOf(l.props)
		}
		l.path, taken[l.source] = paths[path], true
		for at, joinable := p.From, 0; ; { // joinable is the bytes of the last piece, if that is words
			for ; len(events) > 0 && events[0].at <= at; events = events[1:] {
				l.pieces, joinable = append(l.pieces, events[0].piece), 0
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
			next := piece{tracking: w.trackingOf(look), format: w.formatOf(look, l.props), at: at}
			next.isUnseen = w.findsUnseen && w.agreed.Hides(next.format.look, l.props)
			switch last := len(l.pieces) - 1; {
			case look.Get(replacedKey) != "":
				joinable = 0
			case joinable > 0 && l.pieces[last].format == next.format && l.pieces[last].same(next.tracking) && (!next.isLater() || l.pieces[last].tracking == next.tracking):
				l.pieces[last].text, joinable = whole[passed-joinable:passed+len(words)], joinable+len(words)
			default:
				next.text, joinable = words, len(words)
				l.pieces = append(l.pieces, next)
			}
			at, passed = end, passed+len(words)
		}
		l.pieces, scratch = slices.Clone(l.pieces), l.pieces[:0]
		if p.To < length {
			l.mark, l.isUnseen, passed = w.trackingOf(spans[0].Look), spans[0].Look.Get(hiddenKey) != "", passed+1
		}
		if l.mark.inserted == nil {
			l.restyle = w.restyles[w.agreedOffset(p.To)]
		}
		if p.To < length || w.needsLastLine(l, lines) {
			lines = sheet.Append(lines, l)
		} else if len(l.pieces) > 0 {
			lines[len(lines)-1].pieces = append(lines[len(lines)-1].pieces, l.pieces...)
		}
	}
	return lines
}

// needsLastLine is for the one that has no \n. Word needs a paragraph in an empty file, behind a table, and behind a tracked end.
// Markers that a deletion has left there join the paragraph above.
func (w *weave) needsLastLine(last line, others []line) bool {
	followsParagraph := len(others) > 0 && len(others[len(others)-1].path) == 0
	if last.props != "" || len(last.pieces) > 0 && (!followsParagraph || slices.ContainsFunc(last.pieces, piece.isShown)) {
		return true
	}
	return !w.agreed.Catalog.IsImported() && (len(others) == 0 || len(others[len(others)-1].path) > 0 || others[len(others)-1].mark != tracking{})
}

// formatOf keeps hidden words hidden, whichever paragraph they have come to lie in.
func (w *weave) formatOf(look text.Look, paragraph sheet.Props) format {
	f := format{look: vocab.Formatting(look), by: w.named(look, paintedKey)}
	if look.Get(hiddenKey) != "" && !w.agreed.Hides(look, paragraph) {
		f.look = f.look.With("hidden", "true")
	}
	if f.by == nil {
		return f
	}
	f.proposed = f.look
	for key, value := range look.All() {
		if name, isPaint := strings.CutPrefix(key, paintPrefix); isPaint {
			f.proposed = f.proposed.With(name, value[1:])
		}
	}
	return f
}

// dropUnusedBookmarks is for a clean export. One that has nothing to show, and that no field or link names, may be named after words that stay behind.
func dropUnusedBookmarks(doc *read.Document, lines []line) {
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
		for i, p := range l.pieces {
			switch kind := p.kind; {
			case p.isShown():
				clear(empty)
			case kind == vocab.Bookmark && !isUsed(p.item[vocab.TargetKey]):
				empty[rangeNameOf(p.item)] = i
			case kind == vocab.Markup && len(empty) > 0:
				if start, isEmpty := empty[rangeNameOf(p.item)]; isEmpty {
					l.pieces[start], l.pieces[i] = piece{}, piece{}
				}
			}
		}
	}
}
