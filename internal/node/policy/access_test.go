package policy

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/auth"
)

func wall(id, doc string) access.Change {
	return access.Change{Rule: access.Rule{ID: id, Docs: []string{doc}, Names: []string{"ann"}}}
}

func (n *network) wantWalled(want bool, doc string, names ...string) {
	n.Helper()
	for _, name := range names {
		if got := n.lists[name].Access().WalledOff(&auth.Grant{Name: "ann"}).Cover(doc); got != want {
			n.Fatalf("%s walls off %s: %v, want %v", name, doc, got, want)
		}
	}
}

func TestWallIsAsDurableAsARevocation(t *testing.T) {
	run(t, three, func(n *network) {
		n.with(func() { n.cut["c1"] = true })
		var retries sync.WaitGroup
		for range 2 {
			retries.Go(func() {
				if err := n.lists["a1"].Change(n.Context(), wall("w", "merger")); err != nil {
					n.Error(err)
				}
			})
		}
		retries.Wait()
		n.stop("a1", "b1")
		clear(n.disks["a1"].values)
		n.with(func() { clear(n.cut) })
		n.start("a1")
		n.wantComplete(false, "a1")
		n.start("b1")
		n.wantComplete(true, three...)
		n.wantWalled(true, "merger", three...)
		n.wantListed(0, three...)
	})
}

func TestCopiesOfALargeWallAreNotDecodedAgain(t *testing.T) {
	large := wall("w", "merger")
	for i := range 1000 {
		large.Names = append(large.Names, fmt.Sprint("name", i))
	}
	r, err := encodeRecord(content{Change: &large})
	if err != nil {
		t.Fatal(err)
	}
	l, err := Open(Config{Disk: &disk{}, Send: func(string, []byte) {}, DropSilent: func() {}, Cluster: func() Cluster { return Cluster{} }})
	if err != nil {
		t.Fatal(err)
	}
	for kind, message := range map[string][]byte{
		"offer":      offerMessage(r),
		"receipt":    savedMessage(r, receipt{}),
		"news":       newsMessage(0, 0, []record{r}),
		"difference": differenceMessage(difference(round{}, 0, Standing{}, 0, inUse, &lineage{}, []record{r})),
	} {
		l.Hear("b1", offerMessage(r))
		if allocations := testing.AllocsPerRun(10, func() { l.Hear("b1", message) }); allocations > 100 {
			t.Errorf("a copy in a message of the kind %s took %.0f allocations", kind, allocations)
		}
	}
}

func TestLiftMeetsAWallFromASiteThatWasCutOff(t *testing.T) {
	run(t, three, func(n *network) {
		n.with(func() { n.cut["c1"] = true })
		if n.lists["c1"].Change(n.Context(), wall("w", "lease")) == nil {
			n.Fatal("a node that is cut off acknowledged")
		}
		change := wall("w", "merger")
		for _, change.Lifts = range []bool{false, true} {
			if err := n.lists["a1"].Change(n.Context(), change); err != nil {
				n.Fatal(err)
			}
			n.wantWalled(!change.Lifts, "merger", "a1", "b1")
		}
		n.with(func() { clear(n.cut) })
		time.Sleep(time.Second)
		n.wantWalled(false, "merger", three...)
		n.wantWalled(true, "lease", three...)
	})
}

func TestSignOutIsForgottenOnceItsCredentialHasExpired(t *testing.T) {
	run(t, three, func(n *network) {
		n.mustRevoke("a1", "mallory")
		if _, err := n.lists["a1"].Revoke(n.Context(), auth.Revocation{ID: "X", At: time.Now(), Until: time.Now().Add(3 * forgetEvery)}); err != nil {
			n.Fatal(err)
		}
		time.Sleep(2 * forgetEvery)
		n.wantListed(2, three...)
		time.Sleep(3 * forgetEvery)
		n.wantListed(1, three...)
		n.stop("a1")
		n.start("a1")
		n.wantListed(1, "a1")
	})
}
