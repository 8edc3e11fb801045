package document

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// The law: what comes back from the shelf pushes no text out, and goes back.
func TestOldBasesInEveryDocumentAtOncePushNoTextOut(t *testing.T) {
	t.Parallel()
	const docs = 12
	r := newSteadyRig(t, docs, docs*steadyMemory, 2*time.Minute)
	r.rounds(4)
	bases := mapped(r.docs, func(doc string) mesh.Vector { return r.Get(doc).version })
	_, before := r.rounds(16)
	r.node.limit = r.node.Used() * 10 / 9
	for i, doc := range r.docs {
		e := r.edit(doc, "late:1", text.Patch{Insert: "late"})
		if e.Base = bases[i]; !r.Get(doc).text.IsCold(e.Base) {
			t.Fatalf("%s has the base in memory", doc)
		}
		r.Apply(r.Get(doc), e, e, r)
	}
	r.merged = nil
	for moment := 0; len(r.merged) < docs; moment++ {
		if r.pass(shortestStopover); moment > docs || r.InMemory() < docs || r.node.Used() > r.node.limit {
			t.Fatalf("after %d moments %d edits are merged, and %d texts take %d bytes of %d", moment, len(r.merged), r.InMemory(), r.node.Used(), r.node.limit)
		}
	}
	r.node.limit = docs * steadyMemory
	if loads, _ := r.rounds(8); loads > 0 || r.node.stopovers.Used() > 0 || r.node.Used() > before*21/20 {
		t.Errorf("then %d texts were loaded; they take %d bytes and stopovers %d, and took %d", loads, r.node.Used(), r.node.stopovers.Used(), before)
	}
}

func TestATextComesBackAsLightAsItLeft(t *testing.T) {
	t.Parallel()
	r := newSteadyRig(t, 3, 3*steadyMemory, 2*time.Minute)
	r.rounds(20)
	d := r.Get(r.docs[0])
	old := d.version
	r.rounds(20)
	weight, e := d.weight, r.edit(d.name, "late:1", text.Patch{Insert: "late"})
	r.unload(d)
	e.Base = old
	r.Apply(d, e, nil, r)
	if r.read(d.name); !d.text.IsCold(old) || d.weight > weight*11/10 {
		t.Errorf("it weighs %d after a load that replayed an edit on an old base, and weighed %d", d.weight, weight)
	}
}

// rivalRig is a steadyRig whose writers have seldom seen each other's last edits. Nobody settles their conflicts.
type rivalRig struct {
	*steadyRig
	plain    *text.Doc // keeps everything
	versions []mesh.Vector
}

func newRivalRig(t *testing.T, memory int, format wire.Format) *rivalRig {
	r := &rivalRig{steadyRig: newSteadyRig(t, 0, memory, 2*time.Minute), plain: text.New()}
	r.format.TurnOn(format)
	r.add(r.edit("lease", "first:1", text.Patch{Insert: string(r.words.AppendWords(nil, 10_000))}))
	return r
}

func (r *rivalRig) add(e *Edit) {
	r.plain.Apply(&e.Edit)
	r.Apply(r.Get("lease"), e, e, r)
	r.versions = append(r.versions, r.plain.Version())
}

// rounds returns how often the text had to be loaded.
func (r *rivalRig) rounds(n int) (loads int) {
	for range n {
		if !r.Get("lease").IsResident() {
			loads++
		}
		for range steadyEdits {
			words := string(r.words.AppendWords(nil, 1+r.random.IntN(50)))
			e := r.edit("lease", fmt.Sprint("w:", r.applied[0]), text.Patch{At: r.random.IntN(7000), Delete: len(words), Insert: words})
			e.Base, e.Author.Name = r.versions[len(r.versions)-1-r.random.IntN(min(len(r.versions), 30))], fmt.Sprint("writer-", r.random.IntN(100))
			r.add(e)
		}
		r.pass(steadyRound)
		r.settle()
	}
	return loads
}

// conflicts lists as a client's request does.
func (r *rivalRig) conflicts() []text.Conflict {
	for d := r.Get("lease"); ; r.settle() {
		if t, _ := r.Text(d, d.version); t != nil && r.UseDetails(d, t) {
			return slices.Collect(t.Freeze().Conflicts(d.version, 0))
		}
	}
}

func (r *rivalRig) checkConflicts() []text.Conflict {
	got, want := r.conflicts(), slices.Collect(r.plain.Freeze().Conflicts(r.plain.Version(), 0))
	if len(want) == 0 || !reflect.DeepEqual(got, want) {
		r.t.Fatalf("%d conflicts are listed, which differ from the %d of a text that keeps everything", len(got), len(want))
	}
	return got
}

func TestConflictsThatNobodySettlesTakeLittleMemoryAndAreAllListed(t *testing.T) {
	t.Parallel()
	r, old := newRivalRig(t, 20*steadyMemory, wire.NewestFormat), newRivalRig(t, 20*steadyMemory, wire.BaseFormat)
	for _, each := range []*rivalRig{r, old} {
		each.node.texts.Add(17 * steadyMemory) // as other documents would
		each.rounds(40)
	}
	light, heavy := r.Get("lease").text, old.Get("lease").text
	t.Logf("%d bytes, and %d with the details", light.Weight(), heavy.Weight())
	if heavy.LacksDetails() || !light.LacksDetails() || light.Weight() > heavy.Weight()*3/4 {
		t.Errorf("the text weighs %d, and %d before format 13", light.Weight(), heavy.Weight())
	}
	if counted := light.Freeze().CountConflicts(light.Version(), 1<<30); counted != len(r.checkConflicts()) {
		t.Errorf("%d conflicts were counted without their details", counted)
	}
}

// The law: a Set that shelves details, saves, evicts and restarts at any moments lists and settles as a text does that keeps them.
func TestShelvedDetailsGiveTheSameAnswers(t *testing.T) {
	t.Parallel()
	r, lacked := newRivalRig(t, 1<<30, wire.NewestFormat), 0
	tune := func() {
		r.keepFor(time.Millisecond)
		r.format.TurnOn(wire.NewestFormat)
	}
	tune()
	for random := rand.New(rand.NewPCG(1, 0)); len(r.versions) < 2500; {
		r.rounds(1 + random.IntN(2))
		if r.Get("lease").text.LacksDetails() {
			lacked++
		}
		if random.IntN(4) == 0 {
			r.restart()
			tune()
		}
		if random.IntN(2) == 0 {
			r.checkConflicts()
			continue
		}
		all := slices.Collect(r.plain.Freeze().Conflicts(r.plain.Version(), 0)) // as at another site
		c := all[random.IntN(len(all))]
		e := r.edit("lease", fmt.Sprint("w:", r.applied[0]), text.Patch{At: c.From, Delete: c.To - c.From, Insert: string(r.words.AppendWords(nil, c.To-c.From+1))})
		e.Settles = &text.Settlement{ID: c.ID, From: c.From, To: c.To}
		r.add(e)
	}
	if r.checkConflicts(); lacked < 3 {
		t.Errorf("the text lacked its details only %d times", lacked)
	}
}

// A decoding takes up to a second, and the loop has other documents to serve.
func TestASettlementFromAnotherSiteHasAJobDecodeTheDetails(t *testing.T) {
	t.Parallel()
	r := newRivalRig(t, 1<<30, wire.NewestFormat)
	r.keepFor(time.Millisecond)
	r.rounds(6)
	d, c := r.Get("lease"), slices.Collect(r.plain.Freeze().Conflicts(r.plain.Version(), 0))[0]
	e := r.edit("lease", "judge:1", text.Patch{At: c.From, Delete: c.To - c.From, Insert: "agreed"})
	e.Settles, r.tuning.InlineTime = &text.Settlement{ID: c.ID, From: c.From, To: c.To}, time.Hour
	r.add(e)
	if r.MergeInline(); !d.text.LacksDetails() {
		t.Error("the details were in memory, or were decoded on the loop")
	}
	r.settle()
	r.checkConflicts()
}
