package document

import (
	"slices"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

func rankedPin(title string) text.Pin { return text.Pin{Kind: titleKind, Data: rankedPrefix + title} }

func TestTitlesOfFormat11GoByCausalOrderAndNeverByTheClock(t *testing.T) {
	titling := func(site mesh.Site, seen mesh.Vector, unixMS int64, title string) *Edit {
		return &Edit{Edit: text.Edit{Site: site, Seen: seen, Pins: []text.Pin{rankedPin(title)}}, UnixMS: unixMS}
	}
	first := titling(0, mesh.Vector{}, 900, "Draft")
	replacing := titling(2, mesh.Vector{1}, 100, "Lease") // by a clock that is behind
	concurrent := titling(1, mesh.Vector{}, 500, "Tenancy")
	for _, c := range []struct {
		order []*Edit
		want  string
	}{
		{[]*Edit{first, replacing}, "Lease"},
		{[]*Edit{first, concurrent}, "Draft"},
		{[]*Edit{concurrent, first}, "Draft"},
		{[]*Edit{first, replacing, concurrent}, "Tenancy"},
		{[]*Edit{first, concurrent, replacing}, "Tenancy"},
		{[]*Edit{concurrent, first, replacing}, "Tenancy"},
		{[]*Edit{concurrent, first, replacing, titling(2, mesh.Vector{1, 1, 1}, 1, "Final")}, "Final"},
	} {
		var r record
		for _, e := range c.order {
			r.version[e.Site]++
			r.summarise(e)
			r = recordFrom(r.proto(session{}, 0), session{})
		}
		if got := r.summary("lease"); got != (Summary{"lease", c.want, 900, nil}) {
			t.Errorf("got %+v, want the title %q", got, c.want)
		}
	}
}

func TestATitleOfFormat11ThatWasLeftInDoubtDoesNotReplaceALaterOne(t *testing.T) {
	titling := func(site mesh.Site, base mesh.Vector, pin text.Pin) *Edit {
		return &Edit{Edit: text.Edit{Site: site, Base: base, Seen: base, Pins: []text.Pin{pin}}}
	}
	unranked := func(title string) text.Pin { return text.Pin{Kind: titleKind, Data: title} }
	for want, pin := range map[string]func(string) text.Pin{"Final": rankedPin, "Draft": unranked} { // An older format's replay as they did.
		stuck, retry, later := titling(0, mesh.Vector{}, pin("Draft")), titling(2, mesh.Vector{}, pin("Draft")), titling(2, mesh.Vector{2: 1}, pin("Final"))
		for _, order := range [][]*Edit{{stuck, retry, later}, {retry, stuck, later}, {retry, later, stuck}} {
			var r record
			for _, e := range order {
				r.version[e.Site]++
				r.summarise(e)
				r = recordFrom(r.proto(session{}, 0), session{})
			}
			if got := r.summary("lease").Title; got != want {
				t.Errorf("the title is %q, want %q", got, want)
			}
		}
	}
}

func TestASummaryOutlastsARestartAndLoadsNoText(t *testing.T) {
	r := newRig(t, 1<<20)
	r.shard = mesh.ShardOf("lease")
	e := r.edit("lease", "title", text.Patch{})
	e.Patches, e.Pins, e.UnixMS = nil, []text.Pin{TitlePin("Müller & Søn")}, 7
	r.Apply(r.Get("lease"), e, nil, r)
	r.save()
	r.restart()
	r.shard = mesh.ShardOf("lease")

	got, err := r.Summaries([]string{"absent", "lease"}, "")
	if err != nil || !slices.Equal(got, []Summary{{"lease", "Müller & Søn", 7, nil}}) || len(r.byName) > 0 {
		t.Fatalf("got %+v, %v, with %d records in memory", got, err, len(r.byName))
	}
}
