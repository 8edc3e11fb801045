package sheet

import (
	"maps"
	"math"
	"slices"
	"sort"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/figure"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Part is what a plan does to one range of its base. It can be done again on any sheet that still has those characters,
// wherever they lie there, and so it is what a suggestion keeps.
type Part struct {
	// From and To hold all that it deletes, repaints or places an object on, the two neighbours of a pure insert, and the rest of any figure that it changes.
	From, To int
	// Patches have offsets that count from From.
	Patches []text.Patch
	// Effect is all that it does besides those, encoded. It is never empty.
	Effect string

	names []string // of the paragraphs, objects and ranges that it takes away or brings
}

// Paragraphs names those whose ends it takes away or brings, or whose properties it sets.
func (p Part) Paragraphs() (ids []ID) {
	for _, name := range p.names {
		if id, isParagraph := strings.CutPrefix(name, propertyPrefix); isParagraph {
			ids = append(ids, ID(id))
		}
	}
	return ids
}

// effect has offsets that count from its part's start: in the base, but for the new places of objects.
type effect struct {
	looks     []text.Run // of the patches' inserts, end to end
	repainted []repainting
	writes    []rewrite
	placings  []placing
	moved     []movedLine // Release 0.3 neither writes nor reads these.
}

type placing struct {
	was      State
	wasToken uint64
	Object
}

// partBuilder is a part, or one of the changes that parts are made of. Its offsets are those of the base and the plan.
type partBuilder struct {
	from, to int
	patches  []text.Patch
	effect
	names []string
}

// nowhere is the range of a change that has no place in the text.
const nowhere = -1

// Parts returns all that the plan changes, in order. They do not overlap.
func (p *Plan) Parts() []Part {
	patches, _ := p.patches()
	changes := slices.Concat(p.patchChanges(patches), p.paintChanges(), p.placeChanges(patches), p.writeChanges())
	slices.SortStableFunc(changes, func(a, b *partBuilder) int { return a.from - b.from })

	var joined, unplaced []*partBuilder
	for _, c := range changes {
		switch last := len(joined) - 1; {
		case c.from == nowhere:
			unplaced = append(unplaced, c)
		case last >= 0 && (c.from < joined[last].to || c.to == joined[last].to):
			joined[last].add(c)
		default:
			joined = append(joined, c)
		}
	}
	if len(joined) == 0 && len(unplaced) > 0 {
		joined = []*partBuilder{{}}
	}
	naming := map[string]int{}
	for i, b := range joined {
		for _, name := range b.names {
			naming[name] = i
		}
	}
	for _, c := range unplaced { // It goes with a part that names the same thing, or else with the first.
		joined[naming[c.names[0]]].add(c)
	}

	parts, shift := make([]Part, len(joined)), 0
	for i, b := range joined {
		parts[i] = b.finish(shift)
		shift += growthOf(b.patches)
	}
	return parts
}

func growthOf(patches []text.Patch) (growth int) {
	for _, patch := range patches {
		growth += utf8.RuneCountInString(patch.Insert) - patch.Delete
	}
	return growth
}

func (p *Plan) patchChanges(patches []text.Patch) (changes []*partBuilder) {
	shift := 0
	for _, patch := range patches {
		c := &partBuilder{from: patch.At, to: patch.At + patch.Delete, patches: []text.Patch{patch}}
		if patch.Delete == 0 {
			c.from, c.to = max(patch.At-1, 0), min(patch.At+1, p.Base().Len())
		}
		head, tail := figure.CutIn(p.Base().Text, patch.At, patch.At+patch.Delete, patch.Insert)
		c.from, c.to = min(c.from, patch.At-utf8.RuneCountInString(head)), max(c.to, patch.At+patch.Delete+utf8.RuneCountInString(tail))
		for run := range p.Base().source.Runs(patch.At, patch.At+patch.Delete) {
			c.name(run.Look)
		}
		for run := range p.draft.Runs(patch.At+shift, patch.At+shift+utf8.RuneCountInString(patch.Insert)) {
			c.name(run.Look)
			c.looks = appendRun(c.looks, run)
		}
		changes, shift = append(changes, c), shift+growthOf(c.patches)
	}
	p.noteMoved(changes)
	return changes
}

// name notes the IDs of a look's paragraph.
func (b *partBuilder) name(look text.Look) {
	mark, _ := splitMark(look)
	for id := range mark.IDs() {
		b.names = append(b.names, propertyPrefix+string(id))
	}
}

// paintChanges has one for each unbroken range of repainted characters.
func (p *Plan) paintChanges() (changes []*partBuilder) {
	for _, x := range p.Replaced().repainted {
		if len(changes) == 0 || changes[len(changes)-1].to < x.from {
			changes = append(changes, &partBuilder{from: x.from})
		}
		c := changes[len(changes)-1]
		c.to, c.repainted = x.to, append(c.repainted, x)
		c.name(x.was)
		c.name(x.is)
	}
	return changes
}

// placeChanges has one at an object's new place, and one that does nothing at its old, so that the two are decided together.
func (p *Plan) placeChanges(patches []text.Patch) (changes []*partBuilder) {
	base, inBase := p.Base(), baseCharsOf(patches)
	for _, id := range slices.Sorted(maps.Keys(p.movedObjects())) {
		was, token := base.choosePlace(id, base.source.Heads(placePrefix+string(id)))
		is, names := p.Place(id), []string{placePrefix + string(id)}
		c := &partBuilder{from: nowhere, to: nowhere, names: names}
		if was.State.IsPlaced() {
			c = p.changeAt(was.Char(), names)
		}
		if is.State.IsPlaced() {
			if was.State.IsPlaced() {
				changes = append(changes, c)
			}
			c = p.changeAt(inBase(is.Char(), base.Len()), names)
		}
		c.placings = []placing{{was.State, token, Object{id, is}}}
		changes = append(changes, c)
	}
	return changes
}

// changeAt has one character of the base, which may be the text's end.
func (p *Plan) changeAt(char int, names []string) *partBuilder {
	return &partBuilder{from: char, to: min(char+1, p.Base().Len()), names: slices.Clip(names)}
}

// baseCharsOf tells which character of the base stands for one of the patched text: itself, or one in the range of the patch that inserted it.
func baseCharsOf(patches []text.Patch) func(char, baseLength int) int {
	starts, shift := make([]int, len(patches)), 0
	for i, patch := range patches {
		starts[i], shift = patch.At+shift, shift+growthOf(patches[i:i+1])
	}
	lengths := make([]int, len(patches))
	for i, patch := range patches {
		lengths[i] = utf8.RuneCountInString(patch.Insert)
	}
	return func(char, baseLength int) int {
		i := sort.SearchInts(starts, char+1) - 1
		if i < 0 {
			return char
		}
		if beyond := char - starts[i] - lengths[i]; beyond >= 0 {
			return patches[i].At + patches[i].Delete + beyond
		}
		return max(min(patches[i].At, baseLength-1), 0)
	}
}

// writeChanges puts a paragraph's property at its \n, and an object's content at its place.
func (p *Plan) writeChanges() (changes []*partBuilder) {
	base := p.Base()
	var ends map[ID]int
	p.draft.writes.Ascend(func(w text.Write) bool {
		if strings.HasPrefix(w.Key, placePrefix) || p.baseHas(w) {
			return true
		}
		c := &partBuilder{from: nowhere, to: nowhere, names: []string{w.Key}}
		if name, isContent := ownerOf(w.Key); isContent {
			c.names[0] = placePrefix + name
			if place := base.Place(ID(name)); place.State.IsPlaced() {
				c = p.changeAt(place.Char(), c.names)
			}
		} else if rest, isProperty := strings.CutPrefix(w.Key, propertyPrefix); isProperty {
			name, _, _ := strings.Cut(rest, "/")
			if c.names[0] = propertyPrefix + name; ends == nil {
				ends = base.paragraphEnds()
			}
			if end, found := ends[ID(name)]; found {
				c = p.changeAt(end, c.names)
			}
		} else if w.Key == endKey {
			c = p.changeAt(base.Len(), nil)
			c.name(text.Look(base.storedEnd()))
			c.name(text.Look(p.storedEnd()))
		}
		c.writes = []rewrite{{w.Key, base.register(w.Key), w.Value}}
		changes = append(changes, c)
		return true
	})
	return changes
}

func (s *Sheet) paragraphEnds() map[ID]int {
	ends := map[ID]int{}
	for line := range s.Paragraphs(0, s.Len()) {
		for id := range line.IDs() {
			ends[id] = line.To
		}
	}
	return ends
}

func (s *Sheet) register(key string) string {
	if key == endKey {
		return isSet + string(s.storedEnd())
	}
	return valueOf(s.source.Heads(key))
}

func (b *partBuilder) add(c *partBuilder) {
	b.to, b.patches, b.names = max(b.to, c.to), append(b.patches, c.patches...), append(b.names, c.names...)
	b.looks, b.repainted = append(b.looks, c.looks...), append(b.repainted, c.repainted...)
	b.writes, b.placings = append(b.writes, c.writes...), append(b.placings, c.placings...)
	b.moved = append(b.moved, c.moved...)
}

// finish is told how much longer the parts before it have made the text.
func (b *partBuilder) finish(shift int) Part {
	for i := range b.patches {
		b.patches[i].At -= b.from
	}
	var w wire.Writer
	writeRuns := func(runs []text.Run) {
		w.Count(len(runs))
		for _, run := range runs {
			w.Count(run.Length)
			w.Text(string(run.Look))
		}
	}
	writeRuns(b.looks)
	w.Count(len(b.repainted))
	for _, x := range b.repainted {
		w.Count(x.from - b.from)
		w.Count(x.to - b.from)
		w.Text(string(x.was))
		w.Text(string(x.is))
	}
	w.Count(len(b.writes))
	for _, x := range b.writes {
		w.Text(x.key)
		w.Text(x.was)
		w.Text(x.is)
	}
	w.Count(len(b.placings))
	for _, x := range b.placings {
		if x.State.IsPlaced() {
			x.At -= b.from + shift
		}
		w.Byte(byte(x.was))
		w.Uint(x.wasToken)
		x.write(&w)
	}
	for _, line := range b.moved {
		w.Count(line.from - b.from)
		writeRuns(line.runs)
	}
	return Part{b.from, b.to, b.patches, string(w), b.names}
}

// decodeEffect has no checks, since only finish writes what it reads.
func decodeEffect(encoded string) (e effect) {
	r := wire.NewReader([]byte(encoded))
	number := func() int { return int(r.Below(math.MaxInt32)) }
	readRuns := func() (runs []text.Run) {
		for range r.Count() {
			runs = append(runs, text.Run{Length: number(), Look: text.Look(r.Text())})
		}
		return runs
	}
	e.looks = readRuns()
	for range r.Count() {
		e.repainted = append(e.repainted, repainting{number(), number(), text.Look(r.Text()), text.Look(r.Text())})
	}
	for range r.Count() {
		e.writes = append(e.writes, rewrite{r.Text(), r.Text(), r.Text()})
	}
	for range r.Count() {
		e.placings = append(e.placings, placing{State(r.Byte()), r.Uint(), readObject(r)})
	}
	for len(r.Rest()) > 0 && r.Err() == nil {
		e.moved = append(e.moved, movedLine{number(), readRuns()})
	}
	return e
}

// Group puts together the parts that name one paragraph or object, such as the two ends of a move. Each group is in order, and so are their first parts.
func Group(parts []Part) (groups [][]Part) {
	leaders, naming := make([]int, len(parts)), map[string]int{}
	leaderOf := func(i int) int {
		for leaders[i] != i {
			leaders[i], i = leaders[leaders[i]], leaders[i]
		}
		return i
	}
	for i, part := range parts {
		leaders[i] = i
		for _, name := range part.names {
			if other, found := naming[name]; found {
				a, b := leaderOf(other), leaderOf(i)
				leaders[max(a, b)] = min(a, b)
			}
			naming[name] = i
		}
	}
	groups = make([][]Part, len(parts))
	for i, part := range parts {
		groups[leaderOf(i)] = append(groups[leaderOf(i)], part)
	}
	return slices.DeleteFunc(groups, func(group []Part) bool { return group == nil })
}

// AsOnePart returns all that the plan changes, as a part of one range. It fails if any of that lies before the range.
func (p *Plan) AsOnePart(from, to int) (_ Part, ok bool) {
	patches, _ := p.patches()
	b := &partBuilder{from: from, to: to}
	for _, c := range slices.Concat(p.patchChanges(patches), p.paintChanges(), p.placeChanges(patches), p.writeChanges()) {
		b.add(c)
	}
	if slices.ContainsFunc(b.repainted, func(x repainting) bool { return x.from < from }) ||
		slices.ContainsFunc(b.placings, func(x placing) bool { return x.State.IsPlaced() && x.At < from }) {
		return Part{}, false
	}
	return b.finish(0), true
}
