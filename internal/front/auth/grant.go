// Package auth decides whom a node believes: other nodes by their certificates,
// and clients by signed credentials that each node checks by itself.
//
// An [Authority] holds the two private keys and stays with the operator. A node holds
// only its own [Keys], so whoever takes a node can mint neither nodes nor credentials.
package auth

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Role says what a credential may do to the documents in its scope.
type Role string

const (
	Reader        Role = "reader"
	Editor        Role = "editor"
	Agent         Role = "agent"
	Administrator Role = "administrator"
)

// Roles lists every role.
var Roles = []Role{Reader, Editor, Agent, Administrator}

// The bounds of a credential that names none. Each node counts for itself.
const (
	DefaultRate        = 1000
	DefaultConnections = 256
)

// The bounds on the holds of a credential that names none. They are for the whole cluster.
const (
	DefaultHolds       = 1000
	DefaultHoldPercent = 25
)

// Grant is what a credential allows.
type Grant struct {
	// Name is the author of the holder's edits, and begins each of its IDs.
	Name string `json:"sub"`
	Role Role   `json:"role"`
	// Docs holds documents' names, and prefixes that end in "*".
	Docs []string `json:"docs"`
	// Rate is in requests a second, with bursts of as many. Connections bounds the open requests.
	Rate        int `json:"rate,omitempty"`
	Connections int `json:"connections,omitempty"`
	// Holds bounds the number of open reservations, and HoldPercent their tokens, as a share of the pool's limit.
	Holds       int     `json:"holds,omitempty"`
	HoldPercent float64 `json:"hold_percent,omitempty"`
}

// Lengths are checked apart: a counted repeat compiles to a copy of its class for each count.
var (
	// A name has no ':' or '/', which end it in an ID, so no name owns another's IDs.
	namePattern  = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@+-]*$`)
	scopePattern = regexp.MustCompile(`^(\*|[a-z0-9][a-z0-9._-]*\*?)$`)
)

func checkName(name string) error {
	if len(name) > 64 || !namePattern.MatchString(name) {
		return fmt.Errorf("the name %q must be 1 to 64 letters, digits or ._@+- and begin with a letter or digit", name)
	}
	return nil
}

func (g Grant) check() error {
	if err := checkName(g.Name); err != nil {
		return err
	}
	switch {
	case !slices.Contains(Roles, g.Role):
		return fmt.Errorf("the role %q must be one of %v", g.Role, Roles)
	case len(g.Docs) == 0:
		return fmt.Errorf(`name the documents that %s may use, or "*" for all`, g.Name)
	case g.Rate < 0 || g.Connections < 0 || g.Holds < 0:
		return fmt.Errorf("the bounds on rate, connections and holds cannot be negative")
	case g.HoldPercent < 0 || g.HoldPercent > 100:
		return fmt.Errorf("the share of the pool that may be held must be from 0 to 100 percent")
	}
	for _, scope := range g.Docs {
		if len(strings.TrimSuffix(scope, "*")) > 128 || !scopePattern.MatchString(scope) {
			return fmt.Errorf(`the scope %q must be a document's name, or a prefix that ends in "*"`, scope)
		}
	}
	return nil
}

// Covers reports whether a document is in scope.
func (g *Grant) Covers(doc string) bool {
	return slices.ContainsFunc(g.Docs, func(scope string) bool {
		prefix, open := strings.CutSuffix(scope, "*")
		return doc == scope || open && strings.HasPrefix(doc, prefix)
	})
}

// CoversAll reports whether every document is in scope.
func (g *Grant) CoversAll() bool { return slices.Contains(g.Docs, "*") }

// Owns reports whether the ID of an edit, reservation or cursor begins with the name and then ':' or '/'.
func (g *Grant) Owns(id string) bool { return g.Name != "" && OwnerOf(id) == g.Name }

// OwnerOf returns the name whose credentials own an ID, or "" if there is none.
func OwnerOf(id string) string {
	return id[:max(strings.IndexAny(id, ":/"), 0)]
}
