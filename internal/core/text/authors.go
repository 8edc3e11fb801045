package text

import (
	"iter"
	"strings"
)

// authorID is an interned Author. The first is 1.
type authorID uint32

// authors counts each author's stored text, so that a name goes with its last character.
type authors struct {
	index     authorIndex
	chars     []int32 // by authorID - 1
	free      []authorID
	total     int // of chars
	nameBytes int
}

func (d *Doc) intern(a Author) authorID {
	id := d.findAuthor(a)
	if id == 0 {
		id = d.addAuthor(a)
		d.authors.index.add(a, id)
	}
	return id
}

func (d *Doc) addAuthor(a Author) authorID {
	a.Name = strings.Clone(a.Name)
	d.authors.nameBytes += len(a.Name)
	d.weight.estimated += bytesPerAuthor + len(a.Name)
	if last := len(d.authors.free) - 1; last >= 0 {
		id := d.authors.free[last]
		d.authors.free = d.authors.free[:last]
		d.names.set(uint32(id), a, &d.generations)
		return id
	}
	d.names.push(a, &d.generations)
	d.authors.chars = append(d.authors.chars, 0)
	return authorID(d.names.count)
}

// countChars notes that an author's stored text, deleted or not, grew or shrank.
func (d *Doc) countChars(id authorID, chars int) {
	a := &d.authors
	a.total += chars
	a.chars[id-1] += int32(chars)
	if a.chars[id-1] > 0 {
		return
	}
	author := d.names.get(uint32(id))
	a.index.remove(author, id)
	a.nameBytes -= len(author.Name)
	a.free = append(a.free, id)
	d.names.set(uint32(id), Author{}, &d.generations)
}

// restoreAuthors derives the authors from the names, and from how much stored text each has.
func (d *Doc) restoreAuthors(chars []int32) {
	d.authors = authors{chars: chars}
	a := &d.authors
	for i, n := range chars {
		id := authorID(i + 1)
		if n == 0 {
			a.free = append(a.free, id)
			continue
		}
		author := d.names.get(uint32(id))
		a.total += int(n)
		a.nameBytes += len(author.Name)
		a.index.add(author, id)
	}
}

// Authors yields those who have stored text, deleted or not. One may come twice, if an earlier release wrote the image.
func (f *Frozen) Authors() iter.Seq[Author] {
	return func(yield func(Author) bool) {
		for id := range uint32(f.names.count) {
			if a := f.names.get(id + 1); a != (Author{}) && !yield(a) {
				return
			}
		}
	}
}
