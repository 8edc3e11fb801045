package express

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"time"
)

func post(path, body string, headers ...string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: a\r\n%sContent-Length: %d\r\n\r\n%s", path, strings.Join(headers, ""), len(body), body)
}

// client talks to a server that echoes each body, and says who read the request.
type client struct {
	*testing.T
	net.Conn
	server  *Server
	answers *bufio.Reader
	held    chan struct{} // a request with the body "hold" sends on it, and then waits on it
}

func connect(t *testing.T, secure bool) *client {
	c := &client{T: t, held: make(chan struct{})}
	echo := func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		switch string(body) {
		case "panic":
			panic(http.ErrAbortHandler)
		case "hold":
			c.held <- struct{}{}
			<-c.held
		}
		if (r.TLS != nil) != secure {
			t.Errorf("%s: TLS is %v", body, r.TLS)
		}
		reader := "net/http"
		if r.Context().Value(http.ServerContextKey) == nil {
			reader = "lane"
		}
		fmt.Fprintf(w, "%s %s", reader, body)
	}
	c.server = New(&http.Server{Handler: http.HandlerFunc(echo), IdleTimeout: time.Minute}, func(path string) bool { return path == "/in" })
	listener := httptest.NewUnstartedServer(nil)
	listener.Config = c.server.Server
	var err error
	if secure {
		listener.StartTLS()
		config := listener.Client().Transport.(*http.Transport).TLSClientConfig
		c.Conn, err = tls.Dial("tcp", listener.Listener.Addr().String(), config)
	} else {
		listener.Start()
		c.Conn, err = net.Dial("tcp", listener.Listener.Addr().String())
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close(); c.server.Close() })
	c.SetDeadline(time.Now().Add(time.Minute))
	c.answers = bufio.NewReader(c.Conn)
	return c
}

func (c *client) send(requests ...string) { io.WriteString(c.Conn, strings.Join(requests, "")) }

func (c *client) want(endings ...string) {
	c.Helper()
	for _, want := range endings {
		response, err := http.ReadResponse(c.answers, nil)
		if err != nil {
			c.Fatalf("waiting for %q: %v", want, err)
		}
		if got, _ := io.ReadAll(response.Body); !strings.HasSuffix(string(got), want) {
			c.Fatalf("got %q, want %q", got, want)
		}
	}
}

func (c *client) wantEnd() {
	c.Helper()
	if rest, err := io.ReadAll(c.answers); len(rest) > 0 || err != nil {
		c.Fatalf("got %q and %v, want the end", rest, err)
	}
}

func TestAConnectionChangesHandsWithoutLosingAByte(t *testing.T) {
	large := strings.Repeat("x", maxBody+1)
	steps := [][2]string{
		{post("/in", "1"), "net/http 1"},
		{post("/in", "2"), "lane 2"},
		{post("/out", "3"), "net/http 3"},
		{post("/in", "4"), "net/http 4"},
		{"POST /in HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n1\r\n5\r\n0\r\n\r\n", "net/http 5"},
		{post("/in", "6"), "net/http 6"},
		{post("/in", large), "net/http " + large},
		{post("/in", "7"), "net/http 7"},
		{post("/in", "8"), "lane 8"},
		{"GET /in HTTP/1.1\r\nHost: a\r\n\r\n", "net/http "},
	}
	for _, secure := range []bool{false, true} {
		c := connect(t, secure)
		for _, step := range steps {
			c.send(step[0])
			c.want(step[1])
		}
		var all string
		for _, step := range steps {
			all += step[0]
		}
		c.send(all) // pipelined
		for _, step := range steps {
			c.want(strings.TrimPrefix(step[1], "lane"))
		}
	}
}

func TestASlowRequestGoesBack(t *testing.T) {
	for _, secure := range []bool{false, true} {
		c, slow := connect(t, secure), post("/in", "slow")
		c.send(post("/in", "1"), slow[:len(slow)-2])
		c.want("1")
		c.server.running.Wait()
		c.send(slow[len(slow)-2:])
		c.want("net/http slow")
	}
}

// Some clients end a body with a line that they do not count, and net/http lets them.
func TestAnEmptyLineAfterABodyIsIgnored(t *testing.T) {
	c := connect(t, false)
	for _, step := range [][2]string{{"/in", "1"}, {"/in", "2"}, {"/out", "3"}} {
		c.send(post(step[0], step[1]), "\r\n")
		c.want(" " + step[1])
	}
}

func TestAPanicEndsOnlyItsConnection(t *testing.T) {
	c := connect(t, false)
	c.send(post("/in", "1"), post("/in", "panic"))
	c.want("1")
	c.wantEnd()
}

func TestShutdownWaitsForAnAnswer(t *testing.T) {
	c := connect(t, false)
	c.send(post("/in", "1"), post("/in", "hold"))
	<-c.held
	impatient, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if c.server.Shutdown(impatient) == nil {
		t.Error("it did not wait")
	}
	c.held <- struct{}{}
	c.want("1", "lane hold")
	c.wantEnd()
}

func TestShutdownClosesAnIdleConnection(t *testing.T) {
	c := connect(t, false)
	c.send(post("/in", "1"))
	c.want("1")
	if err := c.server.Shutdown(t.Context()); err != nil {
		t.Error(err)
	}
	c.wantEnd()
}

// FuzzParse holds whatever the lane accepts to net/http's reading of the same bytes.
func FuzzParse(f *testing.F) {
	for _, header := range []string{
		"", "connection: Keep-Alive\r\n", "Connection: close\r\n", "Content-Length: 1\r\n", "Host: b\r\n",
		"Transfer-Encoding: chunked\r\n", "A: b\r\n c\r\n", "A: b\nC: d\r\n", "A : b\r\n", "Pragma: no-cache\r\n",
	} {
		f.Add([]byte(post("/v1/docs/a/edits", "{}", header) + "next"))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var ours request
		if ours.parse(data) != nil {
			return
		}
		rest := bufio.NewReader(bytes.NewReader(data))
		theirs, err := http.ReadRequest(rest)
		if err != nil {
			t.Fatal(err)
		}
		meaning := func(r *http.Request) []any {
			body, err := io.ReadAll(r.Body)
			return []any{r.Method, *r.URL, r.Proto, r.Host, r.Header, r.Close, r.ContentLength, string(body), err}
		}
		if a, b := meaning(&ours.Request), meaning(theirs); !reflect.DeepEqual(a, b) {
			t.Fatalf("we read %v, and net/http %v", a, b)
		}
		if after, _ := io.ReadAll(rest); len(after) != len(data)-ours.size {
			t.Fatalf("we leave %d bytes, and net/http %d", len(data)-ours.size, len(after))
		}
	})
}
