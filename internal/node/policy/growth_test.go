package policy

import (
	"fmt"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/front/auth"
)

// Nothing bounds an administrator's revocations, and a node takes them on the link that brings it edits.
func TestBugEachRevocationCopiesAllTheOthers(t *testing.T) {
	known.Bug(t, "bounds-6", "one more revocation took")
	const many = 10_000
	revocation := func(i int) auth.Revocation { return auth.Revocation{Name: fmt.Sprint("Agent-", i), At: time.Now()} }
	var all []auth.Revocation
	for i := range many {
		all = append(all, revocation(i))
	}
	saved := &disk{values: map[string][]byte{}}
	if err := Import(saved, all); err != nil {
		t.Fatal(err)
	}
	l, err := Open(Config{Disk: saved, Cluster: func() Cluster { return Cluster{} }})
	if err != nil {
		t.Fatal(err)
	}
	next := many
	allocations := testing.AllocsPerRun(1, func() {
		r, _ := encodeRecord(content{Revocation: revocation(next)})
		next++
		l.hearNews("b1", 0, 0, []record{r})
	})
	if allocations > many/10 {
		t.Errorf("after %d, one more revocation took %.0f allocations", many, allocations)
	}
}
