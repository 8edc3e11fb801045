package operation

import (
	"cmp"
	"slices"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/problem"
)

// An exact request comes from a client that holds the sheet itself, and states its whole result. Nothing is fitted or handed on
// for it, so it does not matter how many keys it stands for. That client may not have heard of all that the base has.
// So it removes only the objects that it names, and any other on the characters that it deletes is listed.

// exactOperations are those that only an exact request can have. Its patches take care of them.
var exactOperations = []string{"make", "copy_object", "take", "put", "relist"}

func (p *planner) patchExactly(patches []Patch) error {
	if p.request.IsUnseen {
		return problem.New(problem.Forbidden, "an exact request is for a person's editor: leave out exact")
	}
	if err := cmp.Or(p.each("make", p.makeObject), p.each("copy_object", p.copyObject)); err != nil {
		return err
	}
	pastes, err := p.readPastes(patches)
	if err != nil {
		return err
	}
	var plain []text.Patch
	deleted, shift := map[sheet.ID]bool{}, 0
	for i, patch := range patches {
		for _, o := range p.Base().ObjectsOn(patch.At, patch.At+patch.Delete) {
			deleted[o.ID] = true
		}
		if pastes[i] == nil {
			plain = append(plain, text.Patch{At: patch.At, Delete: patch.Delete, Insert: patch.Insert})
			shift += utf8.RuneCountInString(patch.Insert) - patch.Delete
		} else {
			pastes[i].from = patch.At + shift
			shift += pastes[i].Len() - patch.Delete
		}
	}
	rewrite.ApplyAsSeen(p.Plan, plain)
	var sliced []Patch
	for i, x := range pastes {
		if x != nil {
			vocab.Insert(p.Plan, x.from, x.from+patches[i].Delete, x.Slice)
			sliced = append(sliced, patches[i])
		}
	}
	p.releaseRanges(sliced)
	lines, err := p.statedLines(patches, pastes)
	if err != nil {
		return err
	}
	p.settleStated(lines)
	return cmp.Or(p.each("take", func(op Operation) error { return p.take(op, deleted) }), p.each("put", p.put), p.each("relist", p.relist))
}

// each goes through the request's operations of one kind, until one fails.
func (p *planner) each(kind string, do func(Operation) error) error {
	for _, op := range p.request.Operations {
		if op.Op != kind {
			continue
		}
		if err := cmp.Or(p.check(op), p.spend(0, workPerThing)); err != nil {
			return err
		}
		if err := do(op); err != nil {
			return err
		}
	}
	return nil
}

// copyObject does nothing if the document has that ID already, so a client may say it again.
func (p *planner) copyObject(op Operation) error {
	id := sheet.ID(op.ID)
	if !id.IsValid() {
		return malformed("%.40q is not an ID", op.ID)
	}
	if p.Content(id) == "" {
		p.copyContentAs(sheet.ID(op.Of), func() sheet.ID { return id })
	}
	return nil
}

// take removes an object if it is still where the client saw it. A note that has other words by now is listed instead.
func (p *planner) take(op Operation, deleted map[sheet.ID]bool) error {
	id := sheet.ID(op.ID)
	isAt := func(o sheet.Object) bool { return o.ID == id && o.Char() == op.At }
	if deleted[id] || !op.Deleted && slices.ContainsFunc(p.Objects(op.At, min(op.At+1, p.Len())), isAt) {
		state := sheet.Gone
		if p.isRewordedSince(op) {
			state = sheet.Loose
		}
		p.SetPlace(id, sheet.Place{State: state})
	}
	return nil
}

// relist puts an object that has been removed on the list to check.
func (p *planner) relist(op Operation) error {
	id := sheet.ID(op.ID)
	if kind := vocab.KindOf(p.Sheet, id); p.State(id) == sheet.Gone && (vocab.IsShown(kind) || vocab.IsListedRange(kind) || kind == vocab.Bookmark) {
		p.SetPlace(id, sheet.Place{State: sheet.Loose})
	}
	return nil
}

// put places an object, unless that is firmly somewhere else. A new one can only be hidden words.
func (p *planner) put(op Operation) error {
	o := op.Object
	if o == nil || !o.ID.IsValid() {
		return problem.New(problem.BadRequest, "put needs an object, with an ID of letters and digits")
	}
	place, err := o.place()
	if err != nil {
		return err
	}
	if o.At < 0 || o.At > p.Len() {
		return errBeyond
	}
	if o.Holds != nil && p.Content(o.ID) == "" {
		words, err := p.checkSlice((*Slice)(o.Holds))
		if err := cmp.Or(err, p.spend(0, workPerThing*len(words.Runs))); err != nil {
			return err
		}
		p.SetContent(o.ID, hiddenContent(words))
	}
	if c := (checker{planner: p, counted: map[string]bool{}}); c.has(o.ID, canBeObject) && p.State(o.ID) != sheet.Firm {
		p.SetPlace(o.ID, place)
		if content := p.Content(o.ID); content == vocab.NewBookmark(o.ID) {
			p.nameParagraph(o.ID, o.At)
		}
	}
	return nil
}

// A statedLine is one whose mark the request gives, in a slice or by set_paragraph.
type statedLine struct {
	end  int
	mark sheet.Mark
	like sheet.ID
	// A line that was there before has what the client took it for, and what it really was.
	seen, actual sheet.Mark
}

func (p *planner) statedLines(patches []Patch, pastes []*paste) (lines []statedLine, err error) {
	for i, x := range pastes {
		if x == nil || patches[i].Slice == nil || len(patches[i].Slice.Paragraphs) == 0 {
			continue
		}
		x.first = x.from
		for j, line := range x.lines(p) {
			stated := patches[i].Slice.Paragraphs[j]
			lines = append(lines, statedLine{end: line.To, mark: line.Mark, like: stated.Like})
		}
	}
	c := checker{planner: p}
	err = p.each("set_paragraph", func(op Operation) error {
		if op.Paragraph == nil {
			return problem.New(problem.BadRequest, "set_paragraph needs a paragraph")
		}
		line := p.lineAt(op.From)
		mark, markErr := c.mark(*op.Paragraph)
		seen, seenErr := c.mark(*cmp.Or(op.Seen, &Paragraph{}))
		lines = append(lines, statedLine{line.To, mark, op.Paragraph.Like, seen, line.Mark})
		return cmp.Or(markErr, seenErr, p.spend(1, 0))
	})
	return lines, err
}

// settleStated gives the lines their marks. Where the client had not heard of a paragraph's ID, the line that it meant for that
// paragraph gets the real one. What it had not heard of the properties also goes to the lines that it made like that paragraph.
func (p *planner) settleStated(lines []statedLine) {
	bySeen := map[sheet.ID]statedLine{}
	for _, line := range lines {
		if id := line.seen.ID(); id != "" {
			bySeen[id] = line
		}
	}
	for _, line := range lines {
		mark := line.mark
		if origin, found := bySeen[mark.ID()]; found && origin.actual.ID() != "" && !origin.actual.Has(mark.ID()) {
			mark = origin.actual.WithProps(mark.Props())
		}
		p.SetMark(line.end, mark)
	}
	for _, line := range lines {
		p.part(p.lineAt(line.end))
		origin, found := bySeen[line.mark.ID()]
		if !found {
			origin = bySeen[line.like]
		}
		for name, value := range sheet.Changes(origin.seen.Props(), origin.actual.Props()) {
			if name != vocab.DoubtKey && p.lineAt(line.end).Props().Get(name) == origin.seen.Props().Get(name) {
				p.SetProperty(line.end, name, value)
			}
		}
	}
}

// setProps sets stored properties, in those of some paragraphs that still have all the values of Was.
func (p *planner) setProps(op Operation) error {
	c := checker{planner: p}
	wanted, wantedErr := c.props(op.Props)
	was, wasErr := c.props(op.Was)
	lines, err := p.covered(op.From, op.To)
	if err := cmp.Or(wantedErr, wasErr, err); err != nil {
		return err
	}
	for _, line := range lines {
		holds := true
		for name := range op.Was {
			holds = holds && line.Props().Get(name) == was.Get(name)
		}
		for name, value := range sheet.Changes(was, wanted) {
			if holds {
				p.SetProperty(line.From, name, value)
			}
		}
	}
	return nil
}
