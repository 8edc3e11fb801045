package text

import "hash/maphash"

// authorIndex finds an author's ID by name. A map would have each name again, and would be most of an author's memory.
// This is a table with linear probing. A slot has a hash in its upper half and an ID in its lower, or is zero.
type authorIndex struct {
	slots []uint64 // none, or a power of two
	count int
}

var authorSeed = maphash.MakeSeed()

func hashAuthor(a Author) uint32 { return uint32(maphash.String(authorSeed, a.Name)) }

func (x *authorIndex) home(hash uint32) int { return int(hash) & (len(x.slots) - 1) }
func (x *authorIndex) next(i int) int       { return (i + 1) & (len(x.slots) - 1) }

// findAuthor returns 0 if the author has no stored text. It changes nothing.
func (d *Doc) findAuthor(a Author) authorID {
	x, hash := &d.authors.index, hashAuthor(a)
	for i := x.home(hash); x.count > 0 && x.slots[i] != 0; i = x.next(i) {
		if slot := x.slots[i]; uint32(slot>>32) == hash && d.names.get(uint32(slot)) == a {
			return authorID(slot)
		}
	}
	return 0
}

func slotOfAuthor(a Author, id authorID) uint64 { return uint64(hashAuthor(a))<<32 | uint64(id) }

func (x *authorIndex) add(a Author, id authorID) {
	if x.count++; 4*x.count > 3*len(x.slots) {
		x.resize(max(2, 2*len(x.slots)))
	}
	x.place(slotOfAuthor(a, id))
}

func (x *authorIndex) place(slot uint64) {
	i := x.home(uint32(slot >> 32))
	for x.slots[i] != 0 {
		i = x.next(i)
	}
	x.slots[i] = slot
}

// remove is for an author that has been added.
func (x *authorIndex) remove(a Author, id authorID) {
	slot := slotOfAuthor(a, id)
	i := x.home(uint32(slot >> 32))
	for x.slots[i] != slot {
		i = x.next(i)
	}
	x.slots[i] = 0
	// A search ends at a free slot, so those that follow are placed again.
	for i = x.next(i); x.slots[i] != 0; i = x.next(i) {
		slot, x.slots[i] = x.slots[i], 0
		x.place(slot)
	}
	if x.count--; 8*x.count < len(x.slots) {
		x.resize(len(x.slots) / 2)
	}
}

func (x *authorIndex) resize(slots int) {
	old := x.slots
	x.slots = make([]uint64, slots)
	for _, slot := range old {
		if slot != 0 {
			x.place(slot)
		}
	}
}
