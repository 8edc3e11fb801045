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
)

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// Promise 11. The bytes that come with a known client's request may begin the next.
func TestPipelinedHeadersKeepToTheConnectionsShare(t *testing.T) {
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

func TestAPipelinedHeaderIsCountedAndAnsweredAndAnIdleConnectionIsNot(t *testing.T) {
	behindShare(t, func(t *testing.T, s *Share, dial func() net.Conn) {
		conn, padding := dial(), strings.Repeat("a", 3000)
		countedAfter := func(sent string) int {
			fmt.Fprint(conn, sent)
			if _, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil {
				t.Fatal(err)
			}
			synctest.Wait()
			return s.all.Used() - connBytes
		}
		head := "GET / HTTP/1.1\r\nHost: ann\r\n"
		if bytes := countedAfter(head + "\r\n" + head + "Padding: " + padding); bytes < len(padding)*headFactor {
			t.Errorf("the next header counts for %d bytes", bytes)
		}
		if bytes := countedAfter("\r\n\r\n"); bytes != 0 {
			t.Errorf("the idle connection counts for %d bytes more than a new one", bytes)
		}
	})
}

func TestAHeaderInTwoPiecesDoesNotCountForAllThatItsConnectionHasCarried(t *testing.T) {
	behindShare(t, func(t *testing.T, s *Share, dial func() net.Conn) {
		conn, head := dial(), "GET / HTTP/1.1\r\nHost: ann\r\n"
		for range 200 {
			fmt.Fprint(conn, head+"\r\n")
			if _, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil {
				t.Fatal(err)
			}
			synctest.Wait()
		}
		fmt.Fprint(conn, head)
		synctest.Wait()
		if bytes := s.all.Used() - connBytes; bytes > 4*len(head)*headFactor {
			t.Errorf("it counts for %d bytes", bytes)
		}
	})
}
