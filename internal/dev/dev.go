// Package dev is the playground behind "quillmesh dev": a local cluster with a contract in it,
// agents that edit it, and a control endpoint that breaks things on request.
package dev

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/prose"
	"quillmesh.dev/quillmesh/internal/standin"
)

// Doc is the name of the generated document.
const Doc = "contract"

// ControlVariable names the environment variable that tells each node, and so its cluster page, the control URL.
const ControlVariable = "QUILLMESH_DEV_CONTROL"

// Playground is a running cluster and its control endpoint.
type Playground struct {
	Cluster *lab.Cluster
	Control string // the control endpoint's URL

	// Providers says where each provider's calls go, a sentence each.
	Providers []string

	// People is empty unless the cluster is secure.
	People []Person

	credential string // the playground's own, which nobody is likely to revoke or to wall out
	fronts     []*http.Server
	server     *http.Server
	standIn    *standin.Provider
}

// ControlPort is the control endpoint's port for a cluster whose clients' ports start at port.
func ControlPort(port int) int { return max(0, port-1) }

// Start starts the cluster, and imports a Word contract of about size characters unless it has one.
func Start(ctx context.Context, config lab.Config, size int) (*Playground, error) {
	l, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", ControlPort(config.Port)))
	if err != nil {
		return nil, fmt.Errorf("%w: choose another --port", err)
	}
	p := &Playground{Control: "http://" + l.Addr().String()}
	config.Env = append(config.Env, ControlVariable+"="+p.Control)
	if err := p.startProviders(&config); err != nil {
		l.Close()
		return nil, err
	}
	if config.Secure {
		p.addFronts(&config)
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	if p.Cluster, err = lab.Start(ctx, config); err != nil {
		l.Close()
		p.closeOwnServers()
		return nil, err
	}
	p.credential = p.Cluster.Credential("playground", auth.Administrator)
	p.server = &http.Server{Handler: control{p.Cluster, p.Control}, ReadHeaderTimeout: 5 * time.Second}
	go p.server.Serve(l)
	if config.Secure {
		if err := p.issueCredentials(config.Dir); err != nil {
			p.Close()
			return nil, err
		}
	}
	if err := p.writeContract(ctx, size); err != nil {
		p.Close()
		return nil, fmt.Errorf("writing the contract: %w", err)
	}
	return p, nil
}

func (p *Playground) writeContract(ctx context.Context, size int) error {
	c, err := client.New(client.Config{URLs: p.Cluster.Nodes.URLs(), Credential: p.credential})
	if err != nil {
		return err
	}
	defer c.Close()
	imported, err := c.ImportWord(ctx, Doc, prose.New(1).WordContract(prose.WordOptions{Size: size}))
	if refusal, ok := errors.AsType[*client.Error](err); ok && (refusal.Code == "exists" || refusal.Code == client.NoSuchDocument) {
		return nil // An earlier run on this data wrote it, and it may have been erased since.
	}
	if err != nil {
		return err
	}
	for _, site := range lab.Sites { // So that it is there at whichever URL is opened first.
		if _, err := p.clientAt(site, "").Read(ctx, Doc, client.ReadOptions{Range: &client.Range{}, After: imported.Version}); err != nil {
			return err
		}
	}
	return nil
}

// clientAt returns a client that stays at one site. With a writer such as "agent-1/x" it is that agent's, and otherwise the playground's own.
func (p *Playground) clientAt(site, writer string) *client.Client {
	credential := p.credential
	if name, _, _ := strings.Cut(writer, "/"); name != "" {
		credential = p.Cluster.Credential(name, auth.Agent)
	}
	c, err := client.New(client.Config{URLs: p.Cluster.Site(site).URLs(), Writer: writer, Credential: credential})
	if err != nil {
		panic(err) // The lab's own URLs are well formed.
	}
	return c
}

// State describes the cluster as it is now.
func (p *Playground) State() State { return control{p.Cluster, p.Control}.state() }

// Close stops everything. The nodes are killed together rather than stopped in turn,
// since a node that is told to stop retires any site that is absent.
func (p *Playground) Close() {
	p.server.Close()
	p.Cluster.Close()
	p.closeOwnServers()
}

func (p *Playground) closeOwnServers() {
	p.standIn.Close()
	for _, front := range p.fronts {
		front.Close()
	}
}
