package bench

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
)

// firstOnly accepts one connection. The others' handshakes are never answered.
type firstOnly struct {
	net.Listener
	accepted atomic.Bool
	ended    <-chan struct{}
}

func (l *firstOnly) Accept() (net.Conn, error) {
	if l.accepted.Swap(true) {
		<-l.ended
	}
	return l.Listener.Accept()
}

func TestEditsTakeTheFirstFreeConnectionAndWaitForNoHandshake(t *testing.T) {
	const edits = 20
	submitted, ended := make(chan struct{}), make(chan struct{})
	node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		<-submitted
		io.WriteString(w, `{"id":"w:1"}`)
	}))
	node.Listener = &firstOnly{Listener: node.Listener, ended: ended}
	node.StartTLS()
	defer node.Close()
	defer close(ended)
	r := &run{Options: Options{Delays: lab.Standard}, start: time.Now()}
	if err := r.connect([]Site{{"a", []string{node.URL}}, {"b", []string{node.URL}}, {"c", []string{node.URL}}}); err != nil {
		t.Fatal(err)
	}
	defer r.hangUp()
	r.allowConnections(300)
	home := r.sites[0]
	l := home.senders[0]
	l.tls.InsecureSkipVerify = true
	var records [edits]record
	home.inFlight.Store(edits)
	for i := range records {
		l.submit(&edit{record: &records[i], home: home, line: "POST /v1/docs/lease/edits", body: []byte("{}"), id: []byte("w:1"), doc: new(document)})
	}
	close(submitted)
	for home.inFlight.Load() > 0 && l.failed.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	for i := range records {
		if rec := &records[i]; rec.ended() != acknowledged || rec.attempts.Load() != 1 {
			t.Errorf("edit %d ended as %v, after %d attempts", i, rec.ended(), rec.attempts.Load())
		}
	}
}
