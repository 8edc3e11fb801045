package bench

import (
	"crypto/tls"
	"net/http"
)

// questionsApart sends the lookouts' questions over HTTP/2, as our clients do, so that each costs a stream on an open connection.
// Over the load's HTTP/1.1, each would cost a descriptor here, and a handshake at a node that is already late.
type questionsApart struct{ questions, others *http.Transport }

func newTransport(config *tls.Config) questionsApart {
	others := &http.Transport{TLSClientConfig: config, MaxIdleConnsPerHost: atOnce, MaxIdleConns: atOnce, IdleConnTimeout: idleLimit}
	questions := &http.Transport{TLSClientConfig: config.Clone(), ForceAttemptHTTP2: true, MaxConnsPerHost: 16, MaxIdleConnsPerHost: 16}
	return questionsApart{questions, others}
}

func (t questionsApart) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == "/readyz" {
		return t.questions.RoundTrip(r)
	}
	return t.others.RoundTrip(r)
}

func (t questionsApart) CloseIdleConnections() {
	t.questions.CloseIdleConnections()
	t.others.CloseIdleConnections()
}
