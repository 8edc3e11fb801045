package conns

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"

	"quillmesh.dev/quillmesh/internal/check/known"
)

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// Promise 11. The bytes that come with a known client's request are forgotten with its header, though they may begin the next.
func TestBugPipelinedHeadersPassTheConnectionsShare(t *testing.T) {
	known.Bug(t, "K36", "the connections take [0-9]+ bytes")
	behindShare(t, func(t *testing.T, s *Share, dial func() net.Conn) {
		var lines strings.Builder
		for i := 0; lines.Len() < 3900; i++ {
			fmt.Fprintf(&lines, "%x:\n", i)
		}
		before := liveBytes()
		for i := range 90 {
			conn := dial()
			fmt.Fprintf(conn, "GET / HTTP/1.1\r\nHost: name-%d\r\n\r\nGET / HTTP/1.1\r\n%s", i%20, &lines)
			if _, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil {
				t.Fatal(err)
			}
		}
		synctest.Wait()
		if taken := liveBytes() - before; taken > smallShare {
			t.Errorf("the connections take %d bytes, and count for %d of a share of %d", taken, s.all.Used(), smallShare)
		}
	})
}
