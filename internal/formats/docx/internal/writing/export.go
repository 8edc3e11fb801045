package writing

import (
	"archive/zip"
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Document is one version of a document, with all its undecided suggestions and all its comments.
type Document struct {
	Sheet       *sheet.Sheet
	Suggestions []*review.Suggestion
	Comments    []*review.Comment
	// ImportIsOurs makes all that came in the imported file internal, but for what it shows.
	ImportIsOurs bool

	imported wordfile.Secrets // those of its file
	Turn     Negotiator       // if the file is one of a negotiation
	withheld map[string]bool  // the IDs of the file's own comments that are not among Comments
}

// Export writes a Word file.
func Export(ctx context.Context, w io.Writer, doc Document, edition Edition) error {
	origin, f, err := OpenPackage(ctx, doc.Sheet)
	if err == nil {
		doc, err = doc.NarrowedTo(edition, f)
	}
	if err == nil {
		doc.Sheet = doc.Sheet.Loaded()
		e := NewExporter(ctx, doc, f, origin, edition)
		if edition == Internal {
			e.secrets = e.secretsOfCopy(doc)
		}
		e.needsOwnTie = edition == Outgoing && slices.ContainsFunc(doc.Suggestions, isOwn)
		err = e.Write(w)
	}
	if err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	return nil
}

// OpenPackage gives the file from which a document came, with the parts that replies have brought.
func OpenPackage(ctx context.Context, s *sheet.Sheet) (_ *wordfile.Origin, f wordfile.File, err error) {
	origin, bytes := &wordfile.Origin{Prologue: blankPrologue, Epilogue: blankEpilogue}, BlankFile()
	if vocab.OpenCatalog(s).IsImported() {
		origin, bytes, err = wordfile.Unpack(vocab.Package(s, ""))
	}
	if err == nil {
		f, err = wordfile.OpenFile(bytes, func(int) bool { return ctx.Err() == nil }) // The import has said what memory that takes: see PackageBytes.
	}
	if err == nil {
		err = cmp.Or(f.AddCarried(s), f.AddHeaders(s, origin))
	}
	return origin, f, err
}

type Exporter struct {
	Doc      *read.Document
	File     wordfile.File
	Origin   *wordfile.Origin
	clean    bool // its edition is Clean
	edition  Edition
	secrets  wordfile.Secrets // of the imported file, or all those of the firm's copy
	turn     Negotiator
	scrubber *scrubber // only if it is clean
	Pruner   *pruner   // only if it is not
	prefix   string    // of the main part's root
	decided  bool      // the file had tracked changes, and none is still pending

	needsOwnTie bool

	Weave       *Weave
	trackedRows map[uint64]wordfile.Tracking
	Lines       []wordfile.Line
	remarks     []*remark
	pending     map[string]*wordfile.Revision // see PendingInParts
	madeNotes   map[string][]string           // the XML of those that have yet to be written, by their kind
	noteOrders  noteOrders
	orphans     []orphan        // that have yet to be written
	omitted     map[marker]bool // from what lies outside the paragraphs

	trackedCells map[*grid.Block]wordfile.Tracking // how the rows are tracked whose cells are being written

	runXML, paragraphXML map[text.Look]string    // of their properties
	fonts                map[[2]text.Look]string // see fontOf

	written    map[uint64]bool // containers, by ID
	usedStyles map[string]bool // built-in ones
	usedLists  []string        // built-in ones, which are numbered from firstList on
	listIndex  map[string]int  // in usedLists
	firstList  int
	added      []string // the kinds of the parts that the file did not have
	revisions  int      // the last ID given to one

	ctx       context.Context
	out       *bufio.Writer
	original  io.Reader // the imported main part
	passed    int       // bytes of that
	bodyBytes int       // written, apart from the paragraphs that were copied
	buffer    []byte
	Err       error
}

func NewExporter(ctx context.Context, doc Document, f wordfile.File, origin *wordfile.Origin, edition Edition) *Exporter {
	e := &Exporter{
		ctx: ctx, Doc: read.Open(doc.Sheet), File: f, Origin: origin, edition: edition, secrets: doc.imported, clean: edition == Clean, revisions: max(wordfile.FirstRevision, origin.LastRevision),
		runXML: map[text.Look]string{}, paragraphXML: map[text.Look]string{}, fonts: map[[2]text.Look]string{},
		written: map[uint64]bool{}, usedStyles: map[string]bool{}, listIndex: map[string]int{}, pending: PendingInParts(doc.Suggestions),
	}
	if e.clean {
		e.scrubber = newScrubber(f, e.Doc)
	} else {
		e.Pruner = newPruner(f, doc.withheld, edition == Internal)
	}
	if e.turn = doc.Turn; e.turn != nil {
		e.turn.Use(e)
		e.revisions += wordfile.MostRevisions // Their editor may count on from these, and must not reach the IDs by which we know our own exports.
	}
	if edition == Outgoing && e.secrets.Has(wordfile.OurHidden) {
		e.Pruner.Discretion = newDiscretion(e, doc.Suggestions)
	}
	e.decided = origin.HadSuggestions && !slices.ContainsFunc(doc.Suggestions, func(s *review.Suggestion) bool { return s.Extra != "" && s.Part() == nil && !s.IsFromReply() })
	fields := e.Doc.Fields(0, doc.Sheet.Len())
	alterations, rivals := AlterationsOf(ctx, e.Doc, fields, doc.Suggestions)
	e.Weave, e.remarks = NewWeave(e.Doc, fields, alterations, e.keepsHidden), listRemarks(slices.Concat(doc.Comments, rivals), doc.withheld)
	e.trackedRows, e.trackedCells = trackedRows(alterations), map[*grid.Block]wordfile.Tracking{}
	e.layOut()
	return e
}

// layOut works out the paragraphs to write.
func (e *Exporter) layOut() {
	hidesInText := e.edition == Outgoing && e.turn == nil && len(e.Doc.HiddenWords()) > 0
	e.Weave.FindsUnseen = hidesInText || e.turn != nil
	e.Lines, e.orphans = e.Weave.compose(e.remarks, e.clean, e.turn), nil
	if hidesInText {
		DropHidden(e.Lines, e.importedHidden())
	}
	for i := range e.Lines {
		if e.edition == Outgoing {
			dropEmptyLinks(e.Lines[i].Pieces)
		}
	}
	e.endSections()
	e.adopt()
}

// Edits can make a file that is far larger than the one they started from. These bound the memory and the time that it takes.
const (
	longestLine = 32 << 20
	longestBody = 2 * ooxml.MaxUnpacked
	mostLists   = 5000
)

var (
	errTooLong      = problem.New(problem.TooLarge, "this document, or one of its paragraphs, is too long for a Word file: export it as text")
	ErrTooManyLists = problem.New(problem.TooLarge, "a Word file may gain up to %d separate lists: join some, or export this document as text", mostLists)
)

func (e *Exporter) sourceOf(l *wordfile.Line) *wordfile.Source {
	if number := l.Source; number > 0 && number <= len(e.Origin.Sources) {
		return &e.Origin.Sources[number-1]
	}
	return &wordfile.Source{}
}

// HashSources records how each paragraph of a file that has just been imported would be written.
func HashSources(ctx context.Context, s *sheet.Sheet, suggestions []*review.Suggestion, comments []*review.Comment,
	f wordfile.File, origin *wordfile.Origin) {
	e := NewExporter(ctx, Document{Sheet: s, Suggestions: suggestions, Comments: comments}, f, origin, Internal)
	for i := range e.Lines {
		e.buffer = e.appendLine(e.buffer[:0], &e.Lines[i])
		e.sourceOf(&e.Lines[i]).Hash = xxhash.Sum64(e.buffer)
	}
}

func (e *Exporter) Write(w io.Writer) error {
	err := e.File.Each(e.File.Part("numbering"), func(n *ooxml.Node) {
		abstract, _ := n.Int("abstractNumId")
		concrete, _ := n.Int("numId")
		e.firstList = max(e.firstList, abstract, concrete)
	})
	e.firstList++
	if err := cmp.Or(e.ctx.Err(), e.markEdition(), e.completeRanges(), e.updateParts()); err != nil || e.Err != nil {
		return cmp.Or(err, e.Err)
	}
	if !e.Doc.Catalog.IsImported() {
		e.usedStyles["Normal"] = true
	}
	var failure error
	if e.noteOrders, failure = e.orderNotes(); failure != nil {
		return failure
	}
	out := e.File.CopyTo(w)
	out.IsStamped = !e.clean && wordfile.HasHiddenWords(e.Doc)
	out.Write(e.File.MainPart, e.writeBody)
	e.writeStyles(out)
	e.writeLists(out)
	var dropped map[string]bool
	if e.clean {
		err = cmp.Or(err, e.noteOrders.sortNotes(e.File, e.scrubber.notes))
		dropped = e.scrubber.finish(out)
		err = cmp.Or(err, e.scrubber.err, e.scrubber.checkTableStyles())
	} else {
		err = cmp.Or(err, e.noteOrders.sortNotes(e.File, e.Pruner.notes), e.writeComments(out))
		dropped = e.Pruner.finish(out)
		err = cmp.Or(err, e.Pruner.err)
	}
	return cmp.Or(err, e.Err, e.writeIndexes(out, dropped), out.Close())
}

// copyNode is for the styles or the numbering.
func (e *Exporter) copyNode(kind string, n *ooxml.Node) string {
	if !e.clean {
		return n.Raw
	}
	return e.scrubber.siftChild(ooxml.Relationship{Type: kind, Target: cmp.Or(e.File.Part(kind), e.newPart(kind))}, n)
}

func (e *Exporter) writeBody(w *bufio.Writer) error {
	original, stop := e.File.OpenAhead(e.File.MainPart)
	defer stop()
	e.out, e.original = w, original
	pathOf := func(i int) []grid.Container { return e.Lines[i].Path }
	end := e.writePrologue()
	e.writeBlock(grid.Tree(0, len(e.Lines)-1, pathOf, e.hasWordsToShow, e.Doc.Definition), nil, 0)
	e.writeOrphans(len(e.Lines))
	e.writeKept(e.Origin.Epilogue) // A sieve stops at the body's end tag.
	w.WriteString(end)
	return e.Err
}

// hasWordsToShow is false of a line that a full export copies from the file, unless it has a tracked insertion, which a reviewer must see.
func (e *Exporter) hasWordsToShow(i int) bool {
	l := &e.Lines[i]
	hasWords := slices.ContainsFunc(l.Pieces, func(p wordfile.Piece) bool { return p.Text != "" })
	return hasWords && (e.clean || slices.ContainsFunc(l.Pieces, func(p wordfile.Piece) bool { return p.Inserted != nil }) || !e.render(l))
}

// writePrologue returns the end tags that a clean export owes.
func (e *Exporter) writePrologue() (end string) {
	if !e.clean {
		e.out.WriteString(e.Pruner.pass(e.File.MainPart, e.Origin.Prologue))
		return ""
	}
	s := ooxml.NewStream(strings.NewReader(e.Origin.Prologue))
	_, root := s.Root()
	e.prefix = s.Prefix()
	e.out.WriteString(markup.XMLHeader + root.Open())
	for n := s.Peek(); n != nil && n.Name != "body"; n = s.Peek() {
		e.writeKept(s.Next().Raw)
	}
	if s.Err() != nil {
		e.Err = s.Err()
		return ""
	}
	body := s.Enter()
	e.out.WriteString(body.Open())
	return body.Close() + root.Close()
}

// writeKept writes whole elements that lie outside the paragraphs.
func (e *Exporter) writeKept(xml string) { e.writeSifted(e.withoutOmitted(xml), (*sieve).between) }

func (e *Exporter) writeSifted(xml string, visit func(*sieve)) {
	if e.clean {
		xml = e.scrubber.sift(e.File.MainPart, xml, e.prefix, visit)
	} else {
		xml = e.Pruner.pass(e.File.MainPart, xml)
	}
	e.bodyBytes += len(xml)
	if e.bodyBytes > longestBody {
		e.Err = errTooLong
	}
	e.put(xml)
}

// put writes some of the body that has been pruned or sifted.
func (e *Exporter) put(xml string) { e.out.WriteString(e.noteOrders.inMarks(xml)) }

func (e *Exporter) writeStrays(strays []wordfile.Stray, depth int) {
	for _, s := range strays {
		if s.Depth == depth {
			e.writeKept(s.XML)
		}
	}
}

// writeBlock writes what a container holds.
func (e *Exporter) writeBlock(b, table *grid.Block, depth int) {
	children := b.Children
	for i := b.First; i <= b.Last && e.Err == nil; i++ {
		if depth == 0 {
			e.writeOrphans(i)
		}
		e.writeStrays(e.sourceOf(&e.Lines[i]).Before, depth)
		if len(children) > 0 && children[0].First == i {
			child, within := children[0], table
			if child.Kind == grid.Table {
				within = child
			}
			tag, head, end := e.tagsOf(child, within)
			if !e.keepsTags(child, tag, end) {
				tag, end = "", ""
			}
			if child.Kind == grid.BlockWrapper && !e.clean && e.Pruner.IsOurDraft() && e.holdsNoWords(child) {
				head = markup.Replacing(markup.Parsed(head), func(n *ooxml.Node) (string, bool) { return "", n.Name == "sdtPr" }) // as in undescribed
			}
			e.put(tag)
			e.writeKept(head)
			e.writeBlock(child, within, depth+1)
			e.put(end)
			i, children = child.Last, children[1:]
			if b.Kind == grid.Cell && child.Kind == grid.Table && i == b.Last {
				e.out.WriteString("<w:p" + e.Origin.Declare + "/>") // A cell must end with a paragraph.
			}
		} else {
			for _, xml := range e.Lines[i].Adopted {
				e.writeKept(xml)
			}
			e.writeLine(&e.Lines[i])
		}
		e.writeStrays(e.sourceOf(&e.Lines[i]).After, depth)
		e.Err = cmp.Or(e.Err, e.ctx.Err())
	}
}

func (e *Exporter) holdsNoWords(b *grid.Block) bool {
	return !slices.ContainsFunc(e.Lines[b.First:b.Last+1], func(l wordfile.Line) bool { return slices.ContainsFunc(l.Pieces, wordfile.Piece.IsShown) })
}

// keepsTags is false of a container of which only the content goes out. One that offers several forms has those that nobody reviewed among its tags.
func (e *Exporter) keepsTags(b *grid.Block, tag, end string) bool {
	if b.Kind != grid.BlockWrapper {
		return true
	}
	n := ooxml.Scan(tag, e.prefix).Enter()
	if !story.OffersForms(n) {
		return !e.clean || !unwrapped[n.Name]
	}
	return !e.clean && e.Pruner.Discretion == nil && e.isUntouched(b, e.Doc.Definition(b.Def).Number(markup.KeyParagraphs)) && e.Pruner.pass(e.File.MainPart, tag+end) == tag+end
}

// render writes a paragraph into the buffer, and reports whether it is as it was at the import.
func (e *Exporter) render(l *wordfile.Line) (isSame bool) {
	e.buffer = e.appendLine(e.buffer[:0], l)
	return e.sourceOf(l).Length > 0 && e.sourceOf(l).Hash == xxhash.Sum64(e.buffer)
}

// writeLine copies a paragraph from the file if nothing about it has changed.
func (e *Exporter) writeLine(l *wordfile.Line) {
	source := e.sourceOf(l)
	isSame := e.render(l) && !(source.StillTracked && e.decided)
	if e.Err != nil || !isSame || source.Offset < e.passed {
		e.writeSifted(e.WithFreshIDs(e.withOwnTie(withOwnMarks(string(e.buffer)))), (*sieve).blocks)
		return
	}
	e.buffer = slices.Grow(e.buffer[:0], source.Length)[:source.Length]
	_, e.Err = io.CopyN(io.Discard, e.original, int64(source.Offset-e.passed))
	if e.Err == nil {
		_, e.Err = io.ReadFull(e.original, e.buffer)
	}
	e.passed = source.Offset + source.Length
	if e.clean {
		e.writeSifted(string(e.buffer), (*sieve).blocks)
	} else {
		e.put(e.Pruner.pass(e.File.MainPart, string(e.buffer)))
	}
}

// WithFreshIDs gives each tracked change an ID of its own, though one of the file's may have been split.
func (e *Exporter) WithFreshIDs(xml string) string {
	if strings.Contains(xml, "PrChange") {
		xml = reading.ChangeID.ReplaceAllString(xml, "${1}"+wordfile.FreshID+`"`)
	}
	var b strings.Builder
	for {
		before, after, found := strings.Cut(xml, wordfile.FreshID)
		b.WriteString(before)
		if !found {
			return b.String()
		}
		if xml, found = strings.CutPrefix(after, wordfile.Again); !found {
			e.revisions++
		}
		b.WriteString(strconv.Itoa(e.revisions))
	}
}

// numberOf is the number by which the file knows a list, or will.
func (e *Exporter) numberOf(list string) string {
	if list == "none" {
		return "0"
	}
	if numbering.BuiltInList(list) == nil && !strings.HasPrefix(list, TheirListPrefix) {
		return list
	}
	if _, isUsed := e.listIndex[list]; !isUsed {
		e.listIndex[list], e.usedLists = len(e.usedLists), append(e.usedLists, list)
	}
	if len(e.usedLists) > mostLists {
		e.Err = ErrTooManyLists
	}
	return strconv.Itoa(e.firstList + e.listIndex[list])
}

// partFor names a part that is about to be written, and arranges to add it if the file has none.
func (e *Exporter) partFor(kind string) string {
	name := e.File.Part(kind)
	if name == "" {
		name = e.newPart(kind)
		e.added = append(e.added, kind)
	}
	return name
}

func (e *Exporter) newPart(kind string) string {
	return path.Join(path.Dir(e.File.MainPart), kind+".xml")
}

func (e *Exporter) writeStyles(out *ooxml.Copy) {
	if len(e.usedStyles) == 0 {
		return
	}
	out.Change(e.partFor("styles"), markup.XMLHeader+"<w:styles"+markup.DeclareW+"/>", ooxml.Change{
		Bare: e.clean,
		Child: func(n *ooxml.Node) string {
			delete(e.usedStyles, n.Attr("styleId"))
			return e.copyNode("styles", n)
		},
		End: func() (xml string) {
			for _, id := range slices.Sorted(maps.Keys(e.usedStyles)) {
				xml += wordfile.StyleXML(id, e.Doc.Catalog)
			}
			return xml
		},
	})
}

// writeLists adds those that are used, between the abstract lists of the file and its concrete ones.
func (e *Exporter) writeLists(out *ooxml.Copy) {
	if len(e.usedLists) == 0 || e.Err != nil {
		return
	}
	pending := e.addedListsXML()
	take := func() (xml string) {
		xml, pending = pending, ""
		return xml
	}
	out.Change(e.partFor("numbering"), markup.XMLHeader+"<w:numbering"+markup.DeclareW+"/>", ooxml.Change{Bare: e.clean, End: take, Child: func(n *ooxml.Node) string {
		if n.Name == "num" || n.Name == "numIdMacAtCleanup" {
			return take() + e.copyNode("numbering", n)
		}
		return e.copyNode("numbering", n)
	}})
}

// MediaType is that of a Word file.
const MediaType = markup.WordType + "document"

// asDocument makes a file that was a template, or had macros, into a plain document.
var asDocument = strings.NewReplacer(
	markup.WordType+"template.main", MediaType+".main",
	"application/vnd.ms-word.document.macroEnabled.main", MediaType+".main",
	"application/vnd.ms-word.template.macroEnabledTemplate.main", MediaType+".main",
)

// writeIndexes brings the lists of parts up to date.
func (e *Exporter) writeIndexes(out *ooxml.Copy, dropped map[string]bool) error {
	types, relationships := "", ""
	for _, kind := range e.added {
		relation := markup.OfficeRelationship + kind
		if kind == "commentsExtended" {
			relation = "http://schemas.microsoft.com/office/2011/relationships/" + kind
		}
		name := "/" + e.newPart(kind)
		dropped[strings.ToLower(name)] = true
		types += fmt.Sprintf(`<Override%s PartName="%s" ContentType="%s+xml"/>`, markup.DeclareTypes, ooxml.Escape(name), markup.WordType+kind)
		relationships += fmt.Sprintf(`<Relationship%s Id="rIdAdded%s" Type="%s" Target="%s.xml"/>`, markup.DeclareRelations, kind, relation, kind)
	}
	keeps := e.Pruner.keeps
	if e.clean {
		keeps = e.scrubber.keeps
	}
	parts := wordfile.Without(func(n *ooxml.Node) bool { return dropped[strings.ToLower(n.Attr("PartName"))] }, types)
	listed := parts.Child
	parts.Child = func(n *ooxml.Node) string { return asDocument.Replace(listed(n)) }
	related := wordfile.Without(func(n *ooxml.Node) bool { return !keeps(e.File.MainPart, ooxml.RelationshipOf(e.File.MainPart, n)) }, relationships)
	if len(e.added) == 0 && !e.clean {
		return cmp.Or(out.Amend(markup.ContentTypes, parts), out.Amend(ooxml.RelationshipsOf(e.File.MainPart), related))
	}
	out.Change(markup.ContentTypes, "", parts)
	out.Change(ooxml.RelationshipsOf(e.File.MainPart), markup.XMLHeader+"<Relationships"+markup.DeclareRelations+"/>", related)
	return nil
}

const (
	blankPrologue = markup.XMLHeader + "<w:document" + markup.DeclareW + "><w:body>"
	blankEpilogue = `<w:sectPr><w:pgSz w:w="12240" w:h="15840"/>` +
		`<w:pgMar w:top="1440" w:right="1440" w:bottom="1440" w:left="1440" w:header="720" w:footer="720" w:gutter="0"/></w:sectPr></w:body></w:document>`
)

// BlankFile stands in for the file of a document that never had one.
var BlankFile = sync.OnceValue(func() []byte {
	var b bytes.Buffer
	z := zip.NewWriter(&b)
	for _, part := range [][2]string{
		{markup.ContentTypes, "<Types" + markup.DeclareTypes + `><Default Extension="rels" ContentType="application/vnd.openxmlformats-package.relationships+xml"/>` +
			`<Default Extension="xml" ContentType="application/xml"/><Override PartName="/word/document.xml" ContentType="` + MediaType + `.main+xml"/></Types>`},
		{"_rels/.rels", "<Relationships" + markup.DeclareRelations + `><Relationship Id="rId1" Type="` + markup.OfficeRelationship + `officeDocument" Target="word/document.xml"/></Relationships>`},
		{"word/document.xml", strings.TrimPrefix(blankPrologue, markup.XMLHeader) + blankEpilogue},
	} {
		w, _ := z.Create(part[0]) // A Buffer does not fail.
		io.WriteString(w, markup.XMLHeader+part[1])
	}
	z.Close()
	return b.Bytes()
})

// ImportedFile is the one from which a document came, or nil.
func ImportedFile(s *sheet.Sheet) ([]byte, error) {
	if !vocab.OpenCatalog(s).IsImported() {
		return nil, nil
	}
	_, file, err := wordfile.Unpack(vocab.Package(s, ""))
	return file, err
}
