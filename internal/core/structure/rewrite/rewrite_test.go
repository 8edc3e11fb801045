package rewrite_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/sheet/sheettest"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// rewritten replaces quotations, which are given in order, each followed by its new words.
func rewritten(t *testing.T, build func(*sheet.Plan), quotes ...string) *sheet.Sheet {
	s := sheettest.Start(build)
	whole := s.Sheet(0).Text(0, 1<<20)
	var patches []text.Patch
	for i, from := 0, 0; i < len(quotes); i += 2 {
		at := strings.Index(whole[from:], quotes[i])
		if at < 0 {
			t.Fatalf("%q is not in %q", quotes[i], whole[from:])
		}
		patches = append(patches, text.Patch{At: utf8.RuneCountInString(whole[:from+at]), Delete: utf8.RuneCountInString(quotes[i]), Insert: quotes[i+1]})
		from += at + len(quotes[i])
	}
	s.Edit(0, func(p *sheet.Plan) { rewrite.Apply(p, patches) })
	return s.Sheet(0)
}

func TestRewrites(t *testing.T) {
	const fees, rent = "The *Buyer*^ pays the fees in _Section 2_.", "Rent is due monthly.^"
	const start = fees + "\n" + rent + "\n"
	const plainFees, plainRent = "The Buyer pays the fees in Section 2.", "Rent is due monthly."
	const keptFees, keptRent = "The *Buyer[1]* pays the fees in _Section 2_.<A>", "Rent is due monthly.[2]<B center>"
	for name, c := range map[string]struct {
		quotes []string
		want   string
	}{
		"written again as it was": {[]string{plainFees + "\n", plainFees + "\n"}, keptFees + keptRent},
		"reworded around its note and its link": {[]string{plainFees, "A Buyer shall pay all fees under Section 2 at once."},
			"A *Buyer[1]* shall pay all fees under _Section 2_ at once.<A>" + keptRent},
		"the noted word is replaced": {[]string{plainFees, "The Purchaser pays the fees in Section 2."},
			"The *Purchaser[1?]* pays the fees in _Section 2_.<A>" + keptRent},
		"a link's number is replaced": {[]string{plainFees, "The Buyer pays the fees in Section 3."},
			"The *Buyer[1]* pays the fees in _Section 3_.<A>" + keptRent},
		"words behind a link are outside it": {[]string{".", " hereof."}, "The *Buyer[1]* pays the fees in _Section 2_ hereof.<A>" + keptRent},
		"a sentence is added behind the note": {[]string{plainRent, "Rent is payable monthly. It is never late."},
			keptFees + "Rent is payable monthly.[2] It is never late.<B center>"},
		"the noted words are written twice": {[]string{plainFees, plainFees + " The Buyer pays no tax."},
			"The *Buyer[1?]* pays the fees in _Section 2_. The Buyer pays no tax.<A>" + keptRent},
		"the noted end of a line is repeated": {[]string{plainRent, plainRent + " Tax is due monthly."},
			keptFees + "Rent is due monthly.[2?] Tax is due monthly.<B center>"},
		"only the noted word moves":  {[]string{plainFees, "The pays the fees Buyer in Section 2."}, "The pays the fees *Buyer[1]* in _Section 2_.<A>" + keptRent},
		"split after its first word": {[]string{plainRent, "Rent\nis payable monthly."}, keptFees + "Rent<B center>is payable monthly.[2]<+ center>"},
		"split":                      {[]string{plainFees, "The Buyer pays\nthe fees in Section 2."}, "The *Buyer[1]* pays<A>the fees in _Section 2_.<+>" + keptRent},
		"joined":                     {[]string{"\n", " "}, "The *Buyer[1]* pays the fees in _Section 2_. " + keptRent},
		"swapped":                    {[]string{plainFees + "\n" + plainRent, plainRent + "\n" + plainFees}, keptRent + keptFees},
		"moved by two patches":       {[]string{plainFees + "\n", "", "monthly.\n", "monthly.\n" + plainFees + "\n"}, keptRent + keptFees},
		"a clause is added before": {[]string{plainRent, "Notices are in writing.\n" + plainRent},
			keptFees + "Notices are in writing.<+ center>" + keptRent},
		"a clause that begins alike is added before": {[]string{plainRent, "Rent is fixed.\n" + plainRent},
			keptFees + "Rent is fixed.<+ center>" + keptRent},
		"one that begins alike is added before it, and it is reworded": {[]string{plainRent, "Rent is fixed.\nRent is now due monthly."},
			keptFees + "Rent is fixed.<B? center>Rent is now due monthly.[2]<+ center>"},
		"split around another clause": {[]string{plainFees + "\n" + plainRent + "\n", "The Buyer\n" + plainRent + "\npays the fees in Section 2.\n"},
			"The *Buyer[1]*<+>" + keptRent + "pays the fees in _Section 2_.<A?>"},
		"its first word gives way to a line": {[]string{plainRent, "Hire\nis due monthly."}, keptFees + "Hire<+ center>is due monthly.[2]<B? center>"},
		"two words change places":            {[]string{plainFees, "The pays Buyer the fees in Section 2."}, "The pays *Buyer[1]* the fees in _Section 2_.<A>" + keptRent},
		"the noted words are deleted":        {[]string{" monthly.", ""}, keptFees + "Rent is due<B center> loose:2"},
		"only the noted sign is deleted":     {[]string{"monthly.", "monthly"}, keptFees + "Rent is due monthly[2?]<B center>"},
		"deleted":                            {[]string{plainFees + "\n", ""}, keptRent + " loose:1"},
		"one is reworded and the next dropped, without the last end": {[]string{plainFees + "\n" + plainRent, "The Buyer pays all the fees in Section 2"},
			"The *Buyer[1]* pays all the fees in _Section 2_<A> loose:2"},
		"replaced beyond recognition, beside another": {[]string{plainFees + "\n" + plainRent, "Notices go by post\n" + plainRent},
			"Notices go by post[1?]<A?>" + keptRent},
	} {
		t.Run(name, func(t *testing.T) {
			if got := sheettest.Marked(rewritten(t, sheettest.Build(start), c.quotes...)); got != c.want {
				t.Errorf("got\n%s\nwant\n%s", got, c.want)
			}
		})
	}
}

// In each the note could as well belong on another word like its own.
func TestANoteWithARivalIsListed(t *testing.T) {
	for name, c := range map[string]struct{ old, new string }{
		"a neighbour went elsewhere":           {"Pay the rent^ when due", "Pay half the rent now, or Pay the rent when due"},
		"another alignment is as long":         {"Pay all of the rent^ when due", "Pay all of the rent when the rent falls"},
		"a word that has a twin fits better":   {"Sums of^ rent paid and Sums of tax due", "Sums of tax due of rent paid and Sums"},
		"another line has its other neighbour": {"Pay all of the rent^ when due\nTax is owed by us both", "Pay all of the rent now\nTax is owed by us both on rent when due"},
	} {
		t.Run(name, func(t *testing.T) {
			s := rewritten(t, sheettest.Build(c.old+"\n"), strings.ReplaceAll(c.old, "^", ""), c.new)
			if s.Place("1").State != sheet.Unsure {
				t.Error(sheettest.Marked(s))
			}
		})
	}
}

// table has a clause, two rows of two cells, and another clause.
func table(p *sheet.Plan) {
	sheettest.Build("Prices follow.\nTea\n10^\nRum\n20\nThat is all.\n")(p)
	for i, at := range []int{15, 19, 22, 26} {
		path := []grid.Container{{Kind: grid.Table, ID: 1}, {Kind: grid.Row, ID: uint64(i / 2)}, {Kind: grid.Cell, ID: uint64(i + 1)}}
		p.SetProperty(at, vocab.PathKey, vocab.EncodePath(path))
	}
}

func TestCellsStayInTheirOrder(t *testing.T) {
	for name, c := range map[string]struct {
		quotes []string
		want   string
	}{
		"values are swapped":         {[]string{"10\nRum\n20", "20\nRum\n10"}, "0 1 2 3 4 0"},
		"rows are swapped":           {[]string{"Tea\n10\nRum\n20\n", "Rum\n20\nTea\n10\n"}, "0 1 2 3 4 0"},
		"all is written again":       {[]string{"Prices follow.\nTea\n10\nRum\n20\nThat is all.\n", "New.\nPrices follow.\nRum\n20\nTea\n9\nThat is all.\n"}, "0 0 1 2 3 4 0"},
		"a row is left out":          {[]string{"Tea\n10\nRum\n20\n", "Rum\n20\n"}, "0 3 4 0"},
		"a clause moves into a cell": {[]string{"Prices follow.\n", "", "Rum", "Prices follow.\nRum"}, "1 2 3 3 4 0"},
	} {
		t.Run(name, func(t *testing.T) {
			s := rewritten(t, table, c.quotes...)
			var cells []string
			for line := range s.Paragraphs(0, s.Len()-1) {
				path := append([]grid.Container{{}}, vocab.PathOf(line.Props())...)
				cells = append(cells, fmt.Sprint(path[len(path)-1].ID))
			}
			if got := strings.Join(cells, " "); got != c.want {
				t.Errorf("the lines lie in the cells %s, want %s", got, c.want)
			}
		})
	}
}

// withRange has some words in a range with a content, and in grey.
func withRange(words string, content sheet.Props) func(*sheet.Plan) {
	return func(p *sheet.Plan) {
		look := text.Look("").With(vocab.RangeKey("r"), vocab.Tag{Words: vocab.Fingerprint(words)}.Encode()).With("color", "808080")
		p.SetContent("r", content)
		p.Append(sheet.Words("Write to .\n", ""))
		vocab.Insert(p, 9, 9, sheet.Words(words, look))
	}
}

func TestNewWordsDoNotLinkToTheOldAddress(t *testing.T) {
	link := sheet.Props("").With(vocab.KindKey, vocab.Link).With(vocab.TargetKey, "mailto:ann@old.example").With(vocab.TextKey, "ann@old.example")
	field := link.With(vocab.KindKey, vocab.Field).With(vocab.TargetKey, ` HYPERLINK "mailto:ann@old.example" `)
	for _, content := range []sheet.Props{link, field} {
		for _, quotes := range [][]string{{"@old", " of old"}, {"to ann@old.example.", "to ann or bob."}} {
			s := rewritten(t, withRange("ann@old.example", content), quotes...)
			if ranges := vocab.Ranges(s, 0, s.Len()); len(ranges) > 0 || s.Place("r").By != "test:2" {
				t.Errorf("after %q:\n%s", quotes, sheettest.Describe(s))
			}
		}
	}
	if s := rewritten(t, withRange("ann@old.example", link), "old", "new"); read.Open(s).Fields(0, s.Len())[0].Target != "mailto:ann@new.example" {
		t.Errorf("a link did not follow its words to another address:\n%s", sheettest.Describe(s))
	}
	if s := rewritten(t, withRange("our counsel", link.With(vocab.TextKey, "our counsel")), "counsel", "lawyer"); len(vocab.Ranges(s, 0, s.Len())) != 1 {
		t.Errorf("a link that does not spell its address went:\n%s", sheettest.Describe(s))
	}
}

func TestAFilledPlaceholderHasTheControlsOwnLook(t *testing.T) {
	own := text.Look("").With("bold", "true")
	control := sheet.Props("").With(vocab.KindKey, vocab.Control).With(vocab.PlaceholderKey, "true").With(vocab.OwnLookKey, string(own))
	s := rewritten(t, withRange("[Name]", control), "[Name]", "Acme")
	if ranges := vocab.Ranges(s, 0, s.Len()); len(ranges) != 1 || vocab.Formatting(s.LookAt(9)) != own || s.LookAt(8) != "" {
		t.Error(sheettest.Describe(s))
	}
}

func TestALargeRewriteKeepsItsNotesInLittleMemory(t *testing.T) {
	var clauses strings.Builder
	for i := range 30_000 {
		fmt.Fprintf(&clauses, "Clause %d says that the buyer shall pay for all of the goods.\n", i)
	}
	old := "The *Buyer*^ pays.\n" + clauses.String() + "Rent is due.^\n"
	base := sheet.NewPlan(sheet.Empty(), "import", 0)
	sheettest.Build("The *Buyer*^ pays.\nRent is due.^\n")(base)
	base.Replace(16, 16, sheet.Words(clauses.String(), ""))
	p := sheet.NewPlan(base.Sheet, "redraft", 1)
	reworded := strings.NewReplacer("*", "", "^", "", "pays", "always pays").Replace(old)

	if allocated := allocatedBy(func() { rewrite.Apply(p, []text.Patch{{Delete: p.Len(), Insert: reworded}}) }); allocated > 300<<20 {
		t.Errorf("it allocated %d MB", allocated>>20)
	}
	first, last := p.Place("1"), p.Place("2")
	if first.State != sheet.Firm || first.At != 9 || p.LookAt(4).Get("bold") == "" || last.State != sheet.Firm || last.At != p.Len()-1 {
		t.Errorf("the notes are at %+v and %+v", first, last)
	}
}

func TestAVastRewriteKeepsItsParagraphsAndNotes(t *testing.T) {
	const added = 200_000
	s := rewritten(t, sheettest.Build("The *Buyer*^ pays.\nRent is due.^\n"),
		"The Buyer pays.\nRent is due.", "The Buyer pays.\nRent is late.\n"+strings.Repeat("Pay.\n", added)+"End.")
	lines := slices.Collect(s.Paragraphs(0, s.Len()-1))
	if !lines[0].Has("A") || !lines[1].Has("B") || s.LookAt(4).Get("bold") == "" || s.Place("1").At != 9 || s.Place("2").State != sheet.Loose {
		t.Errorf("it begins with %v, and the notes are at %+v and %+v", lines[:2], s.Place("1"), s.Place("2"))
	}
	for _, line := range lines[2:] {
		if line.Props().Get("align") != "center" || line.ID() != "" {
			t.Fatalf("the line at %d is %q", line.From, line.Mark)
		}
	}
	if err := s.Slice(0, 1000).Check(); err != nil || len(lines) != added+3 {
		t.Errorf("there are %d lines, and a slice of them: %v", len(lines), err)
	}
}

func TestManySmallPatchesInLongLinesTakeLittleMemory(t *testing.T) {
	const lines, length = 1500, 2001
	base := sheet.NewPlan(sheet.Empty(), "import", 0)
	base.Append(sheet.Words(strings.Repeat(strings.Repeat("a ", length/2)+"\n", lines), ""))
	var patches []text.Patch
	for i := range lines {
		patches = append(patches, text.Patch{At: i*length + length/2, Insert: "\n"})
	}
	if allocated := allocatedBy(func() { rewrite.Apply(sheet.NewPlan(base.Sheet, "split", 1), patches) }); allocated > 300<<20 {
		t.Errorf("it allocated %d MB", allocated>>20)
	}
}

func allocatedBy(work func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// Whatever replaces a link's words, and however much is quoted around them, the link is within one line or is listed.
func TestALinkGoesToOnlyOneOfTheLinesThatReplaceIt(t *testing.T) {
	const before, words, behind = "Write to ", "counsel", ".\n"
	link := sheet.Props("").With(vocab.KindKey, vocab.Link).With(vocab.TargetKey, "#counsel")
	for seed := range uint64(500) {
		r, written := rand.New(rand.NewPCG(seed, 0)), ""
		for range 1 + r.IntN(5) {
			written += []string{"Ann", " ", "\n", "Tax is due"}[r.IntN(4)]
		}
		left, right := before[r.IntN(len(before)+1):], behind[:r.IntN(len(behind)+1)]
		s := rewritten(t, withRange(words, link), left+words+right, left+written+right)
		ranges := vocab.Ranges(s, 0, s.Len())
		if len(ranges) == 0 && len(read.Open(s).ToCheck()) == 0 || len(ranges) > 0 && strings.Contains(s.Text(ranges[0].From, ranges[len(ranges)-1].To), "\n") {
			t.Fatalf("after %q:\n%s", left+written+right, sheettest.Describe(s))
		}
	}
}
