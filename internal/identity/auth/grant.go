// Package auth decides whom a node believes: other nodes by their certificates,
// and clients by signed credentials that each node checks by itself.
//
// An [Authority] holds the two private keys and stays with the operator. A node holds
// only its own [Keys] and perhaps the [SignOnKey], so whoever takes a node can mint no nodes, agents or administrators.
package auth

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"
)

// Role says what a credential may do to the documents in its scope.
type Role string

const (
	Reader        Role = "reader"
	Editor        Role = "editor"
	Agent         Role = "agent"
	Administrator Role = "administrator"
	// Backup may take backups, and nothing else.
	Backup Role = "backup"
)

// Roles lists those that may read documents, and AllRoles every one.
var (
	Roles    = []Role{Reader, Editor, Agent, Administrator}
	AllRoles = append(slices.Clip(Roles), Backup)
)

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
	// Name identifies the holder, and begins each of its IDs. RealName is for people to read.
	Name     string `json:"sub"`
	RealName string `json:"name,omitempty"`
	Role     Role   `json:"role"`
	// Docs holds documents' names, and prefixes that end in "*".
	Docs []string `json:"docs"`
	// Reads holds more of them, which the holder may only read.
	Reads []string `json:"reads,omitempty"`
	// Groups are for shares and walls.
	Groups []string `json:"groups,omitempty"`
	// SuggestOnly lets the holder record suggestions and comments, but change no text.
	SuggestOnly bool `json:"suggest_only,omitempty"`
	// Rate is in requests a second, with bursts of as many. Connections bounds the open requests.
	Rate        int `json:"rate,omitempty"`
	Connections int `json:"connections,omitempty"`
	// Holds bounds the number of open reservations, and HoldPercent their tokens, as a share of the pool's limit.
	Holds       int     `json:"holds,omitempty"`
	HoldPercent float64 `json:"hold_percent,omitempty"`
	// GatewayOnly keeps an agent from declaring tokens. Each of its edits must name a model call.
	GatewayOnly bool `json:"gateway_only,omitempty"`
	// After is the At of the name's last revocation, if the issuer knows of one. Any later one, or any at all if this is zero, ends the credential.
	After time.Time `json:"-"`
}

// Lengths are checked apart: a counted repeat compiles to a copy of its class for each count.
var (
	// A name has no ':' or '/', which end it in an ID, so no name owns another's IDs.
	namePattern  = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@+-]*$`)
	scopePattern = regexp.MustCompile(`^(\*|[a-z0-9][a-z0-9._-]*\*?)$`)
)

// CheckName refuses what cannot be the Name of a grant.
func CheckName(name string) error {
	if len(name) > 64 || !namePattern.MatchString(name) {
		return fmt.Errorf("the name %q must be one to sign in with, of 1 to 64 letters, digits or ._@+- and begin with a letter or digit", name)
	}
	return nil
}

func (g Grant) check() error {
	if err := CheckName(g.Name); err != nil {
		return err
	}
	switch {
	case !slices.Contains(AllRoles, g.Role):
		return fmt.Errorf("the role %q must be one of %v", g.Role, AllRoles)
	case g.Role == Agent && g.RealName != "":
		return errors.New("only people have real names: an agent writes and spends under its name")
	case len(g.RealName) > MaxRealName || strings.ContainsFunc(g.RealName, func(r rune) bool { return !FitsRealName(r) }):
		return fmt.Errorf("a real name must be at most %d bytes, with no brackets or control characters", MaxRealName)
	case g.Rate < 0 || g.Connections < 0 || g.Holds < 0:
		return fmt.Errorf("the bounds on rate, connections and holds cannot be negative")
	case g.GatewayOnly && g.Role != Agent:
		return fmt.Errorf("only an agent can be made to spend through the gateway")
	case g.HoldPercent < 0 || g.HoldPercent > 100:
		return fmt.Errorf("the share of the pool that may be held must be from 0 to 100 percent")
	}
	return errors.Join(CheckScopes(g.Docs), CheckScopes(g.Reads), CheckGroups(g.Groups))
}

// CheckScopes refuses what is neither a document's name nor a prefix.
func CheckScopes(scopes []string) error {
	for _, scope := range scopes {
		if len(strings.TrimSuffix(scope, "*")) > 128 || !scopePattern.MatchString(scope) {
			return fmt.Errorf(`the scope %.140q must be a document's name, or a prefix that ends in "*"`, scope)
		}
	}
	return nil
}

// CheckGroups allows what directories use as a group's name.
func CheckGroups(groups []string) error {
	for _, group := range groups {
		if group == "" || len(group) > 256 || strings.ContainsFunc(group, unicode.IsControl) {
			return fmt.Errorf("the group %.140q must be 1 to 256 bytes, with no control characters", group)
		}
	}
	return nil
}

// MaxRealName, in bytes, keeps a Signature within the 128 that an author may have.
const MaxRealName = 61

// FitsRealName leaves out what could disguise the name that follows in a Signature.
func FitsRealName(r rune) bool { return unicode.IsGraphic(r) && r != '(' && r != ')' }

// Signature is the author of the holder's work. It has the name too, since people may share a real name, or choose their own.
func (g *Grant) Signature() string {
	if g.RealName == "" {
		return g.Name
	}
	return g.RealName + " (" + g.Name + ")"
}

// Owns reports whether the ID of an edit, reservation or cursor begins with the name and then ':' or '/'.
func (g *Grant) Owns(id string) bool { return g.Name != "" && OwnerOf(id) == g.Name }

// OwnerOf returns the name whose credentials own an ID, or "" if there is none.
func OwnerOf(id string) string {
	return id[:max(strings.IndexAny(id, ":/"), 0)]
}
