package access

import (
	"context"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
)

// Caller is who asked for a change. It goes wherever the change goes, so that the right can be checked again when that takes effect.
// It has only what a revocation, a wall, a matter or the end of a share can bear on.
type Caller struct {
	ID     string    `json:"id"`
	Name   string    `json:"name"`
	Issued time.Time `json:"issued"`
	Docs   []string  `json:"docs,omitempty"`
	Groups []string  `json:"groups,omitempty"`
	// OnlySuggests says that the change is one that a suggester may make, and Administers is as in a Need that an administrator met.
	OnlySuggests bool `json:"only_suggests,omitempty"`
	Administers  bool `json:"administers,omitempty"`
}

// CallerOf describes a credential's holder.
func CallerOf(c *auth.Credential) *Caller {
	return &Caller{ID: c.ID, Name: c.Name, Issued: c.ExistedBy(), Docs: c.Docs, Groups: c.Groups}
}

type callerKey struct{}

// WithCaller says on whose right the changes that are made with a context rest. Nil is for those that need none.
func WithCaller(ctx context.Context, c *Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, c)
}

// CallerIn returns what WithCaller was given, or nil.
func CallerIn(ctx context.Context) *Caller {
	c, _ := ctx.Value(callerKey{}).(*Caller)
	return c
}

// LiftedWalls gives the IDs of the walls that would bar a caller from a document, as for Bars, had they not been lifted.
func (t *Table) LiftedWalls(c *Caller, doc string) (ids []string) {
	names := append(t.FiledNames(doc), doc)
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, s := range Subjects([]string{c.Name}, c.Groups) {
		for _, wall := range t.lifted[s] {
			if slices.ContainsFunc(names, wall.Reach().Meets) {
				ids = append(ids, wall.ID)
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// Subject is a name or a group. Two are equal if a rule takes them for the same.
type Subject = subject

// Subjects gives one for each name and each group.
func Subjects(names, groups []string) []Subject { return Rule{Names: names, Groups: groups}.subjects() }
