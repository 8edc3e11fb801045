package service

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/dedup"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/job/jobtest"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/state"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/kv/kvtest"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

// rig is a Service on a log that commits whatever it is given, in the next cycle.
type rig struct {
	*Service
	t        *testing.T
	jobs     jobtest.Queue
	clock    mesh.Instant
	lag      time.Duration // of FreshAt
	serving  bool
	writable bool // usually not, so that the account does not steer
	cutOff   bool
	replaced bool        // it follows a view that it has not installed
	changing bool        // its view may yet change
	voted    mesh.Vector // by another site
	logged   mesh.Vector // by each other site, as it tells a probe
	appended []*entry.Entry
	answers  map[any]Answer
}

func (r *rig) Serving() bool                         { return r.serving }
func (r *rig) Writable() bool                        { return r.writable }
func (r *rig) Unwritable() (*problem.Error, bool)    { return nil, false }
func (r *rig) MaySpeculate() bool                    { return false }
func (r *rig) SpeculationCovers(pool.Op) bool        { return false }
func (r *rig) Append(e *entry.Entry)                 { r.appended = append(r.appended, e) }
func (r *rig) AppendDecision(e *entry.Entry)         { r.Append(e) }
func (r *rig) MuchNearer(_, _ mesh.Site) bool        { return false }
func (r *rig) MayAcknowledgeDecisions() bool         { return !r.replaced }
func (r *rig) Crowded() bool                         { return false }
func (r *rig) HasSyncedItsOwn(mesh.Site) bool        { return true }
func (r *rig) HasRecentNews() bool                   { return true }
func (r *rig) SureAfter(mesh.Instant) bool           { return true }
func (r *rig) FreshAt() mesh.Instant                 { return r.clock.Add(-r.lag) }
func (r *rig) MayAcknowledge(mesh.Site, uint64) bool { return true }
func (r *rig) Follows(_, _ document.Timeline) bool   { return false }
func (r *rig) MayChangeView() bool                   { return r.changing }

func (r *rig) AcknowledgedBefore(entries mesh.Vector, _ *mesh.Vector) (mesh.Vector, bool) {
	return entries.Join(r.voted), true
}

func (r *rig) EndOfOwnLog(site mesh.Site) (uint64, mesh.Instant, bool) {
	return r.logged[site], r.clock, true
}

func (r *rig) Slow() mesh.SiteSet { return 0 }

func (r *rig) Heard() mesh.SiteSet {
	if r.cutOff {
		return 0
	}
	return mesh.SiteSetOf(1, 2)
}

func (r *rig) AwaitsOwn(such func(*entry.Entry) bool) bool {
	return slices.ContainsFunc(r.appended, such)
}

func (r *rig) Awaits(such func(*entry.Entry) bool) bool { return r.AwaitsOwn(such) }

func newRig(t *testing.T, memory int) *rig {
	r := &rig{t: t, serving: true, answers: map[any]Answer{}}
	disk, resources := kvtest.NewDisk(), document.NewResources(memory, func() time.Duration { return 0 })
	r.Service = New(Config{Log: r, Format: new(wire.Switch), Board: pool.NewBoard(0, 1000), Resources: resources, Start: r.jobs.Start, Patience: 3 * time.Second, ErasureWait: time.Second, PayloadBytes: 1 << 30, MaxWaiting: 100})
	r.open(disk, resources)
	return r
}

func (r *rig) open(disk kv.Disk, resources *document.Resources) {
	machine, err := state.Open(state.Config{
		Account: pool.NewAccount(0, 0, 1000),
		Docs: document.Config{
			Tables: document.Tables{Disk: disk, Records: kv.Table("d"), Gaps: kv.Table("g"), Segments: kv.Table("h"), Data: kv.Table("k"), Index: kv.Table("I"), Listing: kv.Table("n"), Changes: kv.Table("C"), Tombstones: kv.Table("x"), Erasing: kv.Table("y")},
			Tuning: document.Tuning{MinReplay: time.Hour, MaxBacklog: 100, WindowEdits: 500, ChunkBytes: chunk.Size}, // No time is allowed inline, so every merge is a job.
			Node:   resources, Start: r.jobs.Add, Listener: r.Listener(),
		},
		Archive: dedup.Config{Tables: dedup.Tables{Disk: disk, Archived: kv.Table("a")}},
	})
	if err != nil {
		r.t.Fatal(err)
	}
	r.SetState(machine)
}

// adopt starts again from a snapshot's records, which come without their texts.
func (r *rig) adopt(docs ...*pb.NamedDocument) {
	var batch kv.Batch
	tables := r.state.Docs.Tables()
	adoption, err := tables.Adopt(docs)
	if err == nil {
		adoption.AddTo(&batch)
		err = tables.Disk.Commit(batch)
	}
	if err != nil {
		r.t.Fatal(err)
	}
	r.open(tables.Disk, r.config.Resources)
}

func (r *rig) apply(site mesh.Site, e *entry.Entry) {
	if e.HasID() {
		r.state.ReserveID(e, site, r.state.Applied()[site]+1)
	}
	if err := r.state.Apply(site, e); err != nil {
		r.t.Fatal(err)
	}
	r.Applied(e)
}

// applyRemote inserts at the start of the newest text, as another site's entry.
func (r *rig) applyRemote(insert string) {
	v := r.state.Docs.Get("lease").Version()
	edit := text.Edit{Site: 1, Base: v, Seen: v, Key: v.Sum() + 1, Patches: []text.Patch{{Insert: insert}}}
	edit.ID = fmt.Sprint("remote:", v.Sum())
	r.apply(1, &entry.Entry{Kind: entry.Edit, Doc: "lease", Edit: document.Edit{Edit: edit}})
}

// cycle runs the jobs that the last cycle started, if it is told to.
func (r *rig) cycle(runJobs bool) {
	r.clock = r.clock.Add(10 * time.Millisecond)
	r.BeginCycle(pool.Inputs{Now: r.clock}, time.Time{}, time.Time{})
	r.state.Docs.SetTime(document.Time{Instant: r.clock, FreshAt: r.clock})
	if runJobs {
		r.jobs.Run(r.t)
	}
	for _, e := range r.appended {
		r.apply(0, e)
	}
	r.appended = nil
	r.state.Docs.MergeInline()
	r.Serve(true)
	r.state.Docs.StartJobs()
	for _, a := range r.Output().Answers {
		r.answers[a.Tag] = a
	}
}

func (r *rig) ask(request Request) Answer {
	tag := new(int)
	r.Submit(request, tag)
	for {
		if a, answered := r.answers[tag]; answered {
			return a
		}
		r.cycle(true)
	}
}

func (r *rig) insert(id, words string) Answer {
	return r.ask(&Edit{Doc: "lease", ID: id, Base: r.ask(&Create{Doc: "lease"}).Version, Patches: []text.Patch{{Insert: words}}})
}

func textOf(a Answer) string {
	return a.Reading.Text.Text(a.Reading.At, 0, a.Reading.Text.Len(a.Reading.At))
}

func codeOf(a Answer) string {
	if a.Err == nil {
		return "ok"
	}
	return string(a.Err.Code)
}

func TestARetryIsADuplicateAndAnotherContentIsRefused(t *testing.T) {
	r := newRig(t, 1<<30)
	edit := Edit{Doc: "lease", ID: "w:1", Base: r.ask(&Create{Doc: "lease"}).Version, Patches: []text.Patch{{Insert: "30 days"}}}
	other := edit
	other.Patches = []text.Patch{{Insert: "90 days"}}
	first, retry, reuse := r.ask(&edit), r.ask(&edit), r.ask(&other)
	if first.Duplicate || !retry.Duplicate || codeOf(reuse) != "id_reused" || textOf(r.ask(&Read{Doc: "lease"})) != "30 days" {
		t.Errorf("the answers are %+v, %+v and %+v", first, retry, reuse)
	}
}

func TestAReadOfADocumentThatLagsSaysSoAndAFreshOneWaits(t *testing.T) {
	r := newRig(t, 1<<30)
	r.insert("w:1", "a")
	appliedAt := r.clock
	r.applyRemote("b")
	r.Submit(&Read{Doc: "lease", Fresh: true}, "fresh")
	plain := r.ask(&Read{Doc: "lease"})
	if _, answered := r.answers["fresh"]; textOf(plain) != "a" || plain.FreshAt > appliedAt || answered {
		t.Errorf("it reads %q as of %v, and the fresh read is answered: %v", textOf(plain), plain.FreshAt, answered)
	}
	r.cycle(true)
	if got := textOf(r.answers["fresh"]); got != "ba" {
		t.Errorf("the fresh read gives %q", got)
	}
}

// Another node of its site may have acknowledged those edits, and would then see them vanish. A check under faults found this.
func TestAReplicaThatBeginsToServeShowsAllThatItHasApplied(t *testing.T) {
	r := newRig(t, 1<<30)
	r.insert("w:1", "a")
	r.serving = false
	r.cycle(true)
	r.applyRemote("b")
	r.serving = true
	if got := textOf(r.ask(&Read{Doc: "lease"})); got != "ba" {
		t.Errorf("it reads %q", got)
	}
}

func TestPastesStopShortOfTheWeightAtWhichTypingDoes(t *testing.T) {
	r := newRig(t, 2<<20)
	refused := "ok"
	for i := 0; refused == "ok" && i < 100; i++ {
		refused = codeOf(r.insert(fmt.Sprint("paste:", i), strings.Repeat("x", 50_000)))
	}
	if typed := codeOf(r.insert("typist:1", "a")); refused != "too_large" || typed != "ok" {
		t.Errorf("the last paste got %s, and a keystroke then got %s", refused, typed)
	}
}

// A long deletion weighs what it quotes, and is what somebody does next when a paste has been refused.
func TestADocumentThatIsFullOfPastesTakesALongDeletion(t *testing.T) {
	r := newRig(t, 16<<20)
	for i := 0; i < 100 && codeOf(r.insert(fmt.Sprint("paste:", i), strings.Repeat("x", 100_000))) == "ok"; i++ {
	}
	deletion := Edit{Doc: "lease", Base: r.ask(&Create{Doc: "lease"}).Version, Patches: []text.Patch{{Delete: 100_000}}}
	taken, refused := -1, "ok"
	for ; refused == "ok" && taken < 100; taken++ {
		again := deletion
		again.ID = fmt.Sprint("cut:", taken+1)
		refused = codeOf(r.ask(&again))
	}
	if typed := codeOf(r.insert("typist:1", "a")); taken == 0 || refused != "too_large" || typed != "ok" {
		t.Errorf("%d deletions were taken, the next got %s, and a keystroke then got %s", taken, refused, typed)
	}
}

// Only further edits make those versions expire, so a refusal would last for a week.
func TestTheVersionsThatADocumentMustKeepDoNotFillIt(t *testing.T) {
	r := newRig(t, 512<<10)
	r.insert("first:1", "x")
	for i := 0; i < 200 && r.state.Docs.Get("lease").Weight() < 250<<10; i++ {
		r.insert(fmt.Sprint("draft:", i), strings.Repeat("x", 2000))
	}
	for i := range 350 {
		if got := codeOf(r.insert(fmt.Sprint("typist:", i), "twenty more letters ")); got != "ok" {
			t.Fatalf("edit %d got %s", i, got)
		}
	}
}

// At Peak they weigh half as much again as the share of the least budget.
func TestVersionsThatOutweighTheShareDoNotFillADocument(t *testing.T) {
	const share = 100 << 10
	r := newRig(t, share)
	for i := 0; i == 0 || r.state.Docs.Get("lease").Weight() < share*3/2; i++ {
		if got := codeOf(r.insert(fmt.Sprint("typist:", i), strings.Repeat("x", 60))); got != "ok" {
			t.Fatalf("edit %d got %s, at a weight of %d", i, got, r.state.Docs.Get("lease").Weight())
		}
	}
}

func TestARequestThatComesBeforeTheReplicaServesHurriesItsText(t *testing.T) {
	for _, request := range []Request{&Read{Doc: "lease"}, &Edit{Doc: "lease"}} {
		r := newRig(t, 1<<30)
		r.adopt(&pb.NamedDocument{Name: "lease", Document: &pb.Document{Version: []uint64{1}}})
		r.serving = false
		r.ask(request)
		if _, wanted := r.state.Docs.TakeGaps(); !slices.Equal(wanted, []string{"lease"}) {
			t.Errorf("after %T, the texts that are wanted are %v", request, wanted)
		}
	}
}

// A returning replica serves only after its view changes, which take about as long as the load.
func TestATextThatIsAskedForIsLoadedBeforeTheReplicaServes(t *testing.T) {
	r := newRig(t, 1<<30)
	r.insert("w:1", "30 days")
	docs, batch := r.state.Docs, kv.Batch{}
	if err := docs.BeginSave(true).AddTo(&batch); err != nil {
		t.Fatal(err)
	}
	docs.Tables().Disk.Commit(batch)
	snapshot, _, err := docs.Tables().ChangedSince(document.Missed{})
	if err != nil {
		t.Fatal(err)
	}

	back := newRig(t, 1<<30)
	back.adopt(snapshot...)
	back.serving = false
	back.ask(&Read{Doc: "lease"})
	_, manifest := back.state.Docs.GapOf("lease")
	back.copyChunks(docs.Tables(), "lease", manifest)
	back.state.Docs.TextArrived("lease", manifest)
	back.cycle(true)
	back.cycle(true)
	if d := back.state.Docs.Get("lease"); back.state.Docs.InMemory() != 1 {
		t.Errorf("the text, of version %v, is not loaded", d.Version())
	}
}

func (r *rig) copyChunks(from document.Tables, doc string, manifest document.Manifest) {
	var batch kv.Batch
	to := r.state.Docs.Tables()
	for _, ref := range manifest.Chunks() {
		id := chunk.ID{Doc: doc, Ref: ref}
		data, err := from.Chunks().Get(id)
		if err != nil {
			r.t.Fatal(err)
		}
		to.Chunks().Put(&batch, id, data)
	}
	to.Disk.Commit(batch)
}

// A stream has a status every second, but none can be sent until its version is here.
func TestAWatchWaitsOnlyASecondForAVersionThatTheSiteLacks(t *testing.T) {
	ahead, r := newRig(t, 1<<30), newRig(t, 1<<30)
	r.insert("w:1", "a")
	ahead.insert("w:1", "a")
	version, asked := ahead.insert("w:2", "b").Version, r.clock
	got := codeOf(r.ask(&Read{Doc: "lease", After: version, Bare: true, ForWatch: true}))
	if waited := r.clock.Sub(asked); got != "behind" || waited > 1100*time.Millisecond {
		t.Errorf("it got %s after %v", got, waited)
	}
}

// To ask again would not bring the text sooner.
func TestAWatchWaitsLongerForATextThatIsLoading(t *testing.T) {
	r := newRig(t, 1<<30)
	r.adopt(&pb.NamedDocument{Name: "lease", Document: &pb.Document{Version: []uint64{1}}})
	asked := r.clock
	r.ask(&Read{Doc: "lease", Bare: true, ForWatch: true})
	if waited := r.clock.Sub(asked); waited < r.config.Patience {
		t.Errorf("it was answered after %v", waited)
	}
}

// Promise 6: a site that is cut off "still serves reads, marked stale". But it is ready before it has copied the texts of its snapshot.
func TestBugASiteThatIsCutOffDuringARefillServesNoRead(t *testing.T) {
	known.Bug(t, "known-32", "a plain read got behind")
	r := newRig(t, 1<<30)
	r.adopt(&pb.NamedDocument{Name: "lease", Document: &pb.Document{Version: []uint64{1}}})
	r.cutOff = true
	if got := codeOf(r.ask(&Read{Doc: "lease"})); got != "ok" {
		t.Errorf("a plain read got %s", got)
	}
}

// The weight of a flood goes when its versions expire, so the client must be told to try again, and not to give up.
func TestAFloodThatFillsADocumentIsShedAndNotRefusedForGood(t *testing.T) {
	r := newRig(t, 1<<20)
	refused, edits := "ok", 0
	for ; refused == "ok" && edits < 100_000; edits++ {
		refused = codeOf(r.insert(fmt.Sprint("flood:", edits+1), "twenty more letters "))
	}
	if refused != "overloaded" {
		t.Errorf("edit %d got %s", edits, refused)
	}
}

func TestOnlyTheOverdrawnClientIsRefused(t *testing.T) {
	r := newRig(t, 1<<30)
	r.config.Resources.Charge("mallory", time.Minute, r.clock)
	if mallory, alice := codeOf(r.insert("mallory:1", "m")), codeOf(r.insert("alice:1", "a")); mallory != "overloaded" || alice != "ok" {
		t.Errorf("mallory got %s, and alice %s", mallory, alice)
	}
}

func TestErasingEndsADocumentsRequestsForADecision(t *testing.T) {
	r := newRig(t, 1<<30)
	r.insert("w:1", "Rent")
	r.state.Decider.Ask("lease", r.state.Docs.Get("lease").Version())
	if a := r.erase("lease"); a.Err != nil || r.state.Decider.Waiting() {
		t.Errorf("the decider would wait for ever: %v", a.Err)
	}
}

// Its client would be told 404, and then be charged.
func TestARecalledEditIsNotRefusedWhileTheNextViewMayKeepItsEntry(t *testing.T) {
	r := newRig(t, 1<<30)
	r.insert("w:1", "a")
	r.Submit(&Edit{Doc: "lease", ID: "w:2", Base: r.ask(&Create{Doc: "lease"}).Version, Patches: []text.Patch{{Insert: "b"}}}, "edit")
	r.cycle(true)
	sent := r.appended[0]
	r.appended = nil
	r.Recall(sent)
	r.apply(1, &entry.Entry{Kind: entry.Erase, Doc: "lease"})
	r.cycle(true)
	if a, answered := r.answers["edit"]; answered {
		t.Fatalf("it got %s while another site may hold its entry", codeOf(a))
	}
	r.apply(0, sent)
	r.cycle(true)
	if a, answered := r.answers["edit"]; !answered || a.Err != nil {
		t.Errorf("its entry was kept, and it got %s (answered: %v)", codeOf(a), answered)
	}
}

func TestAReplacedProcessGivesNoVerdict(t *testing.T) {
	r := newRig(t, 1<<30)
	r.insert(review.VerdictID(review.Accepted, "bot:1"), "45 days")
	question := Verdict{Doc: "lease", ID: "bot:1"}
	if a := r.ask(&question); len(a.Verdicts) != 1 {
		t.Errorf("the answer is %+v", a)
	}
	r.replaced = true
	if a := r.ask(&question); codeOf(a) != "behind" {
		t.Errorf("once replaced, it answers %+v", a)
	}
}

// A view change without this site may keep both contents, and a 409 says that this one was not applied.
func TestAnotherContentIsNotRefusedWhileTheViewMayChange(t *testing.T) {
	r := newRig(t, 1<<30)
	base := r.insert("w:1", "a").Version
	r.changing = true
	r.Submit(&Edit{Doc: "lease", ID: "w:1", Base: base, Patches: []text.Patch{{Insert: "b"}}}, "rival")
	r.cycle(true)
	if a, answered := r.answers["rival"]; answered {
		t.Fatalf("it got %s while the next view may keep it", codeOf(a))
	}
	r.changing = false
	r.cycle(true)
	if got := codeOf(r.answers["rival"]); got != "id_reused" {
		t.Errorf("once the view stands, it gets %s", got)
	}
}

func TestNothingIsLoggedForARequestWhoseRightEndsWhileItWaits(t *testing.T) {
	r := newRig(t, 1<<30)
	base, lapsed := r.insert("w:1", "a").Version, false
	r.lag = 2 * time.Second
	edit := &Edit{Doc: "lease", ID: "mallory:1", Base: base, Patches: []text.Patch{{Delete: 1}}}
	r.Submit(&Guarded{Request: edit, Lapsed: func() bool { return lapsed }}, "edit")
	r.cycle(true)
	r.lag, lapsed = 0, true
	r.cycle(true)
	if len(r.appended) > 0 || r.answers["edit"].Err != ErrLapsed {
		t.Errorf("%d entries were logged, and the answer is %+v", len(r.appended), r.answers["edit"])
	}
}

type fixedLease struct{ holds, mayBeRenewed bool }

func (l *fixedLease) Holds() (holds, mayBeRenewed bool) { return l.holds, l.mayBeRenewed }

func TestARequestThatOutwaitsItsLeaseIsLoggedOnlyIfThatIsRenewed(t *testing.T) {
	for _, isRenewed := range []bool{false, true} {
		r, lease := newRig(t, 1<<30), &fixedLease{true, true}
		edit := &Edit{Doc: "lease", ID: "w:2", Base: r.insert("w:1", "a").Version, Patches: []text.Patch{{Delete: 1}}}
		r.lag = 2 * time.Second
		r.Submit(&Guarded{Request: edit, Lease: lease}, "edit")
		r.cycle(true)
		r.lag, lease.holds = 0, false
		if r.cycle(true); len(r.appended) > 0 || r.answers["edit"].Err != nil {
			t.Fatalf("before its renewal, %d entries were logged, and the answer is %+v", len(r.appended), r.answers["edit"])
		}
		*lease = fixedLease{holds: isRenewed}
		if r.cycle(true); len(r.appended) > 0 != isRenewed || r.answers["edit"].Err == nil != isRenewed {
			t.Errorf("renewed: %v, but %d entries were logged, and the answer is %+v", isRenewed, len(r.appended), r.answers["edit"])
		}
	}
}

func TestStaleSiteLogsNoEditOrHoldForADocumentThatMayBeErased(t *testing.T) {
	r := newRig(t, 1<<30)
	base := r.insert("w:1", "a").Version
	r.lag = 2 * time.Second
	r.Submit(&Edit{Doc: "lease", ID: "w:2", Base: base, Patches: []text.Patch{{Insert: "b"}}}, "edit")
	r.Submit(&PoolRequest{Doc: "lease", Request: pool.Request{Kind: pool.Reserve, Hold: "h", Tokens: 1}}, "hold")
	r.Submit(&Create{Doc: "lease"}, "creation")
	if r.cycle(true); len(r.appended) > 0 {
		t.Fatal("a stale site logged an entry")
	}
	r.apply(1, &entry.Entry{Kind: entry.Erase, Doc: "lease"})
	r.lag = 0
	r.cycle(true)
	for _, tag := range []string{"edit", "hold", "creation"} {
		if got := r.answers[tag]; got.Err != errErased {
			t.Errorf("the %s got %+v", tag, got)
		}
	}
}

// Otherwise each reader would decode them apart, and an open page lists again and again.
func TestADocumentBringsBackTheDetailsOfConflictsOnlyForTheirReader(t *testing.T) {
	r := newRig(t, 1<<30)
	r.insert("w:1", "a")
	d := r.state.Docs.Get("lease")
	shelved, _ := r.state.Docs.Text(d, d.Version())
	shelved.ShelveDetails()
	shelved.Freeze().Encode() // as for an image
	document.Tidy(shelved)
	for _, conflicts := range []bool{false, true} {
		got := textOf(r.ask(&Read{Doc: "lease", Conflicts: conflicts}))
		if now, _ := r.state.Docs.Text(d, d.Version()); got != "a" || now.LacksDetails() == conflicts {
			t.Errorf("a read with Conflicts %v gave %q, and the text lacks the details: %v", conflicts, got, now.LacksDetails())
		}
	}
}

// Each reader once decoded it alone, with no deadline, so a dozen of them took over five seconds.
func TestAVersionInCompactFormIsDecodedOnceForAllItsReaders(t *testing.T) {
	r := newRig(t, 1<<30)
	old := r.insert("w:1", "a").Version
	d := r.state.Docs.Get("lease")
	oldVersion := d.Version()
	isCold := func() bool {
		r.ask(&Read{Doc: "lease", Fresh: true})
		text, _ := r.state.Docs.Text(d, d.Version())
		return text.IsCold(oldVersion)
	}
	for range 20 {
		for range 1000 {
			r.applyRemote("b")
		}
		r.ask(&Read{Doc: "lease", Fresh: true}).Reading.Text.Encode() // as for an image
		text, _ := r.state.Docs.Text(d, d.Version())
		document.Tidy(text)
	}
	if !isCold() {
		t.Fatal("the old version is still in memory")
	}
	first, second := r.ask(&Read{Doc: "lease", At: old}), r.ask(&Read{Doc: "lease", At: old})
	var before, after runtime.MemStats
	allocatedFor := func(a Answer) uint64 {
		runtime.ReadMemStats(&before)
		if got := textOf(a); got != "a" {
			t.Errorf("it reads %q", got)
		}
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	if once, again := allocatedFor(first), allocatedFor(second); again > once/10 || !isCold() {
		t.Errorf("the first reader took %d bytes and the second %d. The document is still compact: %v", once, again, isCold())
	}

	// Readers of the changes since then cannot share across an edit, so the document decodes it for them all.
	var waiting []Answer
	for range 2 {
		r.applyRemote("c")
		waiting = append(waiting, r.ask(&Read{Doc: "lease", Since: old, Fresh: true}))
	}
	if isCold() {
		t.Errorf("each of %d readers has a decoding of its own", len(waiting))
	}
	runtime.KeepAlive(waiting)
}

// The others may have kept its entry, and charged the debt since, as they do at once if their clocks jump.
func TestARecalledDebtIsNotMadeAgain(t *testing.T) {
	r := newRig(t, 1<<30)
	c := &call{request: &PoolRequest{Request: pool.Request{Kind: pool.Owe, Hold: "call-1", Tokens: 2, TTL: time.Minute}}, tag: "owe", arrived: r.clock}
	logged := &entry.Entry{Kind: entry.Note}
	logged.Request = c
	r.Recall(logged)
	r.cycle(true)
	if a := r.answers["owe"]; a.Err != errDebtUnknown {
		t.Errorf("it got %v, and logged %d entries", a.Err, len(r.appended))
	}
}
