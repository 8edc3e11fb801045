package api

import (
	"crypto/rand"
	"io"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/residue"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
)

func TestRevokedAdministratorsSlowBackupKeepsNoErasedText(t *testing.T) {
	t.Parallel()
	const misfiled = "PRIVILEGED-AND-MISFILED"
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	n := f.Nodes[0]
	var noise strings.Builder
	for noise.Len() < 15_000_000 {
		noise.WriteString(rand.Text())
	}
	f.write(n, "other", noise.String())
	f.write(n, "misfiled", misfiled)

	leaver, transport := f.as("leaver", auth.Administrator, "*"), f.stingyTransport()
	transport.HTTP2.MaxReceiveBufferPerStream = 64 << 10
	copying, err := transport.RoundTrip(f.get(n, leaver, "/v1/admin/disk"))
	for ; err == nil && copying.StatusCode == 503; time.Sleep(time.Second) {
		copying.Body.Close()
		copying, err = transport.RoundTrip(f.get(n, leaver, "/v1/admin/disk"))
	}
	if err != nil || copying.StatusCode != 200 {
		t.Fatal("setting up:", copying, err)
	}
	defer copying.Body.Close()
	go func() {
		for ; ; time.Sleep(time.Second) {
			if _, err := io.CopyN(io.Discard, copying.Body, 20_000); err != nil {
				return
			}
		}
	}()
	time.Sleep(time.Second)
	f.revoke(n, "leaver")
	f.definitely(n, f.admin, "DELETE /v1/docs/misfiled", "", 204)

	for end := time.Now().Add(5 * time.Minute); ; time.Sleep(2 * time.Second) {
		found, err := residue.Search(n.Data, misfiled, 1)
		if f.must(err); len(found) == 0 {
			return
		}
		if time.Now().After(end) {
			t.Fatalf("over five minutes after the erasure, its text is in %v", found)
		}
	}
}
