package policy

import (
	"fmt"
	"testing"

	"quillmesh.dev/quillmesh/internal/identity/access"
)

// A node takes a wall in on the goroutine of a link, so edits wait for all the work that these tests count.

const namesInALargeWall = 1000

func largeWall(t *testing.T, id int) record {
	large := wall(fmt.Sprint("w", id), "merger")
	for i := range namesInALargeWall - 1 {
		large.Names = append(large.Names, fmt.Sprint("name", id, "-", i))
	}
	return mustEncode(t, content{Change: &large})
}

func mustEncode(t *testing.T, c content) record {
	r, err := encodeRecord(c)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func loneList(t *testing.T) *List {
	l, err := Open(Config{
		Disk: &disk{}, Send: func(string, []byte) {}, DropSilent: func() {}, Cluster: func() Cluster { return Cluster{} },
	})
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func TestAnApproverDoesNotDecodeALargeWallThatItHas(t *testing.T) {
	l, r := loneList(t), largeWall(t, 0)
	l.Hear("b1", offerMessage(r))
	ask := askMessage(mustEncode(t, content{Proposal: &proposal{access.Caller{ID: "root", Name: "root"}, r.encoded}}))
	if allocations := testing.AllocsPerRun(10, func() { l.Hear("b1", ask) }); allocations > 100 {
		t.Errorf("a repeated request took %.0f allocations", allocations)
	}
}

func TestALargeWallIsNotDecodedAgainForItsCutoff(t *testing.T) {
	l, r := loneList(t), largeWall(t, 0)
	l.Hear("b1", offerMessage(r))
	var cutoffs [][]byte
	for i := range uint64(11) {
		c := &cutoff{Of: r.digest[:], Keeps: []uint64{i}}
		cutoffs = append(cutoffs, offerMessage(mustEncode(t, content{Cutoff: c})))
	}
	allocations := testing.AllocsPerRun(len(cutoffs)-1, func() {
		l.Hear("b1", cutoffs[0])
		cutoffs = cutoffs[1:]
	})
	if allocations > 100 {
		t.Errorf("a cutoff took %.0f allocations", allocations)
	}
}

func TestALargeWallIsNotIndexedUnderNamesThatHaveMadeNothing(t *testing.T) {
	l := loneList(t)
	l.Hear("b1", offerMessage(largeWall(t, 0)))
	if walls, names := len(l.cutoffs.walls), len(l.cutoffs.bars); walls != 1 || names > 0 {
		t.Errorf("the cutoffs have %d walls, and index them under %d names", walls, names)
	}
}
