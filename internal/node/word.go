package node

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"log/slog"
	"runtime/debug"
	"strings"
	"time"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/core/structure"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/feed"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Imported answers ImportWord.
type Imported struct {
	Version string
	Report  docx.Report
}

// ImportWord creates a document from a Word file, whole or not at all. The file is read here, in the memory for large answers.
// MarkNames is as for docx.Import.
func (n *Node) ImportWord(ctx context.Context, doc string, author Author, file []byte, markNames bool) (Imported, error) {
	answers, owner := n.budget.answers, memory.Owner(ctx)
	borrowed := loan{pool: answers, owner: owner}
	defer borrowed.repay()
	reserve := func(bytes int) error {
		if borrowed.held+bytes > answers.Largest() {
			return problem.New(problem.TooLarge, "this Word file needs more than the %d bytes that this node has for reading one: "+
				"split it, or have the operator raise --memory", answers.Largest())
		}
		return borrowed.raise(borrowed.held + bytes)
	}
	content, err := n.readWord(ctx, file, markNames, reserve)
	if err != nil {
		return Imported{}, err
	}
	version, err := methodImport.on(ctx, n, mesh.ShardOf(doc), importing{Doc: doc, Author: author, Text: content.Text, Pins: content.Pins})
	return Imported{version, content.Report}, err
}

// wordWithin is the most of the contract's five seconds that reading or writing a Word file may take.
const wordWithin = 4500 * time.Millisecond

func (n *Node) readWord(ctx context.Context, file []byte, markNames bool, reserve docx.Reserve) (*docx.Imported, error) {
	ctx, cancel := context.WithTimeout(ctx, wordWithin)
	defer cancel()
	endTurn, err := n.takeTurn(ctx, memory.Owner(ctx))
	defer endTurn()
	if err != nil {
		return nil, err
	}
	return docx.Import(ctx, file, markNames, reserve)
}

type importing service.Import

func (n *Node) importHere(ctx context.Context, im importing) (string, error) {
	a, err := n.askToChange(ctx, im.Doc, (*service.Import)(&im))
	return a.Version, err
}

func (im *importing) write(w *wire.Writer, _ time.Time) {
	w.Text(im.Doc)
	writeAuthor(w, im.Author)
	w.Text(im.Text)
	document.WriteBody(w, &text.Edit{Pins: im.Pins})
}

func (im *importing) read(r *wire.Reader, _ time.Time) {
	*im = importing{Doc: r.Text(), Author: readAuthor(r), Text: r.Text()}
	var body text.Edit
	document.ReadBody(r, &body, true)
	im.Pins = body.Pins
}

// Choice picks a version of a document, as a Read does.
type Choice struct {
	Doc       string
	After, At string
	Fresh     bool
	Caller    string // whose other heavy work this may have to wait for
}

// withReading runs some heavy work on the chosen version, and describes that version.
func (n *Node) withReading(ctx context.Context, q Choice, work func(context.Context, *replica.Reading) error) (Text, error) {
	ctx, cancel := context.WithTimeout(memory.WithOwner(ctx, q.Caller), readWithin)
	defer cancel()
	a, err := n.ask(ctx, mesh.ShardOf(q.Doc), &replica.Read{Doc: q.Doc, After: q.After, At: q.At, Fresh: q.Fresh, Brief: true})
	if err != nil {
		return Text{}, inTime(err)
	}
	defer a.Reading.Text.Release()
	endTurn, err := n.takeTurn(ctx, q.Caller)
	defer endTurn()
	if err == nil {
		err = contained(q.Doc, func() error { return work(ctx, a.Reading) })
	}
	return n.describeReading(&a), inTime(err)
}

// contained keeps one document's unsound structure from ending the node. Nothing else would, if a neighbour forwarded the request.
func contained(doc string, work func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("cannot read a document's structure", "doc", doc, "cause", cause, "stack", string(debug.Stack()))
			err = problem.New(problem.Internal, "this node cannot read the document's structure, and has logged why: its plain text can still be read")
		}
	}()
	return work()
}

func (n *Node) describeReading(a *loop.Answer) Text {
	return Text{Length: a.Reading.Text.Len(a.Reading.At), Version: a.Version, asOf: n.clock.timeOf(a.FreshAt)}
}

// structureBytes is about the memory that it takes to go through a document's structure.
func structureBytes(weight int, d *structure.Document) int {
	return weight + structure.ParagraphBytes*d.CountParagraphs()
}

// withStructure counts the memory that some work on a document's structure takes.
func (n *Node) withStructure(ctx context.Context, mostBytes int, work func() []memory.Piece) error {
	if largest := n.budget.answers.Largest(); mostBytes > 4*largest || memory.Held(ctx) > largest {
		return problem.New(problem.TooLarge, "this node lacks the memory to go through this document's structure: split it, reject its longest suggestions, or have the operator raise --memory")
	}
	return n.rendering(ctx, min(mostBytes/16, n.budget.answers.Largest()), mostBytes, work)
}

// WordExport asks for a Word file.
type WordExport struct {
	Choice
	Clean bool
}

// WordFile answers a WordExport.
type WordFile struct {
	Of    Text // without the text itself
	Bytes []byte
}

// ExportWord writes the file at the node that hosts the document.
func (n *Node) ExportWord(ctx context.Context, q WordExport) (WordFile, error) {
	file, _, err := methodExport.byAnyWay(ctx, n, mesh.ShardOf(q.Doc), q)
	file.Of.Staleness = time.Since(file.Of.asOf)
	return file, err
}

// exportPerWeight is the memory that an export takes, for each byte of its version's weight.
const exportPerWeight = 6

// weightOfVersion leaves out the deleted words and the other versions, which are most of a busy document's weight.
func weightOfVersion(r *replica.Reading) int {
	const perPin = 200
	length, whole := r.Text.Len(r.At), r.Text.Weight()
	weight := utf8.UTFMax * length
	for pin := range r.Text.Pins(r.At, 0, length, text.AllPinKinds) {
		if weight += perPin + len(pin.Data); weight >= whole {
			break
		}
	}
	return min(weight, whole)
}

func (n *Node) exportHere(ctx context.Context, q WordExport) (file WordFile, err error) {
	writing, cancel := context.WithTimeout(ctx, wordWithin)
	defer cancel()
	var failure error
	file.Of, err = n.withReading(ctx, q.Choice, func(ctx context.Context, r *replica.Reading) error {
		d := structure.Open(structure.At(r.Text, r.At))
		mostBytes := structureBytes(exportPerWeight*weightOfVersion(r), d) + d.PackageBytes()
		if !q.Clean {
			mostBytes += suggestedLineBytes * countSuggestedLines(r)
		}
		return n.withStructure(ctx, mostBytes, func() []memory.Piece {
			out := boundedFile{room: min(emptyFileBytes+mostBytes, n.budget.answers.Largest())}
			doc := docx.Document{Structure: d}
			if reviewed := review.FrozenTextOf(r.Text, r.At); !q.Clean {
				doc.Suggestions, doc.Comments = reviewed.Suggestions(review.Whole(), ""), reviewed.Comments(review.Whole())
			}
			failure = docx.Export(writing, &out, doc, q.Clean)
			file.Bytes = out.bytes
			return file.pieces()
		})
	})
	return file, cmp.Or(err, failure)
}

// suggestedLineBytes is the memory that an export takes for a paragraph that is not in the agreed text.
const suggestedLineBytes = 2 * structure.ParagraphBytes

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

func (f *WordFile) pieces() []memory.Piece { return []memory.Piece{memory.Slice(f.Bytes, 0)} }

func (f *WordFile) write(w *wire.Writer, origin time.Time) {
	f.Of.write(w, origin)
	w.Bytes(f.Bytes)
}

func (f *WordFile) read(r *wire.Reader, origin time.Time) {
	f.Of.read(r, origin)
	f.Bytes = bytes.Clone(r.Bytes())
}

// StructureQuery asks for some paragraphs, or for the styles.
// Styles with a range asks only whether a table may touch that, which is quick. View.Structured then has the answer.
type StructureQuery struct {
	Choice
	From, To, Limit int
	Styles          bool
}

// Structure answers a StructureQuery.
type Structure struct {
	Of     Text // without the text itself
	View   structure.View
	Styles structure.Styles
}

// Structure answers at the node that hosts the document.
func (n *Node) Structure(ctx context.Context, q StructureQuery) (Structure, error) {
	answer, _, err := methodStructure.byAnyWay(ctx, n, mesh.ShardOf(q.Doc), q)
	answer.Of.Staleness = time.Since(answer.Of.asOf)
	return answer, err
}

func (n *Node) structureHere(ctx context.Context, q StructureQuery) (answer Structure, err error) {
	answer.Of, err = n.withReading(ctx, q.Choice, func(ctx context.Context, r *replica.Reading) error {
		d := structure.Open(structure.At(r.Text, r.At))
		if q.Styles && q.To > 0 {
			answer.View.Structured = d.MayHaveTable(q.From, q.To)
			return nil
		}
		if q.Styles {
			answer.Styles = d.Styles()
			return nil
		}
		return n.withStructure(ctx, structureBytes(r.Text.Weight(), d), func() []memory.Piece {
			answer.View = d.View(q.From, q.To, q.Limit)
			answer.View.DeletedEnds = d.DeletedEnds(answer.View)
			return nil
		})
	})
	escaped := 0 // One paragraph may be of any length.
	for _, p := range answer.View.Paragraphs {
		escaped += feed.EscapedLength(p.Text)
	}
	return answer, cmp.Or(err, n.checkEscaped(escaped))
}

func (s *Structure) write(w *wire.Writer, origin time.Time) {
	s.Of.write(w, origin)
	writeJSON(w, s.View)
	writeJSON(w, s.Styles)
}

func (s *Structure) read(r *wire.Reader, origin time.Time) {
	s.Of.read(r, origin)
	readJSON(r, &s.View)
	readJSON(r, &s.Styles)
}

// StructureEdit is an Edit with operations, which the node that hosts the document turns into pins.
type StructureEdit struct {
	Edit
	Caller     string
	Operations []structure.Operation
}

// EditStructure is like Edit.
func (n *Node) EditStructure(ctx context.Context, edit StructureEdit) (Ack, error) {
	if err := edit.resolveHold(); err != nil {
		return Ack{}, err
	}
	ack, twice, err := methodEditStructure.byAnyWay(ctx, n, mesh.ShardOf(edit.Doc), edit)
	if twice {
		return ofSecondCopy(ack, err)
	}
	return ack, err
}

func (n *Node) editStructureHere(ctx context.Context, q StructureEdit) (Ack, error) {
	var request wire.Writer
	request.Text(q.Base)
	writePatches(&request, q.Patches)
	writeJSON(&request, q.Operations)
	digest := sha256.Sum256(request)

	var planned structure.Edit
	var refusal error
	_, err := n.withReading(ctx, Choice{Doc: q.Doc, At: q.Base, Caller: q.Caller}, func(ctx context.Context, r *replica.Reading) error {
		d := structure.Open(structure.At(r.Text, r.At))
		request := structure.Request{ID: q.ID, Patches: q.Patches, Operations: q.Operations}
		return n.withStructure(ctx, structureBytes(r.Text.Weight(), d)+d.PlanBytes(request), func() []memory.Piece {
			planned, refusal = d.Plan(request)
			return []memory.Piece{pinsPiece(planned.Pins)}
		})
	})
	// With a base that is too old, the edit has no content. It is recognised by its digest if it is a retry, and otherwise refused.
	if refusal != nil || err != nil && !problem.Has(err, problem.VersionTooOld) {
		return Ack{}, cmp.Or(err, refusal)
	}
	edit := q.Edit
	edit.Patches, edit.Pins, edit.Unpins, edit.Digest = planned.Patches, planned.Pins, planned.Unpins, hex.EncodeToString(digest[:16])
	return n.editHere(ctx, edit)
}

func (e *StructureEdit) write(w *wire.Writer, origin time.Time) {
	e.Edit.write(w, origin)
	w.Text(e.Caller)
	writeJSON(w, e.Operations)
}

func (e *StructureEdit) read(r *wire.Reader, origin time.Time) {
	e.Edit.read(r, origin)
	e.Caller = r.Text()
	readJSON(r, &e.Operations)
}

// pinsPiece counts an edit's pins for as long as it is on its way to the log.
func pinsPiece(pins []text.Pin) memory.Piece {
	data := 0
	for _, pin := range pins {
		data += len(pin.Data)
	}
	return memory.Slice(pins, data)
}
