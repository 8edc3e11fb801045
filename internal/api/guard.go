package api

import (
	"cmp"
	"context"

	"quillmesh.dev/quillmesh/internal/node"
)

// right is what a route needs of its caller.
type right int

const (
	toNothing right = iota
	toRead
	toObserve
	toReadAll
	toEdit
	toCreate
	toReserve
	toAdminister
	toRepair
)

// guard admits everyone, as an administrator.
type guard struct{}

func (g *guard) secure() bool              { return false }
func (g *guard) ready() bool               { return true }
func (g *guard) enter(*call) error         { return nil }
func (g *guard) leave(*call)               {}
func (g *guard) permit(*call, right) error { return nil }
func (g *guard) stillValid(*caller) bool   { return true }

// caller is nil without security.
type caller struct{}

func (who *caller) name() string { return "" }

// sign gives the name under which the caller may use an ID.
func (who *caller) sign(id, claimed string) (string, error) {
	return cmp.Or(claimed, writerOf(id)), checkPerson("the name", claimed)
}

func (who *caller) author(id, claimed string, tokens int64) (node.Author, error) {
	name, err := who.sign(id, claimed)
	return node.Author{Name: name, Agent: tokens > 0}, err
}

func (s *server) listFor(ctx context.Context, _ *caller, after string, limit int) (docs []string, err error) {
	page, err := s.node.List(ctx, "", after, limit)
	for _, listed := range page {
		docs = append(docs, listed.Doc)
	}
	return docs, err
}

type meAnswer struct {
	Name   string   `json:"name"`
	Role   string   `json:"role"`
	Docs   []string `json:"docs"`
	Secure bool     `json:"secure"`
}

func (s *server) me(c *call) error {
	return c.reply(meAnswer{Role: "administrator", Docs: []string{"*"}})
}
