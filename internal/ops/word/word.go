package word

import (
	"bytes"
	"cmp"
	"context"
	"strings"
	"time"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/stored"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

// WordImport asks for a document to be made of a Word file.
type WordImport struct {
	Doc       string
	Author    docs.Author
	File      []byte
	MarkNames bool // as for docx.Import
}

// importWithin is for reading a file and committing it. It is more than dispatch.AnswerWithin, since a large file can need all there is.
const importWithin = 4800 * time.Millisecond

// Imported answers ImportWord.
type Imported struct {
	Version string
	Report  docx.Report
}

// ImportWord creates a document from a Word file, whole or not at all. The file is read here, in the memory for large answers.
func (o *Ops) ImportWord(ctx context.Context, q WordImport) (Imported, error) {
	answers, borrowed := o.node.Answers(), o.work.Loan(memory.Owner(ctx))
	defer borrowed.Repay()
	reserve := func(bytes int) error {
		if borrowed.Held()+bytes > answers.Largest() {
			return problem.New(problem.TooLarge, "this Word file needs more than the %d bytes that this node has for reading one: "+
				"split it, or have the operator raise --memory", answers.Largest())
		}
		return borrowed.Raise(borrowed.Held() + bytes)
	}
	content, err := o.readWord(ctx, q.File, q.MarkNames, reserve)
	if err != nil {
		return Imported{}, err
	}
	version, err := methodImport.On(ctx, o.node, q.Doc, importing{Doc: q.Doc, Author: q.Author, Text: content.Text, Pins: content.Pins, Values: content.Values})
	return Imported{version, content.Report}, err
}

// wordWithin is the most of the contract's five seconds that reading or writing a Word file may take.
const wordWithin = 4500 * time.Millisecond

func (o *Ops) readWord(ctx context.Context, file []byte, markNames bool, reserve docx.Reserve) (*docx.Imported, error) {
	ctx, cancel := context.WithTimeout(ctx, wordWithin)
	defer cancel()
	freeSlot, err := o.work.TakeSlot(ctx, memory.Owner(ctx))
	defer freeSlot()
	if err != nil {
		return nil, err
	}
	return docx.Import(ctx, file, markNames, reserve)
}

type importing service.Import

func (o *Ops) importHere(ctx context.Context, im importing) (string, error) {
	a, err := o.node.AskToChange(ctx, im.Doc, (*service.Import)(&im))
	return a.Version, err
}

func (im *importing) Pack(w *wire.Writer, _ time.Time) {
	w.Text(im.Doc)
	docs.WriteAuthor(w, im.Author)
	w.Text(im.Text)
	document.WriteBody(w, &text.Edit{Pins: im.Pins, Values: im.Values})
}

func (im *importing) Unpack(r *wire.Reader, _ time.Time) {
	*im = importing{Doc: r.Text(), Author: docs.ReadAuthor(r), Text: r.Text()}
	var body text.Edit
	document.ReadBody(r, &body, true)
	im.Pins, im.Values = body.Pins, body.Values
}

// WordExport asks for a Word file.
type WordExport struct {
	docs.Choice
	Edition docx.Edition
	Force   bool // writes a clean file even of a version that is unsettled
}

// WordFile answers a WordExport.
type WordFile struct {
	Of      docs.Text // without the text itself
	Bytes   []byte
	Preview Preview // of a turn that has not been recorded
}

// Preview is what a person looks through before a turn goes.
type Preview struct {
	docx.TurnPreview
	Caution // of their last reply
	Agreement
}

func (f *WordFile) Arrived(time.Time) { f.Of.Staleness = time.Since(f.Of.AsOf) }

// exportPerWeight is the memory that an export takes, for each byte of its version's weight.
const exportPerWeight = 6

// weightOfVersion leaves out the deleted words and the other versions, which are most of a busy document's weight.
func weightOfVersion(r *replica.Reading) int {
	const perPin, perRun, perRegister = 200, 100, 100
	length, whole := r.Text.Len(r.At), r.Text.Weight()
	weight := utf8.UTFMax * length
	for pin := range r.Text.Pins(r.At, 0, length, text.AllPinKinds) {
		if weight += perPin + len(pin.Data); weight >= whole {
			return whole
		}
	}
	for run := range r.Text.Runs(r.At, 0, length) {
		if weight += perRun + len(run.Look); weight >= whole {
			return whole
		}
	}
	for key, heads := range r.Text.Registers(r.At, "") {
		for _, head := range heads {
			weight += perRegister + len(key) + len(head.Value)
		}
		if weight >= whole {
			return whole
		}
	}
	return min(weight, whole)
}

func exportBytes(r *replica.Reading, v *stored.Version) int {
	return exportPerWeight*weightOfVersion(r) + heavy.SheetBytes(r, v) - r.Text.Weight() + v.PackageBytes()
}

func (o *Ops) exportHere(ctx context.Context, q WordExport) (file WordFile, err error) {
	writing, cancel := context.WithTimeout(ctx, wordWithin)
	defer cancel()
	var failure error
	isChecked := q.Edition == docx.Clean && !q.Force
	q.Checked = isChecked
	file.Of, err = o.past.WithReading(ctx, q.Choice, func(ctx context.Context, r *replica.Reading) error {
		if isChecked {
			if err := o.checkSettled(ctx, q.Doc, q.Caller, r); err != nil {
				return err
			}
		}
		v := r.Open()
		mostBytes := exportBytes(r, v)
		if q.Edition != docx.Clean {
			mostBytes += suggestedLineBytes * countSuggestedLines(r)
		}
		// Reading the file again may take what WithStructure allows beyond the writing.
		spare, reading := max(0, 4*o.node.Answers().Largest()-mostBytes), 0
		if isChecked {
			reading = min(spare, readingPerExport*mostBytes)
		}
		return o.work.WithStructure(ctx, mostBytes+reading, func() []memory.Piece {
			out := boundedFile{room: min(emptyFileBytes+mostBytes, o.node.Answers().Largest())}
			doc := docx.Document{Sheet: v.Sheet()}
			if q.Edition != docx.Clean {
				doc = documentOf(r, v)
			}
			doc.ImportIsOurs = negotiationOf(r).importIsOurs()
			failure = docx.Export(writing, &out, doc, q.Edition)
			if failure == nil && isChecked {
				failure = misreading(docx.CheckExport(writing, out.bytes, doc.Sheet, within(spare)))
			}
			file.Bytes = out.bytes
			return file.Pieces()
		})
	})
	return file, cmp.Or(err, failure)
}

// readingPerExport is the memory that it takes to read a file, for each byte that it took to write it.
const readingPerExport = 1

// within is for one goroutine.
func within(spare int) docx.Reserve {
	return func(bytes int) error {
		if spare -= bytes; spare < 0 {
			return problem.New(problem.TooLarge, "this node lacks the memory to check this document's Word file: add force=true, or have the operator raise --memory")
		}
		return nil
	}
}

// suggestedLineBytes is the memory that an export takes for a paragraph that is not in the agreed text.
const suggestedLineBytes = 2 * read.ParagraphBytes

// countSuggestedLines is at least the paragraphs of the suggestions and the comments. It decodes none of them.
func countSuggestedLines(r *replica.Reading) (lines int) {
	for pin := range r.Text.Pins(r.At, 0, r.Text.Len(r.At), review.SuggestionKinds|review.CommentKinds) {
		lines += strings.Count(pin.Data, "\n")
	}
	return lines
}

// emptyFileBytes is generous for the Word file of an empty document.
const emptyFileBytes = 64 << 10

// boundedFile keeps an export within the memory that was counted for it. One that repeats large properties for many runs would pass that.
type boundedFile struct {
	bytes []byte
	room  int
}

func (f *boundedFile) Write(b []byte) (int, error) {
	if len(f.bytes)+len(b) > f.room {
		return 0, problem.New(problem.TooLarge, "this node lacks the memory for this document's Word file: export it as text")
	}
	f.bytes = append(f.bytes, b...)
	return len(b), nil
}

func (f *WordFile) Pieces() []memory.Piece { return []memory.Piece{memory.Slice(f.Bytes, 0)} }

func (f *WordFile) Pack(w *wire.Writer, origin time.Time) {
	f.Of.Pack(w, origin)
	w.Bytes(f.Bytes)
	node.WriteJSON(w, f.Preview)
}

func (f *WordFile) Unpack(r *wire.Reader, origin time.Time) {
	f.Of.Unpack(r, origin)
	f.Bytes = bytes.Clone(r.Bytes())
	node.ReadJSON(r, &f.Preview)
}
