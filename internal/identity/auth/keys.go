package auth

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// Keys is what one node needs to be secure.
type Keys struct {
	// Peers is mutual TLS for both ends of a connection between nodes. It proves membership
	// of the cluster, and leaves it to the caller to compare the common name with SITE/NODE.
	Peers *tls.Config
	// Clients is for the HTTP server.
	Clients  *tls.Config
	Verifier *Verifier
	// Dir is where they were read.
	Dir string
	// Expires is when the first certificate ends that the node relies on: its own, its authority's, or one in the
	// operator's chain.
	Expires time.Time
}

// LoadKeys reads what [Authority.Enrol] wrote for the node named SITE/NODE.
func LoadKeys(dir, name string) (*Keys, error) {
	trust, err := Trust(dir)
	if err != nil {
		return nil, err
	}
	own, err := readKeyPair(dir, nodeFile, nodeKeyFile)
	if err != nil {
		return nil, fmt.Errorf("the certificate in %s: %w", dir, err)
	}
	if holder := own.Leaf.Subject.CommonName; holder != name {
		return nil, fmt.Errorf("the keys in %s are for %s, not %s", dir, holder, name)
	}
	chains, err := own.Leaf.Verify(x509.VerifyOptions{Roots: trust.RootCAs})
	if err != nil {
		return nil, fmt.Errorf(`the certificate in %s needs "quillmesh init --renew": %w`, dir, err)
	}
	revoked, err := readRevokedNodes(dir)
	if err == nil {
		err = revoked.check(own.Leaf)
	}
	if err != nil {
		return nil, err
	}
	signer, err := readKey[ed25519.PublicKey](dir, signerFile, x509.ParsePKIXPublicKey)
	if err != nil {
		return nil, err
	}
	clients, public, err := forClients(dir, own)
	if err != nil {
		return nil, err
	}
	return &Keys{
		Peers: &tls.Config{
			MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{own},
			RootCAs: trust.RootCAs, ServerName: peerHost,
			ClientCAs: trust.RootCAs, ClientAuth: tls.RequireAndVerifyClientCert, VerifyConnection: revoked.checkPeer,
			// Resuming would save no round trip, and small records only help a browser.
			SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
		},
		Clients:  clients,
		Verifier: NewVerifier(signer),
		Dir:      dir,
		Expires:  firstEnd(slices.Concat(chains[0], public)),
	}, nil
}

func firstEnd(certificates []*x509.Certificate) time.Time {
	return slices.MinFunc(certificates, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}

// forClients prefers the operator's certificate, if there is one. The node's own still serves its other names,
// and a client that trusts only the cluster's authority, which says so by offering that authority's name as a protocol.
// It also returns the operator's chain.
func forClients(dir string, own tls.Certificate) (_ *tls.Config, chain []*x509.Certificate, err error) {
	if _, err := os.Stat(filepath.Join(dir, publicFile)); os.IsNotExist(err) {
		return &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{own}}, nil, nil
	}
	public, err := readKeyPair(dir, publicFile, publicKeyFile)
	if err == nil {
		chain, err = x509.ParseCertificates(slices.Concat(public.Certificate...))
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%s in %s: %w", publicFile, dir, err)
	}
	choose := func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		wanted := slices.Contains(hello.SupportedProtos, own.Leaf.Issuer.CommonName) || hello.SupportsCertificate(&public) != nil
		if wanted && hello.SupportsCertificate(&own) == nil {
			return &own, nil
		}
		return &public, nil
	}
	return &tls.Config{MinVersion: tls.VersionTLS13, GetCertificate: choose}, chain, nil
}

// Trust is for a client of the cluster whose [CAFile] is in dir. It is used for no other server, so it also trusts the hosts that were added later.
func Trust(dir string) (*tls.Config, error) {
	ca, err := readCA(dir)
	if err != nil {
		return nil, err
	}
	ca.PermittedDNSDomains, ca.PermittedIPRanges = nil, nil
	roots := x509.NewCertPool()
	roots.AddCert(ca)
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: roots}, nil
}
