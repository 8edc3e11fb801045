package sheet_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/sheet/sheettest"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx"
	"quillmesh.dev/quillmesh/internal/mesh"
)

var (
	histories = flag.Uint64("histories", 150, "random histories")
	first     = flag.Uint64("first", 0, "the seed of the first")
)

// survivor returns where a character is after some patches, or -1.
func survivor(char int, patches []text.Patch) int {
	at := char
	for _, p := range patches {
		if p.At <= char && char < p.At+p.Delete {
			return -1
		} else if p.At <= char {
			at += utf8.RuneCountInString(p.Insert) - p.Delete
		}
	}
	return at
}

// applied holds every merge against the laws of convergence, stability and conservation.
func (w *world) applied(site mesh.Site, version mesh.Vector, e *text.Edit, change text.Change) {
	d := w.Docs[site]
	before, after := sheet.Live(d, version), w.Sheet(site)
	described := sheettest.Describe(after)
	if known, found := w.versions[d.Version()]; found {
		w.same("convergence", described, known)
	}
	w.versions[d.Version()], w.held[site] = described, append(w.held[site], d.Version())

	var values text.Values
	if e.Values != nil {
		values = *e.Values
	}
	for char := range before.Len() {
		if at := survivor(char, change.Patches); at >= 0 && len(values.Paints) == 0 {
			w.check("stability", before.LookAt(char) == after.LookAt(at), char, described)
		}
	}
	for _, was := range before.AllObjects() {
		is := after.Place(was.ID)
		isNamed := slices.ContainsFunc(values.Writes, func(write text.Write) bool { return write.Key == "l/"+string(was.ID) })
		if at := survivor(was.Char(), change.Patches); !isNamed && (at >= 0 || !was.State.IsPlaced()) {
			w.check("stability", is.State == was.State && (!is.State.IsPlaced() || is.Char() == at), was, described)
		}
		w.check("conservation", is.State != sheet.Gone || isNamed && w.removals[e.ID], was, described)
	}
	if f := w.trails[site]; f != nil {
		f.follow(d, version, e, change)
	}
}

// log also checks that the edit gives its planner's sheet, if nothing has come between.
func (w *world) log(d sheettest.Draft, strength text.Strength) {
	planned, isNewest := sheettest.Describe(d.Sheet), d.Version == w.Docs[d.Site].Version()
	if w.Log(d, strength); isNewest {
		w.same("as planned", sheettest.Describe(w.Sheet(d.Site)), planned)
	}
	w.redo(d.Plan, planned)
}

// redo checks that a plan's parts give its sheet, all at once, and also group by group in any order.
func (w *world) redo(p *sheet.Plan, planned string) {
	again := sheet.NewPlan(p.Base(), p.Edit(), 1)
	again.Redo(p.Parts())
	w.same("redone", sheettest.Describe(again.Sheet), planned)

	groups, done, again := sheet.Group(p.Parts()), []sheet.Part(nil), sheet.NewPlan(p.Base(), p.Edit(), 1)
	for _, i := range rand.New(rand.NewPCG(uint64(len(w.story)), 1)).Perm(len(groups)) {
		moved := slices.Clone(groups[i])
		for k, part := range groups[i] {
			for _, earlier := range done {
				for _, patch := range earlier.Patches {
					if growth := utf8.RuneCountInString(patch.Insert) - patch.Delete; earlier.From < part.From {
						moved[k].From, moved[k].To = moved[k].From+growth, moved[k].To+growth
					}
				}
			}
		}
		again.Redo(moved)
		done = append(done, groups[i]...)
	}
	w.same("redone in groups", sheettest.Describe(again.Sheet), planned)
}

// judgeRewrite knows only the two sheets. An object that is not listed is on the same letter, and lines that the patches left alone are unchanged,
// but for the listing of a row.
func (w *world) judgeRewrite(before, after *sheet.Sheet, edit string, patches []text.Patch) {
	for _, was := range before.AllObjects() {
		is := after.Place(was.ID)
		isSameLetter := was.State == sheet.Firm && before.Text(was.Char(), was.Char()+1) == after.Text(is.Char(), is.Char()+1)
		w.check("no silent move", is.State != sheet.Gone && (is.State != sheet.Firm || isSameLetter), was, sheettest.Describe(after))
	}
	for line := range before.Paragraphs(0, before.Len()) {
		end := survivor(line.To, patches)
		if end < 0 || slices.ContainsFunc(patches, func(p text.Patch) bool { return p.At <= line.To && p.At+p.Delete > line.From }) {
			continue
		}
		if is := after.ParagraphAt(end); after.Text(is.From, is.To) == before.Text(line.From, line.To) && line.From < line.To {
			stays := is.Mark == line.Mark || isOnlyListed(before, after, line, is, vocab.InRow+edit, patches)
			w.check("other lines stay", stays, line.From, sheettest.Describe(after))
		}
	}
}

// isOnlyListed allows what an edit does to list a row that it has touched. The row's lines get a doubt, and an ID if they lack one.
// A later line that a race has left with the same ID gets a new one, so that it does not share the doubt.
func isOnlyListed(before, after *sheet.Sheet, was, is sheet.Paragraph, doubt string, patches []text.Patch) bool {
	hasDoubt := func(line sheet.Paragraph) bool { return line.Props().Get(vocab.DoubtKey) == doubt }
	isInTouchedRow := slices.ContainsFunc(patches, func(p text.Patch) bool {
		return slices.ContainsFunc(slices.Collect(before.Paragraphs(p.At, p.At+p.Delete)), func(touched sheet.Paragraph) bool {
			return slices.ContainsFunc(vocab.PathOf(touched.Props()), func(c grid.Container) bool {
				return c.Kind == grid.Row && slices.Contains(vocab.PathOf(was.Props()), c)
			})
		})
	})
	props := was.Props()
	if isInTouchedRow && hasDoubt(is) {
		props = props.With(vocab.DoubtKey, doubt)
		if is.Mark == was.WithProps(props) || was.ID() == "" && is.Props() == props {
			return true
		}
	}
	lines := slices.Collect(after.Paragraphs(0, after.Len()))
	isDouble := slices.ContainsFunc(lines, func(line sheet.Paragraph) bool { return line.From < is.From && line.Has(was.ID()) })
	return is.Props() == props && isDouble && slices.ContainsFunc(lines, hasDoubt)
}

// ownEdits logs some edits that a new trail of the site takes for its own. It calls between before each.
func (w *world) ownEdits(site mesh.Site, between func() (base mesh.Vector)) {
	w.trails[site] = &follower{sheet.NewTrail(), map[string]bool{}}
	for range 1 + w.IntN(3) {
		d := w.draft(site, between())
		w.trails[site].own[d.Edit()] = true
		w.log(d, text.Editing)
	}
}

// takeBack undoes the site's trail, and leaves it one by which that can be redone.
func (w *world) takeBack(site mesh.Site) {
	d := w.Begin(site, w.Docs[site].Version())
	w.say(d.Plan, "take back")
	d.TakeBack(w.trails[site].Trail)
	w.trails[site], w.removals[d.Edit()] = &follower{sheet.NewTrail(), map[string]bool{d.Edit(): true}}, true
	w.log(d, text.Undoing)
}

// roundTrip has nothing come between some edits, their undoing and their redoing.
func (w *world) roundTrip(site mesh.Site) {
	before := sheettest.Describe(w.Sheet(site))
	w.ownEdits(site, w.Docs[site].Version)
	after := sheettest.Describe(w.Sheet(site))
	w.takeBack(site)
	w.same("undo", sheettest.Describe(w.Sheet(site)), before)
	w.takeBack(site)
	w.same("redo", sheettest.Describe(w.Sheet(site)), after)
	w.trails[site] = nil
}

// revertAmidOthers has a colleague leave words, a look, a property and a place that nobody else uses.
// The colleague may have seen the edits that are taken back, and their author may not have seen the colleague's.
func (w *world) revertAmidOthers(site mesh.Site) {
	w.Sync()
	w.ownEdits(site, func() mesh.Vector {
		base := w.Docs[site].Version()
		if w.IntN(2) == 0 {
			w.log(w.draft(site, base), text.Editing)
		}
		return pick(w, base, w.Docs[site].Version())
	})
	colleague := (site + 1) % mesh.Sites
	if w.IntN(2) == 0 {
		w.Sync()
	}
	var note sheet.ID
	sign := '\u2500' + rune(len(w.story)) // one that no edit has written
	w.Edit(colleague, func(p *sheet.Plan) {
		from, to := w.span(p.Sheet)
		w.say(p, "colleague", from, to)
		p.Replace(to, to, sheet.Words(string(sign)+"\n", ""))
		p.SetProperty(to, "align", "theirs")
		p.Paint(from, to+1, "bold", string(sign))
		if all := p.AllObjects(); len(all) > 0 {
			note = pick(w, all...).ID
			p.SetPlace(note, sheet.Place{State: sheet.Firm, At: to + 1})
		}
	})
	if w.IntN(2) == 0 {
		w.Sync()
	}
	theirs, hasSeen := w.Sheet(colleague), w.Docs[site].Version() == w.Docs[colleague].Version()
	wanted, painted := w.theirWork(theirs, sign, note), w.Docs[colleague].Version()
	undone := w.Docs[site].Version()
	w.takeBack(site)
	w.trails[site] = nil
	if w.Sync(); hasSeen {
		w.check("undo spares others", w.theirWork(w.Sheet(site), sign, note) == wanted, wanted, sheettest.Describe(w.Sheet(site)))
	}
	// Whatever the colleague painted, and is left, has their paint, whether or not the undo knew of it.
	after := w.Sheet(site)
	w.check("undo spares others", strings.ContainsRune(after.Text(0, after.Len()), sign))
	if !painted.Includes(undone) {
		return
	}
	since, theirs := w.Docs[site].Freeze().Diff(painted, w.Docs[site].Version()), sheet.Live(w.Docs[site], painted)
	for char := range theirs.Len() {
		if at := survivor(char, since); at >= 0 && theirs.LookAt(char).Get("bold") == string(sign) {
			w.check("undo spares others", after.LookAt(at).Get("bold") == string(sign), char, sheettest.Describe(after))
		}
	}
}

// theirWork describes the colleague's sign, its line, and whether the note is firmly on it.
func (w *world) theirWork(s *sheet.Sheet, sign rune, note sheet.ID) string {
	at := slices.Index([]rune(s.Text(0, s.Len())), sign)
	if at < 0 {
		return "no sign\n"
	}
	work := s.LookAt(at).Get("bold") + " " + s.ParagraphAt(at).Props().Get("align")
	if place := s.Place(note); place.State == sheet.Firm && place.Char() == at {
		work += " with the note"
	}
	return work + "\n"
}

// wordFiles returns what builds the start of each real one. The laws read the whole sheet after every edit.
func wordFiles(t *testing.T) (files []func(*sheet.Plan)) {
	const longest = 1500
	paths, _ := filepath.Glob("../../formats/docx/testdata/*.docx")
	for _, path := range paths {
		file, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		imported, err := docx.Import(t.Context(), file, false, func(int) error { return nil })
		if err != nil {
			t.Fatal(err)
		}
		d := text.New()
		d.Apply(&text.Edit{Patches: []text.Patch{{Insert: imported.Text}}, Pins: imported.Pins, Values: imported.Values})
		frozen := d.Freeze()
		files = append(files, func(p *sheet.Plan) {
			s := sheet.At(frozen, frozen.Version())
			start := s.Slice(0, longest)
			vocab.Carry(p, s, start)
			vocab.Insert(p, 0, 0, start)
		})
	}
	return files
}

func play(seed uint64, build func(*sheet.Plan)) (w *world, failure broken) {
	defer func() {
		switch r := recover().(type) {
		case nil:
		case broken:
			failure = r
		default:
			panic(r)
		}
	}()
	w = newWorld(seed, build)
	for range 30 {
		for range w.IntN(6) {
			w.Deliver(w.site(), w.site())
		}
		switch site := w.site(); w.IntN(12) {
		case 0:
			w.roundTrip(site)
		case 1:
			w.revertAmidOthers(site)
		case 2:
			w.age()
		case 3:
			w.earlier = append(w.earlier, sheet.At(w.Docs[site].Freeze(), w.Docs[site].Version()))
		default:
			w.log(w.draft(site, pick(w, w.Docs[site].Version(), pick(w, w.held[site]...))), text.Editing)
		}
	}
	w.Sync()
	for _, held := range w.held {
		for _, v := range held {
			if known, found := w.versions[v]; found {
				w.same("convergence", sheettest.Describe(sheet.Live(w.Docs[w.site()], v)), known)
			}
		}
	}
	return w, failure
}

func TestLaws(t *testing.T) {
	var all errgroup.Group
	var mutex sync.Mutex
	all.SetLimit(runtime.GOMAXPROCS(0))
	checks, shortest := map[string]int{}, map[string][]string{}
	files := wordFiles(t)
	for seed := *first; seed < *first+*histories; seed++ {
		all.Go(func() error {
			const oneIn = 20 // of the histories is of a Word file
			build := sheettest.Build("Top\n*Fees*^ are due.^^\nPay _rent_^ now.\n\nA fee^\nEnd\n")
			if seed%oneIn == oneIn-1 {
				build = files[seed/oneIn%uint64(len(files))]
			}
			w, failure := play(seed, build)
			mutex.Lock()
			defer mutex.Unlock()
			for law, n := range w.checks {
				checks[law] += n
			}
			if known, found := shortest[failure.law]; failure.law != "" && (!found || len(w.story) < len(known)) {
				shortest[failure.law] = append(w.story, fmt.Sprintf("-first %d -histories 1: %s", seed, failure.detail))
			}
			return nil
		})
	}
	all.Wait()
	t.Log(checks)
	for _, law := range slices.Sorted(maps.Keys(shortest)) {
		story := shortest[law]
		t.Errorf("%q is broken. The shortest history ends:\n%s", law, strings.Join(story[max(0, len(story)-9):], "\n"))
	}
}
