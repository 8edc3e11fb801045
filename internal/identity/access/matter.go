package access

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"quillmesh.dev/quillmesh/internal/identity/auth"
)

// Suggester is a role in a team or a share. No credential has it.
const Suggester auth.Role = "suggester"

// A level is what a scope, a team or a share gives in a document. Each has all that the one before has.
type level uint8

const (
	noAccess level = iota
	mayRead
	maySuggest
	mayEdit
)

var levelRoles = []auth.Role{noAccess: "", mayRead: auth.Reader, maySuggest: Suggester, mayEdit: auth.Editor}

func levelOf(role auth.Role) level { return level(max(slices.Index(levelRoles, role), 0)) }

var errRole = errors.New("role must be reader, suggester or editor")

// Matter is all the settings of one.
type Matter struct {
	Title, Client string
	Team          []TeamMember
	Restricted    bool
	Providers     []string // nil allows all
}

// TeamMember is a name or a group on a team. A name may be in any case, but a group's spelling counts, as in a share.
type TeamMember struct {
	Name  string    `json:"name,omitzero" jsonschema:"a person or an agent"`
	Group string    `json:"group,omitzero" jsonschema:"or a group"`
	Role  auth.Role `json:"role" jsonschema:"reader, suggester or editor; it never raises the role of a credential"`
}

const (
	maxTeam  = 1000
	maxLabel = 500 // bytes of a title, or of a client's name
)

// Check refuses a matter whose team could not be applied as it reads.
func (m Matter) Check() error {
	if max(len(m.Title), len(m.Client)) > maxLabel || strings.ContainsFunc(m.Title+m.Client, unicode.IsControl) {
		return fmt.Errorf("title and client must each be at most %d bytes, with no control characters", maxLabel)
	}
	if len(m.Team) > maxTeam {
		return fmt.Errorf("a team may have up to %d members: name a group in the place of its people", maxTeam)
	}
	listed := map[subject]bool{}
	for _, member := range m.Team {
		if err := member.check(); err != nil {
			return err
		}
		if listed[member.subject()] {
			return fmt.Errorf("%s is on the team twice: give each member one role", member.subject().name)
		}
		listed[member.subject()] = true
	}
	return nil
}

func (m TeamMember) check() error {
	switch {
	case (m.Name == "") == (m.Group == ""):
		return errors.New("each member of a team has either a name or a group")
	case levelOf(m.Role) == noAccess:
		return errRole
	case m.Group != "":
		return auth.CheckGroups([]string{m.Group})
	}
	return auth.CheckName(m.Name)
}

func (m TeamMember) subject() subject {
	if m.Name != "" {
		return person(m.Name)
	}
	return subject{m.Group, true}
}

// WithEachMemberOnce is for a team from release 0.4, which may have a login in two spellings. That person has the higher role.
func (m Matter) WithEachMemberOnce() Matter {
	team, places := m.Team[:0:0], map[subject]int{}
	for _, member := range m.Team {
		if i, isListed := places[member.subject()]; !isListed {
			places[member.subject()], team = len(team), append(team, member)
		} else if levelOf(member.Role) > levelOf(team[i].Role) {
			team[i] = member
		}
	}
	m.Team = team
	return m
}

// Equal compares everything.
func (m Matter) Equal(other Matter) bool {
	return m.Title == other.Title && m.Client == other.Client && m.Restricted == other.Restricted &&
		slices.Equal(m.Team, other.Team) && slices.Equal(m.Providers, other.Providers) && (m.Providers == nil) == (other.Providers == nil)
}

// Narrowed gives the stricter of each setting of two changes that raced. The title and the client stay the first's.
func (m Matter) Narrowed(other Matter) Matter {
	m.Restricted = m.Restricted || other.Restricted
	if m.Providers == nil {
		m.Providers = other.Providers
	} else if other.Providers != nil {
		m.Providers = slices.DeleteFunc(slices.Clone(m.Providers), func(p string) bool { return !slices.Contains(other.Providers, p) })
	}
	levels := map[subject]level{}
	for _, member := range other.Team {
		levels[member.subject()] = levelOf(member.Role)
	}
	var team []TeamMember
	for _, member := range m.Team {
		if member.Role = levelRoles[min(levelOf(member.Role), levels[member.subject()])]; member.Role != "" {
			team = append(team, member)
		}
	}
	m.Team = team
	return m
}

// MatterInName is the matter of a document that has never been refiled: what precedes its first dot, or "" if it has none.
func MatterInName(doc string) string {
	if matter, _, hasDot := strings.Cut(doc, "."); hasDot {
		return matter
	}
	return ""
}
