package text

import "slices"

const arrayPageSize = 512

// pagedArray is an array that grows at one end, shrinks at the other, and is cheap
// to freeze. Its indexes wrap as dots do.
type pagedArray[T any] struct {
	first uint32 // the index of pages[0].items[0]
	count int
	pages []arrayPage[T]
}

type arrayPage[T any] struct {
	items []T
	owner generation
}

func (s *pagedArray[T]) end() uint32 { return (s.first + uint32(s.count)) & dotMask }

func (s *pagedArray[T]) get(i uint32) T { return *s.at(i) }

// at is only for reading.
func (s *pagedArray[T]) at(i uint32) *T {
	i = (i - s.first) & dotMask
	return &s.pages[i/arrayPageSize].items[i%arrayPageSize]
}

func (s *pagedArray[T]) set(i uint32, item T, g *generations) {
	i = (i - s.first) & dotMask
	p := &s.pages[i/arrayPageSize]
	if !g.owns(p.owner) {
		p.items, p.owner = slices.Clone(p.items), g.now
	}
	p.items[i%arrayPageSize] = item
}

// push needs no copy, since a frozen array does not look past its own end.
func (s *pagedArray[T]) push(item T, g *generations) {
	if s.count%arrayPageSize == 0 {
		s.pages = append(s.pages, arrayPage[T]{owner: g.now})
	}
	p := &s.pages[len(s.pages)-1]
	if len(p.items) == cap(p.items) && s.count >= 32 {
		p.items = append(make([]T, 0, min(2*s.count, arrayPageSize)), p.items...)
	}
	p.items = append(p.items, item)
	s.count++
}

// dropBefore frees what it can of the items before index i.
func (s *pagedArray[T]) dropBefore(i uint32) {
	n := int((i - s.first) & dotMask)
	if n == s.count {
		*s = pagedArray[T]{first: i}
		return
	}
	n -= n % arrayPageSize
	s.pages = slices.Delete(s.pages, 0, n/arrayPageSize)
	s.first, s.count = s.first+uint32(n), s.count-n
}

func (s pagedArray[T]) frozen() pagedArray[T] {
	s.pages = slices.Clone(s.pages)
	return s
}
