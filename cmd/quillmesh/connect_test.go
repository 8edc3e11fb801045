package main

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
)

func TestCommandsSendNoCredentialToARevokedNode(test *testing.T) {
	test.Parallel()
	t := terminal{T: test, dir: test.TempDir()}
	t.says("", "init", "firm", "--node", "a/a1=127.0.0.1:1,https://127.0.0.1:2",
		"--node", "b/b1=127.0.0.1:3,https://127.0.0.1:4", "--node", "c/c1=127.0.0.1:5,https://127.0.0.1:6")
	keys := func() tls.Certificate {
		pair, err := tls.LoadX509KeyPair(filepath.Join(t.dir, "firm/nodes/a/a1/node.pem"), filepath.Join(t.dir, "firm/nodes/a/a1/node.key"))
		t.check(err)
		return pair
	}
	isSentTheCredential := func(keys tls.Certificate) bool {
		var sent atomic.Bool
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			sent.Store(sent.Load() || r.Header.Get("Authorization") != "")
			http.Error(w, "no", http.StatusBadRequest)
		}))
		server.TLS = &tls.Config{Certificates: []tls.Certificate{keys}}
		server.StartTLS()
		defer server.Close()
		t.try("status", "--url", server.URL, "--timeout", "3s", "--ca", "firm/ca.pem", "--credential-file", "firm/admin.credential")
		return sent.Load()
	}
	stolen := keys()
	t.says("", "init", "firm", "--revoke", "a/a1")
	if isSentTheCredential(stolen) {
		t.Error("the holder of the revoked keys was sent the administrator's credential")
	}
	if !isSentTheCredential(keys()) {
		t.Error("the node's new keys are refused too")
	}
}
