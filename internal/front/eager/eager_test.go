//go:build unix

package eager

import (
	"bytes"
	"crypto/rand"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

// The client reads nothing until the kernel's buffers are full, and must then get every byte, in order.
func TestHurriedWritesNeverBlockAndLoseNothing(t *testing.T) {
	for name, start := range map[string]func(*httptest.Server){"plain": (*httptest.Server).Start, "secure": (*httptest.Server).StartTLS} {
		t.Run(name, func(t *testing.T) {
			var sent bytes.Buffer
			full := make(chan struct{})
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				write := func() {
					io.CopyN(io.MultiWriter(w, &sent), rand.Reader, 50_000)
					http.NewResponseController(w).Flush()
				}
				socket := Under(r)
				err := socket.Hurry(func() {
					for socket.KeepsUp() {
						write()
					}
					write()
					close(full)
				})
				if err != nil {
					t.Error(err)
				}
				write()
			}))
			server.Listener = Listen(server.Listener)
			start(server)
			answer, err := server.Client().Get(server.URL)
			if err != nil {
				t.Fatal(err)
			}
			<-full
			got, err := io.ReadAll(answer.Body)
			answer.Body.Close()
			server.Close()
			if err != nil || !bytes.Equal(got, sent.Bytes()) {
				t.Errorf("got %d bytes of %d, or other ones: %v", len(got), sent.Len(), err)
			}
		})
	}
}

func TestSharedConnectionIsNotHurried(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor != 2 || Under(r) != nil {
			t.Errorf("a request in %s has %v to itself", r.Proto, Under(r))
		}
	}))
	server.Listener, server.EnableHTTP2 = Listen(server.Listener), true
	server.StartTLS()
	defer server.Close()
	answer, err := server.Client().Get(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	answer.Body.Close()
}
