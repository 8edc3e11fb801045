package auth

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"quillmesh.dev/quillmesh/internal/durable"
	"quillmesh.dev/quillmesh/internal/textfile"
)

// RevokedFile holds the certificates that nodes must no longer trust. It may be absent.
const RevokedFile = "revoked.pem"

// RevokeNode adds the certificate in a node's directory to the list in dir.
func RevokeNode(dir, nodeDir string) error {
	certificate, err := textfile.Read(filepath.Join(nodeDir, nodeFile))
	if err != nil {
		return err
	}
	return durable.AppendLines(filepath.Join(dir, RevokedFile), certificate, 0o644)
}

type revokedNodes []*x509.Certificate

func readRevokedNodes(dir string) (list revokedNodes, err error) {
	path := filepath.Join(dir, RevokedFile)
	rest, err := textfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for err == nil && len(bytes.TrimSpace(rest)) > 0 {
		var block *pem.Block
		block, rest = pem.Decode(rest)
		if block == nil {
			return nil, fmt.Errorf("%s is not a PEM file", path)
		}
		var certificate *x509.Certificate
		certificate, err = x509.ParseCertificate(block.Bytes)
		list = append(list, certificate)
	}
	return list, err
}

// RefuseRevoked returns a client's tls.Config.VerifyConnection, which refuses the nodes that are revoked in dir.
func RefuseRevoked(dir string) (func(tls.ConnectionState) error, error) {
	list, err := readRevokedNodes(dir)
	return list.checkPeer, err
}

// check also refuses the node's earlier certificates, which a renewal leaves valid.
func (list revokedNodes) check(c *x509.Certificate) error {
	if slices.ContainsFunc(list, func(revoked *x509.Certificate) bool {
		return c.Equal(revoked) || c.Subject.CommonName == revoked.Subject.CommonName && c.NotBefore.Before(revoked.NotBefore)
	}) {
		return fmt.Errorf("this certificate of %s was revoked: give that node its new directory", c.Subject.CommonName)
	}
	return nil
}

// checkPeer runs after the chain is verified, so there is a certificate.
func (list revokedNodes) checkPeer(state tls.ConnectionState) error {
	return list.check(state.PeerCertificates[0])
}
