package document

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/doclist"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/kv/kvtest"
	"quillmesh.dev/quillmesh/internal/mesh"
)

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) find(q doclist.Query) []doclist.Entry {
	search := doclist.NewSearch(q, r.t.Context().Err)
	r.must(search.Add(r.Searchable()))
	return search.Found()
}

// beginTidySave uses volumes of a few blocks, so that the rig's documents fill several.
func (r *rig) beginTidySave() *Saving {
	r.tuning.List = doclist.Sizes{Least: 64, Volume: 400}
	saving := r.BeginSave(false)
	saving.Tidy()
	return saving
}

func (r *rig) saveAndTidy() {
	var batch kv.Batch
	saving := r.BeginSave(true)
	saving.Tidy()
	r.must(saving.AddTo(&batch))
	r.must(r.tables.Disk.Commit(batch))
	saving.Finish()
}

// listRig does random work on a Set, and keeps what a list of it should show.
type listRig struct {
	*rig
	random *rand.Rand
	shown  map[string]doclist.Entry
	erased map[string]bool
}

var titleWords = strings.Fields("Lease DEED Müller SØN 契約書 v2 of Signed Escrow")

func (r *listRig) anyName() string {
	return fmt.Sprintf("%c-%d", "abc"[r.random.IntN(3)], r.random.IntN(500))
}

// secretOf is a word that only a document's titles have.
func secretOf(name string) string { return "secret(" + name + ")" }

func (r *listRig) work(edits int) {
	for range edits {
		name := r.anyName()
		if r.erased[name] {
			continue
		}
		if r.random.IntN(20) == 0 {
			r.apply(name+"~draft", "copy", text.Patch{Insert: "x"})
		}
		e, summary := r.edit(name, "edit", text.Patch{Insert: "x"}), r.shown[name]
		e.UnixMS = r.random.Int64N(1 + int64(r.applied[0]/8))
		if r.random.IntN(2) == 0 {
			summary.Title = fmt.Sprint(titleWords[r.random.IntN(len(titleWords))], " ", r.random.IntN(1e5), " ", secretOf(name))
			e.Patches, e.Pins = nil, []text.Pin{TitlePin(summary.Title)}
		}
		r.Apply(r.Get(name), e, nil, r)
		r.shown[name] = doclist.Entry{Name: name, Title: doclist.Fold(summary.Title), ChangedMS: max(summary.ChangedMS, e.UnixMS)}
	}
}

func (r *listRig) eraseOne() {
	name := r.anyName()
	r.applied[0]++
	r.Erase(name, r)
	r.erased[name] = true
	delete(r.shown, name)
}

// checkpoint lets something happen before and after its batch is committed.
func (r *listRig) checkpoint(meanwhile func()) {
	var batch kv.Batch
	erased := r.TakeErased()
	for _, name := range erased {
		r.AddErasure(&batch, name, true)
	}
	saving := r.beginTidySave()
	meanwhile()
	r.must(saving.AddTo(&batch))
	r.must(r.tables.Disk.Commit(batch))
	meanwhile()
	saving.Finish()
	for _, name := range erased {
		r.FinishErasure(name)
	}
}

// installOn moves the rig to a disk that has the given entries, by a whole snapshot.
func (r *listRig) installOn(disk kv.Disk, since mesh.Vector) {
	docs, _, err := r.tables.ChangedSince(Missed{Since: since})
	r.must(err)
	r.open(disk, r.node.limit)
	adoption, err := r.tables.Adopt(docs)
	r.must(err)
	var batch kv.Batch
	r.must(adoption.AddTo(&batch))
	r.must(disk.Commit(batch))
	r.restart()
}

func (r *listRig) refill() {
	donor := r.rig
	r.rig = donor.blankCopy()
	for !r.listing.ended {
		r.tuning.PageRecords = 1 << 20 // No texts are copied, and the pages must not wait for them.
		reply := donor.answer(r.NextPage())
		names, next, err := donor.tables.Page(reply.Request.From, 300, mesh.Vector{})
		r.must(err)
		reply.Next = next
		reply.Documents, err = donor.tables.Named(names)
		r.must(err)
		r.AddRecords(reply, r)
		r.checkpoint(func() {})
	}
}

func (r *listRig) checkAList() {
	r.t.Helper()
	allowed, denied := []string{"*"}, []string{r.anyName()[:3] + "*", r.anyName()}
	if r.random.IntN(3) == 0 {
		allowed = []string{r.anyName()[:1] + "*", r.anyName()[:3] + "*", r.anyName()}
	}
	q := doclist.Query{Names: doclist.SpansOf(allowed, denied), Order: doclist.Order(r.random.IntN(3)), Limit: 1 << r.random.IntN(11)}
	for range r.random.IntN(3) {
		sample := r.shown[r.anyName()]
		if words := strings.Fields(sample.Name + " " + sample.Title); len(words) > 0 {
			word := words[r.random.IntN(len(words))]
			q.Words = append(q.Words, word[r.random.IntN(len(word)):])
		}
	}
	if r.random.IntN(2) == 0 {
		q.After = r.shown[r.anyName()]
	}
	var want []doclist.Entry
	for _, s := range r.shown {
		lacks := func(word string) bool { return !strings.Contains(s.Name+" "+s.Title, word) }
		if q.Names.Has(s.Name) && !slices.ContainsFunc(q.Words, lacks) && (q.After.Name == "" || q.Order.Compare(s, q.After) > 0) {
			want = append(want, s)
		}
	}
	slices.SortFunc(want, q.Order.Compare)
	if got, want := r.find(q), want[:min(len(want), q.Limit)]; !slices.Equal(got, want) {
		r.t.Fatalf("%+v finds\n%v, and a scan\n%v", q, got, want)
	}
}

func (r *listRig) checkErasedTitlesAreGone() {
	r.must(r.tables.Disk.Scan(r.tables.List, r.tables.List.End(), func(key, row []byte) bool {
		for name := range r.erased {
			if bytes.Contains(row, []byte(secretOf(name))) {
				r.t.Fatalf("the row %q has a title of %s", key, name)
			}
		}
		return true
	}))
}

func TestAListFromTheIndexIsThatOfAScan(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := &listRig{newRig(t, 1<<30), rand.New(rand.NewPCG(seed, 0)), map[string]doclist.Entry{}, map[string]bool{}}
			staleDisk, staleAt := kvtest.NewDisk(), mesh.Vector{}
			for range 20 {
				r.work(1 << r.random.IntN(11))
				r.checkpoint(func() {
					r.checkAList()
					r.work(5)
					r.eraseOne()
					r.checkAList()
				})
				r.checkpoint(func() {})
				r.checkErasedTitlesAreGone()
				switch r.random.IntN(8) {
				case 0: // A crash loses what is not saved.
					shown := maps.Clone(r.shown)
					r.work(50)
					r.shown = shown
					r.restart()
				case 1: // An earlier format has no index.
					r.must(r.tables.Disk.Commit(kv.Batch{{Verb: kv.DeleteRange, Key: r.tables.List, Value: r.tables.List.End()}}))
					r.restart()
				case 2:
					r.refill()
				case 3:
					staleDisk, staleAt = r.tables.Disk.(*kvtest.Disk).Clone(), r.applied
				case 4:
					r.installOn(staleDisk.Clone(), staleAt)
				case 5:
					r.clock.Instant = r.clock.Instant.Add(2 * time.Minute)
					r.SetTime(r.clock)
					r.Evict()
				}
				r.checkAList()
				r.eraseOne()
			}
		})
	}
}

func TestAnOldDiskGetsItsIndexUnaskedThoughItRestartsAfterEachStep(t *testing.T) {
	const docs = 8000
	r := newRig(t, 1<<30)
	for i := range docs {
		r.Create(fmt.Sprint("matter-", i), r)
	}
	r.save()
	steps := 0
	for r.restart(); r.WantsTidying() && steps < 10; r.restart() {
		r.saveAndTidy()
		steps++
		if found := r.find(doclist.Query{Names: doclist.SpansOf([]string{"*"}, nil), Words: []string{"99"}, Limit: docs}); len(found) != 152 {
			t.Fatalf("after step %d the list has %d", steps, len(found))
		}
	}
	if steps != 2 {
		t.Errorf("it took %d steps", steps)
	}
}

func TestDocumentsThatStayInUseCostNoTidying(t *testing.T) {
	r := newRig(t, 1<<30)
	for round := range 6 {
		for i := range 2 * doclist.UsualSizes.Least {
			r.apply(fmt.Sprint("matter-", i), "edit", text.Patch{Insert: "x"})
		}
		if due := r.tidyingIsDue(); due != (round == 1) {
			t.Errorf("in round %d, tidying is due: %v", round, due)
		}
		r.saveAndTidy()
	}
}

func TestANodesShardsTidyOneAtATime(t *testing.T) {
	first, second := newRig(t, 1<<30), newRig(t, 1<<30)
	second.node = first.node
	for _, end := range []func(*Saving){(*Saving).Finish, func(*Saving) { first.Close() }} {
		first.tidying.Unfinished, second.tidying.Unfinished = true, true
		saving := first.beginTidySave()
		if second.WantsTidying() || second.beginTidySave().tidied != nil {
			t.Error("the second does not wait for the first")
		}
		if end(saving); !second.WantsTidying() {
			t.Error("the second does not get its turn")
		}
	}
}
