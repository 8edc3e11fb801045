package api

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/ops/admin"
	"quillmesh.dev/quillmesh/internal/ops/dispatch"
	"quillmesh.dev/quillmesh/internal/problem"
)

// healthz is dated by the clock that dates model calls, which is the other sites' if only this machine's is wrong.
func (s *server) healthz(c *call) error {
	c.w.Header().Set("Date", time.UnixMilli(s.node.StampMS()).UTC().Format(http.TimeFormat))
	io.WriteString(c.w, "ok\n")
	return nil
}

var promptParameter = parameter{"prompt", "boolean", "and only while it hears another site, and passes nothing on for a slow disk. A client whose request is overdue asks this, to choose between waiting and another node"}

var errNotPrompt = problem.New(problem.Behind, "this node has heard no other site just now, or its disk is slow: ask another")

func (s *server) readyz(c *call) error {
	q, ready := c.query(), s.node.Ready()
	if q.flag(localParameter.name) {
		ready = ready && s.node.KeepsUp()
	}
	if q.flag(promptParameter.name) && ready && !s.node.IsPrompt() {
		return errNotPrompt
	}
	if q.err != nil {
		return q.err
	}
	if !ready || !s.knowsPolicy() {
		return problem.New(problem.Recovering, "this node is catching up: ask another, or see GET /v1/status for what it waits for")
	}
	return s.healthz(c)
}

func (s *server) status(c *call) error { return c.reply(s.statusOfNode(c.r.Context())) }

type member struct {
	Site string `json:"site"`
	Node string `json:"node"`
	URL  string `json:"url,omitzero"`

	PublicURL string `json:"public_url,omitzero" jsonschema:"of a proxy in front of it, and perhaps of other nodes too"`
}

type nodesAnswer struct {
	Nodes []member `json:"nodes"`
}

func (s *server) nodes(c *call) error { return c.reply(nodesAnswer{s.members.get()}) }

// findMembers lists the nodes whose addresses for clients are known, this one first.
func (s *server) findMembers() (members []member) {
	ctx, cancel := context.WithTimeout(s.life, time.Second)
	defer cancel()
	for _, n := range s.node.Status(ctx).Nodes {
		switch m := (member{n.Site, n.Node, n.URL, s.PublicURLs[n.Site+"/"+n.Node]}); {
		case m.URL == "":
		case m.Site == s.node.Site() && m.Node == s.node.Name():
			members = slices.Insert(members, 0, m)
		default:
			members = append(members, m)
		}
	}
	return members
}

// recent keeps a value that is slow to find. After the first, no caller waits for it.
type recent[T any] struct {
	find func() T

	mu      sync.Mutex
	value   T
	found   time.Time
	finding bool
}

const recentFor = time.Second

func (r *recent[T]) get() T {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.found.IsZero():
		r.value, r.found = r.find(), time.Now()
	case !r.finding && time.Since(r.found) > recentFor:
		r.finding = true
		go func() {
			value := r.find()
			r.mu.Lock()
			defer r.mu.Unlock()
			r.value, r.found, r.finding = value, time.Now(), false
		}()
	}
	return r.value
}

func (s *server) owner(c *call) error {
	owner := s.node.Owner(c.doc)
	return c.reply(member{Site: s.node.Site(), Node: owner.Node, URL: owner.URL})
}

// clusterAnswer is the status by site, without the shards.
type clusterAnswer struct {
	Site       string        `json:"site"`
	Node       string        `json:"node"`
	Ready      bool          `json:"ready"`
	Backfilled bool          `json:"backfilled" jsonschema:"every replica at this site is a full copy, none is moving, and their nodes and this one have the whole audit log"`
	Waiting    []string      `json:"waiting,omitempty"`
	Clocks     []string      `json:"clocks,omitempty" jsonschema:"a warning for each clock that disagrees with the cluster's time"`
	Sites      []siteSummary `json:"sites"`

	WaitingShards int `json:"waiting_shards,omitzero" jsonschema:"how many of the 64 shards take no edits at this site"`
	// WritesWait is absent unless they do.
	WritesWait *node.WritesWait `json:"writes_wait,omitempty" jsonschema:"present while some shards take no edits here, even through another site"`
}

type siteSummary struct {
	Name    string        `json:"name"`
	Up      bool          `json:"up"`
	Relayed bool          `json:"relayed,omitzero" jsonschema:"reached only through the third site"`
	Awaited bool          `json:"awaited,omitzero" jsonschema:"shards here take no edits until a silent node of that site answers"`
	RTTMS   float64       `json:"rtt_ms"`
	LagMS   int64         `json:"lag_ms" jsonschema:"for this node's own site, its staleness; for another, the one-way delay"`
	Behind  int64         `json:"behind" jsonschema:"entries that it lacks"`
	Nodes   []nodeSummary `json:"nodes"`
}

type nodeSummary struct {
	Name string `json:"name"`
	URL  string `json:"url,omitzero"`
	Up   bool   `json:"up"`
}

func (s *server) cluster(c *call) error {
	status := s.statusOfNode(c.r.Context())
	answer := clusterAnswer{Site: status.Site, Node: status.Node, Ready: status.Ready, Backfilled: status.Backfilled, Waiting: status.Waiting, Clocks: status.Clocks,
		WritesWait: status.WritesWait}
	for _, site := range status.Sites {
		answer.Sites = append(answer.Sites, summarise(status, site))
	}
	for _, shard := range status.Shards {
		if shard.Waiting != "" {
			answer.WaitingShards++
		}
	}
	return c.reply(answer)
}

func summarise(status node.Status, site string) siteSummary {
	summary, direct := siteSummary{Name: site}, false
	for _, n := range status.Nodes {
		if n.Site != site {
			continue
		}
		summary.Nodes = append(summary.Nodes, nodeSummary{n.Node, n.URL, n.Up})
		if n.Up {
			summary.Up, direct = true, direct || !n.Relayed
			summary.RTTMS = max(summary.RTTMS, n.RoundTripMS)
		}
	}
	summary.Awaited = slices.ContainsFunc(status.Awaited, func(a node.AwaitedNode) bool { return a.Site == site })
	summary.Relayed, summary.LagMS = summary.Up && !direct, int64(summary.RTTMS/2)
	for _, shard := range status.Shards {
		summary.Behind += shard.Lag[site]
		if site == status.Site {
			summary.LagMS = max(summary.LagMS, shard.StalenessMS)
		}
	}
	return summary
}

type siteRequest struct {
	Site string `json:"site"`
}

// aboutSite serves an operator's command that names a site.
func (s *server) aboutSite(command dispatch.Op[string, dispatch.None]) func(*call) error {
	return func(c *call) error {
		var request siteRequest
		if err := s.decode(c, &request); err != nil {
			return err
		}
		if request.Site == "" {
			return problem.New(problem.BadRequest, "site is required: name the one that is away")
		}
		c.detail = fmt.Sprintf("%.100q", request.Site)
		if _, err := command.Do(&c.req, request.Site); err != nil {
			return err
		}
		return c.replyNothing()
	}
}

type drainRequest struct {
	Drain bool `json:"drain" jsonschema:"false lets the node host shards again"`
}

func (s *server) drainNode(c *call) error {
	request := drainRequest{Drain: true}
	if c.r.ContentLength != 0 {
		if err := s.decode(c, &request); err != nil {
			return err
		}
	}
	c.detail = fmt.Sprintf("node %s: %t", s.node.Name(), request.Drain)
	if _, err := admin.DrainOp.Do(&c.req, request.Drain); err != nil {
		return err
	}
	return c.replyNothing()
}

type formatRequest struct {
	Format int `json:"format" jsonschema:"from then on, no build that does not read it can run"`
}

func (s *server) turnOnFormat(c *call) error {
	var request formatRequest
	if err := s.decode(c, &request); err != nil {
		return err
	}
	if request.Format <= 0 {
		return problem.New(problem.BadRequest, "give the format's number: GET /v1/status has it")
	}
	c.detail = fmt.Sprint("format ", request.Format)
	if _, err := admin.FormatOp.Do(&c.req, request.Format); err != nil {
		return err
	}
	return c.replyNothing()
}

// plain serves another package's handler.
func plain(h http.Handler) func(*call) error {
	return func(c *call) error {
		h.ServeHTTP(c.w, c.r)
		return nil
	}
}

// origins are those from which a page may call this node, and which its pages may call.
func (s *server) origins() []string {
	origins := slices.Clone(s.Origins)
	for _, m := range s.members.get() {
		origins = append(origins, strings.TrimSuffix(m.URL, "/"))
	}
	origins = slices.AppendSeq(origins, maps.Values(s.PublicURLs))
	slices.Sort(origins)
	return slices.Compact(origins)
}
