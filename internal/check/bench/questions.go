package bench

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"strings"
)

// questionsApart sends the lookouts' questions over HTTP/2, as our clients do, so that each costs a stream on an open connection.
// Over the load's HTTP/1.1, each would cost a descriptor here, and a handshake at a node that is already late.
//
// Our clients also have a connection ready for a watch that must move. The load's watchers take one that was opened for its edits.
type questionsApart struct{ questions, watches, others *http.Transport }

func newTransport(config *tls.Config, free func(address string) net.Conn) questionsApart {
	others := &http.Transport{TLSClientConfig: config, MaxIdleConnsPerHost: atOnce, MaxIdleConns: atOnce, IdleConnTimeout: idleLimit}
	questions := &http.Transport{TLSClientConfig: config.Clone(), ForceAttemptHTTP2: true, MaxConnsPerHost: 16, MaxIdleConnsPerHost: 16}
	watches := &http.Transport{IdleConnTimeout: idleLimit, DialTLSContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		if conn := free(address); conn != nil {
			return conn, nil
		}
		return (&tls.Dialer{Config: config}).DialContext(ctx, network, address)
	}}
	return questionsApart{questions, watches, others}
}

func (t questionsApart) RoundTrip(r *http.Request) (*http.Response, error) {
	switch {
	case r.URL.Path == "/readyz":
		return t.questions.RoundTrip(r)
	case strings.HasSuffix(r.URL.Path, "/watch"):
		return t.watches.RoundTrip(r)
	}
	return t.others.RoundTrip(r)
}

func (t questionsApart) CloseIdleConnections() {
	t.questions.CloseIdleConnections()
	t.watches.CloseIdleConnections()
	t.others.CloseIdleConnections()
}
