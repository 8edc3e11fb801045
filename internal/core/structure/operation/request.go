// Package operation plans the edits of a client that can see structure: patches that bring slices with them, and operations.
// Everything in a request is untrusted. Its plan depends only on the request and its base, so every copy becomes the same edit.
package operation

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/clash"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Request is such an edit.
type Request struct {
	// Document is the name of the one that is edited. A slice that names another brings only what can be made here.
	Document string
	// Patches are sorted, do not overlap, and refer to the text at the base.
	Patches []Patch
	// Operations refer to the text with the patches applied, and apply in order.
	Operations []Operation
	// Undo puts slices back just as they are, makes no copies of their objects, and loses to concurrent changes.
	Undo bool
	// IsExact says that it states its whole result: see exact.go.
	IsExact bool
	// IsUnseen says that its author is an agent, or has seen only the text. It then removes no object, and lists those that it would have.
	IsUnseen bool
	// IsSuggested says that it is to wait for a verdict.
	IsSuggested bool
	// At reads a version that a Copy names.
	At func(version string) (*sheet.Sheet, error)
}

// Patch has at most one of Insert, Slice and Copy. An Insert follows the rule for plain edits.
type Patch struct {
	At     int    `json:"at"`
	Delete int    `json:"delete,omitzero"`
	Insert string `json:"insert,omitzero"`
	Slice  *Slice `json:"slice,omitzero"`
	Copy   *Copy  `json:"copy,omitzero"`
	// Cut also removes the objects at either end that a slice of the deleted words has. Otherwise only those strictly inside go.
	Cut bool `json:"cut,omitzero" jsonschema:"also remove the objects at either end that a slice of these words has"`
}

// Copy names a slice of the same document.
type Copy struct {
	Version string `json:"version"`
	From    int    `json:"from"`
	To      int    `json:"to"`
}

// Operation is one change of structure.
//
//	format             From, To, Set, Clear, If
//	paragraph          From, To, Set, Clear, If
//	make_table         From, To, Columns
//	set_look           From, To, Look, Was: the characters get a look, as a Slice writes one
//	set_paragraph      From, Paragraph, Was: that line becomes a paragraph, as a Slice writes one. These apply before all others
//	place              ID and At, with Side and Order if they are known; or for a link or a field that has no words, From and To
//	confirm            ID of an item to check
//	remove_object      ID of an object or an item to check. A link or a field leaves its words
//	hide, unhide       From and To; ID. They change the text, and so apply after all others
//	add_note           At, Text, Kind
//	edit_note          ID, Text, Old
//	add_link           From, To, Target
//	add_reference      From, To, At: the number of the clause at At takes the place of those words. This too applies after all others
//
// An exact request can have these too:
//
//	make         ID, Kind, Text, Target: a new note, link, bookmark or reference, which has no place yet
//	copy_object  ID, Of: a new object or range, like another
//	take         ID, and At or Deleted: removes an object from that character, or from any that the patches delete. Old is a note's words
//	relist       ID of an object that has been removed
//	put          Object, after every take
//	set_props    From, To, Props, Was
//
// With Was, only the keys in which it differs from the Look or the Paragraph are set, and only where they still have its values.
// These make their own patches, and must be alone in their request:
//
//	insert_row, insert_column                             At, After
//	delete_row, delete_column, delete_table, merge_cells  At
//	update_references
type Operation struct {
	Op      string        `json:"op"`
	From    int           `json:"from,omitzero"`
	To      int           `json:"to,omitzero"`
	Set     property.Look `json:"set,omitzero"`
	If      property.Look `json:"if,omitzero"`
	Clear   bool          `json:"clear,omitzero"`
	Columns int           `json:"columns,omitzero"`
	At      int           `json:"at,omitzero"`
	After   bool          `json:"after,omitzero"`
	ID      string        `json:"id,omitzero"`

	Side      string     `json:"side,omitzero" jsonschema:"left or right: which neighbouring character an object stays with"`
	Order     *int64     `json:"order,omitzero"`
	Look      Values     `json:"look,omitzero"`
	Paragraph *Paragraph `json:"paragraph,omitzero"`
	Was       Values     `json:"was,omitzero"`

	Kind   string `json:"kind,omitzero" jsonschema:"for add_note: footnote, which is the default, or endnote"`
	Text   string `json:"text,omitzero" jsonschema:"a note's words"`
	Old    string `json:"old,omitzero" jsonschema:"for edit_note and take, the words of the note, if the client read them before base"`
	Target string `json:"target,omitzero" jsonschema:"a link's address"`

	Of      string     `json:"of,omitzero"`
	Deleted bool       `json:"deleted,omitzero"`
	Object  *Object    `json:"object,omitzero"`
	Props   Values     `json:"props,omitzero"`
	Seen    *Paragraph `json:"seen,omitzero" jsonschema:"for set_paragraph in an exact request, what the client took that line to be"`
}

// Result is what Apply has to say besides the plan.
type Result struct {
	// Strength is the one to emit the plan with.
	Strength text.Strength
	// Dropped counts what the slices had, and could not bring.
	Dropped []Dropped
}

// Dropped counts things of one sort.
type Dropped struct {
	What  string `json:"what" jsonschema:"the kind of an object or a range; or formatting, style, numbering or table"`
	Count int    `json:"count"`
}

// Apply makes a request's changes in a new plan. After an error, which is a problem that the client may be told, the plan is of no use.
func Apply(plan *sheet.Plan, r Request) (Result, error) {
	p := &planner{Plan: plan, request: r, base: read.Open(plan.Base()), dropped: map[string]int{}, emptied: map[sheet.ID]bool{}}
	var err error
	if len(r.Operations) == 1 && len(r.Patches) == 0 && isAlone(r.Operations[0].Op) && len(r.Operations[0].If) == 0 {
		err = p.applyAlone(r.Operations[0])
	} else {
		err = p.applyAll()
	}
	if r.IsUnseen {
		p.listRemoved()
	}
	result := Result{Strength: text.Editing}
	isUnconditional := func(op Operation) bool { return len(op.If) == 0 }
	if r.Undo || len(r.Operations) > 0 && !slices.ContainsFunc(r.Operations, isUnconditional) {
		result.Strength = text.Undoing
	}
	for _, what := range slices.Sorted(maps.Keys(p.dropped)) {
		result.Dropped = append(result.Dropped, Dropped{what, p.dropped[what]})
	}
	return result, err
}

type planner struct {
	*sheet.Plan
	request Request
	base    *read.Document
	dropped map[string]int
	emptied map[sheet.ID]bool // the ranges that operations may have left without words

	paragraphs, work, copied int // spent so far

	patched *patched // nil until it is needed
	splices []splice // those that hide, unhide, remove_object and add_reference have asked for
}

var errBeyond = problem.New(problem.OutOfRange, "a patch or an operation reaches past the end of the text: read it again")

// MaxParagraphs is how many one request may add or change, counting each as often as it does.
const MaxParagraphs = 50_000

// maxWork bounds the characters that a request goes through, since a few bytes can name the whole text. A run or an object counts as many.
const maxWork, workPerThing = 100 << 20, 100

func (p *planner) spend(paragraphs, work int) error {
	p.paragraphs, p.work = p.paragraphs+paragraphs, p.work+work
	if p.paragraphs > MaxParagraphs {
		return problem.New(problem.TooLarge, "one request may add or change up to %d paragraphs: split it into several", MaxParagraphs)
	}
	if p.work > maxWork {
		return problem.New(problem.TooLarge, "this request goes through too much of the text: split it into several")
	}
	return nil
}

// lineAt is ParagraphAt, which reads the whole line. Its cost is refused by the next call of spend.
func (p *planner) lineAt(at int) sheet.Paragraph {
	line := p.ParagraphAt(at)
	p.work += line.To - line.From
	return line
}

func (p *planner) isLineStart(at int) bool { return at == 0 || p.Text(at-1, at) == "\n" }

func (p *planner) applyAll() error {
	patch := p.patch
	if p.request.IsExact {
		patch = p.patchExactly
	}
	if err := patch(p.request.Patches); err != nil {
		return err
	}
	for _, op := range p.request.Operations {
		if err := cmp.Or(p.check(op), p.spend(0, 0)); err != nil {
			return err
		}
		if err := p.apply(op); err != nil {
			return err
		}
	}
	if p.request.IsUnseen && p.changesWhatIsHidden() {
		return problem.New(problem.Forbidden, "this would hide or show words, which is for a person: ask an editor, or move them with copy")
	}
	return p.applySplices()
}

func (p *planner) check(op Operation) error {
	switch {
	case op.From < 0 || op.At < 0 || op.To < op.From && op.Op != "set_paragraph":
		return problem.New(problem.BadRequest, "an operation's at must not be negative, and its from must be from 0 to its to")
	case max(op.From, op.To, op.At) > p.Len():
		return errBeyond
	case len(op.If) > 0 && len(p.request.Patches) > 0 && !p.request.Undo:
		return problem.New(problem.BadRequest, "an operation with if must be in a request with no patches, or in an undo")
	case len(op.If) > 0 && op.Op != "format" && op.Op != "paragraph":
		return problem.New(problem.BadRequest, "only format and paragraph can have if")
	case p.request.IsUnseen && slices.Contains([]string{"place", "confirm", "remove_object", "hide", "unhide", "edit_note"}, op.Op):
		return problem.New(problem.Forbidden, "%s is for a person: ask an editor to do this", op.Op)
	case p.request.IsSuggested && op.Op == "edit_note":
		return problem.New(problem.BadRequest, "edit_note cannot have a mode: leave that out, or suggest remove_object and add_note")
	case isAlone(op.Op):
		return problem.New(problem.BadRequest, "%s must be alone in its request, with no patches", op.Op)
	}
	return nil
}

func (p *planner) apply(op Operation) error {
	if p.request.IsExact && slices.Contains(exactOperations, op.Op) {
		return nil
	}
	if strings.HasPrefix(op.ID, read.UnrecordedPrefix) {
		return p.checkUnrecorded(op)
	}
	if strings.HasPrefix(op.ID, read.FormattingPrefix) && (op.Op == "confirm" || op.Op == "remove_object") {
		p.SetValue(op.ID, "")
		return nil
	}
	if strings.HasPrefix(op.ID, clash.Prefix) && (op.Op == "confirm" || op.Op == "remove_object") {
		clash.Confirm(p.Plan, op.ID)
		return nil
	}
	if isAboutCitation(op) {
		return p.checkCitation(op)
	}
	switch op.Op {
	case "format":
		return p.format(op)
	case "paragraph":
		return p.setParagraphs(op)
	case "make_table":
		return p.makeTable(op)
	case "set_look":
		return p.stateLook(op)
	case "set_paragraph":
		return p.restoreProperties(op)
	case "set_props":
		return p.setProps(op)
	case "place":
		return p.place(op)
	case "confirm":
		return p.confirm(op.ID)
	case "remove_object":
		return p.remove(op.ID)
	case "hide":
		return p.hide(op.From, op.To)
	case "unhide":
		return p.unhide(op.ID)
	case "add_note":
		return p.addNote(op)
	case "edit_note":
		return p.editNote(op)
	case "add_link":
		return p.addLink(op)
	case "add_reference":
		return p.addReference(op, p.current().PlaceInList(op.At).InFull())
	case "enter_cell", "leave_table":
		return problem.New(problem.BadRequest, "%s has gone: give the paragraphs their cells by a slice, or by set_paragraph", op.Op)
	case "move_object":
		return problem.New(problem.BadRequest, "move_object has gone: use place, with id and at")
	}
	return problem.New(problem.BadRequest, "there is no operation %.40q: docs/structure.md lists them", op.Op)
}

func isAlone(op string) bool {
	return slices.Contains([]string{"insert_row", "insert_column", "delete_row", "delete_column", "delete_table", "merge_cells", "update_references"}, op)
}

func (p *planner) applyAlone(op Operation) error {
	if op.Op == "update_references" {
		p.updateReferences()
		return nil
	}
	return p.changeTable(op)
}
