package sheet_test

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/sheet/sheettest"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

func plain(at, deleted int, insert string) func(*sheet.Plan) {
	return func(p *sheet.Plan) { rewrite.Apply(p, []text.Patch{{At: at, Delete: deleted, Insert: insert}}) }
}

func align(at int, value string) func(*sheet.Plan) {
	return func(p *sheet.Plan) { p.SetProperty(at, "align", value) }
}

func place(id sheet.ID, state sheet.State, at int) func(*sheet.Plan) {
	return func(p *sheet.Plan) { p.SetPlace(id, sheet.Place{State: state, At: at}) }
}

func move(from, to, at int) func(*sheet.Plan) {
	return func(p *sheet.Plan) {
		slice := p.Slice(from, to)
		p.Replace(from, to, sheet.Slice{})
		p.Replace(at, at, slice)
	}
}

func expect(t *testing.T, s *sheettest.Sites, want string) {
	t.Helper()
	s.Sync()
	for site := range s.Docs {
		if got := sheettest.Marked(s.Sheet(mesh.Site(site))); got != want {
			t.Fatalf("site %d has\n%s\nwant\n%s", site, got, want)
		}
	}
}

func TestEditsThatMeet(t *testing.T) {
	const start = "Pay now.^\nRent is due.\n"
	for name, c := range map[string]struct {
		first, second func(*sheet.Plan)
		want          string
	}{
		"a format stays with the first part of a split": {plain(4, 0, "\n"), align(0, "right"), "Pay <A right>now.[1]<+>Rent is due.<B center>"},
		"a format follows a clause that moves":          {move(0, 9, 13), align(0, "right"), "Rent is due.<B center>Pay now.[1]<A right>"},
		"bold reaches what is typed within it": {func(p *sheet.Plan) { p.Paint(0, 7, "bold", "1") }, plain(4, 0, "it "),
			"*Pay it now*.[1]<A>Rent is due.<B center>"},
		"a note that is put on deleted words is listed":            {place("1", sheet.Firm, 13), plain(9, 13, ""), "Pay now.<A> loose:1"},
		"a place wins over a removal":                              {place("1", sheet.Gone, 0), place("1", sheet.Firm, 13), "Pay now.<A>Rent[1] is due.<B center>"},
		"a firm place wins over a guess":                           {plain(4, 4, "later"), move(0, 9, 13), "laterRent is due.<B center>Pay now.[1]<A>"},
		"words typed into a deleted clause leave the next its own": {plain(0, 9, ""), plain(4, 0, "it "), "it Rent is due.<B center> loose:1"},
	} {
		t.Run(name, func(t *testing.T) {
			s := sheettest.Start(sheettest.Build(start))
			s.Edit(0, c.first)
			s.Edit(1, c.second)
			expect(t, s, c.want)
		})
	}
}

func TestAPlainParagraphKeepsWhatTwoPeopleSetAtOnce(t *testing.T) {
	s := sheettest.Start(func(p *sheet.Plan) { p.Append(sheet.Words("Pay.\n", "")) })
	s.Edit(0, align(0, "right"))
	s.Edit(1, func(p *sheet.Plan) { p.SetProperty(0, "level", "2") })
	s.Sync()
	if props := s.Sheet(2).ParagraphAt(0).Props(); props.Get("align") != "right" || props.Get("level") != "2" {
		t.Fatal(sheettest.Describe(s.Sheet(2)))
	}
}

// undoable makes an edit at site 0, and returns what takes it back there.
func undoable(s *sheettest.Sites, change func(*sheet.Plan)) (undo func()) {
	d := s.Begin(0, s.Docs[0].Version())
	f := &follower{sheet.NewTrail(), map[string]bool{d.Edit(): true}}
	s.Applied = func(site mesh.Site, before mesh.Vector, e *text.Edit, change text.Change) {
		if site == 0 {
			f.follow(s.Docs[0], before, e, change)
		}
	}
	change(d.Plan)
	s.Log(d, text.Editing)
	return func() {
		d := s.Begin(0, s.Docs[0].Version())
		d.TakeBack(f.Trail)
		s.Applied = nil
		s.Log(d, text.Undoing)
	}
}

func TestUndoAfterAColleague(t *testing.T) {
	const start = "Pay now.^\nRent is due.\n"
	for name, c := range map[string]struct {
		own, theirs func(*sheet.Plan)
		want        string
		evenUnseen  bool // the undo need not have seen their edit
	}{
		"an Enter, whose first part they format": {plain(4, 0, "\n"), align(0, "right"), "Pay now.[1]<A right>Rent is due.<B center>", true},
		"a format, which they set again":         {align(0, "left"), align(0, "right"), "Pay now.[1]<A right>Rent is due.<B center>", true},
		"a deletion, whose note they place":      {plain(0, 9, ""), place("1", sheet.Firm, 4), "Pay now.<A>Rent[1] is due.<B center>", false},
		"a rewrite, ahead of which they type":    {plain(9, 4, "Tax"), plain(9, 0, "The "), "Pay now.[1]<A>The Rent is due.<B center>", false},
		"a rewrite, over whose start they type":  {plain(17, 3, "owed"), plain(14, 4, "was "), "Pay now.[1]<A>Rent was due.<B center>", false},
		"a move, in whose old place they type":   {move(0, 9, 13), plain(0, 0, "The "), "Pay now.[1]<A>The Rent is due.<B center>", false},
	} {
		for _, hasSeen := range []bool{true, !c.evenUnseen} {
			t.Run(name, func(t *testing.T) {
				s := sheettest.Start(sheettest.Build(start))
				undo := undoable(s, c.own)
				s.Sync()
				if s.Edit(1, c.theirs); hasSeen {
					s.Sync()
				}
				undo()
				expect(t, s, c.want)
			})
		}
	}
}

func TestUndoOfAnEnterKeepsTheIDAfterAnotherEnter(t *testing.T) {
	s := sheettest.Start(sheettest.Build("Pay it now.\n"))
	undo := undoable(s, plain(4, 0, "\n"))
	s.Edit(0, plain(8, 0, "\n"))
	undo()
	expect(t, s, "Pay it <A>now.<+>")
}

func TestConcurrentPaintsByOneAuthorAreTakenBackWhicheverWon(t *testing.T) {
	for reader := range mesh.Site(2) { // Each of the two applies them in another order.
		s := sheettest.Start(sheettest.Build("Pay now.\n"))
		f := &follower{sheet.NewTrail(), map[string]bool{}}
		s.Applied = func(site mesh.Site, before mesh.Vector, e *text.Edit, change text.Change) {
			if site == reader {
				f.follow(s.Docs[site], before, e, change)
			}
		}
		for site, colour := range []string{"FF0000", "0000FF"} {
			d := s.Begin(mesh.Site(site), s.Docs[site].Version())
			f.own[d.Edit()] = true
			d.Paint(0, 3, "color", colour)
			s.Log(d, text.Editing)
		}
		s.Sync()
		d := s.Begin(reader, s.Docs[reader].Version())
		if d.TakeBack(f.Trail); d.LookAt(0) != "" {
			t.Errorf("site %d leaves the look %q", reader, d.LookAt(0))
		}
	}
}

// Doing a move later gives what making it then would.
func TestASuggestedMoveTakesAlongWhatItsWordsHaveBeenGivenSince(t *testing.T) {
	for name, since := range map[string]func(*sheet.Plan){
		"bold":          func(p *sheet.Plan) { p.Paint(4, 7, "bold", "1") },
		"a note":        func(p *sheet.Plan) { p.SetContent("2", p.Content("1")); place("2", sheet.Firm, 3)(p) },
		"a moved note":  place("1", sheet.Firm, 3),
		"an alignment":  align(0, "right"),
		"bold all over": func(p *sheet.Plan) { p.Paint(0, p.Len(), "bold", "1") },
	} {
		s := sheettest.Start(sheettest.Build("Pay now.^\nRent is due.\n"))
		suggested := sheet.NewPlan(s.Sheet(0), "suggested", 101)
		move(0, 9, 13)(suggested)
		parts := suggested.Parts()
		s.Edit(0, since)
		accepted, direct := sheet.NewPlan(s.Sheet(0), "accepted", 102), sheet.NewPlan(s.Sheet(0), "direct", 103)
		accepted.Redo(parts)
		move(0, 9, 13)(direct)
		if got, want := sheettest.Marked(accepted.Sheet), sheettest.Marked(direct.Sheet); got != want {
			t.Errorf("after %s it gives %s, not %s", name, got, want)
		}
	}
}

func TestASuggestedMoveTellsLinesThatReadAlikeApart(t *testing.T) {
	const first, second = "A\nNone.\n", "B\nNone.\n"
	s := sheettest.Start(func(p *sheet.Plan) { p.Append(sheet.Words(first+second+"End\n", "")) })
	suggested := sheet.NewPlan(s.Sheet(0), "suggested", 101)
	suggested.Append(sheet.Words(second+first, ""))
	suggested.Replace(0, len(first+second), sheet.Slice{})
	parts := suggested.Parts()
	s.Edit(0, func(p *sheet.Plan) { p.Paint(2, 6, "bold", "1") })
	accepted := sheet.NewPlan(s.Sheet(0), "accepted", 102)
	if accepted.Redo(parts); accepted.LookAt(len("End\n"+second+"A\n")).Get("bold") == "" {
		t.Error(sheettest.Marked(accepted.Sheet))
	}
}
