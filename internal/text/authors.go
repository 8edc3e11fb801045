package text

import "strings"

// authorID is an interned Author. The first is 1.
type authorID uint32

// authors counts each author's stored text, so that a name goes with its last character.
type authors struct {
	ids   map[Author]authorID
	chars []int // by authorID - 1
	free  []authorID
	total int

	nameBytes int
}

func (d *Doc) intern(a Author) authorID {
	if id, ok := d.authors.ids[a]; ok {
		return id
	}
	if d.authors.ids == nil {
		d.authors.ids = map[Author]authorID{}
	}
	a.Name = strings.Clone(a.Name)
	d.authors.nameBytes += len(a.Name)
	d.weight.estimated += bytesPerAuthor + len(a.Name)
	var id authorID
	if last := len(d.authors.free) - 1; last >= 0 {
		id, d.authors.free = d.authors.free[last], d.authors.free[:last]
		d.names.set(uint32(id), a, &d.generations)
	} else {
		id = authorID(d.names.end())
		d.names.push(a, &d.generations)
		d.authors.chars = append(d.authors.chars, 0)
	}
	d.authors.ids[a] = id
	return id
}

// countChars notes that an author's stored text, deleted or not, grew or shrank.
func (d *Doc) countChars(id authorID, chars int) {
	d.authors.total += chars
	d.authors.chars[id-1] += chars
	if d.authors.chars[id-1] == 0 {
		d.authors.nameBytes -= len(d.names.get(uint32(id)).Name)
		delete(d.authors.ids, d.names.get(uint32(id)))
		d.names.set(uint32(id), Author{}, &d.generations)
		d.authors.free = append(d.authors.free, id)
	}
}
