package conns

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
)

func newLimitedServer(t *testing.T, l *anonymousLimiter, handler http.HandlerFunc) *httptest.Server {
	credentials := map[string]*auth.Credential{"/genuine": {Grant: auth.Grant{Connections: auth.DefaultConnections}}}
	server := httptest.NewUnstartedServer(l.serve(handler, func(r *http.Request) *auth.Credential { return credentials[r.URL.Path] }))
	server.Config.ConnContext = l.admit
	t.Cleanup(server.Close)
	return server
}

func TestStrangersPushOutOnlyStrangers(t *testing.T) {
	server := newLimitedServer(t, &anonymousLimiter{size: 8}, func(http.ResponseWriter, *http.Request) {})
	server.Start()
	ask := func(conn net.Conn, path string) error {
		conn.SetDeadline(time.Now().Add(time.Minute))
		fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: x\r\n\r\n", path)
		_, err := http.ReadResponse(bufio.NewReader(conn), nil)
		return err
	}
	visit := func(path string) net.Conn {
		conn, err := net.Dial("tcp", strings.TrimPrefix(server.URL, "http://"))
		if err == nil {
			t.Cleanup(func() { conn.Close() })
			err = ask(conn, path)
		}
		if err != nil {
			t.Fatal(err)
		}
		return conn
	}
	client, stranger, prober := visit("/genuine"), visit("/"), visit("/")
	for range 20 {
		if visit("/"); ask(prober, "/") != nil {
			t.Fatal("a connection in use was closed before idle ones")
		}
	}
	if _, err := stranger.Read(make([]byte, 1)); err == nil || err.Error() != "EOF" {
		t.Errorf("the oldest stranger was not closed: %v", err)
	}
	if err := ask(client, "/"); err != nil {
		t.Errorf("a client was closed: %v", err)
	}
}

func TestACrowdOfSlowClientsDoesNotPushItselfOut(t *testing.T) {
	server := newLimitedServer(t, &anonymousLimiter{size: 8, grace: time.Minute}, func(http.ResponseWriter, *http.Request) {})
	server.Start()
	var dialled, clients sync.WaitGroup
	dialled.Add(50)
	for range 50 {
		clients.Go(func() {
			conn, err := net.Dial("tcp", server.Listener.Addr().String())
			if dialled.Done(); err != nil {
				t.Error(err)
				return
			}
			defer conn.Close()
			dialled.Wait()
			time.Sleep(50 * time.Millisecond)
			conn.SetDeadline(time.Now().Add(time.Minute))
			fmt.Fprint(conn, "GET /genuine HTTP/1.1\r\nHost: x\r\n\r\n")
			if _, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil {
				t.Error(err)
			}
		})
	}
	clients.Wait()
}

func TestStrangerCannotHoldManyRequestsOnOneConnection(t *testing.T) {
	server := newLimitedServer(t, &anonymousLimiter{size: anonymousSlots}, func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/stall" {
			<-r.Context().Done()
		}
	})
	server.EnableHTTP2 = true
	server.StartTLS()
	client := server.Client()
	client.Timeout = time.Minute
	if _, err := client.Get(server.URL); err != nil {
		t.Fatal(err)
	}
	var asking sync.WaitGroup
	for range slotsPerConn + 1 {
		asking.Go(func() {
			_, err := client.Post(server.URL+"/stall", "", nil)
			if failure, ok := err.(net.Error); !ok || failure.Timeout() {
				t.Errorf("the connection was not closed: %v", err)
			}
		})
	}
	asking.Wait()
}
