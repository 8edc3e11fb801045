package text

import "slices"

const shelfPageSize = 512

// shelf is an array that grows at one end, shrinks at the other, and is cheap
// to freeze. Its indexes wrap as dots do.
type shelf[T any] struct {
	first uint32 // the index of pages[0].items[0]
	count int
	pages []shelfPage[T]
}

type shelfPage[T any] struct {
	items []T
	owner generation
}

func (s *shelf[T]) end() uint32 { return (s.first + uint32(s.count)) & dotMask }

func (s *shelf[T]) get(i uint32) T { return *s.at(i) }

// at is only for reading.
func (s *shelf[T]) at(i uint32) *T {
	i = (i - s.first) & dotMask
	return &s.pages[i/shelfPageSize].items[i%shelfPageSize]
}

func (s *shelf[T]) set(i uint32, item T, g *generations) {
	i = (i - s.first) & dotMask
	p := &s.pages[i/shelfPageSize]
	if !g.owns(p.owner) {
		p.items, p.owner = slices.Clone(p.items), g.now
	}
	p.items[i%shelfPageSize] = item
}

// push needs no copy, since a frozen shelf does not look past its own end.
func (s *shelf[T]) push(item T, g *generations) {
	if s.count%shelfPageSize == 0 {
		s.pages = append(s.pages, shelfPage[T]{owner: g.now})
	}
	p := &s.pages[len(s.pages)-1]
	if len(p.items) == cap(p.items) && s.count >= 32 {
		p.items = append(make([]T, 0, min(2*s.count, shelfPageSize)), p.items...)
	}
	p.items = append(p.items, item)
	s.count++
}

// dropBefore frees what it can of the items before index i.
func (s *shelf[T]) dropBefore(i uint32) {
	n := int((i - s.first) & dotMask)
	if n == s.count {
		*s = shelf[T]{first: i}
		return
	}
	n -= n % shelfPageSize
	s.pages = slices.Delete(s.pages, 0, n/shelfPageSize)
	s.first, s.count = s.first+uint32(n), s.count-n
}

func (s shelf[T]) frozen() shelf[T] {
	s.pages = slices.Clone(s.pages)
	return s
}
