package access

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/identity/latest"
)

// RoleOn gives the role that a matter's team has for a name or any of its groups, or "". It takes no account of walls.
func (t *Table) RoleOn(matter, name string, groups []string) auth.Role {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return levelRoles[teamLevel(t.settings.valuesOf(matter), name, groups)]
}

// Seat stands for a name or a group on any team, within this process.
type Seat = seat

// SeatsOf gives those by which RoleOn could give somebody a role.
func SeatsOf(name string, groups []string) []Seat {
	seats := []Seat{seatOf(person(name))}
	for _, group := range groups {
		seats = append(seats, seatOf(subject{group, true}))
	}
	return seats
}

// SeatsOn has one of the SeatsOf of everybody on a matter's team.
func (t *Table) SeatsOn(matter string) (seats []Seat) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, value := range t.settings.valuesOf(matter) {
		for i := range value.Is.teamSize() {
			seats = append(seats, value.Is.seat(i)&^levelBits)
		}
	}
	return seats
}

// teamLevel is the least that any of the changes gives.
func teamLevel(values latest.Values[terms], name string, groups []string) level {
	if values.OnlyNarrow() {
		return noAccess
	}
	least := mayEdit
	for _, v := range values {
		given := v.Is.levelOf(seatOf(person(name)))
		for i := 0; i < len(groups) && given < mayEdit; i++ {
			given = max(given, v.Is.levelOf(seatOf(subject{groups[i], true})))
		}
		least = min(least, given)
	}
	return least
}

func isRestricted(values latest.Values[terms]) bool {
	return slices.ContainsFunc(values, func(v latest.Value[terms]) bool { return v.Is.isRestricted() })
}

// TeamsOf lists, in order, the matters for which RoleOn gives a role.
func (t *Table) TeamsOf(name string, groups []string) []string {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.settings.teamsOf(name, groups)
}

func (s *settings) teamsOf(name string, groups []string) (matters []string) {
	if s.everOn == nil {
		return nil
	}
	add := func(member subject) {
		who := seatOf(member)
		isOn := func(v latest.Value[terms]) bool { return v.Is.levelOf(who) != noAccess }
		for _, number := range *s.everOnWith(who) {
			if m := s.matter(number); slices.ContainsFunc(m.values, isOn) && teamLevel(m.values.Binding(), name, groups) != noAccess {
				matters = append(matters, m.id)
			}
		}
	}
	add(person(name))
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
			if !v.Is.allows(provider) {
				return false
			}
		}
	}
	return true
}
