package bench

import (
	"bufio"
	"strings"
	"testing"
)

func readAnswers(stream string) (bodies []string) {
	c := conn{reader: bufio.NewReader(strings.NewReader(stream))}
	for {
		h, err := c.readHead()
		if err != nil {
			return bodies
		}
		body, err := c.readBody(h)
		if err != nil {
			return bodies
		}
		bodies = append(bodies, string(body))
	}
}

const threeAnswers = "HTTP/1.1 200 OK\r\ncontent-length: 3\r\n\r\none" +
	"HTTP/1.1 503 Service Unavailable\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nt\r\n2\r\nwo\r\n0\r\n\r\n" +
	"HTTP/1.1 200 OK\r\nContent-Length: 5\r\nConnection: close\r\n\r\nthree"

func TestAnswersFollowEachOtherOnOneConnection(t *testing.T) {
	if got := strings.Join(readAnswers(threeAnswers), " "); got != "one two three" {
		t.Error(got)
	}
}

func FuzzAnswers(f *testing.F) {
	f.Add(threeAnswers)
	f.Fuzz(func(t *testing.T, stream string) {
		if got := strings.Join(readAnswers(stream), ""); len(got) > len(stream) {
			t.Fatalf("read %d bytes out of %d", len(got), len(stream))
		}
	})
}
