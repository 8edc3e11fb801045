package dev

import (
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
)

// A Person is someone as whom to try a secure playground.
type Person struct {
	Name       string `json:"name"`
	About      string `json:"about"`
	Credential string `json:"credential"`
	File       string `json:"file"` // has the credential
}

var cast = []struct {
	about string
	auth.Grant
}{
	{"an administrator", auth.Grant{Name: "admin", Role: auth.Administrator, Docs: []string{"*"}}},
	{"an editor of every document", auth.Grant{Name: "ada", Role: auth.Editor, Docs: []string{"*"}}},
	{"another, in the group litigation", auth.Grant{Name: "ben", Role: auth.Editor, Docs: []string{"*"}, Groups: []string{"litigation"}}},
	{"sees only what is shared with them", auth.Grant{Name: "guest", Role: auth.Editor, Docs: []string{"guest-*"}}},
}

func (p *Playground) issueCredentials(dir string) error {
	for _, member := range cast {
		token, _, err := p.Cluster.Authority.Issue(member.Grant, time.Now().Add(30*24*time.Hour))
		if err != nil {
			return err
		}
		person := Person{member.Name, member.about, token, filepath.Join(dir, member.Name+".credential")}
		if err := os.WriteFile(person.File, []byte(token+"\n"), 0o600); err != nil {
			return err
		}
		p.People = append(p.People, person)
	}
	return nil
}

// addFronts puts a proxy before each secure node, which speaks plain HTTP on loopback at the port that the node would have had.
// The nodes' authority is new, and a browser would warn of each of them, and fail over to none.
func (p *Playground) addFronts(config *lab.Config) {
	firstPort, prepare := config.Port, config.Prepare
	config.Port, config.Prepare = 0, func(n *lab.Node) error {
		port := 0
		if firstPort != 0 {
			port = firstPort + len(p.fronts)
		}
		if err := p.addFront(n, port, filepath.Join(config.Dir, "keys")); err != nil || prepare == nil {
			return err
		}
		return prepare(n)
	}
}

func (p *Playground) addFront(n *lab.Node, port int, keys string) error {
	trust, err := auth.Trust(keys)
	if err != nil {
		return err
	}
	l, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
	if err != nil {
		return fmt.Errorf("%w: choose another --port", err)
	}
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: n.Listen})
	proxy.Transport = &http.Transport{TLSClientConfig: trust, MaxIdleConnsPerHost: 256, DisableCompression: true}
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) } // as a dead node would
	front := &http.Server{Handler: proxy, ReadHeaderTimeout: 30 * time.Second}
	go front.Serve(l)
	p.fronts, n.URL = append(p.fronts, front), "http://"+l.Addr().String()
	n.Flags = append(n.Flags, "--url", n.URL)
	return nil
}
