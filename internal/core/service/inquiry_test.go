package service

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/history"
	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// The law: whenever jobs run, an edit is refused, or quoted and planned, as by a text that is always at hand, and the same text is merged.
func TestAnEditIsAdmittedAlikeWhoeverHasTheText(t *testing.T) {
	t.Parallel()
	var whileLent, planned int
	for seed := range uint64(20) {
		b := &busyText{rig: newRig(t, 1<<30), Rand: rand.New(rand.NewPCG(seed, 0)), seed: seed, plain: text.New(), sent: map[string]sentEdit{}}
		b.run()
		whileLent, planned = whileLent+b.whileLent, planned+b.plannedWhileLent
	}
	if whileLent < 100 || planned < 25 {
		t.Errorf("only %d edits were admitted while jobs had the text, and %d of them with a plan", whileLent, planned)
	}
}

// busyText has edits come from another site and from clients, while jobs run together, in any order, and are heard from late.
type busyText struct {
	*rig
	*rand.Rand
	seed     uint64
	plain    *text.Doc // merges each edit at once
	versions []mesh.Vector
	sent     map[string]sentEdit
	ended    []job.Result

	whileLent, plannedWhileLent int
}

type sentEdit struct {
	fits    bool
	deleted string
	edit    *Edit
}

func (b *busyText) run() {
	b.history = history.NewKeeper(history.Config{Tuning: history.Tuning{IdleAfter: time.Hour}, Node: b.config.Resources}) // It starts no jobs so soon.
	b.ask(&Create{Doc: "lease"})
	b.applyOthers(mesh.Vector{}, text.Patch{Insert: strings.Repeat("thirty däys ", 20)})
	if b.seed%2 == 1 {
		b.embolden()
	}
	for range 60 {
		for range []int{0, 1, 5, 5, 5, 5, 5, 300}[b.IntN(8)] {
			base := b.someVersion()
			b.applyOthers(base, b.somePatch(b.plain.Len(base)))
		}
		for range b.IntN(4) {
			b.send()
		}
		if b.IntN(20) == 0 {
			b.Submit(&Read{Doc: "lease", Fresh: true}, nil)
		}
		b.step()
	}
	for len(b.jobs.Jobs)+len(b.ended)+len(b.appended)+len(b.waiting) > 0 {
		b.step()
	}
	for id, sent := range b.sent {
		if a, ok := b.answers[id]; !ok || codeOf(a) != map[bool]string{true: "ok", false: "out_of_range"}[sent.fits] {
			b.t.Fatalf("seed %d: %s, which is %+v, got %+v", b.seed, id, sent, a)
		}
	}
	if got, want := textOf(b.ask(&Read{Doc: "lease", Fresh: true})), b.plain.Slice(b.plain.Version(), 0, 1<<30); got != want {
		b.t.Fatalf("seed %d: the text is %q, want %q", b.seed, got, want)
	}
}

func (b *busyText) embolden() {
	v, bold := b.plain.Version(), new(text.Values)
	for at := 0; at+18 < b.plain.Len(v); at += 24 {
		bold.Paints = append(bold.Paints, text.Paint{From: at, To: at + 18, Key: "bold", Value: "true", Reaches: true})
	}
	b.applyToBoth(&entry.Entry{Kind: entry.Edit, Doc: "lease", Edit: document.Edit{Edit: text.Edit{Site: 1, ID: "bold:1", Base: v, Seen: v, Key: 99, Values: bold}}})
	b.ask(&Read{Doc: "lease", Fresh: true})
}

func (b *busyText) someVersion() mesh.Vector {
	return b.versions[len(b.versions)-1-b.IntN(min(len(b.versions), []int{1, 10, 400}[b.IntN(3)]))]
}

func (b *busyText) somePatch(length int) text.Patch {
	p := text.Patch{At: b.IntN(length + 1), Insert: strings.Repeat(string(rune('a'+b.IntN(200))), 1+b.IntN(4))}
	p.Delete = min(b.IntN(5), length-p.At)
	return p
}

func (b *busyText) applyOthers(base mesh.Vector, p text.Patch) {
	seen := b.plain.Version()
	edit := text.Edit{Site: 1, ID: fmt.Sprint("remote:", seen.Sum()), Base: base, Seen: seen, Key: b.Uint64(), Patches: []text.Patch{p}}
	if b.plain.MayHaveValues() && seen.Sum()%4 > 0 {
		edit.Values = &text.Values{Looks: []text.Run{{Length: utf8.RuneCountInString(p.Insert), Look: text.Look("").With("italic", "true")}}}
	}
	b.applyToBoth(&entry.Entry{Kind: entry.Edit, Doc: "lease", Edit: document.Edit{Edit: edit}})
}

func (b *busyText) applyToBoth(e *entry.Entry) {
	b.apply(e.Edit.Site, e)
	b.plain.Apply(&e.Edit.Edit)
	b.versions = append(b.versions, b.plain.Version())
}

// send has some edits reach just past the end of their bases.
func (b *busyText) send() {
	base, id := b.someVersion(), fmt.Sprint("w:", len(b.sent)+1)
	length := b.plain.Len(base)
	p := b.somePatch(length)
	if b.IntN(4) == 0 {
		p.At = length - p.Delete + b.IntN(2)
	}
	edit := &Edit{Doc: "lease", ID: id, Base: b.versionOf(b.state.Docs.Get("lease"), base), Patches: []text.Patch{p}}
	b.sent[id] = sentEdit{p.At+p.Delete <= length, b.plain.Slice(base, p.At, p.At+p.Delete), edit}
	b.Submit(edit, id)
}

// checkPlan holds a logged edit against the plan that the text at hand gives, and reports whether there is one.
func (b *busyText) checkPlan(e *text.Edit) (isPlanned bool) {
	var want planning
	want.atOnce(b.config.Resources, b.plain, b.sent[e.ID].edit, e.Base, e.Key)
	body := cmp.Or(want.body, new(text.Edit))
	if !reflect.DeepEqual(e.Values, body.Values) || e.Before != body.Before {
		b.t.Fatalf("seed %d: %s has %+v and %q, want %+v and %q", b.seed, e.ID, e.Values, e.Before, body.Values, body.Before)
	}
	return want.body != nil
}

func (b *busyText) step() {
	b.clock = b.clock.Add(time.Millisecond)
	b.BeginCycle(pool.Inputs{Now: b.clock}, time.Time{}, time.Time{})
	b.state.Docs.SetTime(document.Time{Instant: b.clock, FreshAt: b.clock})
	b.runSomeJobs()
	for _, e := range b.appended {
		b.applyToBoth(e)
	}
	b.appended = nil
	b.Serve(b.IntN(20) == 0)
	for _, e := range b.appended {
		if got, want := e.Edit.Facts[document.FactDeleted], b.sent[e.Edit.ID].deleted; got != want {
			b.t.Fatalf("seed %d: %s quotes %q, want %q", b.seed, e.Edit.ID, got, want)
		}
		if isPlanned := b.checkPlan(&e.Edit.Edit); !b.state.Docs.Get("lease").CanMergeNow() {
			if b.whileLent++; isPlanned {
				b.plannedWhileLent++
			}
		}
	}
	b.state.Docs.StartJobs()
	for _, a := range b.Output().Answers {
		b.answers[a.Tag] = a
	}
}

func (b *busyText) runSomeJobs() {
	waiting := b.jobs.Jobs
	b.Shuffle(len(waiting), func(i, k int) { waiting[i], waiting[k] = waiting[k], waiting[i] })
	results := make([]job.Result, b.IntN(len(waiting)+1))
	b.jobs.Jobs = slices.Clone(waiting[len(results):])
	var running sync.WaitGroup
	for i := range results {
		running.Go(func() { results[i] = waiting[i].Run() })
	}
	running.Wait()
	b.ended = slices.DeleteFunc(append(b.ended, results...), func(result job.Result) bool {
		if result.Err != nil {
			b.t.Fatal(result.Err)
		}
		isHeard := b.IntN(4) > 0
		if isHeard && result.Then != nil {
			result.Then()
		}
		return isHeard
	})
}
