package model

import (
	"fmt"
	"slices"
	"strings"
)

// Counterexample is a short run that ends in a violation. In its steps, A is site A's first incarnation
// and A4 a later one, e0 is the first entry written, and 3.12 is a ballot.
type Counterexample struct {
	Steps     []string
	Violation string
}

func (c *Counterexample) Error() string { return strings.Join(c.Steps, "; ") + " => " + c.Violation }

func (m *Model) counterexample(path []action) *Counterexample {
	c := &Counterexample{}
	switch m.Start {
	case BlankDisks:
		c.Steps = append(c.Steps, "all disks are blank")
	case OneRetired:
		c.Steps = append(c.Steps, "C is retired")
	}
	if m.Limit > 0 {
		c.Steps = append(c.Steps, fmt.Sprint("the limit is ", m.Limit))
	}
	s := m.initial()
	for _, a := range m.shrink(path) {
		before := s
		c.Violation = string(m.step(&s, a))
		c.Steps = append(c.Steps, before.slots[a.slot].name()+" "+describe(a, &before, &s))
	}
	return c
}

// shrink leaves out runs of actions for as long as a violation remains.
func (m *Model) shrink(path []action) []action {
	for shrunk := true; shrunk; {
		shrunk = false
		for width := 8; width > 0; width /= 2 {
			for from := 0; from < len(path); from++ {
				if shorter, fails := m.replayWithout(path, from, from+width); fails {
					path, shrunk = shorter, true
				}
			}
		}
	}
	return path
}

// replayWithout takes those actions of a path that are still enabled without some, up to the first violation.
// Ballots and entries get other numbers then, so it runs the whole path alongside to translate them.
func (m *Model) replayWithout(path []action, from, to int) (taken []action, fails bool) {
	whole, s := m.initial(), m.initial()
	ballots, entries := map[ballot]ballot{}, map[uint8]uint8{}
	var enabled []action
	for i, a := range path {
		oldEntry, newEntry := whole.used.Writes, s.used.Writes
		m.apply(&whole, a)
		if a.kind == write {
			entries[oldEntry] = newEntry
		}
		a.ballot, a.entry = ballots[a.ballot], entries[a.entry]
		if a.kind != vote {
			a.entry = 0
		}
		if a.entryKind == paidEdit {
			a.arg = entries[a.arg] // An edit's ID is the number of its first entry.
		}
		enabled = m.enabled(&s, enabled[:0])
		if from <= i && i < to || !slices.Contains(enabled, a) {
			continue
		}
		taken = append(taken, a)
		if m.step(&s, a) != "" {
			return taken, true
		}
		if a.kind == coordinate {
			ballots[whole.slots[a.slot].promised] = s.slots[a.slot].promised
		}
	}
	return taken, false
}

func describe(a action, before, after *state) string {
	p := &after.slots[a.slot]
	switch a.kind {
	case write:
		return describeWrite(a, before.used.Writes)
	case vote:
		if a.hearsay {
			return fmt.Sprintf("hears that e%d is committed", a.entry)
		}
		return fmt.Sprintf("votes for e%d", a.entry)
	case coordinate:
		return fmt.Sprintf("proposes %s at %v", before.names(a.group), p.promised)
	case promise:
		return fmt.Sprint("promises ", a.ballot)
	case install:
		return fmt.Sprint("installs ", a.ballot)
	case catchUp:
		return "catches up from " + before.slots[a.donor].name()
	case pledge:
		return "pledges"
	case retire:
		return "records the retirement"
	case answerSlowly:
		return "sends an answer that is delayed"
	case backUp:
		return "is backed up"
	}
	if a.restored != 0 {
		return "and the others are restored, from the backups of " + a.restored.sites()
	}
	if a.seal != noSeal {
		return "resumes " + p.name() + " " + sealUseNames[a.seal]
	}
	text := "fails over to " + p.name()
	if a.kind == restart {
		text = "restarts as " + p.name() + [...]string{"", " on an empty disk", " on its last backup", " on an earlier backup"}[a.disk]
	}
	if a.zombie {
		text += ", and lives on"
	}
	return text
}

func describeWrite(a action, entry uint8) string {
	switch a.entryKind {
	case paidEdit:
		return fmt.Sprintf("writes e%d (edit %d, day %d)", entry, a.arg, a.day)
	case transfer:
		return fmt.Sprintf("writes e%d (a token for %c, day %d)", entry, 'A'+a.arg, a.day)
	}
	return fmt.Sprintf("writes e%d", entry)
}

func (b ballot) String() string { return fmt.Sprintf("%d.%d", b.round(), b.tieBreak()) }

func (s set) sites() (letters string) {
	for site := range uint8(numSites) {
		if s.has(site) {
			letters += string(rune('A' + site))
		}
	}
	return letters
}

func (p *incarnation) name() string {
	if p.id <= numSites {
		return string(rune('A' + p.site))
	}
	return fmt.Sprintf("%c%d", 'A'+p.site, p.id)
}

func (s *state) names(g group) string {
	var names []string
	for _, slot := range g {
		if slot != noSlot {
			names = append(names, s.slots[slot].name())
		}
	}
	return strings.Join(names, "+")
}
