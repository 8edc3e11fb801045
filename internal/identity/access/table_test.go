package access

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
)

func TestOrderAndClocksDecideNothing(t *testing.T) {
	wall := Rule{ID: "w", Docs: []string{"merger-*"}, Names: []string{"ann"}}
	rival := Rule{ID: "w", Docs: []string{"lease"}, Groups: []string{"TAX"}} // made at a site that the lift had not heard
	edit := Rule{ID: "s1", Doc: "will", Role: auth.Editor, Names: []string{"ann"}}
	read := Rule{ID: "s2", Doc: "will", Role: auth.Reader, Groups: []string{"tax"}}
	changes := []Change{{Rule: wall}, {Rule: wall}, {Rule: wall, Lifts: true}, {Rule: rival}, {Rule: rival}, {Rule: edit}, {Rule: edit, Lifts: true}, {Rule: read}}
	ann := &auth.Grant{Name: "ann", Groups: []string{"tax"}}
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		for i := range changes {
			changes[i].At = time.Unix(random.Int64N(1e9), 0)
		}
		var shown [2]string
		for site := range shown {
			var table Table
			for _, i := range random.Perm(len(changes)) {
				table.Apply(changes[i])
			}
			walls, _ := table.List("", "", 10)
			shown[site] = fmt.Sprint(walls)
			if !slices.Equal(table.WalledOff(ann), Scopes{"lease"}) || table.SharedAs(ann, "will") != auth.Reader || len(walls) != 1 {
				t.Fatalf("seed %d: walled off from %v, and shared as %q", seed, table.WalledOff(ann), table.SharedAs(ann, "will"))
			}
		}
		if shown[0] != shown[1] {
			t.Fatalf("seed %d: two sites list %v", seed, shown)
		}
	}
}

func TestPagesLoseNoRule(t *testing.T) {
	var table Table
	for i, id := range []string{"c", "a", "b", "b", "d"} {
		table.Apply(Change{Rule: Rule{ID: id, Reason: fmt.Sprint(i)}})
	}
	first, next := table.List("", "", 2)
	rest, end := table.List("", next, 2)
	if len(first) != 3 || len(rest) != 2 || end != "" {
		t.Errorf("got %v, then %v, then %q", first, rest, end)
	}
}

// BenchmarkWalledOff is what walls add to each request of someone in 20 groups, in a firm with 1,000 walls.
func BenchmarkWalledOff(b *testing.B) {
	var table Table
	ann := &auth.Grant{Name: "person-7"}
	for i := range 1000 {
		table.Apply(Change{Rule: Rule{ID: fmt.Sprint(i), Docs: []string{fmt.Sprint("matter-", i, "-*")}, Names: []string{fmt.Sprint("person-", i%200)}}})
	}
	for i := range 20 {
		ann.Groups = append(ann.Groups, fmt.Sprint("group-", i))
	}
	for b.Loop() {
		table.WalledOff(ann).Cover("lease")
	}
}
