package api

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"quillmesh.dev/quillmesh/internal/auth"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/problem"
)

// The revocations are a hidden document with a line of JSON for each, so they are as durable as edits
// and reach every site the same way. Each line is inserted at the start, and so never inside another.
const (
	revocationsDoc   = "~revocations"
	revocationsEvery = 250 * time.Millisecond
)

// revocations is how much of the list the verifier has been given.
type revocations struct {
	known atomic.Bool

	mu      sync.Mutex
	version string
	seen    map[auth.Revocation]bool // none is forgotten, though an override may shorten the list
}

// knowsRevocations is false from a node's start until its site first shows it the list.
func (s *server) knowsRevocations() bool { return s.Verifier == nil || s.revoked.known.Load() }

// followRevocations keeps the last list through any failure, and tries again.
func (s *server) followRevocations() {
	for {
		wait := revocationsEvery
		if err := s.refreshRevocations(s.life); hasCode(err, problem.NoSuchDocument) {
			s.revoked.known.Store(true)
			// Then the next look is a local read, where being sure of an absence takes another site.
			_, _ = s.node.Create(s.life, revocationsDoc)
		} else if !s.knowsRevocations() {
			wait /= 10
		}
		select {
		case <-time.After(wait):
		case <-s.life.Done():
			return
		}
	}
}

func (s *server) refreshRevocations(ctx context.Context) error {
	r := &s.revoked
	now, err := s.node.Read(ctx, node.Read{Doc: revocationsDoc, Range: &node.Range{}})
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if now.Version != r.version {
		list, version, err := s.readRevocations(ctx)
		if err != nil {
			return err
		}
		for _, revocation := range list {
			r.seen[revocation] = true
		}
		s.Verifier.SetRevocations(slices.Collect(maps.Keys(r.seen)))
		r.version = version
	}
	r.known.Store(true)
	return nil
}

func (s *server) readRevocations(ctx context.Context) (list []auth.Revocation, version string, err error) {
	text, err := s.node.Read(ctx, node.Read{Doc: revocationsDoc})
	for line := range strings.Lines(text.Text) {
		var r auth.Revocation
		if err := json.Unmarshal([]byte(line), &r); err != nil {
			return nil, "", fmt.Errorf("a line of %s: %w", revocationsDoc, err)
		}
		list = append(list, r)
	}
	return list, text.Version, err
}

type revokeRequest struct {
	ID   string `json:"id,omitzero" jsonschema:"one credential"`
	Name string `json:"name,omitzero" jsonschema:"or all that were issued to this name until now"`
}

func (s *server) revoke(c *call) error {
	var request revokeRequest
	if err := s.decode(c, &request); err != nil {
		return err
	}
	if (request.ID == "") == (request.Name == "") || checkID(request.ID+request.Name) != nil {
		return problem.New(problem.BadRequest, "give either the id of one credential, or a name")
	}
	revocation := auth.Revocation{ID: request.ID, Name: request.Name, At: time.Now().UTC()}
	line, err := json.Marshal(revocation)
	if err != nil {
		return err
	}
	ctx, cancel := c.deadline()
	defer cancel()
	if err := s.prepend(ctx, revocationsDoc, rand.Text(), string(line)+"\n"); err != nil {
		return err
	}
	if s.Verifier != nil {
		if err := s.refreshRevocations(ctx); err != nil {
			return err
		}
	}
	return c.reply(revocation)
}

type revocationsAnswer struct {
	Revocations []auth.Revocation `json:"revocations"`
}

func (s *server) listRevocations(c *call) error {
	list, _, err := s.readRevocations(c.r.Context())
	if err != nil && !hasCode(err, problem.NoSuchDocument) {
		return err
	}
	return c.reply(revocationsAnswer{list})
}
