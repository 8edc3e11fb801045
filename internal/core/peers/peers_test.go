package peers

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

func TestOvertakenProgressIsIgnoredUnlessTheSiteRestarted(t *testing.T) {
	var table Table
	table.Record(1, &Progress{Incarnation: 7, Serial: 5})
	if table.Record(1, &Progress{Incarnation: 7, Serial: 4}) || table.Of(1).Serial != 5 {
		t.Error("older progress replaces newer")
	}
	if !table.Record(1, &Progress{Incarnation: 8, Serial: 1}) || table.Of(1).Incarnation != 8 {
		t.Error("a new incarnation is ignored")
	}
}

func TestAnotherClustersReplicaIsKeptOut(t *testing.T) {
	var table Table
	table.Record(1, &Progress{Incarnation: 1, ClusterID: 99})
	table.SetClusterID(3)
	if table.Record(2, &Progress{Incarnation: 2, ClusterID: 99}) || table.Of(2).Incarnation != 0 {
		t.Error("its progress is kept")
	}
	if got := table.Strangers(); got != mesh.SiteSetOf(1, 2) {
		t.Errorf("the strangers are %03b", got)
	}
	if !table.Record(2, &Progress{Incarnation: 3}) || table.Foreign() != 0 {
		t.Error("a blank replica at the same site is kept out too")
	}
}

func TestEachFlagSurvivesTheWire(t *testing.T) {
	for i := range new(Progress).flags() {
		sent := Progress{Incarnation: 1, Serial: 2, ClusterID: 3, Members: 3, Hears: 5, Up: 4, Held: mesh.Vector{4}, Voted: mesh.Vector{5}}
		*sent.flags()[i] = true
		var w wire.Writer
		sent.Write(&w)
		if got := ReadProgress(wire.NewReader(w)); got != sent {
			t.Errorf("%+v reads back as %+v", sent, got)
		}
	}
}
