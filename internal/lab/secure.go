package lab

import (
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
)

// secure gives every node keys, as "quillmesh init" would, if the config asks for it.
func (c *Cluster) secure() (err error) {
	if !c.config.Secure {
		return nil
	}
	dir := filepath.Join(c.config.Dir, "keys")
	if c.Authority, err = auth.LoadAuthority(dir); errors.Is(err, fs.ErrNotExist) {
		if c.Authority, err = auth.NewAuthority(); err == nil {
			err = c.Authority.Save(dir)
		}
	}
	if err != nil {
		return err
	}
	if c.CA, err = os.ReadFile(filepath.Join(dir, auth.CAFile)); err != nil {
		return err
	}
	if c.TLS, err = auth.Trust(dir); err != nil {
		return err
	}
	prober := &http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: c.TLS}}
	for _, n := range c.Nodes {
		home := filepath.Join(dir, n.Name)
		if err := c.Authority.Enrol(home, n.String(), "127.0.0.1", "localhost"); err != nil {
			return err
		}
		n.Insecure, n.URL, n.Flags, n.http = false, "https://"+n.Listen, append(n.Flags, "--keys", home), prober
	}
	return nil
}

// Credential returns one for every document, with bounds that no load reaches.
// In a cluster that is not secure it is empty. It panics at a name or role that cannot be.
func (c *Cluster) Credential(name string, role auth.Role) string {
	if c.Authority == nil {
		return ""
	}
	grant := auth.Grant{Name: name, Role: role, Docs: []string{"*"}, Rate: 1 << 30, Connections: 1 << 30, Holds: 1 << 30, HoldPercent: 100}
	token, _, err := c.Authority.Issue(grant, time.Now().Add(30*24*time.Hour))
	if err != nil {
		panic(err)
	}
	return token
}
