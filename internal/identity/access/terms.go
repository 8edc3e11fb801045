package access

import (
	"encoding/binary"
	"hash/maphash"
	"slices"
	"sort"
	"strings"
)

// terms are what decides a right in a matter, or picks it for a list, in one allocation with no pointers:
//
//	flags (1 byte), the size of the team (2), its seats in order (8 each), the providers each between spaces, "\n", the client
type terms string

const (
	flagRestricted = 1 << iota
	flagLimitsProviders

	termsHeader, seatBytes = 3, 8
)

// A seat is a hash of a member, whose last two bits are its level. Each process has its own seed, so nobody can seek
// a name that passes for another, and by chance that is one in 2^62.
type seat uint64

const levelBits = 3

var personSeed, groupSeed = maphash.MakeSeed(), maphash.MakeSeed()

func seatOf(who subject) seat {
	if who.isGroup {
		return seat(maphash.String(groupSeed, who.name)) &^ levelBits
	}
	return seat(maphash.String(personSeed, who.name)) &^ levelBits
}

func termsOf(m Matter) terms {
	seats, b := make([]seat, 0, 32), make([]byte, 1, 512)
	for _, member := range m.Team {
		seats = append(seats, seatOf(member.subject())|seat(levelOf(member.Role)))
	}
	slices.Sort(seats)
	b = binary.BigEndian.AppendUint16(b, uint16(len(seats)))
	for _, s := range seats {
		b = binary.BigEndian.AppendUint64(b, uint64(s))
	}
	if m.Restricted {
		b[0] |= flagRestricted
	}
	if m.Providers != nil {
		b[0] |= flagLimitsProviders
		b = append(b, " "+strings.Join(m.Providers, " ")+" "...)
	}
	return terms(append(append(b, '\n'), m.Client...))
}

func (t terms) isRestricted() bool { return t[0]&flagRestricted != 0 }

func (t terms) teamSize() int { return int(t[1])<<8 | int(t[2]) }

func (t terms) seat(i int) seat {
	at := termsHeader + i*seatBytes
	return seat(binary.BigEndian.Uint64([]byte(t[at : at+seatBytes])))
}

// levelOf takes no notice of the level that the seat has. A login that release 0.4 stored in two spellings has the higher of its levels.
func (t terms) levelOf(who seat) level {
	who &^= levelBits
	if i := sort.Search(t.teamSize(), func(i int) bool { return t.seat(i) > who|levelBits }) - 1; i >= 0 && t.seat(i)&^levelBits == who {
		return level(t.seat(i) & levelBits)
	}
	return noAccess
}

func (t terms) labels() (providers, client string) {
	providers, client, _ = strings.Cut(string(t[termsHeader+t.teamSize()*seatBytes:]), "\n")
	return providers, client
}

func (t terms) allows(provider string) bool {
	providers, _ := t.labels()
	return t[0]&flagLimitsProviders == 0 || strings.Contains(providers, " "+provider+" ")
}
