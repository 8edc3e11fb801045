package access

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
)

// A share may be added at one site as the network fails, and be heard of only after a restriction has shut its maker out.
// So the second record of a restricted matter's change lists the matter's shares. A share stands only if the deepest such record
// lists it, or if the share was made in view of that change. This depends on the set of records, and not on their order.
//
// No confirmed share is left out. The list is made once the change's first record is confirmed, and a share is confirmed
// only if it outlasts the first records too. Of a share and a change that are confirmed at once, at least one sees the other.

// restrictions are the depths of a matter's deepest restricted change, and of the deepest that has listed its shares.
type restrictions struct{ begun, listed uint32 }

func (s *settings) noteRestriction(m *matter, c SettingChange) {
	if c.Void || !c.Matter.Restricted {
		return
	}
	m.begun = max(m.begun, c.Depth)
	if c.ListsShares {
		m.listed = max(m.listed, c.Depth)
	}
	for _, share := range c.Shares {
		s.listedAt[share] = max(s.listedAt[share], c.Depth)
	}
}

func (s *settings) restrictionsOf(matter string) restrictions {
	if number, known := s.numbers[matter]; known {
		return s.matter(number).restrictions
	}
	return restrictions{}
}

// keyIn names a share in a matter's list. It is stored.
func (r Rule) keyIn(matter string) uint64 {
	terms := slices.Concat([]string{matter, r.Doc, r.ID, string(r.Role), r.Filing}, r.Names, []string{""}, r.Groups)
	sum := sha256.Sum256([]byte(strings.Join(terms, "\n")))
	return binary.BigEndian.Uint64(sum[:])
}

// outlasts reports whether a share follows a matter's change of some depth, or is on its list.
func (s *settings) outlasts(share Change, matter string, depth uint32) bool {
	return share.Follows[matter] >= depth || s.listedAt[share.keyIn(matter)] >= depth
}

// isLate reports whether a restriction has left a share out.
func (s *settings) isLate(share Change) bool {
	return s.misses(share, func(r restrictions) uint32 { return r.listed })
}

func (s *settings) misses(share Change, depthOf func(restrictions) uint32) bool {
	for f := range s.filingsOf(share.Doc) {
		if !s.outlasts(share, f.matter, depthOf(s.restrictionsOf(f.matter))) {
			return true
		}
	}
	return false
}

// RestrictionsOn is what a new share of a document must have as its Follows.
func (t *Table) RestrictionsOn(doc string) map[string]uint32 {
	t.mu.RLock()
	defer t.mu.RUnlock()
	depths := map[string]uint32{}
	for f := range t.settings.filingsOf(doc) {
		if f.matter != "" {
			depths[f.matter] = t.settings.restrictionsOf(f.matter).begun
		}
	}
	return depths
}

// MayBeLate reports whether a restriction that the table has heard of has left a share out, or may yet do so. The share must then be made again.
func (t *Table) MayBeLate(share Change) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	hasEnded := share.Lifts || share.Filing != t.settings.filingOf(share.Doc)
	return !hasEnded && t.settings.misses(share, func(r restrictions) uint32 { return r.begun })
}

// SharesIn is what a change of a matter must have as its Shares.
func (t *Table) SharesIn(matter string) (keys []uint64) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	listed := t.settings.restrictionsOf(matter).listed
	for doc, shares := range t.rules {
		isFiledHere := false
		for f := range t.settings.filingsOf(doc) {
			isFiledHere = isFiledHere || f.matter == matter
		}
		for _, share := range shares {
			// A share may have been made under a filing that this node has yet to hear of.
			if _, namesIt := share.Follows[matter]; (isFiledHere || namesIt) && !share.Lifts && t.settings.outlasts(share, matter, listed) {
				keys = append(keys, share.keyIn(matter))
			}
		}
	}
	slices.Sort(keys)
	return keys
}

// deeper merges what two copies of a share follow. It changes neither, since callers may hold them.
func deeper(a, b map[string]uint32) map[string]uint32 {
	both := map[string]uint32{}
	maps.Copy(both, a)
	for matter, depth := range b {
		both[matter] = max(both[matter], depth)
	}
	return both
}
