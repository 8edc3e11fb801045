package policy

import (
	"fmt"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/problem"
)

// A node takes revocations on the link that brings it edits.
func TestARevocationCopiesNoneOfTheOthers(t *testing.T) {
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
	l.Enforce(auth.NewVerifier(nil))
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

func TestOneNamesRevocationsAreBoundedAtEveryNodeAndAnotherCanStillRevokeIt(t *testing.T) {
	run(t, []string{"a1", "b1", "c1"}, func(n *network) {
		var flood []record
		for i := range maxRevocations - 1 {
			r, _ := encodeRecord(content{Revocation: auth.Revocation{Name: fmt.Sprint("agent-", i), At: time.Now()}, By: "mallory"})
			flood = append(flood, r)
		}
		for _, l := range n.lists {
			l.hearNews("", 0, 0, flood)
		}
		time.Sleep(2 * time.Second)
		revoke := func(node, by, name string) error {
			_, err := n.lists[node].Revoke(n.as(by), auth.Revocation{Name: name, At: time.Now()})
			return err
		}
		if err := revoke("a1", "mallory", "ann"); err != nil {
			n.Fatal(err)
		}
		if err := revoke("b1", "mallory", "bob"); !problem.Has(err, problem.Forbidden) {
			n.Errorf("one more than the bound: %v", err)
		}
		if err := revoke("b1", "root", "mallory"); err != nil {
			n.Errorf("revoking the flooder: %v", err)
		}
	})
}

// Each cutoff lists all that the person who is shut out has made.
func TestANamesCutoffsCountTowardsItsBound(t *testing.T) {
	run(t, three, func(n *network) {
		var made []record
		for i := range 10 * keepsPerRevocation {
			r, _ := encodeRecord(content{Revocation: auth.Revocation{Name: fmt.Sprint("agent-", i), At: time.Now()}, Maker: &maker{Name: "ann"}})
			made = append(made, r)
		}
		for _, l := range n.lists {
			l.hearNews("", 0, 0, made)
			l.mu.Lock()
			l.revokedBy["root"] = maxRevocations - 20
			l.mu.Unlock()
		}
		n.shutOut("a1", Request{Revocation: auth.Revocation{Name: "ann", At: time.Now()}})
		n.shutOut("b1", Request{Change: new(wallAround("ann"))})
		time.Sleep(time.Second)
		for _, a := range attempts()[2:] {
			if _, err := n.lists["c1"].Offer(n.as("root"), a.Request); !problem.Has(err, problem.Forbidden) {
				n.Errorf("beyond the bound, %+v got %v", a.Request, err)
			}
		}
	})
}
