//go:build unix

package conns

import (
	"bytes"
	"crypto/rand"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

// The client reads nothing until the handler has found it behind. So a hurried write that waited would never return.
func TestAHurriedWriteNeverWaitsAndLosesNothing(t *testing.T) {
	for _, secure := range []bool{false, true} {
		var sent bytes.Buffer
		behind := make(chan struct{})
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			write := func() {
				io.CopyN(io.MultiWriter(w, &sent), rand.Reader, 10_000)
				http.NewResponseController(w).Flush()
			}
			socket := SocketOf(r)
			for !socket.Hurry(write) {
			}
			socket.Hurry(write) // behind what is kept already
			close(behind)
			if err := socket.Drain(); err != nil {
				t.Error(err)
			}
			write()
		}))
		limiter := NewLimiter(server.Listener, 100, time.Minute)
		limiter.Attach(server.Config)
		if server.Listener = limiter; secure {
			server.StartTLS()
		} else {
			server.Start()
		}
		response, err := server.Client().Get(server.URL)
		if err != nil {
			t.Fatal(err)
		}
		<-behind
		got, err := io.ReadAll(response.Body)
		if server.Close(); err != nil || !bytes.Equal(got, sent.Bytes()) {
			t.Errorf("with TLS %v, %d bytes were sent and %d read: %v", secure, sent.Len(), len(got), err)
		}
	}
}
