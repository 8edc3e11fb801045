package policy

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
)

func TestMessageWaitsForWhatItsSenderKnew(t *testing.T) {
	run(t, three, func(n *network) {
		away := n.lists["c1"]
		n.with(func() { n.cut["c1"] = true })
		n.mustRevoke("a1", "mallory")
		_ = n.revoke("c1", "eve") // so that the two lists are not the same even after the merge
		stamp := n.lists["a1"].Stamp()
		if away.Covers("a1", stamp) {
			n.Fatal("a list covers one that has more")
		}
		var listed atomic.Int64
		n.with(func() { clear(n.cut) })
		away.Hold("a1", stamp, 100, func() { listed.Store(int64(len(away.Revocations()))) })
		time.Sleep(81 * time.Millisecond)
		if got := listed.Load(); got != 2 {
			n.Fatalf("a round trip later, the message was delivered to a list of %d, want 2", got)
		}
	})
}

func TestNoMessageWaitsWhileLinksWork(t *testing.T) {
	run(t, six, func(n *network) {
		for i := range 60 {
			go n.revoke(six[i%len(six)], fmt.Sprint("agent-", i))
			time.Sleep(7 * time.Millisecond)
			stamp := n.lists["a1"].Stamp()
			time.AfterFunc(41*time.Millisecond, func() {
				if !n.reach("a1", "c2").Covers("a1", stamp) {
					n.Errorf("a message that followed revocation %d would wait", i)
				}
			})
		}
		time.Sleep(time.Second)
	})
}

func TestHeldMessagesAreBounded(t *testing.T) {
	run(t, three, func(n *network) {
		l := n.lists["a1"]
		n.with(func() { n.cut["a1"] = true })
		for range 100 {
			l.Hold("b1", 12345, 1<<20, func() { n.Error("delivered with a stamp that no list has") })
		}
		held := func() int {
			l.gate.mu.Lock()
			defer l.gate.mu.Unlock()
			return l.gate.heldBytes
		}
		if held() > maxHeldBytes+2<<20 {
			n.Errorf("%d bytes are held", held())
		}
		time.Sleep(2 * holdFor)
		if held() != 0 {
			n.Errorf("%d bytes are still held", held())
		}
	})
}

// A large message comes by another connection, and the news may overtake it by any number of records.
func TestMessageWithAForgottenStampOnlyWaits(t *testing.T) {
	run(t, three, func(n *network) {
		n.mustRevoke("a1", "mallory")
		stamp := n.lists["a1"].Stamp()
		for i := range 2 * keptStamps {
			n.mustRevoke("a1", fmt.Sprint("agent-", i))
		}
		var delivered atomic.Bool
		n.lists["b1"].Hold("a1", stamp, 100, func() { delivered.Store(true) })
		time.Sleep(2 * retryEvery)
		if !delivered.Load() {
			n.Fatal("the message was not delivered")
		}
	})
}

func TestStreamOfRecordsDoesNotHaveALongListSentOverAndOver(t *testing.T) {
	run(t, three, func(n *network) {
		const listed, streamed = 5000, 300
		var old []auth.Revocation
		for i := range listed {
			old = append(old, auth.Revocation{Name: fmt.Sprint("old-", i), At: time.Now()})
		}
		n.stop(three...)
		for _, name := range three {
			if err := Import(n.disks[name], old); err != nil {
				n.Fatal(err)
			}
		}
		n.start(three...)
		n.wantComplete(true, three...)
		n.sentBytes.Store(0)
		for i := range streamed {
			go n.revoke(three[i%len(three)], fmt.Sprint("agent-", i))
			time.Sleep(11 * time.Millisecond)
		}
		time.Sleep(time.Second)
		n.wantListed(listed+streamed, three...)
		if each := n.sentBytes.Load() / streamed; each > 2000 {
			n.Fatalf("%d bytes were sent for each record", each)
		}
	})
}

func TestWaitingRequestsDoNotFloodTheOtherNodes(t *testing.T) {
	run(t, three, func(n *network) {
		n.sentBytes.Store(0)
		for range 2000 {
			go n.lists["a1"].AwaitFresh(n.Context())
			time.Sleep(time.Second / 2000)
		}
		time.Sleep(time.Second)
		if sent := n.sentBytes.Load(); sent > 50_000 {
			n.Fatalf("%d bytes were sent", sent)
		}
	})
}
