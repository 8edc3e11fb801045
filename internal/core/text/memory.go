package text

import (
	"slices"
	"unsafe"
)

// cloneWithRoom copies s, with room for n more items and whatever the allocator adds.
// Doubling, as append does, would cost a document megabytes.
func cloneWithRoom[T any](s []T, n int) []T { return append(slices.Grow([]T(nil), len(s)+n), s...) }

// insertSpace opens n items at index i.
func insertSpace[T any](s []T, i, n int) []T {
	if len(s)+n > cap(s) {
		s = cloneWithRoom(s, n+len(s)/32)
	}
	s = s[:len(s)+n]
	copy(s[i+n:], s[i:])
	return s
}

// shrinkToFit gives back spare room, if there is enough to be worth a copy.
func shrinkToFit[T any](s []T) []T {
	if cap(s)-len(s) > len(s)/6+8 {
		return cloneWithRoom(s, 0)
	}
	return s
}

// prefetch asks for the start of s all at once. An edit reads a dozen short arrays that are
// seldom in the cache, and would otherwise wait for their lines one after another.
func prefetch[T any](s []T) {
	if len(s) > 0 {
		fetch(unsafe.Slice((*byte)(unsafe.Pointer(&s[0])), min(4096, len(s)*int(unsafe.Sizeof(s[0])))))
	}
}

// prefetchAt is prefetch for one item.
func prefetchAt[T any](item *T) {
	fetch(unsafe.Slice((*byte)(unsafe.Pointer(item)), unsafe.Sizeof(*item)))
}
