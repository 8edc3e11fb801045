package grid

import "slices"

// IsValid reports whether a path that came from outside may be a paragraph's: each table has a row, and that a cell.
func IsValid(path []Container) bool {
	const greatestLine = 1 << 62
	next := Table
	for _, c := range path {
		if c.Line > greatestLine || c.Kind != BlockWrapper && c.Kind != next {
			return false
		}
		if c.Kind != BlockWrapper {
			next = next%Cell + 1
		}
	}
	return next == Table
}

// SharedDepth is the length of the longest start that some paths share, and that could itself be a paragraph's.
func SharedDepth(paths [][]Container) (depth int) {
	if len(paths) == 0 {
		return 0
	}
	for i, c := range paths[0] {
		if slices.ContainsFunc(paths, func(path []Container) bool { return len(path) <= i || path[i] != c }) {
			break
		}
		if c.Kind == Cell || c.Kind == BlockWrapper && depth == i {
			depth = i + 1
		}
	}
	return depth
}
