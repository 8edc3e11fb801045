package service

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

const feeLine = "The Supplier shall pay the fee within thirty days.\n"

// setFontOfAll writes some lines and sets their font. It returns the version between the two.
func (r *rig) setFontOfAll(lines int) (spelt string, base mesh.Vector) {
	r.config.Format.TurnOn(wire.NewestFormat)
	r.config.Random = rand.New(rand.NewPCG(1, 2)).Uint64
	spelt, base = r.insert("seed:1", strings.Repeat(feeLine, lines)).Version, mesh.Vector{1}
	font := &text.Values{Paints: []text.Paint{{To: lines * len(feeLine), Key: "font", Value: "Georgia", Reaches: true}}}
	r.ask(&Edit{Doc: "lease", ID: "ann:1", Base: spelt, Values: font, IsPlanned: true})
	r.ask(&Read{Doc: "lease", Fresh: true})
	return spelt, base
}

// raceRemotely applies another site's patch, whose planner says nothing of what it had merged, as that of release 0.4 does not.
func (r *rig) raceRemotely(base mesh.Vector, patch text.Patch) {
	v := r.state.Docs.Get("lease").Version()
	edit := text.Edit{Site: 1, Base: base, Seen: v, Key: v.Sum() + 1, ID: fmt.Sprint("remote:", v.Sum()), Patches: []text.Patch{patch}}
	r.apply(1, &entry.Entry{Kind: entry.Edit, Doc: "lease", Edit: document.Edit{Edit: edit}})
}

func (r *rig) openRaces() int { return len(r.state.Docs.Get("lease").Races()) }

func (r *rig) toCheck() []read.Item {
	r.t.Helper()
	r.writable = true
	a := r.ask(&Read{Doc: "lease", Fresh: true, Checked: true})
	if a.Err != nil {
		r.t.Fatalf("the list gets %v", a.Err)
	}
	return read.Open(a.Reading.Open().Sheet()).ToCheck()
}

func TestAnEditWhosePlannerHasMergedTheFormattingIsNoRace(t *testing.T) {
	shall, fee := text.Patch{At: strings.Index(feeLine, "shall"), Delete: len("shall ")}, strings.Index(feeLine, "fee")
	for name, c := range map[string]struct {
		patches []text.Patch
		isAgent bool
		items   int
	}{
		"an agent deletes words":              {[]text.Patch{shall}, true, 0},
		"an agent changes two places":         {[]text.Patch{shall, {At: fee, Delete: 3, Insert: "price"}}, true, 0},
		"an agent moves words":                {[]text.Patch{shall, {At: 2 * len(feeLine), Insert: "shall"}}, true, 1},
		"a person, who may paste, cuts words": {[]text.Patch{shall}, false, 1},
	} {
		r := newRig(t, 1<<30)
		base, _ := r.setFontOfAll(2)
		r.Submit(&Edit{Doc: "lease", ID: "bot:1", Base: base, Patches: c.patches, Author: text.Author{Name: "bot", Agent: c.isAgent}}, name)
		r.cycle(false)
		sent, err := entry.Decode(0, r.appended[0].Encode())
		if err != nil || sent.Edit.Merged != r.appended[0].Edit.Merged {
			t.Fatalf("%s, and other sites read %v: %v", name, sent.Edit.Merged, err)
		}
		if r.cycle(false); r.openRaces() != c.items || len(r.toCheck()) != c.items {
			t.Errorf("%s, and the items are %+v", name, r.toCheck())
		}
	}
}

// A formatting that is not wide is checked as ever, whoever had merged it.
func TestAnAgentsCutOfWordsThatWereFormattedSinceItsBaseIsListed(t *testing.T) {
	line := len(feeLine) - 1
	for name, values := range map[string]*text.Values{
		"bold words":    {Paints: []text.Paint{{From: 4, To: 18, Key: "bold", Value: "true", Reaches: true}}},
		"a first style": {Paints: []text.Paint{{From: line, To: line + 1, Key: "#n1", Value: "1"}}, Writes: []text.Write{{Key: "p/n1/align", Value: "=center"}}},
	} {
		r := newRig(t, 1<<30)
		r.setFontOfAll(2)
		base := r.ask(&Read{Doc: "lease", Fresh: true}).Version
		r.ask(&Edit{Doc: "lease", ID: "ann:2", Base: base, Values: values, IsPlanned: true})
		r.ask(&Read{Doc: "lease", Fresh: true})
		r.ask(&Edit{Doc: "lease", ID: "bot:1", Base: base, Patches: []text.Patch{{Delete: line}}, Author: text.Author{Name: "bot", Agent: true}})
		if items := r.toCheck(); len(items) != 1 {
			t.Errorf("%s: the items are %+v", name, items)
		}
	}
}

// Release 0.4 could leave a store so. Nothing is refused meanwhile, and only a read of the list waits.
func TestTwentyThousandOpenRacesRefuseNothingAndEnd(t *testing.T) {
	const lines, cutEvery = 21_000, 100
	r := newRig(t, 1<<30)
	_, base := r.setFontOfAll(lines)
	for line := range lines {
		patch := text.Patch{At: line*len(feeLine) + strings.Index(feeLine, "thirty"), Delete: len("thirty"), Insert: "sixty"}
		if line%cutEvery == 0 {
			patch.Insert = ""
		}
		r.raceRemotely(base, patch)
	}
	a := r.ask(&Read{Doc: "lease", Fresh: true})
	r.Submit(&Edit{Doc: "lease", ID: "bob:1", Base: a.Version, Patches: []text.Patch{{Insert: "x"}}}, "typed")
	if r.cycle(false); a.Err != nil || len(r.appended) != 1 || r.openRaces() < 20_000 {
		t.Fatalf("beside %d open races a read gets %v, and a letter %v", r.openRaces(), a.Err, r.answers["typed"].Err)
	}
	if items := r.toCheck(); r.openRaces() > 0 || len(items) == 0 || len(items) > lines/cutEvery {
		t.Errorf("%d races are left, and there are %d items", r.openRaces(), len(items))
	}
}

// Every check finds a new loss. The races before that one must end all the same.
func TestRacesEndWhileNewOnesKeepCostingSomething(t *testing.T) {
	r := newRig(t, 1<<30)
	_, base := r.setFontOfAll(400)
	r.writable = true
	for line := range 400 {
		r.raceRemotely(base, text.Patch{At: line*len(feeLine) + 4, Delete: 1 + line%40})
		r.cycle(true)
	}
	if r.openRaces() > 250 {
		t.Errorf("%d of 400 races are still open", r.openRaces())
	}
}

func TestARaceWhoseCheckPanicsIsLoggedAndListed(t *testing.T) {
	r := newRig(t, 1<<30)
	_, base := r.setFontOfAll(2)
	var faults []error
	r.config.Resources.LogFault = func(_, _ string, err error) { faults = append(faults, err) }
	r.config.Resources.ProcessorTime = func(work func()) time.Duration {
		if r.raceChecks != nil && r.raceChecks[0].inJob {
			panic("planted")
		}
		work()
		return 0
	}
	r.raceRemotely(base, text.Patch{At: 4, Delete: 9})
	if items := r.toCheck(); len(items) != 1 || len(faults) == 0 || !strings.Contains(faults[0].Error(), "planted") {
		t.Errorf("the items are %+v, and the log has %v", items, faults)
	}
}
