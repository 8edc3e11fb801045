package conns

import (
	"net"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
)

func TestBugAStrangersRequestClosesAConnectionThatStillHasItsGrace(t *testing.T) {
	known.Bug(t, "lines-4", "has lost its slot")
	l := &anonymousLimiter{size: 3, grace: time.Hour}
	var crowd [3]*countedConn
	for i := range crowd {
		conn, _ := net.Pipe()
		crowd[i] = l.admit(t.Context(), conn).Value(countedConnKey{}).(*countedConn)
	}
	l.enter(crowd[2], nil)()
	for slot := l.slots.Front(); slot != nil; slot = slot.Next() {
		if slot == crowd[0].slot {
			return
		}
	}
	t.Error("the first, which waits for its handshake, has lost its slot")
}
