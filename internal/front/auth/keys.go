package auth

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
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
	// Expires is when the node needs a new certificate.
	Expires time.Time
}

// LoadKeys reads what [Authority.Enrol] wrote for the node named SITE/NODE.
func LoadKeys(dir, name string) (*Keys, error) {
	trust, err := Trust(dir)
	if err != nil {
		return nil, err
	}
	own, err := tls.LoadX509KeyPair(filepath.Join(dir, nodeFile), filepath.Join(dir, nodeKeyFile))
	if err != nil {
		return nil, fmt.Errorf("the certificate in %s: %w", dir, err)
	}
	if holder := own.Leaf.Subject.CommonName; holder != name {
		return nil, fmt.Errorf("the keys in %s are for %s, not %s", dir, holder, name)
	}
	if _, err := own.Leaf.Verify(x509.VerifyOptions{Roots: trust.RootCAs}); err != nil {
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
	shown, err := forClients(dir, own)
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
		Clients:  &tls.Config{MinVersion: tls.VersionTLS13, Certificates: shown},
		Verifier: NewVerifier(signer),
		Dir:      dir,
		Expires:  own.Leaf.NotAfter,
	}, nil
}

// forClients puts the operator's certificate first, if there is one. The node's own still serves its other names.
func forClients(dir string, own tls.Certificate) ([]tls.Certificate, error) {
	if _, err := os.Stat(filepath.Join(dir, publicFile)); os.IsNotExist(err) {
		return []tls.Certificate{own}, nil
	}
	public, err := tls.LoadX509KeyPair(filepath.Join(dir, publicFile), filepath.Join(dir, publicKeyFile))
	if err != nil {
		return nil, fmt.Errorf("%s in %s: %w", publicFile, dir, err)
	}
	return []tls.Certificate{public, own}, nil
}

// Trust is for a client of the cluster whose [CAFile] is in dir.
func Trust(dir string) (*tls.Config, error) {
	ca, err := readCA(dir)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(ca)
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: roots}, nil
}
