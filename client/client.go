// Package client is the Go client of Quillmesh. It numbers edits, sends a request again until its
// outcome is known, moves to another site when one fails, and lets a program read its own writes
// wherever it ends up.
//
//	c, err := client.New(client.Config{URLs: []string{"http://127.0.0.1:7401", "http://127.0.0.1:7402"}})
//	doc, err := c.Read(ctx, "contract", client.ReadOptions{Range: &client.Range{To: 1000}})
//	ack, err := c.Edit(ctx, "contract", client.Edit{
//		Base:    doc.Version,
//		Patches: []client.Patch{{At: 120, Delete: 3, Insert: "shall"}},
//		Tokens:  180,
//	})
//
// A call keeps trying until its context ends, so give the context a deadline.
package client

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/client/lookout"
)

// Config says how to reach a cluster.
type Config struct {
	// URLs lists nodes, nearest first. To survive the loss of a site, name nodes at two or more.
	// Name all the nodes of a site, and each document's edits and reads go straight to the one that hosts it.
	URLs []string
	// Credential is the bearer credential. A cluster run with --insecure needs none.
	Credential string
	// CA is the PEM certificate that signed the nodes' own. The system's roots are used without it.
	CA []byte
	// VerifyNode, if it is set, may refuse a node whose certificate is valid, before anything is sent to it.
	VerifyNode func(tls.ConnectionState) error
	// Writer starts the IDs of this client's edits: "<Writer>:1", "<Writer>:2" and so on. No other client,
	// and no earlier run of this one, may have used it. If empty, a random one is made.
	Writer string
	// Patience is the longest wait for one node's answer. A node that has died, frozen or been cut off is left within a second, if another is ready.
	// The default is just over the 5 seconds within which a node answers everything. A large request also gets the time to send it.
	Patience time.Duration
	// HTTP replaces the default HTTP client. Then CA and VerifyNode are not used, and no connection is opened in advance. Redirects are never followed.
	HTTP *http.Client
}

// Client talks to one cluster. It is safe for concurrent use.
type Client struct {
	http       *http.Client
	credential string
	patience   time.Duration
	lookout    *lookout.Lookout
	dialsAhead bool // see standby.go
	made       time.Time
	batchers   map[string]*batcher    // by node
	name       atomic.Pointer[string] // the credential's, once known

	mu        sync.Mutex
	nodes     []node
	writer    string
	count     uint64
	marks     map[string]mark     // by document
	shortcuts map[string]shortcut // likewise
}

const usualPatience = 6 * time.Second

// New checks the configuration. It does not connect yet.
func New(config Config) (*Client, error) {
	c := &Client{credential: config.Credential, patience: config.Patience, made: time.Now(),
		writer: config.Writer, marks: map[string]mark{}, shortcuts: map[string]shortcut{}, batchers: map[string]*batcher{}}
	if c.patience == 0 {
		c.patience = usualPatience
	}
	if len(config.URLs) == 0 {
		return nil, errors.New("give the URL of at least one node")
	}
	var addresses []string
	for _, raw := range config.URLs {
		if u, err := url.Parse(raw); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return nil, fmt.Errorf("%q is not a node's URL: it should look like https://host:7401", raw)
		}
		address := strings.TrimRight(raw, "/")
		c.nodes = append(c.nodes, node{url: address})
		addresses = append(addresses, address)
		c.batchers[address] = &batcher{client: c, node: address}
	}
	if config.HTTP != nil {
		c.http = new(*config.HTTP)
	} else {
		transport, err := newTransport(config.CA, config.VerifyNode, max(c.patience, usualPatience))
		if err != nil {
			return nil, err
		}
		isInClear := func(address string) bool { return !strings.HasPrefix(address, "https:") }
		c.http, c.dialsAhead = &http.Client{Transport: transport}, !slices.ContainsFunc(addresses, isInClear)
	}
	// No node redirects, and a request that is sent on to another path may erase something else.
	c.http.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	c.lookout = lookout.New(c.http, addresses)
	return c, nil
}

func newTransport(ca []byte, verify func(tls.ConnectionState) error, patience time.Duration) (*http.Transport, error) {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, ForceAttemptHTTP2: true,
		MaxIdleConnsPerHost: 256, IdleConnTimeout: idleFor, TLSClientConfig: &tls.Config{VerifyConnection: verify}}
	// Under HTTP/2 a request that is given up leaves its connection to the next, so only a ping ends one that has gone silent.
	// The ping may queue behind a megabyte of a request, for which a node allows 16 seconds.
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: patience, PingTimeout: 3 * patience}
	if len(ca) > 0 {
		roots := x509.NewCertPool()
		if !roots.AppendCertsFromPEM(ca) {
			return nil, errors.New("the CA holds no PEM certificate")
		}
		transport.TLSClientConfig.RootCAs = roots
		transport.TLSClientConfig.NextProtos = nameOfCA(ca)
	}
	return transport, nil
}

// nameOfCA is offered as a protocol, which no server takes up. It tells a node that also has a public certificate to show its own.
func nameOfCA(ca []byte) []string {
	block, _ := pem.Decode(ca)
	first, err := x509.ParseCertificate(block.Bytes)
	if err != nil || !strings.HasPrefix(first.Subject.CommonName, "Quillmesh") {
		return nil
	}
	return []string{first.Subject.CommonName}
}

// AtEachNode gives a client for each node, for sharing out much work. Each tries its own node first, and then those after it.
// They use this client's connections, and have writers of their own. None includes another's changes in its reads.
func (c *Client) AtEachNode() (clients []*Client) {
	urls := c.urls()
	for i := range urls {
		one, _ := New(Config{URLs: slices.Concat(urls[i:], urls[:i]), Credential: c.credential, Patience: c.patience, HTTP: c.http}) // These have passed once.
		clients = append(clients, one)
	}
	return clients
}

func (c *Client) urls() (urls []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range c.nodes {
		urls = append(urls, n.url)
	}
	return urls
}

// Close drops idle connections. Calls in progress go on.
func (c *Client) Close() { c.http.CloseIdleConnections() }
