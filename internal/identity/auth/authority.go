package auth

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// The files of an authority's directory, and of a node's.
const (
	// CAFile is in both. It is public, and clients need it to trust the nodes.
	CAFile = "ca.pem"

	caKeyFile      = "ca.key"
	signingKeyFile = "signing.key"

	nodeFile    = "node.pem"
	nodeKeyFile = "node.key"
	signerFile  = "signing.pub"
	// An operator may add these, for clients that should see a publicly trusted certificate.
	publicFile    = "public.pem"
	publicKeyFile = "public.key"
)

const (
	year = 365 * 24 * time.Hour
	// renewedFor is the least that a new certificate must last. It is when the alert about an old one begins.
	renewedFor = 30 * 24 * time.Hour
	// peerHost is in every node's certificate, because nodes reach each other at any address.
	// Which node it is stands in the common name.
	peerHost = "node.quillmesh.internal"
)

var nodeUsages = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}

// Authority signs a cluster's certificates and credentials.
type Authority struct {
	ca         *x509.Certificate
	caKey      *ecdsa.PrivateKey // P-256, because browsers refuse Ed25519 certificates
	signingKey ed25519.PrivateKey
	dir        string // once it has been saved or loaded
}

// NewAuthority makes the keys of a new cluster.
func NewAuthority() (*Authority, error) {
	a := &Authority{}
	var err error
	if _, a.signingKey, err = ed25519.GenerateKey(nil); err != nil {
		return nil, err
	}
	if a.caKey, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader); err != nil {
		return nil, err
	}
	template := certificate("Quillmesh cluster "+rand.Text()[:8], 20*year)
	permit(template, localHosts)
	return a, a.signItself(template)
}

// certificate is valid from yesterday, for the sake of slow clocks.
func certificate(name string, life time.Duration) *x509.Certificate {
	return &x509.Certificate{
		Subject:   pkix.Name{CommonName: name},
		NotBefore: time.Now().Add(-24 * time.Hour), NotAfter: time.Now().Add(life),
		BasicConstraintsValid: true,
	}
}

// Save writes the authority to dir. It never replaces another's keys.
func (a *Authority) Save(dir string) error {
	if _, err := os.Stat(filepath.Join(dir, caKeyFile)); err == nil {
		return errors.New(dir + " already holds a cluster's keys")
	}
	a.dir = dir
	if err := errors.Join(writePrivateKey(dir, signingKeyFile, a.signingKey), writePrivateKey(dir, caKeyFile, a.caKey)); err != nil {
		return err
	}
	return writeCertificate(dir, CAFile, a.ca.Raw) // Last, since a directory that has this is never given another authority.
}

// LoadAuthority reads what Save wrote.
func LoadAuthority(dir string) (a *Authority, err error) {
	a = &Authority{dir: dir}
	if a.caKey, err = readKey[*ecdsa.PrivateKey](dir, caKeyFile, x509.ParsePKCS8PrivateKey); err != nil {
		return nil, err
	}
	if a.signingKey, err = readKey[ed25519.PrivateKey](dir, signingKeyFile, x509.ParsePKCS8PrivateKey); err != nil {
		return nil, err
	}
	a.ca, err = readCA(dir)
	return a, err
}

// Verifier checks this authority's credentials.
func (a *Authority) Verifier() *Verifier {
	return NewVerifier(a.signingKey.Public().(ed25519.PublicKey))
}

// Enrol writes to dir the keys of the node named SITE/NODE. Clients reach it at the given hosts.
func (a *Authority) Enrol(dir, name string, hosts ...string) error {
	if time.Until(a.ca.NotAfter) < renewedFor {
		return fmt.Errorf(`the cluster's authority ends on %s, and its certificates with it: "quillmesh init" a new directory, as after a theft`, a.ca.NotAfter.Format(time.DateOnly))
	}
	if a.ListsHosts() {
		if err := a.AddHosts(hosts...); err != nil {
			return err
		}
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template := certificate(name, 2*year) // Apple's systems refuse more than 825 days
	template.KeyUsage, template.ExtKeyUsage = x509.KeyUsageDigitalSignature, nodeUsages
	template.DNSNames, template.IPAddresses = splitHosts(append([]string{peerHost}, hosts...))
	der, err := x509.CreateCertificate(rand.Reader, template, a.ca, key.Public(), a.caKey)
	if err != nil {
		return err
	}
	signer, err := x509.MarshalPKIXPublicKey(a.signingKey.Public())
	if err != nil {
		return err
	}
	return errors.Join(
		writeCertificate(dir, CAFile, a.ca.Raw),
		writePEM(dir, signerFile, "PUBLIC KEY", signer, 0o644),
		writePrivateKey(dir, nodeKeyFile, key),
		writeCertificate(dir, nodeFile, der),
	)
}
