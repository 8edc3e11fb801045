package cli

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/textfile"
)

// Access names the files by which a command and a cluster believe each other. Either may be empty.
type Access struct {
	CredentialFile, CAFile string
}

// Config reads those files. Without one for the credential, it takes $QUILLMESH_CREDENTIAL.
func (a Access) Config(urls []string) (config client.Config, err error) {
	config = client.Config{URLs: urls, Credential: os.Getenv("QUILLMESH_CREDENTIAL")}
	if a.CredentialFile != "" {
		credential, err := readFilled(a.CredentialFile)
		if err != nil {
			return config, err
		}
		config.Credential = strings.TrimSpace(string(credential))
	}
	if a.CAFile == "" {
		return config, nil
	}
	if config.CA, err = readFilled(a.CAFile); err != nil {
		return config, err
	}
	config.VerifyNode, err = auth.RefuseRevoked(filepath.Dir(a.CAFile))
	return config, err
}

// readFilled keeps the empty file that a failed command leaves from passing for none.
func readFilled(path string) ([]byte, error) {
	content, err := textfile.Read(path)
	if err == nil && len(bytes.TrimSpace(content)) == 0 {
		err = fmt.Errorf("%s is empty: make or copy it again", path)
	}
	return content, err
}
