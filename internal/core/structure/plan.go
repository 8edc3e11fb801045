package structure

import (
	"cmp"
	"hash/fnv"
	"maps"
	"slices"
	"sort"
	"strconv"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Operation is one change of structure. docs/structure.md describes them.
type Operation struct {
	Op      string `json:"op"`
	From    int    `json:"from,omitzero"`
	To      int    `json:"to,omitzero"`
	Set     Look   `json:"set,omitzero"`
	If      Look   `json:"if,omitzero"`
	Clear   bool   `json:"clear,omitzero"`
	Columns int    `json:"columns,omitzero"`
	At      int    `json:"at,omitzero"`
	After   bool   `json:"after,omitzero"`
	Parted  bool   `json:"parted,omitzero"`
	ID      string `json:"id,omitzero"`
}

// Request is a client's edit. Its patches are sorted and do not overlap, and its operations refer to the text with the patches applied.
type Request struct {
	ID         string
	Patches    []text.Patch
	Operations []Operation
}

// Edit is what a Request comes to.
type Edit struct {
	Patches []text.Patch
	Pins    []text.Pin
	Unpins  []text.Unpin
}

// Plan turns a request into an edit of the version that d was opened on. It depends on nothing
// else, so every copy of a request becomes the same edit. The edit also removes the pins that are of no more use.
func (d *Document) Plan(r Request) (Edit, error) {
	p := d.newPlan(r.ID)
	var err error
	if len(r.Operations) == 1 && len(r.Patches) == 0 && makesPatches(r.Operations[0].Op) && len(r.Operations[0].If) == 0 {
		err = p.applyAlone(r.Operations[0])
	} else {
		err = p.applyAll(r)
	}
	if err != nil {
		return Edit{}, err
	}
	return p.finish(), nil
}

func (d *Document) newPlan(editID string) *plan {
	hash := fnv.New64a()
	hash.Write([]byte(editID))
	p := &plan{Document: d, seed: hash.Sum64()}
	p.survey()
	return p
}

func (p *plan) finish() Edit {
	p.writeMarks()
	p.writeMoves()
	slices.SortStableFunc(p.edit.Pins, func(a, b text.Pin) int { return a.At - b.At })
	slices.SortFunc(p.edit.Unpins, func(a, b text.Unpin) int { return cmp.Or(a.At-b.At, cmp.Compare(a.ID, b.ID)) })
	p.edit.Unpins = slices.Compact(p.edit.Unpins)
	return p.edit
}

// changedBytes is about what a plan takes for each paragraph that it adds or changes.
const changedBytes = 1500

// PlanBytes is about the most memory that Plan takes for a request, beyond what it takes to read the document.
func (d *Document) PlanBytes(r Request) int {
	added, changed := 0, 0
	for _, patch := range r.Patches {
		added += strings.Count(patch.Insert, "\n")
	}
	for _, op := range r.Operations {
		if op.Op != "format" {
			changed += min(max(op.To-op.From, 0), maxWork) + 1
		}
	}
	return changedBytes * min(added+changed, added+d.CountParagraphs(), maxWork)
}

type plan struct {
	*Document
	seed  uint64
	stamp stamp // the last one seen or used
	ids   uint64
	edit  Edit

	marks   map[int][]text.Unpin // the live ones, by the index of their paragraph at the base
	tidied  map[int]bool         // the paragraphs from which a dead mark is removed
	dead    map[int][]int        // by paragraph, the sources of the imported marks that lie dead in it
	drafts  []draft
	staying []int // the drafts that no leave_table names, if the request has one
	work    int

	strokes []stroke       // see readStrokes
	taken   map[stamp]bool // by layers; nil if no format has a condition

	objects  map[string]Item // by ID; nil until one is wanted
	allItems []Item          // likewise
	moves    map[int]int     // by an object's Order, the offset at which it is to be
}

// A draft is a paragraph of the text as the edit leaves it.
type draft struct {
	Paragraph
	base    int  // the index at the base of the paragraph whose \n it has, or -1
	changed bool // it needs a new mark
	// disturbed means that a mark is added to it or removed, so the paragraph before can no longer inherit from it.
	disturbed bool
}

// survey finds the greatest stamp, and the pins that decide nothing.
func (p *plan) survey() {
	all, layers := p.Paragraphs(), p.layers()
	p.edit.Unpins = uselessLayers(p.text, layers)
	p.edit.Unpins = append(p.edit.Unpins, p.standInsOf(p.edit.Unpins)...)
	if len(layers) > 0 {
		p.stamp = layers[len(layers)-1].group
	}
	p.marks, p.tidied, p.dead = map[int][]text.Unpin{}, map[int]bool{}, map[int][]int{}
	for pin := range p.text.Pins(0, p.text.Len(), text.KindsOf(kindMark)) {
		m, i, unpin := decodeMark(fields(pin.Data)), indexAt(all, pin.At), text.Unpin{ID: pin.ID, At: pin.At}
		for _, c := range m.changes {
			p.stamp = max(p.stamp, c.stamp)
		}
		switch {
		case !pin.Dead && pin.At == all[i].To:
			p.marks[i] = append(p.marks[i], unpin)
		case m.source == 0: // An imported mark stays, to say that its paragraph's items are gone.
			p.edit.Unpins, p.tidied[i] = append(p.edit.Unpins, unpin), true
		default:
			p.dead[i] = append(p.dead[i], m.source)
		}
	}
	p.stamp = p.stamp&^(stampStep-1) + roomForConditions | stamp(p.newID())&(stampStep-1)
}

func (p *plan) nextStamp() stamp {
	p.stamp += stampStep
	return p.stamp
}

// newID is a number that no other edit will choose.
func (p *plan) newID() uint64 {
	p.ids++
	return uint64(text.PinIDOf(p.seed+p.ids*0x9e3779b97f4a7c15, 0))>>8 | grid.FirstNewID
}

var errBeyond = problem.New(problem.OutOfRange, "a patch or an operation reaches past the end of the text: read it again")

func (p *plan) applyAll(r Request) error {
	if err := p.patch(r.Patches); err != nil {
		return err
	}
	p.findStaying(r.Operations)
	p.readStrokes(r.Operations)
	for _, op := range r.Operations {
		if err := p.apply(op); err != nil {
			return err
		}
	}
	return nil
}

func (p *plan) patch(patches []text.Patch) error {
	err := p.makeDrafts(patches)
	if err == nil {
		p.deleteItems(slices.DeleteFunc(slices.Clone(patches), func(patch text.Patch) bool { return patch.Delete == 0 }))
	}
	return err
}

func (p *plan) makeDrafts(patches []text.Patch) error {
	all := p.Paragraphs()
	p.edit.Patches = patches
	next, shift, lostMark := 0, 0, false
	add := func(d draft) {
		d.From = 0
		if len(p.drafts) > 0 {
			d.From = p.drafts[len(p.drafts)-1].To + 1
		}
		d.disturbed, lostMark = lostMark, false
		p.drafts = append(p.drafts, d)
	}
	keepBefore := func(offset int) {
		for ; next < len(all) && all[next].To < offset; next++ {
			kept := draft{Paragraph: all[next], base: next}
			kept.To += shift
			lostMark = lostMark || p.tidied[next]
			add(kept)
		}
	}
	for _, patch := range patches {
		if patch.At+patch.Delete > p.text.Len() {
			return errBeyond
		}
		if err := p.spend(strings.Count(patch.Insert, "\n")); err != nil {
			return err
		}
		keepBefore(patch.At)
		offset := patch.At + shift
		for line := range strings.Lines(patch.Insert) {
			offset += utf8.RuneCountInString(line)
			if strings.HasSuffix(line, "\n") {
				add(draft{Paragraph: Paragraph{To: offset - 1, mark: all[next].mark.inherited()}, base: -1, changed: true})
			}
		}
		for ; all[next].To < patch.At+patch.Delete; next++ {
			p.edit.Unpins, lostMark = append(p.edit.Unpins, p.marks[next]...), true
		}
		shift = offset - patch.At - patch.Delete
	}
	keepBefore(p.text.Len() + 1)
	return nil
}

// deleteItems removes the items strictly inside some deletions, and those of the paragraphs that one wholly covers.
func (p *plan) deleteItems(deletions []text.Patch) {
	if len(deletions) == 0 {
		return
	}
	end := func(i int) int { return deletions[i].At + deletions[i].Delete }
	var deleted []Item
	i, spares := 0, false
	for _, it := range p.items(deletions[0].At, end(len(deletions)-1), itemKinds) {
		for i < len(deletions)-1 && end(i) <= it.At {
			i++
		}
		from, to, holder := deletions[i].At, end(i), p.paragraphAt(it.At)
		if from < it.At && it.At < to || from <= holder.From && holder.To < to {
			p.edit.Unpins, deleted = it.pins.appendTo(p.edit.Unpins), append(deleted, it)
		} else if it.At == holder.To && slices.ContainsFunc(deletions[max(0, i-1):i+1], func(d text.Patch) bool { return d.At+d.Delete == it.At && d.At < holder.From }) {
			spares = true // Its author can see it, and strike would take it.
		}
	}
	p.removeUnlessCarried(deleted)
	if spares {
		p.edit.Pins = append(p.edit.Pins, text.Pin{Kind: kindCut})
	}
}

func (p *plan) draftAt(offset int) int {
	return sort.Search(len(p.drafts)-1, func(i int) bool { return p.drafts[i].To >= offset })
}

// maxWork is how many paragraphs one request may add or change, counting each as often as it does.
const maxWork = 50_000

// covered returns the drafts that have a character in a range, or the one at its start.
func (p *plan) covered(op Operation) ([]draft, error) {
	drafts := p.drafts[p.draftAt(op.From) : p.draftAt(max(op.From, op.To-1))+1]
	return drafts, p.spend(len(drafts))
}

func (p *plan) spend(paragraphs int) error {
	p.work += paragraphs
	if p.work > maxWork {
		return problem.New(problem.TooLarge, "one request may add or change up to %d paragraphs: split it into several", maxWork)
	}
	return nil
}

func (p *plan) apply(op Operation) error {
	if op.From < 0 || op.To < op.From {
		return problem.New(problem.BadRequest, "an operation's from must be from 0 to its to")
	}
	if op.To > p.drafts[len(p.drafts)-1].To {
		return errBeyond
	}
	switch {
	case len(op.If) > 0 && len(p.edit.Patches) > 0:
		return errConditionWithPatches
	case op.Op == "format":
		return p.format(op)
	case len(op.If) > 0 && op.Op != "paragraph":
		return problem.New(problem.BadRequest, "only format and paragraph can have if")
	case op.Op == "paragraph":
		return p.setParagraphs(op)
	case op.Op == "make_table":
		return p.makeTable(op)
	case op.Op == "leave_table":
		return p.leaveTable(op)
	case op.Op == "enter_cell":
		return p.enterCell(op)
	case op.Op == "remove_object":
		return p.removeObject(op.ID)
	case op.Op == "move_object" && len(p.edit.Patches) > 0:
		return problem.New(problem.BadRequest, "move_object must be in a request with no patches")
	case op.Op == "move_object":
		p.moveObject(op)
		return nil
	case makesPatches(op.Op):
		return problem.New(problem.BadRequest, "%s must be alone in its request, with no patches", op.Op)
	}
	return problem.New(problem.BadRequest, "there is no operation %.40q: docs/structure.md lists them", op.Op)
}

func (p *plan) format(op Operation) error {
	set, err := property.OfText.Parse(op.Set)
	if err != nil {
		return err
	}
	with := paint{covers: op.Clear, Format: Format{Changes: set}}
	if len(op.If) > 0 {
		return p.paintIf(op.From, op.To, with, op.If)
	}
	p.paint(op.From, op.To, with)
	return nil
}

// paint adds a layer above all the others.
func (p *plan) paint(from, to int, with paint) {
	if from < to && !with.isEmpty() {
		p.addLayer(p.nextStamp(), stretches{{from, to}}, with)
	}
}

func (p *plan) addLayer(layer stamp, where stretches, with paint) {
	for i, s := range where {
		for k, b := range []anchor{{at: s.from, data: with.encode()}, {at: s.to, data: paint{}.encode()}} {
			b.group, b.index = layer, 2*i+k
			p.edit.Pins = appendAnchor(p.edit.Pins, kindLayer, b, p.drafts[p.draftAt(b.at)].From != b.at)
		}
		if p.taken != nil {
			p.strokes, p.taken[layer] = append(p.strokes, stroke{s.from, s.to, layer, with}), true
		}
	}
}

func (p *plan) setParagraphs(op Operation) error {
	set, err := property.OfParagraph.Parse(op.Set)
	if err != nil {
		return err
	}
	if list := set["list"]; list != "" && list != "none" && p.list(list) == nil {
		return problem.New(problem.BadRequest, "the document has no list %q: its styles name those that it has", list)
	}
	drafts, err := p.covered(op)
	if err != nil {
		return err
	}
	for name := range property.OfParagraph.Names() {
		if _, given := set[name]; op.Clear && !given {
			set[name] = ""
		}
	}
	if len(op.If) > 0 {
		return p.setParagraphsIf(drafts, set, op.If)
	}
	var changes []change
	stamp := p.nextStamp()
	for _, key := range slices.Sorted(maps.Keys(set)) {
		changes = append(changes, change{key, set[key], stamp})
	}
	for i := range drafts {
		drafts[i].set(changes...)
		if dead := p.dead[drafts[i].base]; len(changes) == 0 && len(dead) > 0 {
			drafts[i].set(change{forgottenKey, strconv.Itoa(slices.Min(dead)) + " " + strconv.Itoa(slices.Max(dead)), stamp})
		}
	}
	return nil
}

func (d *draft) set(changes ...change) { d.mark, d.changed = d.mark.with(changes...), true }

// writeMarks replaces the marks of the changed paragraphs. A paragraph without a mark has
// the properties of the next one, so it is given its own if the next is added or removed.
func (p *plan) writeMarks() {
	for i, d := range p.drafts {
		nextDiffers := i+1 < len(p.drafts) && (p.drafts[i+1].changed || p.drafts[i+1].disturbed)
		lastLosesMark := i+1 == len(p.drafts) && d.disturbed && d.From < d.To
		if d.changed || !d.marked && (nextDiffers || lastLosesMark) {
			p.edit.Unpins = append(p.edit.Unpins, p.marks[d.base]...)
			p.edit.Pins = append(p.edit.Pins, text.Pin{At: d.To, Side: text.Right, Kind: kindMark, Data: d.mark.encode()})
		}
	}
}
