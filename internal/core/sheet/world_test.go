package sheet_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/sheet/sheettest"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A world is three sites at which people and agents edit one document, on stale bases.
type world struct {
	*rand.Rand
	*sheettest.Sites
	held     [mesh.Sites][]mesh.Vector // the versions that each site has had, and that may still be bases
	versions map[mesh.Vector]string    // described
	earlier  []*sheet.Sheet
	clip     sheet.Slice
	removals map[string]bool // the IDs of the edits by people, who may remove objects
	trails   [mesh.Sites]*follower
	story    []string
	checks   map[string]int

	hasTables bool // Its people give table commands too.
}

// broken is what a world panics with.
type broken struct{ law, detail string }

func (w *world) check(law string, holds bool, detail ...any) {
	if w.checks[law]++; !holds {
		panic(broken{law, fmt.Sprintln(detail...)})
	}
}

func (w *world) same(law, got, want string) { w.check(law, got == want, "got\n"+got+"want\n"+want) }

func newWorld(seed uint64, build func(*sheet.Plan)) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 1)), Sites: sheettest.Start(build),
		versions: map[mesh.Vector]string{}, removals: map[string]bool{}, checks: map[string]int{}, hasTables: seed%3 > 0}
	for site := range w.held {
		w.held[site] = []mesh.Vector{w.Docs[site].Version()}
	}
	w.Applied = w.applied
	return w
}

func (w *world) site() mesh.Site { return mesh.Site(w.IntN(mesh.Sites)) }

func pick[T any](w *world, from ...T) T { return from[w.IntN(len(from))] }

func (w *world) words() (s string) {
	for range w.IntN(4) {
		s += pick(w, "pay", "rent", "fée", "due", "x", " ", " ", ".", "\n")
	}
	return s
}

// span is often whole lines, with the \n after them or the one before.
func (w *world) span(s *sheet.Sheet) (from, to int) {
	from = w.IntN(s.Len() + 1)
	to = min(s.Len(), from+w.IntN(pick(w, 1, 3, 8, 30)))
	if w.IntN(3) == 0 {
		shift := w.IntN(2)
		from, to = max(0, s.ParagraphAt(from).From-shift), min(s.Len(), s.ParagraphAt(to).To+1-shift)
	}
	return from, to
}

func (w *world) say(p *sheet.Plan, what ...any) {
	w.story = append(w.story, fmt.Sprintf("%s %q on\n%s", p.Edit(), fmt.Sprintln(what...), sheettest.Describe(p.Sheet)))
}

// draft plans a few steps of a person, or one of an agent.
func (w *world) draft(site mesh.Site, base mesh.Vector) sheettest.Draft {
	d := w.Begin(site, base)
	if w.IntN(2) == 0 {
		d.Plan = w.redraft(d.Plan)
		return d
	}
	w.removals[d.Edit()] = true
	if w.hasTables && w.IntN(2) == 0 {
		if w.command(d.Plan) == nil {
			return d
		}
		return w.draft(site, base)
	}
	for range 1 + w.IntN(3) {
		w.step(d.Plan)
	}
	return d
}

// command makes a table or changes one. It fails where a person's would be refused.
func (w *world) command(p *sheet.Plan) error {
	from, to := w.span(p.Sheet)
	op := operation.Operation{Op: "make_table", From: from, To: to, Columns: 1 + w.IntN(2)}
	isOutside := func(line sheet.Paragraph) bool { return line.Props().Get(vocab.PathKey) == "" }
	if cells := slices.DeleteFunc(slices.Collect(p.Paragraphs(0, p.Len())), isOutside); len(cells) > 0 && w.IntN(4) > 0 {
		name := pick(w, "insert_row", "insert_column", "delete_row", "delete_column", "merge_cells", "delete_table")
		op = operation.Operation{Op: name, At: pick(w, cells...).From, After: w.IntN(2) == 0}
	}
	w.say(p, op.Op, op.From, op.To, op.Columns, op.At, op.After)
	_, err := operation.Apply(p, operation.Request{Operations: []operation.Operation{op}})
	if err == nil {
		w.checks[op.Op]++
	}
	return err
}

func (w *world) step(p *sheet.Plan) {
	from, to := w.span(p.Sheet)
	switch w.IntN(8) {
	case 0, 1:
		patches := []text.Patch{{At: from, Delete: to - from, Insert: w.words()}}
		w.say(p, "type", patches)
		rewrite.Apply(p, patches)
	case 2:
		w.say(p, "cut", from, to)
		w.clip = p.Slice(from, to)
		p.Replace(from, to, sheet.Slice{})
		for _, o := range w.clip.Objects {
			p.SetPlace(o.ID, sheet.Place{State: sheet.Gone})
		}
	case 3:
		w.say(p, "paste", from, w.clip.Text)
		clip := w.clip // It may come from a version that the base lacks.
		clip.Objects = slices.DeleteFunc(slices.Clone(clip.Objects), func(o sheet.Object) bool { return p.Content(o.ID) == "" })
		p.Replace(from, from, clip)
	case 4:
		w.say(p, "bold", from, to)
		p.Paint(from, to, "bold", pick(w, "", "1"))
	case 5:
		value, want := pick(w, "", "left", "right"), alignments(p.Sheet)
		w.say(p, "align", from, value)
		want[strings.Count(p.Text(0, from), "\n")] = value
		p.SetProperty(from, "align", value)
		w.check("one line is formatted", slices.Equal(alignments(p.Sheet), want), sheettest.Describe(p.Sheet))
	case 6:
		if all := p.AllObjects(); len(all) > 0 {
			id := pick(w, all...).ID
			w.say(p, "place", id, from)
			p.SetPlace(id, sheet.Place{State: sheet.Firm, At: from, Side: text.Side(w.IntN(2))})
		}
	case 7:
		if len(w.earlier) > 0 {
			then := pick(w, w.earlier...)
			w.say(p, "restore", sheettest.Describe(then))
			p.Restore(then, w.compareBadly(p.Text(0, p.Len()), then.Text(0, then.Len())))
			w.same("restore", sheettest.Describe(p.Sheet), sheettest.Describe(then))
		}
	}
}

func alignments(s *sheet.Sheet) (all []string) {
	for line := range s.Paragraphs(0, s.Len()) {
		all = append(all, line.Props().Get("align"))
	}
	return all
}

// redraft writes a passage again, with its words or lines changed and perhaps in another order or place.
func (w *world) redraft(p *sheet.Plan) *sheet.Plan {
	from, to := w.span(p.Sheet)
	quoted := strings.SplitAfter(p.Text(from, to), pick(w, " ", "\n"))
	if w.IntN(3) == 0 {
		w.Shuffle(len(quoted), func(i, j int) { quoted[i], quoted[j] = quoted[j], quoted[i] })
	}
	quoted[w.IntN(len(quoted))] = w.words()
	patches := []text.Patch{{At: from, Delete: to - from, Insert: strings.Join(quoted, "")}}
	if at := w.IntN(p.Len() + 1); w.IntN(4) == 0 && at >= to {
		patches = []text.Patch{{At: from, Delete: to - from, Insert: w.words()}, {At: at, Insert: patches[0].Insert}}
	}
	w.say(p, "rewrite", patches)
	rewrite.Apply(p, patches)
	w.judgeRewrite(p.Base(), p.Sheet, p.Edit(), patches)
	if w.IntN(3) > 0 {
		return p
	}
	guarded := p.Along(w.compareBadly(p.Base().Text(0, p.Base().Len()), p.Text(0, p.Len())))
	w.same("any patches give the planned sheet", sheettest.Describe(guarded.Sheet), sheettest.Describe(p.Sheet))
	return guarded
}

// compareBadly keeps any equal characters that are near and in order.
func (w *world) compareBadly(was, is string) (patches []text.Patch) {
	old, next, insert := []rune(was), 0, ""
	keep := func(at int) {
		if at > next || insert != "" {
			patches = append(patches, text.Patch{At: next, Delete: at - next, Insert: insert})
		}
		next, insert = at+1, ""
	}
	for _, r := range is {
		if k := slices.Index(old[next:min(next+6, len(old))], r); k >= 0 && w.IntN(20) > 0 {
			keep(next + k)
		} else {
			insert += string(r)
		}
	}
	keep(len(old))
	return patches
}

// age has the sites hear everything. One then forgets its old versions, and one restarts from its image.
func (w *world) age() {
	w.Sync()
	watermark := pick(w, w.held[w.site()]...)
	for site := range w.held {
		w.held[site] = slices.DeleteFunc(w.held[site], func(v mesh.Vector) bool { return !v.Includes(watermark) })
	}
	w.Purge(w.Rand, w.site(), watermark)
	w.Restart(w.site())
}

// A follower feeds a trail with all that one site applies.
type follower struct {
	*sheet.Trail
	own map[string]bool
}

func (f *follower) follow(d *text.Doc, before mesh.Vector, e *text.Edit, change text.Change) {
	var changes []sheet.Change
	for _, p := range change.Patches {
		changes = append(changes, sheet.Change{At: p.At, Deleted: p.Delete, Inserted: utf8.RuneCountInString(p.Insert), Words: d.Slice(before, p.At, p.At+p.Delete)})
	}
	if !f.own[e.ID] {
		f.Pass(changes)
		return
	}
	replaced, err := sheet.DecodeReplaced(e.Before)
	if err != nil {
		panic(err)
	}
	var since []sheet.Change
	for _, p := range d.Freeze().Diff(e.Base, before) {
		since = append(since, sheet.Change{At: p.At, Deleted: p.Delete, Inserted: utf8.RuneCountInString(p.Insert)})
	}
	f.Take(changes, replaced, since)
}
