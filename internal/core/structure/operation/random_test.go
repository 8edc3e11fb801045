package operation_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/sheet/sheettest"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab/vocabtest"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

var histories = flag.Uint64("histories", 60, "how many random ones to try")

const sample = clauses + "= Title ~secret~ «n:^[net]» %\nleft\nright <y.org|%>\nup {DATE|to\nday}\n{XE \"a\"|}down\nSee note {NOTEREF n|2}.\n"

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

func randomRange(r *rand.Rand, s *sheet.Sheet) (from, to int) {
	from = r.IntN(s.Len() + 1)
	to = min(s.Len(), from+pick(r, 0, 1, 3, 10, 30))
	if r.IntN(3) == 0 {
		return s.ParagraphAt(from).From, min(s.ParagraphAt(to).To+1, s.Len())
	}
	return from, to
}

func (d *document) randomRequest(r *rand.Rand, site mesh.Site) operation.Request {
	s := d.Sheet(site)
	from, to := randomRange(r, s)
	at, end := randomRange(r, s)
	one := func(o op) operation.Request { return operation.Request{Operations: []op{o}} }
	slice := new(operation.SliceOf(s, pick(r, name, name, name, "other"), at, end))
	switch r.IntN(14) {
	case 0, 1:
		return operation.Request{Patches: []patch{{At: from, Delete: to - from, Insert: pick(r, "", "x", "\n", "é😀\nnew words"), Cut: r.IntN(2) == 0}}}
	case 2:
		return operation.Request{Undo: r.IntN(4) == 0, Patches: []patch{{At: from, Delete: to - from, Slice: slice}}}
	case 3:
		move := []patch{{At: at, Delete: end - at}, {At: from, Copy: d.copy(site, at, end)}}
		slices.SortFunc(move, func(a, b patch) int { return cmp.Or(a.At-b.At, a.Delete-b.Delete) })
		return operation.Request{Patches: move}
	case 4:
		return one(op{Op: "format", From: from, To: to, Set: pick(r, property.Look{"bold": true}, property.Look{"bold": nil, "size": 9.5}), Clear: r.IntN(4) == 0})
	case 5:
		return one(op{Op: "paragraph", From: from, To: to, Set: pick(r, property.Look{"list": "legal"}, property.Look{"style": "Heading2"}), Clear: r.IntN(4) == 0})
	case 6:
		return operation.Request{Patches: []patch{{At: from, Insert: "\na\nb\nc\nd\n"}}, Operations: []op{{Op: "make_table", From: from + 1, To: from + 9, Columns: 2}}}
	case 7:
		return one(pick(r, op{Op: "hide", From: from, To: to}, op{Op: "update_references"}, op{Op: "set_paragraph", From: from, Paragraph: slice.Last}))
	case 8, 9:
		ids := []string{""}
		for _, it := range read.Open(s).ToCheck() {
			ids = append(ids, it.ID)
		}
		for _, o := range s.Objects(0, s.Len()) {
			ids = append(ids, string(o.ID))
		}
		return one(op{Op: pick(r, "place", "confirm", "confirm", "unhide", "unhide", "remove_object"), ID: pick(r, ids...), At: at, From: from, To: to})
	}
	for line := range s.Paragraphs(0, s.Len()) {
		if line.Props().Get(vocab.PathKey) != "" && (line.From <= from || s.ParagraphAt(at).Props().Get(vocab.PathKey) == "") {
			at = line.From
		}
	}
	return one(op{Op: pick(r, "insert_row", "insert_row", "insert_column", "insert_column", "delete_row", "delete_column", "merge_cells", "delete_table"), At: at, After: r.IntN(2) == 0})
}

// checkTables holds that the cells of each row lie side by side, within the table's columns.
func checkTables(s *sheet.Sheet) error {
	d := read.Open(s)
	for _, line := range d.Paragraphs() {
		if path := vocab.PathOf(line.Props()); !grid.IsValid(path) {
			return fmt.Errorf("the paragraph at %d lies in %v", line.From, path)
		}
	}
	var check func(b *grid.Block) error
	check = func(b *grid.Block) (err error) {
		for _, row := range b.Parts() {
			column := 0
			for _, cell := range row.Parts() {
				if b.Kind == grid.Table && (cell.Column != column || cell.Span < 1) {
					return fmt.Errorf("the cell of paragraph %d has the columns %d+%d, after %d", cell.First, cell.Column, cell.Span, column)
				}
				column += cell.Span
			}
			if b.Kind == grid.Table && (column != len(b.Widths) || column == 0) {
				return fmt.Errorf("the row of paragraph %d has %d columns of %d", row.First, column, len(b.Widths))
			}
			err = cmp.Or(err, check(row))
		}
		return err
	}
	return check(d.TreeAround(0, len(d.Paragraphs())-1))
}

func doubles(s *sheet.Sheet) (n int) {
	seen := map[sheet.ID]bool{}
	for line := range s.Paragraphs(0, s.Len()) {
		for id := range line.IDs() {
			if seen[id] {
				n++
			}
			seen[id] = true
		}
	}
	return n
}

func looseNotes(s *sheet.Sheet) (n int) {
	for _, o := range s.AllObjects() {
		if o.State == sheet.Loose && vocab.IsShown(vocab.KindOf(s, o.ID)) {
			n++
		}
	}
	return n
}

// storm calls a function now and then, when the sites agree.
func storm(t *testing.T, agreed func(d *document, r *rand.Rand)) {
	applied := map[string]int{}
	for seed := range *histories {
		r, d := rand.New(rand.NewPCG(seed, 0)), open(t, sample)
		d.do(d.on("left\nright \nup to\nday\n", op{Op: "make_table", Columns: 2}))
		d.Sync()
		site := func() mesh.Site { return mesh.Site(r.IntN(mesh.Sites)) }
		for step := range 60 {
			at := site()
			request, hadDoubles, wereLoose := d.randomRequest(r, at), doubles(d.Sheet(at)), looseNotes(d.Sheet(at))
			err := d.request(at, request)
			if err != nil && !problem.Has(err, problem.OutOfRange) && !problem.Has(err, problem.BadRequest) {
				t.Fatalf("seed %d, step %d: %v", seed, step, err)
			}
			if doubles(d.Sheet(at)) > hadDoubles || looseNotes(d.Sheet(at)) > wereLoose {
				t.Fatalf("seed %d, step %d: %+v has left an ID on two lines, or an object loose:\n%s", seed, step, request, sheettest.Describe(d.Sheet(at)))
			}
			for _, o := range request.Operations {
				if err == nil {
					applied[o.Op]++
				}
			}
			to := site()
			if d.Deliver(to, site()); checkTables(d.Sheet(to)) != nil {
				t.Fatalf("seed %d, step %d: %v", seed, step, checkTables(d.Sheet(to)))
			}
			if step%15 == 14 {
				d.Sync()
				agreed(d, r)
			}
			if t.Failed() {
				t.Fatalf("seed %d, step %d", seed, step)
			}
		}
	}
	if len(applied) != 16 {
		t.Errorf("only these were applied: %v", applied)
	}
}

func TestEveryMergeIsTheSameValidDocument(t *testing.T) {
	storm(t, func(d *document, _ *rand.Rand) {
		for site := range mesh.Site(mesh.Sites) {
			if got, want := vocabtest.Show(d.Sheet(site)), vocabtest.Show(d.Sheet(0)); got != want || checkTables(d.Sheet(site)) != nil {
				t.Errorf("%v: site %d has\n%s\nand not\n%s", checkTables(d.Sheet(site)), site, got, want)
			}
		}
	})
}

// describe says of a range whether it is listed, and not whether it is held. A concurrent edit can leave words in one
// that a person has released, and an undo then holds it again.
func describe(s *sheet.Sheet) []string {
	isHeld := regexp.MustCompile(`^\[\w+ loose .*type="(link|field)"`).MatchString
	return slices.DeleteFunc(strings.Split(sheettest.Describe(s)+vocabtest.Show(s), "\n"), isHeld)
}

func difference(got, want []string) string {
	for len(got) > 0 && len(want) > 0 && got[0] == want[0] {
		got, want = got[1:], want[1:]
	}
	return fmt.Sprintf("%s\nand not\n%s", strings.Join(got[:min(len(got), 2)], "\n"), strings.Join(want[:min(len(want), 2)], "\n"))
}

// The editor's undo states the slice, the paragraph in which it ended, and the places of the objects that the deletion spared.
func TestAnUndoGivesBackTheWholeSheet(t *testing.T) {
	storm(t, func(d *document, r *rand.Rand) {
		if doubles(d.Sheet(0)) > 0 {
			return // An undo would part them.
		}
		from, to := randomRange(r, d.Sheet(0))
		was, slice := describe(d.Sheet(0)), operation.SliceOf(d.Sheet(0), name, from, to)
		words := pick(r, "", "x", "\n", "a\nb")
		d.patch(patch{At: from, Delete: to - from, Insert: words, Cut: r.IntN(2) == 0})
		left := operation.ParagraphOf(d.Sheet(0).ParagraphAt(from + len(words)).Mark)
		d.must(operation.Request{
			Undo: true, Patches: []patch{{At: from, Delete: len(words), Slice: &slice}},
			Operations: []op{{Op: "set_paragraph", From: to, Paragraph: slice.Last, Was: left.Props}},
		})
		if got := describe(d.Sheet(0)); !slices.Equal(got, was) {
			t.Errorf("after [%d, %d) became %q, the undo gave\n%s", from, to, words, difference(got, was))
		}
	})
}
