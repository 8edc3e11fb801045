package writing

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/catalog"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// appendLine writes a paragraph afresh.
func (e *Exporter) appendLine(b []byte, l *wordfile.Line) []byte {
	source := e.sourceOf(l)
	tag, end := "<w:p"+e.Origin.Declare+">", "</w:p>"
	if e.Origin.Declare == "" && source.Tag != "" {
		tag = source.Tag
	}
	b = append(append(b, tag...), e.lineProperties(l)...)

	var open wordfile.Tracking
	var wrappers []string
	retrack := func(t wordfile.Tracking) {
		if !t.Same(open) || t.MovedBy() != open.MovedBy() {
			b = append(b, revisionEnds(open)+reading.TieXML(t, open)+revisionTags(t, ">")...)
			open = t
		}
	}
	last := len(l.Pieces) - 1
	for last >= 0 && l.Pieces[last].Text == "" {
		last--
	}
	lastAgreed := last
	for lastAgreed >= 0 && l.Mark == (wordfile.Tracking{}) && (l.Pieces[lastAgreed].Text == "" || l.Pieces[lastAgreed].Tracking.Inserted != nil) {
		lastAgreed--
	}
	for i, p := range l.Pieces {
		switch kind := p.Kind; {
		case len(b) > longestLine:
			e.Err = errTooLong
			return b
		case p.Text != "":
			if i == last || i == lastAgreed && p.Tracking.Deleted != nil {
				p.Text = strings.TrimSuffix(p.Text, "\r") // It is part of the line's end.
			}
			retrack(p.Tracking)
			b = e.appendInTrueFonts(b, p, l)
		case p.Item[markup.KeyRun] != "":
			retrack(p.Tracking)
			b = append(append(append(b, "<w:r>"...), e.itemProperties(p, l.Pieces[i:])...), p.Item[markup.KeyXML]...)
			if kind == vocab.FieldCode {
				b = AppendElement(b, elementFor(p.Tracking, "w:instrText", "w:delInstrText"), p.Item[vocab.TextKey])
			}
			b = append(b, "</w:r>"...)
		case kind == "equation":
			retrack(p.Tracking)
			b = append(b, p.Item[markup.KeyXML]...)
		case kind == vocab.WrapperEnd:
			retrack(wordfile.Tracking{})
			b, wrappers = append(b, wrappers[len(wrappers)-1]...), wrappers[:len(wrappers)-1]
		case p.Item[markup.KeyXML] != "" || vocab.OpensWrapper(kind):
			retrack(wordfile.Tracking{})
			b = append(b, p.Item[markup.KeyXML]...)
			if vocab.OpensWrapper(kind) {
				wrappers = append(wrappers, p.Item[markup.KeyClose])
			}
		}
	}
	return append(b, revisionEnds(open)+reading.TieXML(l.Mark, open)+end...)
}

// itemProperties gives those of an item's run. A field that was made here begins with those of its words, since editors give them to its new result.
func (e *Exporter) itemProperties(item wordfile.Piece, rest []wordfile.Piece) string {
	if item.Item[vocab.MadeKey] != "" && (item.Kind == vocab.FieldStart || item.Kind == vocab.FieldCode || item.Kind == vocab.FieldResult) {
		for _, p := range rest {
			if p.Text != "" && !p.IsUnseen {
				return e.runProperties(wordfile.Format{Look: p.Format.Look})
			}
		}
	}
	return item.Item[markup.KeyRunXML]
}

func elementFor(t wordfile.Tracking, kept, deleted string) string {
	if t.Deleted != nil {
		return deleted
	}
	return kept
}

// revisionTags begins the elements that track something. They end as given: "/>" for marks, or ">" to hold runs.
func revisionTags(t wordfile.Tracking, end string) (xml string) {
	if t.Inserted != nil {
		xml = "<w:ins" + t.Inserted.WithID() + end
	}
	if move := t.MovedBy(); move != nil && end == ">" {
		xml = "<w:moveTo" + move.WithID() + end + xml
	} else if move != nil {
		xml += "<w:moveTo" + move.WithID() + end
	}
	if t.Deleted != nil {
		xml += "<w:del" + t.Deleted.WithID() + end
	}
	return xml
}

func revisionEnds(t wordfile.Tracking) (xml string) {
	if t.Deleted != nil {
		xml = "</w:del>"
	}
	if t.Inserted != nil {
		xml += "</w:ins>"
	}
	if t.MovedBy() != nil {
		xml += "</w:moveTo>"
	}
	return xml
}

var characterElements = map[rune]string{'\t': "<w:tab/>", '\v': "<w:br/>", '\f': `<w:br w:type="page"/>`, '\r': "<w:br/>", '\u2011': "<w:noBreakHyphen/>", '\u00ad': "<w:softHyphen/>"}

func (e *Exporter) appendRun(b []byte, p wordfile.Piece) []byte {
	b = append(append(b, "<w:r>"...), e.runProperties(p.Format)...)
	return append(e.appendWords(b, p), "</w:r>"...)
}

// appendWords writes a symbol, or the like, as the file had it.
func (e *Exporter) appendWords(b []byte, p wordfile.Piece) []byte {
	element, def := elementFor(p.Tracking, "w:t", "w:delText"), e.Doc.Definition(vocab.DefOf(p.Format.Look))
	for def[markup.KeyCharacter] != "" && len(b) <= longestLine {
		before, after, found := strings.Cut(p.Text, def[markup.KeyCharacter])
		if !found {
			break
		}
		b, p.Text = append(appendCharacters(b, before, element), def[markup.KeyCharacterXML]...), after
	}
	return appendCharacters(b, p.Text, element)
}

// appendCharacters writes the content of a run.
func appendCharacters(b []byte, s, element string) []byte {
	start := 0
	for i, r := range s {
		if r >= ' ' && r < 0x80 {
			continue
		}
		if xml, isElement := characterElements[r]; isElement {
			b = append(AppendElement(b, element, s[start:i]), xml...)
			start = i + len(string(r))
		}
	}
	return AppendElement(b, element, s[start:])
}

func AppendElement(b []byte, element, text string) []byte {
	if text == "" {
		return b
	}
	b = append(append(append(b, '<'), element...), ` xml:space="preserve">`...)
	b = append(b, ooxml.Escape(text)...)
	return append(append(append(b, "</"...), element...), '>')
}

// propertiesOf gives those of the definition that a look or a paragraph began as, and those that it has now.
func (e *Exporter) propertiesOf(stored text.Look, known property.Set) (was, now property.Props) {
	was, own := e.Doc.Definition(vocab.DefOf(stored)), property.Props{}
	for name := range known.Names() {
		if value := stored.Get(name); value != was[name] {
			own[name] = value
		}
	}
	return was, was.With(own)
}

func (e *Exporter) runProperties(f wordfile.Format) string {
	if f.By != nil {
		rPr, former := markup.RunElements(e.propertiesOf(f.Proposed, property.OfText)), markup.RunElements(e.propertiesOf(f.Look, property.OfText))
		former.Set("rPrChange", "")
		rPr.Set("rPrChange", FormatChange("rPr", f.By, former))
		return markup.Wrapped("rPr", rPr.String())
	}
	xml, known := e.runXML[f.Look]
	if !known {
		xml = markup.RunProperties(e.propertiesOf(f.Look, property.OfText))
		e.runXML[f.Look] = xml
	}
	return xml
}

// FormatChange says what some properties were before a tracked change.
func FormatChange(name string, by *wordfile.Revision, former *markup.Elements) string {
	return "<w:" + name + `Change w:id="0"` + by.Attributes() + "><w:" + name + ">" + former.String() + "</w:" + name + "></w:" + name + "Change>"
}

func (e *Exporter) lineProperties(l *wordfile.Line) string {
	isOrdinary := l.Mark == (wordfile.Tracking{}) && l.Section == "" && l.Restyle == nil
	if xml, known := e.paragraphXML[l.Props]; known && isOrdinary {
		return xml
	}
	was, now := e.propertiesOf(l.Props, property.OfParagraph)
	if maps.Equal(was, now) && isOrdinary {
		e.paragraphXML[l.Props] = markup.Wrapped("pPr", was[markup.KeyXML])
		return e.paragraphXML[l.Props]
	}
	pPr := e.paragraphProperties(was, now)
	if l.Restyle != nil {
		former := pPr
		pPr = e.paragraphProperties(e.propertiesOf(l.Restyle.Props, property.OfParagraph))
		former.Set("rPr", "")
		former.Set("pPrChange", "")
		pPr.Set("pPrChange", FormatChange("pPr", l.Restyle.By, former))
	}
	if l.Mark != (wordfile.Tracking{}) {
		pPr.Set("rPr", markup.Wrapped("rPr", revisionTags(l.Mark, "/>")+markup.ElementsOf(pPr.Get("rPr"), nil).String()))
	}
	pPr.Set("sectPr", l.Section)
	return markup.Wrapped("pPr", pPr.String())
}

// paragraphProperties also notes the styles and the lists that the file must be given.
func (e *Exporter) paragraphProperties(was, now property.Props) *markup.Elements {
	if catalog.BuiltInStyles[now["style"]] != nil && now["style"] != was["style"] {
		e.usedStyles[now["style"]] = true
	}
	return markup.ParagraphProperties(was, now, e.numberOf)
}

// tagsOf returns a container's start tag, what comes before its blocks, and its end tag.
func (e *Exporter) tagsOf(b, table *grid.Block) (tag, before, end string) {
	isCopy := b.IsNew() || e.written[b.ID] // A concurrent edit may have cut a container in two.
	e.written[b.ID] = true
	tag, before, end = e.shapedTagsOf(b, table, isCopy)
	if own := e.Doc.Definition(b.Def)[markup.KeyXML]; before != own || isCopy {
		all := func(marker) bool { return true }
		before, _ = cutMarkers(before, all)
		if _, markers := cutMarkers(own, all); !isCopy {
			before += markers
		}
	}
	if e.turn != nil {
		before = e.turn.WithTheirSpan(b, before)
	}
	t := e.laterTracking(b)
	if own, isTracked := e.trackedRows[b.ID]; isTracked && b.Kind == grid.Row && e.isPending(b) {
		t = own
	}
	if b.Kind == grid.Row && e.isPending(b) {
		for _, cell := range b.Parts() {
			e.trackedCells[cell] = t
			if t == (wordfile.Tracking{}) && e.Doc.Definition(b.Def)[markup.KeyTracked] != "" && e.keepsItsMarks(b) {
				e.trackedCells[cell] = e.laterTracking(cell)
			}
		}
	}
	switch {
	case t == wordfile.Tracking{}:
	case b.Kind == grid.Row:
		before = e.asTracked(before, t)
	case (t.Deleted == nil) != (e.trackedCells[b].Deleted == nil) || (t.Inserted == nil) != (e.trackedCells[b].Inserted == nil) || t.MovedBy() != nil:
		before = e.asTrackedCell(before, t)
	}
	delete(e.trackedCells, b)
	return tag, before, end
}

// shapedTagsOf may lose or repeat the markers that came before the container's blocks.
func (e *Exporter) shapedTagsOf(b, table *grid.Block, isCopy bool) (tag, before, end string) {
	props := e.Doc.Definition(b.Def)
	hasFilledRoom := b.Kind == grid.Row && (b.Column < props.Number(grid.RowStart) || props[grid.RowEnd] != "" && b.Column+b.Span > props.Number(grid.RowEnd))
	if b.Kind == grid.BlockWrapper || !isCopy && !table.Reshaped && !hasFilledRoom && !b.Unmerged && (b.Kind != grid.Cell || b.Span == props.Number(markup.KeySpan)) {
		head := props[markup.KeyXML]
		if isCopy || props[markup.KeyTracked] != "" && !e.keepsItsMarks(b) {
			head = e.unmarked(b, isCopy)
		}
		if free := unbound(head); free != head && !e.isUntouched(b, props.Number(markup.KeyParagraphs)) {
			head = free
		}
		return props[markup.KeyOpen], head, props[markup.KeyClose]
	}

	head := ooxml.Parse(props[markup.KeyXML])
	if isCopy || !e.keepsItsMarks(b) {
		head = ooxml.Parse(e.unmarked(b, isCopy))
	}
	name := map[grid.ContainerKind]string{grid.Table: "tbl", grid.Row: "tr", grid.Cell: "tc"}[b.Kind]
	all := markup.ElementsOf(head, strings.Fields("tblPrEx tblPr tblGrid trPr tcPr *"))
	if isCopy {
		all.Nodes = slices.DeleteFunc(all.Nodes, func(n *ooxml.Node) bool { return !slices.Contains(all.Order, n.Local()) })
	}
	switch b.Kind {
	case grid.Table:
		shapeTable(all, b)
	case grid.Row:
		trPr := markup.ElementsOf(all.Get("trPr"), markup.RowOrder)
		trPr.SetVal("gridBefore", positive(b.Column))
		trPr.SetVal("gridAfter", positive(len(table.Widths)-b.Column-b.Span))
		all.Set("trPr", markup.Wrapped("trPr", trPr.String()))
	case grid.Cell:
		all.Set("tcPr", cellProperties(all.Get("tcPr"), b, table))
	}
	return "<w:" + name + e.Origin.Declare + ">", all.String(), "</w:" + name + ">"
}

// isUntouched reports whether a wrapper holds just what it did. If the count of its paragraphs is 0, that is not known.
func (e *Exporter) isUntouched(b *grid.Block, paragraphs int) bool {
	isChanged := func(l wordfile.Line) bool { return !e.render(&l) }
	return (paragraphs == 0 || paragraphs == b.Last+1-b.First) && !slices.ContainsFunc(e.Lines[b.First:b.Last+1], isChanged)
}

// isPending reports whether all that a container holds is a tracked change. Only then may Word take it away with one.
func (e *Exporter) isPending(b *grid.Block) bool {
	return e.HoldsOnly(b, func(t wordfile.Tracking) bool { return t != wordfile.Tracking{} })
}

// keepsItsMarks reports whether a container is still the insertion, or the deletion, that the file marked it as.
func (e *Exporter) keepsItsMarks(b *grid.Block) bool {
	head, wasInserted, wasDeleted := ooxml.Parse(e.Doc.Definition(b.Def)[markup.KeyXML]), false, false
	for n := range cmp.Or(head.Child("trPr"), head.Child("tcPr")).Children() {
		wasInserted, wasDeleted = wasInserted || story.IsInsertion(n.Name), wasDeleted || story.IsDeletion(n.Name)
	}
	return e.HoldsOnly(b, func(t wordfile.Tracking) bool {
		return t != wordfile.Tracking{} && (t.Inserted != nil || !wasInserted) && (t.Deleted != nil || !wasDeleted)
	})
}

// unmarked is what came before the blocks of a container that does not keep its marks. A row that had both may still be an insertion.
func (e *Exporter) unmarked(b *grid.Block, isCopy bool) string {
	xml := e.Doc.Definition(b.Def)[markup.KeyXML]
	head := ooxml.Parse(xml)
	insertion, deletion := head.Child("trPr").Child("ins"), head.Child("trPr").Child("del")
	if !isCopy && insertion != nil && deletion != nil && e.HoldsOnly(b, func(t wordfile.Tracking) bool { return t.Inserted != nil }) {
		return strings.Replace(xml, deletion.Raw, "", 1)
	}
	return Untracked(head)
}

func (e *Exporter) HoldsOnly(b *grid.Block, fits func(wordfile.Tracking) bool) bool {
	isOther := func(p wordfile.Piece) bool {
		return p.Text != "" && !(p.IsUnseen && e.turn != nil) && !fits(p.Tracking)
	}
	return !slices.ContainsFunc(e.Lines[b.First:b.Last+1], func(l wordfile.Line) bool { return !fits(l.Mark) || slices.ContainsFunc(l.Pieces, isOther) })
}

func positive(n int) string {
	if n <= 0 {
		return ""
	}
	return strconv.Itoa(n)
}

func shapeTable(head *markup.Elements, table *grid.Block) {
	if head.Get("tblPr") == nil {
		borders := ""
		for _, side := range strings.Fields("top left bottom right insideH insideV") {
			borders += "<w:" + side + ` w:val="single" w:sz="4" w:space="0" w:color="auto"/>`
		}
		margins := `<w:left w:w="108" w:type="dxa"/><w:right w:w="108" w:type="dxa"/>`
		head.Set("tblPr", markup.Wrapped("tblPr", `<w:tblW w:w="5000" w:type="pct"/>`+markup.Wrapped("tblBorders", borders)+markup.Wrapped("tblCellMar", margins)))
	}
	var grid strings.Builder
	for _, width := range table.Widths {
		grid.WriteString(`<w:gridCol w:w="` + strconv.Itoa(width) + `"/>`)
	}
	head.Set("tblGrid", markup.Wrapped("tblGrid", grid.String()))
}

func cellProperties(old *ooxml.Node, cell, table *grid.Block) string {
	tcPr, width := markup.ElementsOf(old, markup.CellOrder), 0
	for _, w := range table.Widths[cell.Column : cell.Column+cell.Span] {
		width += w
	}
	tcPr.Set("tcW", `<w:tcW w:w="`+strconv.Itoa(width)+`" w:type="dxa"/>`)
	tcPr.Set("gridSpan", "")
	if cell.Span > 1 {
		tcPr.SetVal("gridSpan", strconv.Itoa(cell.Span))
	}
	switch {
	case cell.RowSpan > 1:
		tcPr.SetVal("vMerge", "restart")
	case !cell.Covered:
		tcPr.Set("vMerge", "")
	case cell.IsNew():
		tcPr.Set("vMerge", "<w:vMerge/>")
	}
	return markup.Wrapped("tcPr", tcPr.String())
}

// Untracked writes what a node holds as if each tracked insertion and deletion had been rejected, and without comments' anchors.
// A tracked change of formatting is kept as the formatting that it made.
func Untracked(holder *ooxml.Node) string {
	var b strings.Builder
	for n := range holder.Children() {
		writeUntracked(&b, n)
	}
	return b.String()
}

var reviewMarkup = regexp.MustCompile(`^(comment(Range|Reference)|move(From|To)Range|customXml(Ins|Del|Move)|cellMerge$|trackRevisions$)|Change$`)

func writeUntracked(b *strings.Builder, n *ooxml.Node) {
	open, end := n.Tag, ""
	switch {
	case n.Name == "":
		open = n.Raw
	case strings.Contains(n.Name, ":"):
		end = n.Raw[strings.LastIndexByte(n.Raw, '<'):]
	case story.IsInsertion(n.Name) || isReviewMarkup(n.Name):
		return
	case story.IsDeletion(n.Name):
		open = ""
	default:
		end = n.Raw[strings.LastIndexByte(n.Raw, '<'):]
	}
	if kept, isDeleted := keptNames[n.Name]; isDeleted {
		open, end = strings.Replace(open, n.Name, kept, 1), strings.Replace(end, n.Name, kept, 1)
	}
	b.WriteString(open)
	if n.Name == "" || n.IsEmpty() {
		return
	}
	for c := range n.Children() {
		writeUntracked(b, c)
	}
	b.WriteString(end)
}

var keptNames = map[string]string{"delText": "t", "delInstrText": "instrText"}

// isReviewMarkup spares the common short names the pattern.
func isReviewMarkup(name string) bool {
	return len(name) >= len("cellMerge") && !strings.Contains(name, ":") && reviewMarkup.MatchString(name)
}
