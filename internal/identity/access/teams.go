package access

import (
	"slices"
	"strings"
	"unique"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/identity/latest"
)

// RoleOn gives the role that a matter's team has for a name or any of its groups, or "". It takes no account of walls.
func (t *Table) RoleOn(matter, name string, groups []string) auth.Role {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return levelRoles[t.settings.teamLevel(t.settings.valuesOf(matter), name, groups)]
}

// SubjectsOn has one of the Subjects of everybody for whom RoleOn gives a role, and perhaps others.
func (t *Table) SubjectsOn(matter string) (subjects []Subject) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, value := range t.settings.valuesOf(matter) {
		for _, seat := range value.Is.team {
			subjects = append(subjects, t.settings.subjects[seat.member()])
		}
	}
	return subjects
}

func (s subject) folded() subject {
	if s.isGroup {
		return group(s.name)
	}
	return person(s.name)
}

// teamLevel is the least that any of the changes gives.
func (s *settings) teamLevel(values latest.Values[terms], name string, groups []string) level {
	if values.OnlyNarrow() {
		return noAccess
	}
	least := mayEdit
	for i := range values {
		given := s.seatOf(&values[i].Is, subject{name, false})
		for _, group := range groups {
			given = max(given, s.seatOf(&values[i].Is, subject{group, true}))
		}
		least = min(least, given)
	}
	return least
}

func (s *settings) seatOf(t *terms, who subject) level {
	if member, known := s.members[who]; known {
		return t.levelOf(member)
	}
	return noAccess
}

func isRestricted(values latest.Values[terms]) bool {
	return slices.ContainsFunc(values, func(v latest.Value[terms]) bool { return v.Is.restricted })
}

// TeamsOf lists, in order, the matters for which RoleOn gives a role.
func (t *Table) TeamsOf(name string, groups []string) []string {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.settings.teamsOf(name, groups)
}

func (s *settings) teamsOf(name string, groups []string) (matters []string) {
	add := func(who subject) {
		member, known := s.members[who]
		if !known {
			return
		}
		for _, number := range s.everOn[member] {
			if m := s.matters[number]; s.teamLevel(m.values, name, groups) != noAccess {
				matters = append(matters, m.id)
			}
		}
	}
	add(subject{name, false})
	for _, group := range groups {
		add(subject{group, true})
	}
	slices.Sort(matters)
	return slices.Compact(matters)
}

// AllowsProvider reports whether every matter that a document is filed in lets its words go to a provider.
func (t *Table) AllowsProvider(doc, provider string) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for f := range t.settings.filingsOf(doc) {
		for _, v := range t.settings.valuesOf(f.matter) {
			if allowed := v.Is.providers; allowed != (unique.Handle[string]{}) && !strings.Contains(allowed.Value(), " "+provider+" ") {
				return false
			}
		}
	}
	return true
}

// mattersAtOnce keeps a long list from holding up a change, and so the decisions that would queue behind it.
const mattersAtOnce = 1000

// Matters gives, in order, up to limit of the IDs beyond after that are wanted, and that a credential's holder may see.
// A nil grant sees all.
func (t *Table) Matters(g *auth.Grant, after string, limit int, wanted func(id, client string) bool) (ids []string) {
	for more := true; more && len(ids) < limit; {
		t.mu.RLock()
		more = false
		if s, left := &t.settings, mattersAtOnce; s.inOrder != nil {
			s.inOrder.AscendGreaterOrEqual(after+"\x00", func(id string) bool {
				if wanted(id, s.valuesOf(id)[0].Is.client) && (g == nil || t.seesMatter(g, id)) {
					ids = append(ids, id)
				}
				left--
				after, more = id, left == 0
				return !more && len(ids) < limit
			})
		}
		t.mu.RUnlock()
	}
	return ids
}
