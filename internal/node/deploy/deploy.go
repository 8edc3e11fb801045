// Package deploy lays out the directory from which an operator runs a secure cluster:
//
//	cluster.toml       the nodes and the pool
//	ca.pem             for clients, to trust the nodes
//	ca.key signing.key secret, and on no node
//	sign-on.key        secret, and on every node, if the cluster has single sign-on
//	issued.ndjson      every credential that signing.key has signed
//	revoked.pem        nodes' certificates that were revoked, if any
//	admin.credential   the first administrator's
//	nodes/SITE/NODE/   all that one node needs: its keys, and a copy of cluster.toml
package deploy

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/BurntSushi/toml"

	"quillmesh.dev/quillmesh/internal/durable"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/node/cluster"
	"quillmesh.dev/quillmesh/internal/textfile"
)

const (
	ClusterFile = "cluster.toml"
	AdminFile   = "admin.credential"
	// AdminLife is how long the first administrator's credential lasts.
	AdminLife = 90 * 24 * time.Hour
)

// ParseNode reads SITE/NODE=PEER_ADDRESS,URL.
func ParseNode(flag string) (cluster.Node, error) {
	name, addresses, _ := strings.Cut(flag, "=")
	peer, clientURL, _ := strings.Cut(addresses, ",")
	n, err := cluster.ParsePeer(name + "=" + peer)
	if u, urlErr := url.Parse(clientURL); err != nil || urlErr != nil || u.Scheme != "https" || u.Port() == "" {
		return cluster.Node{}, fmt.Errorf("--node %q: want SITE/NODE=HOST:PEER_PORT,https://HOST:PORT", flag)
	}
	n.URL = clientURL
	return n, nil
}

// NodeDir is the directory to copy to a node's machine.
func NodeDir(dir string, n cluster.Node) string { return filepath.Join(dir, "nodes", n.Site, n.Name) }

// Describe writes the cluster file of a new cluster.
func Describe(dir string, c cluster.Cluster) error {
	path := filepath.Join(dir, ClusterFile)
	if exists(path) {
		return fmt.Errorf("%s exists: to change the cluster, edit it and run init without --node", path)
	}
	content, err := c.Encode()
	if err != nil {
		return err
	}
	if _, err := cluster.Parse(content); err != nil {
		return err
	}
	return durable.WriteFile(path, content, 0o644)
}

// Complete makes whatever the cluster file in dir calls for and dir lacks, and returns the nodes
// that got new keys: with renew, all of them. It never replaces the authority.
func Complete(dir string, renew bool) (enrolled []cluster.Node, err error) {
	content, err := textfile.Read(filepath.Join(dir, ClusterFile))
	if err != nil {
		return nil, fmt.Errorf("name the nodes with --node, or write the cluster file first: %w", err)
	}
	c, err := cluster.Parse(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", ClusterFile, err)
	}
	authority, err := authorityIn(dir)
	if err != nil {
		return nil, err
	}
	if renew || authority.ListsHosts() { // A certificate that is kept may have hosts that the cluster file no longer has.
		if err := authority.AddHosts(hosts(c.Nodes...)...); err != nil {
			return nil, err
		}
	}
	revoked, err := os.ReadFile(filepath.Join(dir, auth.RevokedFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	signOnKey, err := signOnKeyIn(dir, c)
	if err != nil {
		return nil, err
	}
	for _, n := range c.Nodes {
		if strings.Trim(n.Site, ".") == "" || strings.Trim(n.Name, ".") == "" {
			return nil, fmt.Errorf("%s cannot name a directory", n)
		}
		home := NodeDir(dir, n)
		if renew || !exists(filepath.Join(home, ClusterFile)) {
			if err := authority.Enrol(home, n.String(), hosts(n)...); err != nil {
				return nil, err
			}
			enrolled = append(enrolled, n)
		}
		own := content
		if renew && c.Backup == nil {
			own = append(slices.Clip(content), backupSectionOf(filepath.Join(home, ClusterFile))...)
		}
		err := durable.WriteFile(filepath.Join(home, ClusterFile), own, 0o644)
		if err == nil && revoked != nil {
			err = durable.WriteFile(filepath.Join(home, auth.RevokedFile), revoked, 0o644)
		}
		if err == nil && signOnKey != nil {
			err = durable.WriteFile(filepath.Join(home, auth.SignOnKeyFile), signOnKey, 0o600)
		}
		if err != nil {
			return nil, err
		}
	}
	return enrolled, nil
}

// backupSectionOf gives what was added to only a node's own cluster file, so that new certificates do not end its backups.
func backupSectionOf(path string) []byte {
	c, err := cluster.Load(path)
	if err != nil || c.Backup == nil {
		return nil
	}
	section, _ := toml.Marshal(map[string]any{"backup": c.Backup}) // It has just been read.
	return append([]byte("\n"), section...)
}

// signOnKeyIn makes the key if the cluster needs one and has none.
func signOnKeyIn(dir string, c cluster.Cluster) ([]byte, error) {
	if c.SignOn == nil {
		return nil, nil
	}
	path := filepath.Join(dir, auth.SignOnKeyFile)
	if !exists(path) {
		if err := auth.MakeSignOnKey(dir); err != nil {
			return nil, err
		}
	}
	return os.ReadFile(path)
}

// Revoke ends the certificates of the node named SITE/NODE. Call Complete next: it gives every
// node the list and a new sign-on key, and this one new keys if it is still in the cluster file.
func Revoke(dir, name string) error {
	site, node, _ := strings.Cut(name, "/")
	home := NodeDir(dir, cluster.Node{Site: site, Name: node})
	if err := auth.RevokeNode(dir, home); err != nil {
		return fmt.Errorf("revoke %q, which must be SITE/NODE: %w", name, err)
	}
	return errors.Join(os.RemoveAll(filepath.Join(dir, auth.SignOnKeyFile)), os.Remove(filepath.Join(home, ClusterFile)))
}

// authorityIn founds an authority, with its first administrator, unless dir has ever had one.
func authorityIn(dir string) (*auth.Authority, error) {
	if exists(filepath.Join(dir, auth.CAFile)) {
		return auth.LoadAuthority(dir)
	}
	a, err := auth.NewAuthority()
	if err != nil {
		return nil, err
	}
	if err := a.Save(dir); err != nil {
		return nil, err
	}
	token, _, err := a.Issue(auth.Grant{Name: "admin", Role: auth.Administrator, Docs: []string{"*"}}, time.Now().Add(AdminLife))
	if err != nil {
		return nil, err
	}
	return a, durable.WriteFile(filepath.Join(dir, AdminFile), []byte(token+"\n"), 0o600)
}

// hosts are the names under which a client may reach some nodes, from their own machines too.
func hosts(nodes ...cluster.Node) []string {
	all := []string{"localhost", "127.0.0.1", "::1"}
	for _, n := range nodes {
		if u, err := url.Parse(n.URL); err == nil {
			all = append(all, u.Hostname())
		}
		if host, _, err := net.SplitHostPort(n.Peer); err == nil {
			all = append(all, host)
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}
