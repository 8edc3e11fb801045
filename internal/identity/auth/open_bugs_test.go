package auth

import (
	"crypto/tls"
	"crypto/x509"
	"path/filepath"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
)

func TestBugTheAuthorityCanVouchForAnySite(t *testing.T) {
	known.Bug(t, "authority-1", "passes for")
	a, _ := NewAuthority()
	dir, trusted := t.TempDir(), x509.NewCertPool()
	if trusted.AddCert(a.ca); a.Enrol(dir, "thief/t1", "bank.example") != nil {
		return
	}
	forged, err := tls.LoadX509KeyPair(filepath.Join(dir, nodeFile), filepath.Join(dir, nodeKeyFile))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := forged.Leaf.Verify(x509.VerifyOptions{Roots: trusted, DNSName: "bank.example"}); err == nil {
		t.Error("whoever has the authority's key passes for bank.example")
	}
}
