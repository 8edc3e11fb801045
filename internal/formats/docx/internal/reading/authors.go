package reading

import (
	"slices"
	"strings"
)

// IsAmong reports whether a reader would take an author for one of some names.
func IsAmong(names []string, author string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return SameName(name, author) })
}

// SameName reports whether a reader would take two authors for one, in a file or in our lists.
func SameName(a, b string) bool {
	bare := func(name string) string { return strings.TrimSpace(strings.TrimSuffix(name, FromFile)) }
	return strings.EqualFold(bare(a), bare(b))
}
