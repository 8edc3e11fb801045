package auth

import (
	"crypto/x509"
	"testing"
)

// passesFor reports whether the node's certificate in dir is good for a host, to whoever trusts roots.
func passesFor(dir, host string, roots *x509.CertPool) bool {
	_, err := must(readKeyPair(dir, nodeFile, nodeKeyFile)).Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: host})
	return err == nil
}

func browserThatTrusts(a *Authority) *x509.CertPool {
	roots := x509.NewCertPool()
	roots.AddCert(a.ca)
	return roots
}

func TestTheAuthorityVouchesOnlyForItsOwnHosts(t *testing.T) {
	a, own := must(NewAuthority()), t.TempDir()
	must(0, a.Enrol(own, "a/1", "v1.firm.example.", "192.0.2.1"))
	browser := browserThatTrusts(a)
	if !passesFor(own, "v1.firm.example", browser) || !passesFor(own, "192.0.2.1", browser) {
		t.Error("the node does not pass for itself")
	}
	for _, host := range []string{"bank.example", "mail.firm.example", "192.0.2.2", "2001:db8::1"} {
		forged := t.TempDir()
		if must(0, a.Enrol(forged, "thief/1", host)); passesFor(forged, host, browser) {
			t.Errorf("whoever has the authority's key passes for %s", host)
		}
	}
}

func TestANodeAtANewHostIsTrustedByTheOldNodes(t *testing.T) {
	a, old, added := must(NewAuthority()), t.TempDir(), t.TempDir()
	must(0, a.Enrol(old, "a/1", "v1.firm.example"))
	must(0, a.Enrol(added, "a/2", "v2.firm.example", "192.0.2.2"))
	if !passesFor(added, peerHost, must(LoadKeys(old, "a/1")).Peers.ClientCAs) || !passesFor(old, peerHost, must(LoadKeys(added, "a/2")).Peers.RootCAs) {
		t.Error("the nodes do not trust each other")
	}
}

func TestAnAuthorityWithNoListIsGivenOneAndItsOldCertificateStillServes(t *testing.T) {
	a, before, after, forged := must(NewAuthority()), t.TempDir(), t.TempDir(), t.TempDir()
	must(0, a.signItself(certificate("Quillmesh cluster of 0.3", 20*year)))
	must(0, a.Enrol(before, "a/1", "v1.firm.example"))
	if a.ListsHosts() {
		t.Fatal("enrolling one node has shut out the hosts of the others")
	}
	old := browserThatTrusts(a)
	must(0, a.AddHosts("v1.firm.example"))
	must(0, a.Enrol(after, "a/1", "v1.firm.example"))
	limited := browserThatTrusts(a)
	if !passesFor(after, "v1.firm.example", old) || !passesFor(before, "v1.firm.example", limited) {
		t.Error("nodes and clients would have to change their certificates at the same moment")
	}
	if must(0, a.Enrol(forged, "thief/1", "bank.example")); passesFor(forged, "bank.example", limited) {
		t.Error("whoever has the authority's key passes for bank.example")
	}
}
