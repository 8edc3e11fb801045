package access

import (
	"iter"
	"slices"
	"strings"
	"unique"

	"github.com/google/btree"

	"quillmesh.dev/quillmesh/internal/identity/latest"
)

// Key names a setting of the policy list.
type Key struct {
	Kind Kind
	Name string
}

// Kind says what a setting is about. Its numbers are stored.
type Kind uint32

const (
	OfMatter Kind = iota + 1 // the matter with that ID
	OfFiling                 // the matter into which the document of that name was refiled
)

// Reach gives the documents on which a setting bears, by their own or their filed names.
func (k Key) Reach() Reach {
	if k.Kind == OfMatter {
		return Reach{Docs: Scopes{k.Name + ".*"}}
	}
	return Reach{Docs: Scopes{k.Name}}
}

// Setting is a whole value, which is the field that its kind names.
type Setting struct {
	Key
	Matter  Matter
	FiledIn string
}

// SettingChange is a Setting in its place among the others of its key.
type SettingChange struct {
	Setting
	latest.Change
	Replaces []uint64
}

// settings are the matters and the filings. A firm may have 100,000 matters, so this keeps only what decides a right
// or picks a matter for a list, and gives matters and members numbers. Titles stay on the disk.
type settings struct {
	matters  []matter
	numbers  map[string]uint32     // of the matters
	inOrder  *btree.BTreeG[string] // their IDs
	members  map[subject]uint32
	everOn   [][]uint32 // by member: the matters whose teams have had it
	subjects []Subject  // by member: its name in the spelling of Subjects
	filings  map[string]latest.Values[string]
	replaced latest.Replaced
}

type matter struct {
	id     string
	values latest.Values[terms]
}

// terms are a Matter without its title.
type terms struct {
	team       []seat // in order
	client     string
	providers  unique.Handle[string] // each between spaces; the zero one for all
	restricted bool
}

// A seat is a member's number, and then its level in two bits.
type seat uint32

func (s seat) member() uint32 { return uint32(s >> 2) }
func (s seat) level() level   { return level(s & 3) }

func (t *terms) levelOf(member uint32) level {
	if i, _ := slices.BinarySearch(t.team, seat(member<<2)); i < len(t.team) && t.team[i].member() == member {
		return t.team[i].level()
	}
	return noAccess
}

// ApplySetting takes each change once, in any order.
func (t *Table) ApplySetting(c SettingChange) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.settings.apply(c)
}

// ReplaceSettings puts some changes in the place of all that were applied, in one step. It does nothing if one cannot be had.
func (t *Table) ReplaceSettings(changes iter.Seq2[SettingChange, error]) error {
	var next settings
	for c, err := range changes {
		if err != nil {
			return err
		}
		next.apply(c)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.settings = next
	return nil
}

func (s *settings) apply(c SettingChange) {
	if s.replaced == nil {
		const degree = 32
		s.numbers, s.inOrder, s.members = map[string]uint32{}, btree.NewOrderedG[string](degree), map[subject]uint32{}
		s.filings, s.replaced = map[string]latest.Values[string]{}, latest.Replaced{}
	}
	switch c.Kind {
	case OfFiling:
		s.filings[c.Name] = s.filings[c.Name].With(latest.Value[string]{Change: c.Change, Is: c.FiledIn}, c.Replaces, s.replaced)
	case OfMatter:
		s.applyToMatter(c)
	}
}

func (s *settings) applyToMatter(c SettingChange) {
	number, known := s.numbers[c.Name]
	if !known {
		number = uint32(len(s.matters))
		s.matters, s.numbers[c.Name] = append(s.matters, matter{id: c.Name}), number
		s.inOrder.ReplaceOrInsert(c.Name)
	}
	m, next := &s.matters[number], s.termsOf(c.Matter)
	for _, seat := range next.team {
		isOn := func(v latest.Value[terms]) bool { return v.Is.levelOf(seat.member()) != noAccess }
		if !slices.ContainsFunc(m.values, isOn) {
			s.everOn[seat.member()] = append(s.everOn[seat.member()], number)
		}
	}
	m.values = m.values.With(latest.Value[terms]{Change: c.Change, Is: next}, c.Replaces, s.replaced)
}

func (s *settings) termsOf(m Matter) terms {
	t := terms{team: make([]seat, len(m.Team)), client: m.Client, restricted: m.Restricted}
	if m.Providers != nil {
		t.providers = unique.Make(" " + strings.Join(m.Providers, " ") + " ")
	}
	for i, member := range m.Team {
		number, known := s.members[member.subject()]
		if !known {
			number = uint32(len(s.everOn))
			s.members[member.subject()], s.everOn = number, append(s.everOn, nil)
			s.subjects = append(s.subjects, member.subject().folded())
		}
		t.team[i] = seat(number<<2) | seat(levelOf(member.Role))
	}
	slices.Sort(t.team)
	return t
}

// valuesOf gives none for a matter that has no settings.
func (s *settings) valuesOf(matter string) latest.Values[terms] {
	if number, known := s.numbers[matter]; known {
		return s.matters[number].values
	}
	return nil
}

// Standing gives the changes of a setting that none has replaced.
func (t *Table) Standing(key Key) latest.Changes {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if key.Kind == OfFiling {
		return t.settings.filings[key.Name].Changes()
	}
	return t.settings.valuesOf(key.Name).Changes()
}

// HasTaken reports whether some copy of a request has changed a setting.
func (t *Table) HasTaken(key Key, tag uint64) bool {
	if slices.ContainsFunc(t.Standing(key), func(c latest.Change) bool { return c.Tag == tag && !c.Void }) {
		return true
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.settings.replaced[tag] > 0
}
