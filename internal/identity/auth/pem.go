package auth

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"

	"quillmesh.dev/quillmesh/internal/durable"
	"quillmesh.dev/quillmesh/internal/textfile"
)

func writePEM(dir, name, kind string, der []byte, mode os.FileMode) error {
	return durable.WriteFile(filepath.Join(dir, name), pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), mode)
}

func writeCertificate(dir, name string, der []byte) error {
	return writePEM(dir, name, "CERTIFICATE", der, 0o644)
}

func writePrivateKey(dir, name string, key any) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return writePEM(dir, name, "PRIVATE KEY", der, 0o600)
}

// readKey parses the first block of a PEM file, which must hold a K.
func readKey[K any](dir, name string, parse func([]byte) (any, error)) (key K, err error) {
	path := filepath.Join(dir, name)
	content, err := textfile.Read(path)
	if err != nil {
		return key, err
	}
	block, _ := pem.Decode(content)
	if block == nil {
		return key, fmt.Errorf("%s is not a PEM file", path)
	}
	parsed, err := parse(block.Bytes)
	if err != nil {
		return key, fmt.Errorf("%s: %w", path, err)
	}
	key, ok := parsed.(K)
	if !ok {
		return key, fmt.Errorf("%s holds a %T, not a %T", path, parsed, key)
	}
	return key, nil
}

func readKeyPair(dir, certificateName, keyName string) (tls.Certificate, error) {
	certificate, err := textfile.Read(filepath.Join(dir, certificateName))
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := textfile.Read(filepath.Join(dir, keyName))
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}

func readCA(dir string) (*x509.Certificate, error) {
	return readKey[*x509.Certificate](dir, CAFile, func(der []byte) (any, error) { return x509.ParseCertificate(der) })
}
