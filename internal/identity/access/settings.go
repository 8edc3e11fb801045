package access

import (
	"iter"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/pool"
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
	OfMatter  Kind = iota + 1 // the matter with that ID
	OfFiling                  // the matter into which the document of that name was refiled
	OfCap                     // the cap with that ID
	OfPrices                  // the prices of the model of that name
	OfUpgrade                 // the first date on which agents draw under their names in lower case, in a cluster that once told the cases apart
)

// Reach gives the documents on which a setting bears, by their own or their filed names.
func (k Key) Reach() Reach {
	switch k.Kind {
	case OfMatter:
		return Reach{Docs: Scopes{k.Name + ".*"}}
	case OfFiling:
		return Reach{Docs: Scopes{k.Name}}
	}
	return Reach{}
}

// Setting is a whole value, which is the field that its kind names.
type Setting struct {
	Key
	Matter  Matter
	FiledIn string
	Cap     int64   // or pool.NoLimit
	Prices  []Price // in order
	From    pool.Date
}

// SettingChange is a Setting in its place among the others of its key.
type SettingChange struct {
	Setting
	latest.Change
	Replaces []uint64
	// ListsShares says that a restricted matter's Shares are all that it had. Any other that was made before this change is late.
	ListsShares bool
	Shares      []uint64
}

// settings are the matters, the filings, the caps and the prices. A firm may have 100,000 matters, so this keeps only their terms. Titles stay on the disk.
type settings struct {
	blocks  []*[mattersPerBlock]matter // which never move
	numbers map[string]uint32          // of the matters
	order   *order
	// everOn has the numbers of the matters whose teams have had a member, with those of the others that share its bucket.
	everOn   *[memberBuckets][]uint32
	filings  map[string]latest.Values[string]
	replaced latest.Replaced
	listedAt map[uint64]uint32 // the depth of the deepest change to list each share
	spending
}

const mattersPerBlock, memberBuckets = 256, 4096

type matter struct {
	id     string
	values latest.Values[terms]
	first  [1]latest.Value[terms] // is where values lies, unless changes have raced
	restrictions
}

func (s *settings) matter(number uint32) *matter {
	return &s.blocks[number/mattersPerBlock][number%mattersPerBlock]
}

func (s *settings) everOnWith(who seat) *[]uint32 { return &s.everOn[who>>32%memberBuckets] }

// ApplySetting takes each change once, in any order. It keeps none of its texts.
func (t *Table) ApplySetting(c SettingChange) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.settings.apply(c)
	switch c.Kind {
	case OfCap:
		t.bindCap(strings.Clone(c.Name))
	case OfUpgrade:
		t.bindCaps(nil)
	}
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
	old := t.settings.caps
	t.settings = next
	t.bindCaps(old)
	t.bindCaps(next.caps)
	return nil
}

func (s *settings) apply(c SettingChange) {
	if s.replaced == nil {
		s.numbers, s.order, s.everOn = map[string]uint32{}, new(order), new([memberBuckets][]uint32)
		s.filings, s.replaced, s.listedAt = map[string]latest.Values[string]{}, latest.Replaced{}, map[uint64]uint32{}
	}
	switch c.Kind {
	case OfFiling:
		value := latest.Value[string]{Change: c.Change, Is: strings.Clone(c.FiledIn)}
		s.filings[strings.Clone(c.Name)] = s.filings[c.Name].With(value, c.Replaces, s.replaced)
	case OfMatter:
		s.applyToMatter(c)
	case OfCap, OfPrices:
		s.spending.apply(c, s.replaced)
	case OfUpgrade:
		if !c.Void {
			s.ignoresCaseFrom = max(s.ignoresCaseFrom, c.From)
		}
	}
}

func (s *settings) applyToMatter(c SettingChange) {
	number, known := s.numbers[c.Name]
	if !known {
		if number = uint32(len(s.numbers)); number%mattersPerBlock == 0 {
			s.blocks = append(s.blocks, new([mattersPerBlock]matter))
		}
		m := s.matter(number)
		m.id, m.values = strings.Clone(c.Name), m.first[:0]
		s.numbers[m.id] = number
	}
	m, next := s.matter(number), termsOf(c.Matter)
	for i := range next.teamSize() {
		who := next.seat(i)
		if !slices.ContainsFunc(m.values, func(v latest.Value[terms]) bool { return v.Is.levelOf(who) != noAccess }) {
			*s.everOnWith(who) = append(*s.everOnWith(who), number)
		}
	}
	s.noteRestriction(m, c)
	m.values = m.values.With(latest.Value[terms]{Change: c.Change, Is: next}, c.Replaces, s.replaced)
}

// valuesOf gives those that bind, and none for a matter that has no settings.
func (s *settings) valuesOf(matter string) latest.Values[terms] {
	return s.standingOf(matter).Binding()
}

func (s *settings) standingOf(matter string) latest.Values[terms] {
	if number, known := s.numbers[matter]; known {
		return s.matter(number).values
	}
	return nil
}

// Standing gives the changes of a setting that none has replaced.
func (t *Table) Standing(key Key) latest.Changes {
	t.mu.RLock()
	defer t.mu.RUnlock()
	switch key.Kind {
	case OfFiling:
		return t.settings.filings[key.Name].Changes()
	case OfCap:
		return t.valuesOfCap(key.Name).Changes()
	case OfPrices:
		return t.settings.prices[key.Name].Changes()
	}
	return t.settings.standingOf(key.Name).Changes()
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
