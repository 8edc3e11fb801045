package reading

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/catalog"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// bodyReader goes through the main part, and turns it into tokens.
type bodyReader struct {
	*importer
	stream      *ooxml.Stream
	keepsSpaces bool // the root says so for all its text
	origin      wordfile.Origin
	tokens      []Token

	lastSection string // the properties of the section that no paragraph ends

	path           []*container
	containers     uint64
	strays         []wordfile.Stray  // since the last paragraph
	bookmarks      []string          // that begin in those
	tie            string            // that has been read, and not yet taken
	tieIDs         map[string]bool   // of the bookmarks that gave any
	tracked        wordfile.Tracking // of the row or cell
	fields         []readField
	withinFields   []int // the indexes of the tokens of words, and of paragraphs' ends, that lie in fields and in no code
	paragraphStyle *catalog.Style
	words          strings.Builder
	wordsToken     Token

	runDefs, paragraphDefs map[string]property.Def // by their XML
	runFormats             map[property.Def]runFormat
}

// A container's definition is complete only when its table has ended.
type container struct {
	grid.Container
	props property.Props

	members []*container   // a table's rows
	column  int            // where a row's next cell starts
	starts  map[int]bool   // a table's columns in which a cell starts
	prompt  property.Props // what a control that shows one says of that
	hides   bool           // a table's style hides its text
}

func (im *importer) readBody() (*bodyReader, error) {
	s, stop := im.StreamAhead(im.MainPart)
	defer stop()
	b := &bodyReader{importer: im, stream: s, runDefs: map[string]property.Def{}, paragraphDefs: map[string]property.Def{}, runFormats: map[property.Def]runFormat{}, tieIDs: map[string]bool{}}
	prologue, root := s.Root()
	namespace, err := checkRoot(root, s.Prefix())
	if err != nil {
		return nil, cmp.Or(s.Err(), err)
	}
	b.keepsSpaces = root.Attr("space") == "preserve"
	if s.Prefix() != "w:" {
		b.origin.Declare = ` xmlns:w="` + namespace + `"`
	}
	prologue += root.Open() + b.until(func(name string) bool { return name == "body" })
	if s.Peek() == nil {
		return nil, cmp.Or(s.Err(), im.refusal, errors.New("its document has no body"))
	}
	body := s.Enter()
	b.origin.Prologue = prologue + body.Open()
	b.blocks()
	b.keepMark(b.wouldLeaveLastWordsUnended())
	end := cmp.Or(s.Leave(), body.Close())
	b.origin.Epilogue = b.takeStrays(0) + end + b.until(func(string) bool { return false }) + s.Leave() + s.End()
	if s.Err() != nil {
		return nil, fmt.Errorf("%.80s: %w", im.MainPart, s.Err())
	}
	return b, im.refusal
}

// until passes everything before the next element of some sort, and returns it.
func (b *bodyReader) until(stop func(name string) bool) string {
	var passed strings.Builder
	for n := b.stream.Peek(); n != nil && !stop(n.Name) && b.refusal == nil; n = b.stream.Peek() {
		n = b.stream.Next()
		b.affordAgain(3 * len(n.Raw))
		passed.WriteString(n.Raw)
		switch n.Name {
		case "bookmarkStart":
			b.bookmarks = append(b.bookmarks, strings.Clone(n.Attr("name")))
		case "sectPr":
			b.lastSection = strings.Clone(n.Raw)
		case "altChunk":
			b.kept[EmbeddedDocument]++
		default:
			if story.HasWords(n) {
				b.kept[UnshownText]++
			}
		}
		b.countFormatChanges(n.Raw)
	}
	return passed.String()
}

const FormatChanges = "tracked change of formatting"

func (b *bodyReader) countFormatChanges(xml string) {
	if !strings.Contains(xml, "Change ") && !strings.Contains(xml, "cellMerge ") {
		return
	}
	for n := range ooxml.StartTags(xml) {
		if IsFormatChange(strings.TrimPrefix(n.Name, b.stream.Prefix())) {
			b.kept[FormatChanges]++
			b.noteAuthor(n, story.RevisionOf(n).Author)
		}
	}
}

// kindOf says what sort of container an element is, if it may be one here.
func (b *bodyReader) kindOf(name string) grid.ContainerKind {
	within := b.innermost()
	switch {
	case name == "sdt" || name == "sdtContent" || name == "customXml" || !b.formsAreObjects && story.OffersForms(&ooxml.Node{Name: name}):
		return grid.BlockWrapper
	case name == "tbl" && within != grid.Table && within != grid.Row:
		return grid.Table
	case name == "tr" && within == grid.Table:
		return grid.Row
	case name == "tc" && within == grid.Row:
		return grid.Cell
	}
	return 0
}

// innermost is the kind of the nearest container that is not a wrapper, or 0 in the body.
func (b *bodyReader) innermost() grid.ContainerKind {
	for _, c := range slices.Backward(b.path) {
		if c.Kind != grid.BlockWrapper {
			return c.Kind
		}
	}
	return 0
}

func (b *bodyReader) nearest(kind grid.ContainerKind) *container {
	for _, c := range slices.Backward(b.path) {
		if c.Kind == kind {
			return c
		}
	}
	return nil
}

func (b *bodyReader) isBlock(name string) bool {
	within := b.innermost()
	return b.kindOf(name) != 0 || name == "p" && within != grid.Table && within != grid.Row
}

// blocks reads the rest of the body or of a container.
func (b *bodyReader) blocks() {
	for b.refusal == nil {
		b.addStray(b.until(b.isBlock))
		n := b.stream.Peek()
		if n == nil || b.refusal != nil {
			return
		}
		if n.Name == "p" {
			b.paragraph()
		} else {
			b.container(b.kindOf(n.Name))
		}
	}
}

func (b *bodyReader) addStray(xml string) {
	if xml != "" && b.afford(tokenBytes+len(xml)) {
		b.strays = append(b.strays, wordfile.Stray{Depth: len(b.path), XML: xml})
	}
}

// takeStrays removes the last ones, that lie at some depth, and returns them as one.
func (b *bodyReader) takeStrays(depth int) string {
	var xml strings.Builder
	first := len(b.strays)
	for first > 0 && b.strays[first-1].Depth == depth {
		first--
	}
	for _, s := range b.strays[first:] {
		xml.WriteString(s.XML)
	}
	b.strays = b.strays[:first]
	return xml.String()
}

const containerBytes = 1 << 10

func (b *bodyReader) container(kind grid.ContainerKind) {
	if kind == grid.Table {
		b.keepMark(false)
	}
	b.afford(containerBytes)
	b.containers++
	c := &container{Container: grid.Container{Kind: kind, ID: b.containers}}
	outerTracking, before := b.tracked, len(b.origin.Sources)
	tag, leave := b.enter()
	b.path = append(b.path, c)
	head := b.until(b.isBlock)
	c.props = property.Props{markup.KeyOpen: tag, markup.KeyXML: head}
	properties, first := ooxml.Parse(head), len(b.tokens)
	b.begin(c, properties)
	b.blocks()
	b.compareStored(b.storedValue(properties.Child("sdtPr")), first)
	tail := b.takeStrays(len(b.path))
	c.props[markup.KeyClose] = leave()
	if kind == grid.Cell && len(b.origin.Sources) > before && b.tracked == (wordfile.Tracking{}) {
		b.keepMark(true)
	}
	b.path, b.tracked = b.path[:len(b.path)-1], outerTracking

	switch {
	case len(b.origin.Sources) == before: // With no paragraph to name it, it is kept whole.
		b.addStray(tag + head + tail + c.props[markup.KeyClose])
		return
	case tail != "":
		last := &b.origin.Sources[len(b.origin.Sources)-1]
		last.After = append(last.After, wordfile.Stray{Depth: len(b.path) + 1, XML: tail})
	}
	switch kind {
	case grid.BlockWrapper:
		c.props[markup.KeyParagraphs] = strconv.Itoa(len(b.origin.Sources) - before)
	case grid.Table:
		b.endTable(c)
	case grid.Row:
		table := b.nearest(grid.Table)
		table.members = append(table.members, c)
		return
	case grid.Cell:
		b.nearest(grid.Table).starts[c.column] = true
	}
	b.finish(c)
}

// enter passes a container's start tag. Where that offers several forms, it goes on into the one that Word shows, and the others count as part of the tags.
func (b *bodyReader) enter() (tag string, leave func() string) {
	s := b.stream
	outer := s.Enter()
	passUntil := func(stops func(form *ooxml.Node) bool) string {
		var passed strings.Builder
		for n := s.Peek(); n != nil && !stops(n) && b.refusal == nil; n = s.Peek() {
			bytes, _ := passed.WriteString(s.Next().Raw)
			b.affordAgain(3 * bytes)
		}
		return passed.String()
	}
	if tag = strings.Clone(outer.Tag); story.OffersForms(outer) {
		tag += passUntil(func(form *ooxml.Node) bool { return story.CanShow(outer, form) })
	}
	if !story.OffersForms(outer) || s.Peek() == nil || b.refusal != nil {
		return tag, func() string { return strings.Clone(s.Leave()) }
	}
	return tag + s.Enter().Tag, func() string { return s.Leave() + passUntil(func(*ooxml.Node) bool { return false }) + s.Leave() }
}

func (b *bodyReader) finish(c *container) {
	c.Def = b.keep(c.props)
	c.props, c.members, c.starts = nil, nil, nil
}

// widestSpan bounds what a file can claim with a few bytes. Word's own limit is 63 columns.
const widestSpan = 64

func count(holder *ooxml.Node, name string) int {
	n, _ := holder.Child(name).Int("val")
	return min(max(n, 0), widestSpan)
}

// begin reads a container's properties.
func (b *bodyReader) begin(c *container, head *ooxml.Node) {
	var properties *ooxml.Node
	switch c.Kind {
	case grid.Table:
		c.starts = map[int]bool{}
		var widths []string
		for column := range head.Child("tblGrid").Children() {
			if width, _ := column.Int("w"); column.Name == "gridCol" {
				widths = append(widths, strconv.Itoa(max(0, width)))
			}
		}
		c.column, c.props[grid.TableWidths] = len(widths), strings.Join(widths, " ")
		c.props[grid.TableBorders] = TrueIf(b.catalog.TableHasBorders(head.Child("tblPr")))
		var hidesPart bool
		c.hides, hidesPart = b.catalog.TableStyleHides(head.Child("tblPr").Val("tblStyle"))
		b.kept[partlyHidden] += markup.OneIf(hidesPart)
	case grid.BlockWrapper:
		c.prompt = b.promptOf(head.Child("sdtPr"))
	case grid.Row:
		properties = head.Child("trPr")
		c.column = count(properties, "gridBefore")
		if c.column > 0 {
			c.props[grid.RowStart] = strconv.Itoa(c.column)
		}
	case grid.Cell:
		properties = head.Child("tcPr")
		row, span := b.nearest(grid.Row), max(1, count(properties, "gridSpan"))
		b.afford(16 * span)
		c.column, c.Line, row.column = row.column, grid.LineOf(row.column), row.column+span
		c.props[markup.KeySpan], c.props[grid.CellShade] = strconv.Itoa(span), markup.HexColor.FindString(properties.Child("shd").Attr("fill"))
		c.props[grid.CellMerged] = TrueIf(properties.Child("vMerge") != nil && properties.Val("vMerge") != "restart")
	}
	if own := b.trackingOf(properties); own != (wordfile.Tracking{}) {
		b.tracked, c.props[markup.KeyTracked] = own.Within(b.tracked), "true"
	}
}

func TrueIf(b bool) string {
	if b {
		return "true"
	}
	return ""
}

// endTable gives the grid as many columns as any row needs, and notes what the cells alone would not tell of it.
func (b *bodyReader) endTable(table *container) {
	columns := table.column
	for _, row := range table.members {
		columns = max(columns, row.column)
	}
	table.props[grid.TableWidths] += strings.Repeat(" 0", columns-table.column)
	var hidden []string
	for column := range columns {
		if !table.starts[column] {
			hidden = append(hidden, strconv.Itoa(column))
		}
	}
	table.props[grid.TableLines] = strings.Join(hidden, " ")
	for _, row := range table.members {
		if row.column < columns {
			row.props[grid.RowEnd] = strconv.Itoa(row.column)
		}
		b.finish(row)
	}
}

// keepMark stops the last paragraph's end from being a suggestion where the text needs it, whatever is decided:
// at the end of a cell, or where words that stay would otherwise run into a table or off the end.
func (b *bodyReader) keepMark(always bool) {
	last := len(b.tokens) - 1
	if last < 0 || b.tokens[last].Tracking == (wordfile.Tracking{}) || len(b.tokens[last].path) > len(b.path) {
		return
	}
	mark := &b.tokens[last]
	for i := last - 1; i >= 0 && !always && b.tokens[i].kind != endToken; i-- {
		t := b.tokens[i]
		always = t.kind == textToken && (t.Inserted == nil && mark.Inserted != nil || t.Deleted == nil && mark.Deleted != nil)
	}
	if always {
		mark.Tracking = wordfile.Tracking{}
		b.origin.Sources[mark.source-1].StillTracked = true
	}
}

// wouldLeaveLastWordsUnended is true if all the ends behind something that stays are tracked as deleted. Word keeps the file's last.
func (b *bodyReader) wouldLeaveLastWordsUnended() bool {
	for _, t := range slices.Backward(b.tokens) {
		if t.Deleted == nil && (t.kind != itemToken || vocab.IsShown(t.ItemType)) {
			return t.kind != endToken
		}
	}
	return false
}
