package text

import "slices"

// An author's ID is used again once their text has gone, so the table of names is as long as it has ever had to be.
// A text that has brought back its old versions has had everybody in it who wrote in a week. So a sweep closes the gaps.

// closeUpAuthors is for the end of a sweep. It changes IDs one for one, and keeps every one that anything mentions.
func (d *Doc) closeUpAuthors() {
	isWorthIt := func(gaps int) bool { return 3*gaps > d.names.count && 32*gaps*bytesPerAuthor > d.weight.total() }
	if !isWorthIt(len(d.authors.free)) {
		return
	}
	numbers := make([]authorID, d.names.count+1)
	numbers[1] = 1 // Its settled dot is in every leaf's table, as far.
	d.changeAuthors(func(id authorID) authorID {
		if int(id) < len(numbers) { // An image may have any number for a segment with no text.
			numbers[id] = 1
		}
		return id
	})
	names, chars := pagedArray[Author]{first: 1}, []int32(nil)
	for id := 1; id < len(numbers); id++ {
		if numbers[id] != 0 {
			names.push(d.names.get(uint32(id)), &d.generations)
			numbers[id], chars = authorID(names.count), append(chars, d.authors.chars[id-1])
		}
	}
	if isWorthIt(d.names.count - names.count) {
		d.changeAuthors(func(id authorID) authorID {
			if int(id) < len(numbers) {
				return numbers[id]
			}
			return id
		})
		d.names = names
		d.restoreAuthors(slices.Clone(chars))
	}
}

// changeAuthors passes every mention of an author through a function. It copies only what that changes.
func (d *Doc) changeAuthors(change func(authorID) authorID) {
	for a := (address{}); a.block < len(d.blocks); a = d.following(a) {
		for r, old := range d.leafAt(a).dots[fixedRefs:] {
			if old.real() {
				continue
			}
			if changed := settledBy(change(d.authorOf(old))); changed != old {
				d.ownLeaf(a).dots[fixedRefs+r] = changed
			}
		}
	}
	for site := range d.records {
		d.records[site].update(&d.generations, func(rec record) record {
			if id := authorID(rec.who >> recordFlags); id != 0 && rec.who&wasCopied == 0 {
				rec.who = uint32(change(id))<<recordFlags | rec.who%(1<<recordFlags)
			}
			return rec
		})
	}
	d.copies.update(&d.generations, func(set copySet) copySet {
		if set.author != 0 {
			set.author = change(set.author)
		}
		return set
	})
}
