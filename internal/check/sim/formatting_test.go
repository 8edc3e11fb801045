package sim

import (
	"cmp"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// formatting has a document of its own. In each line one site makes a word bold, while another rewrites or moves that.
type formatting struct {
	*World
	doc  string
	used int      // lines
	bold []string // the words for which that was acknowledged
}

func boldWord(line int) string { return fmt.Sprintf("fee%03d", line) }

func newFormatting(w *World, lines int) *formatting {
	f := &formatting{World: w}
	for i := 0; f.doc == "" || mesh.ShardOf(f.doc) != mesh.ShardOf(w.setup.Docs[0]); i++ {
		f.doc = fmt.Sprint("formatted", i)
	}
	var words strings.Builder
	for line := range lines {
		fmt.Fprintf(&words, "The %s is due.\n", boldWord(line))
	}
	created := f.ask(0, &replica.Create{Doc: f.doc})
	seeded := f.ask(0, &replica.Edit{Doc: f.doc, ID: "seed", Base: created.Version, Patches: []text.Patch{{Insert: words.String()}}})
	if seeded.Err != nil {
		w.failf("the document cannot be made: %v", seeded.Err)
	}
	w.run(time.Second)
	return f
}

func (f *formatting) ask(site mesh.Site, request replica.Request) replica.Answer {
	return f.call(f.sites[site].process, f.doc, &pendingRequest{request: request, apart: true})
}

func (f *formatting) send(p *process, request replica.Request, then func(replica.Answer)) {
	f.submit(p, f.doc, &pendingRequest{request: request, apart: true, then: func(a replica.Answer) {
		if a.Err == nil {
			f.after(0, func() { then(a) })
		}
	}})
}

// race sends the two edits of the next line, on one base. The rewrite follows after a lag.
func (f *formatting) race(formatter, rewriter *process, lag time.Duration, moves bool) {
	word := boldWord(f.used)
	f.used++
	f.send(formatter, &replica.Read{Doc: f.doc}, func(a replica.Answer) {
		v := a.Reading.Open()
		words := v.Sheet().Text(0, v.Sheet().Len())
		at := strings.Index(words, word)
		if at < 0 {
			return // It has yet to get the document.
		}
		var body text.Edit
		p := v.Plan("ann-"+word, uint64(at)+1)
		p.Paint(at, at+len(word), "bold", "true")
		v.Emit(p, text.Editing, &body)
		format := &replica.Edit{Doc: f.doc, ID: p.Edit(), Base: a.Version, Values: body.Values, Before: body.Before, IsPlanned: true}
		f.send(formatter, format, func(replica.Answer) { f.bold = append(f.bold, word) })

		line := v.Sheet().ParagraphAt(at)
		patches := []text.Patch{{At: line.From, Delete: line.To - line.From, Insert: "The " + word + " is paid."}}
		if moves {
			patches = []text.Patch{{At: line.From, Delete: line.To + 1 - line.From}, {At: len(words), Insert: patches[0].Insert + "\n"}}
		}
		f.after(lag, func() {
			f.send(rewriter, &replica.Edit{Doc: f.doc, ID: "bot-" + word, Base: a.Version, Patches: patches}, func(replica.Answer) {})
		})
	})
}

// audit holds each site's first answer to the law, and gives the number of words that are listed.
func (f *formatting) audit(sites mesh.SiteSet) (listed int) {
	lists := map[string][]read.Item{}
	for site := range sites.All() {
		a := f.ask(site, &replica.Read{Doc: f.doc, Fresh: true, Checked: true})
		if a.Err != nil {
			f.failf("%s cannot give the list: %v", siteName(site), a.Err)
			return 0
		}
		s := a.Reading.Open().Sheet()
		words, items := s.Text(0, s.Len()), read.Open(s).ToCheck()
		if earlier, found := lists[a.Version]; found && !reflect.DeepEqual(earlier, items) {
			f.failf("dishonest: one version has two lists: %v and %v", earlier, items)
		}
		lists[a.Version], listed = items, len(items)
		for _, word := range f.bold {
			isListed := slices.ContainsFunc(items, func(it read.Item) bool { return strings.Contains(it.Text, word) })
			if isBold := s.LookAt(strings.Index(words, word)).Get("bold") != ""; isBold == isListed {
				f.failf("at %s, whether %s is bold and whether it is listed are both %v", siteName(site), word, isBold)
			}
		}
	}
	return listed
}

func TestFormattingThatRacedIsKeptOrListedUnderFaults(t *testing.T) {
	t.Parallel()
	const lines = 100
	var listed atomic.Int64
	ran := eachSeed(t, *seeds/20, func(seed uint64, trace io.Writer) error {
		setup := drawSetup([]uint64{0, 0, slowTextSeeds, payloadSeeds}[seed%4] + seed)
		setup.AllShards = false
		w := NewWorld(seed, setup, trace)
		var f *formatting
		begin := func() {
			w.found()
			f = newFormatting(w, lines)
			for range lines {
				w.after(w.upTo(11*time.Second), func() { f.race(w.anyProcess(), w.anyProcess(), w.spread(300*time.Millisecond), w.chance(0.3)) })
			}
		}
		rest := func() { w.run(10 * time.Second) }
		return w.play(seed, begin, func() { w.chaos(12*time.Second, false) }, w.heal, rest, func() { listed.Add(int64(f.audit(mesh.Everyone))) })
	})
	if t.Logf("%d seeds listed %d words", ran, listed.Load()); listed.Load() < int64(ran) {
		t.Error("too few edits raced")
	}
}

// Each fault strikes when every site has applied both edits and none has checked them, and their base has expired.
func TestARaceIsListedWhateverComesBetween(t *testing.T) {
	const a, b, c mesh.Site = 0, 1, 2
	for name, test := range map[string]struct {
		fault string
		left  mesh.SiteSet
	}{
		"nothing":                       {fault: "wait 1ms"},
		"a crash of all":                {fault: "crash A B C\n start A B C\n wait 5s"},
		"the formatting's site is lost": {fault: "crash A\n wait 5s", left: mesh.SiteSetOf(b, c)},
		"a long cut":                    {fault: "isolate A\n wait 10s\n type BC abcdefghi\n wait 1m\n heal\n wait 5s"},
		"every site gets a snapshot": {fault: `crash A
			start A disk=empty
			wait 5s
			crash B
			start B disk=empty
			wait 5s
			crash C
			start C disk=empty
			wait 5s`},
		"every site hands off": {fault: `learn A B C
			wait 5s
			promote newA
			wait 2s
			promote newB
			wait 2s
			promote newC
			wait 2s`},
	} {
		t.Run(name, func(t *testing.T) {
			s, play := script(t)
			play("begin forgetful images window=300ms window-edits=1")
			f := newFormatting(s.World, 2)
			s.holdsCompute = true
			f.race(s.sites[a].process, s.sites[c].process, 0, false)
			s.run(time.Second)
			for i := range 8 {
				base := f.ask(b, &replica.Read{Doc: f.doc}).Version
				f.ask(b, &replica.Edit{Doc: f.doc, ID: fmt.Sprint("bob:", i), Base: base, Patches: []text.Patch{{Insert: "x"}}})
				s.run(time.Second)
			}
			play(test.fault)
			s.holdsCompute = false
			if listed := f.audit(cmp.Or(test.left, mesh.Everyone)); listed != 1 || s.failure != nil {
				t.Errorf("%d are listed: %v", listed, s.failure)
			}
		})
	}
}
