// Package access holds the ethical walls, the shares and the matters, and decides every right: see Table.Decide.
//
// A rule never changes. It is made once, and may be lifted once, for good. Both are records in a set that only grows,
// so nodes that have heard the same records agree, in whatever order they came and whatever their clocks say.
package access

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"quillmesh.dev/quillmesh/internal/identity/auth"
)

// Rule is a share if it has a Doc, and otherwise a wall.
type Rule struct {
	ID string `json:"id"`
	// Doc is shared in a Role.
	Doc  string    `json:"doc,omitempty"`
	Role auth.Role `json:"role,omitempty"`
	// Filing is the version of Doc's filing that the share was made under, or "" before the first. It ends with that.
	Filing string `json:"filing,omitempty"`
	// Docs, which are names and prefixes that end in "*", are behind a wall.
	Docs   []string `json:"docs,omitempty"`
	Names  []string `json:"names,omitempty"`
	Groups []string `json:"groups,omitempty"`
	Reason string   `json:"reason,omitempty"`
}

// Change makes a rule, or lifts it. A lift repeats the whole rule, so it cannot lift
// another that was made under the same ID at a site that it had not heard.
type Change struct {
	Rule
	Lifts bool `json:"lifts,omitempty"`
	// By and At do not decide which change wins. By is whose bounds it counts against, and At says whether it came before a signing out.
	By string    `json:"by"`
	At time.Time `json:"at"`
	// Follows has, for each matter of a shared document, the depth of the deepest restricted change that the maker's node knew of.
	Follows map[string]uint32 `json:"follows,omitempty"`
}

// Closing is the lift of a rule that was never made. It has no terms, and only keeps a late request from using the ID.
func Closing(doc, id string) Rule { return Rule{ID: id, Doc: doc} }

// IsClosing reports whether Closing made the rule.
func (r Rule) IsClosing() bool { return len(r.Names)+len(r.Groups) == 0 }

const (
	maxInWall  = 1000 // of documents, and of names and groups
	maxInShare = 1
	maxReason  = 500
)

// Check refuses a rule that could never apply to anyone.
func (r Rule) Check() error {
	most, people := maxInWall, len(r.Names)+len(r.Groups)
	if r.Doc != "" {
		most = maxInShare
	}
	switch {
	case r.Doc != "" && levelOf(r.Role) == noAccess:
		return errRole
	case r.Doc == "" && (len(r.Docs) == 0 || len(r.Docs) > maxInWall):
		return fmt.Errorf(`docs must have 1 to %d names, or prefixes that end in "*"`, maxInWall)
	case people == 0 || people > most:
		return fmt.Errorf("give a name or a group, and at most %d in all", most)
	case len(r.Reason) > maxReason:
		return fmt.Errorf("reason must be at most %d bytes", maxReason)
	}
	for _, name := range r.Names {
		if err := auth.CheckName(name); err != nil {
			return err
		}
	}
	return errors.Join(auth.CheckScopes(r.Docs), auth.CheckGroups(r.Groups))
}

// Weight is about the bytes that every node keeps for a wall.
func (r Rule) Weight() int {
	const ruleBytes, itemBytes, copies = 1 << 10, 128, 3
	weight := ruleBytes + copies*len(r.Reason)
	for _, item := range slices.Concat(r.Docs, r.Names, r.Groups) {
		weight += itemBytes + copies*len(item)
	}
	return weight
}

// Equal compares everything.
func (r Rule) Equal(other Rule) bool { return r.compare(other) == 0 }

func (r Rule) compare(other Rule) int {
	fields := func(r Rule) []string {
		return slices.Concat([]string{r.ID, r.Doc, string(r.Role), r.Filing, r.Reason}, r.Docs, []string{""}, r.Names, []string{""}, r.Groups)
	}
	return slices.Compare(fields(r), fields(other))
}

// subject is a name or a group, in one spelling. Case, spacing and how an accent is encoded must not leave a gap in a wall.
type subject struct {
	name    string
	isGroup bool
}

func person(name string) subject { return subject{strings.ToLower(name), false} }
func group(name string) subject {
	return subject{norm.NFC.String(strings.Join(strings.Fields(strings.ToLower(name)), " ")), true}
}

func (r Rule) subjects() (all []subject) {
	for _, name := range r.Names {
		all = append(all, person(name))
	}
	for _, name := range r.Groups {
		all = append(all, group(name))
	}
	return all
}

// subjectsOf gives all that a wall may call a credential's holder.
func subjectsOf(g *auth.Grant) []subject {
	return Rule{Names: []string{g.Name}, Groups: g.Groups}.subjects()
}

// isFor is for a share, in which a group's spelling counts.
func (r Rule) isFor(g *auth.Grant) bool {
	inGroup := func(name string) bool { return slices.Contains(g.Groups, name) }
	isNamed := func(name string) bool { return strings.EqualFold(name, g.Name) }
	return slices.ContainsFunc(r.Names, isNamed) || slices.ContainsFunc(r.Groups, inGroup)
}
