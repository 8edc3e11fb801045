package text

import "slices"

const arrayPageSize = 512

// pagedArray is an array that grows at one end, shrinks at the other, and is frozen
// by copying the struct. Its indexes wrap as dots do.
type pagedArray[T comparable] struct {
	first uint32 // the index of pages[0].items[0]
	count int
	pages []arrayPage[T]
	owner generation // of the list of pages
}

type arrayPage[T any] struct {
	items []T // the last page has room for more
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
	n := int(i / arrayPageSize)
	if !g.owns(s.pages[n].owner) {
		s.copyPage(n, len(s.pages[n].items), g)
	}
	s.pages[n].items[i%arrayPageSize] = item
}

// update passes every item through a function.
func (s *pagedArray[T]) update(g *generations, change func(T) T) {
	for n := range uint32(s.count) {
		old := s.get(s.first + n)
		if item := change(old); item != old {
			s.set(s.first+n, item, g)
		}
	}
}

// copyPage replaces a page with a copy of the given size, which no frozen array shares.
func (s *pagedArray[T]) copyPage(n, size int, g *generations) {
	if !g.owns(s.owner) {
		s.pages, s.owner = slices.Clone(s.pages), g.now
	}
	items := make([]T, size)
	used := min(size, s.count-n*arrayPageSize) // The array that this one was frozen from may be writing the rest.
	copy(items, s.pages[n].items[:used])
	s.pages[n] = arrayPage[T]{items, g.now}
}

// push needs no copy, since a frozen array does not look past its own end.
func (s *pagedArray[T]) push(item T, g *generations) {
	n, i := s.count/arrayPageSize, s.count%arrayPageSize
	size := min(i+max(min(s.count, 16), s.count/6, 1), arrayPageSize) // The spare room is never much of the whole.
	if i == 0 {
		s.pages = append(s.pages, arrayPage[T]{make([]T, size), g.now})
	} else if i == len(s.pages[n].items) {
		s.copyPage(n, size, g)
	}
	s.pages[n].items[i] = item
	s.count++
}

// trimBefore is dropBefore that frees part of a page too, if that has most of the items. A short window would otherwise keep a page for each site.
func (s *pagedArray[T]) trimBefore(i uint32, g *generations) {
	s.dropBefore(i)
	dropped := int((i - s.first) & dotMask)
	if dropped == 0 || 2*dropped < s.count {
		return
	}
	rest := pagedArray[T]{first: i & dotMask}
	for ; rest.count < s.count-dropped; i++ {
		rest.push(s.get(i), g)
	}
	*s = rest
}

// dropBefore frees what it can of the items before index i.
func (s *pagedArray[T]) dropBefore(i uint32) {
	n := int((i - s.first) & dotMask)
	if n == s.count {
		*s = pagedArray[T]{first: i}
		return
	}
	n -= n % arrayPageSize
	if n > 0 {
		s.pages = slices.Clone(s.pages[n/arrayPageSize:])
		s.first, s.count = s.first+uint32(n), s.count-n
	}
}
