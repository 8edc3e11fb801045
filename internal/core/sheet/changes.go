package sheet

import (
	"iter"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// Changes yields the keys in which two looks differ, with their values in the second. Those that it lacks are empty.
func Changes(was, is text.Look) iter.Seq2[string, string] {
	return func(yield func(key, value string) bool) {
		if was == is {
			return
		}
		for key := range was.All() {
			if is.Get(key) == "" && !yield(key, "") {
				return
			}
		}
		for key, value := range is.All() {
			if was.Get(key) != value && !yield(key, value) {
				return
			}
		}
	}
}
