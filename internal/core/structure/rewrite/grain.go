package rewrite

import (
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// These bound the rule's memory, which is about 100 bytes for a token and 500 for a line. Beyond them it finds less, and lists more.
const (
	mostFineChars = 128 << 10 // deleted and written. In a larger edit, only the lines that have changed are cut into words
	mostTokens    = 400_000
	mostLines     = 128 << 10 // deleted and written. A larger edit is followed only by whole lines: see vast.go
	longestKept   = 4 << 10   // a longer stretch of a line that no patch touches is one token
)

// grain says which stretches of a line are taken as one token.
type grain struct {
	isLarge     bool
	isFull      bool            // the words around many small patches have used up mostTokens
	isOneSided  bool            // the edit only deletes, or only writes, so nothing has a twin
	isUnchanged map[string]bool // the lines of a large edit that it both deletes and writes
}

// grainOf finds none for an edit of over mostLines.
func grainOf(s *sheet.Sheet, patches []text.Patch) (g grain, found bool) {
	deletedChars, writtenBytes := 0, 0
	for _, patch := range patches {
		deletedChars, writtenBytes = deletedChars+patch.Delete, writtenBytes+len(patch.Insert)
	}
	if deletedChars+writtenBytes <= mostFineChars {
		return g, true
	}
	g = grain{isLarge: true, isOneSided: deletedChars == 0 || writtenBytes == 0, isUnchanged: map[string]bool{}}
	deleted, lines := make([]string, len(patches)), 0
	for i, patch := range patches {
		deleted[i] = s.Text(patch.At, patch.At+patch.Delete)
		if lines += strings.Count(deleted[i], "\n") + strings.Count(patch.Insert, "\n"); lines > mostLines {
			return g, false
		}
	}
	for _, words := range deleted {
		for line := range strings.SplitSeq(words, "\n") {
			g.isUnchanged[line] = false
		}
	}
	for _, patch := range patches {
		for line := range strings.SplitSeq(patch.Insert, "\n") {
			if _, wasDeleted := g.isUnchanged[line]; wasDeleted {
				g.isUnchanged[line] = true
			}
		}
	}
	return g, true
}

// isWhole is for a stretch with no \n. Its answer for kept words is the same on both sides.
func (c *change) isWhole(words string, isKept bool) bool {
	if isKept {
		return c.isLarge || c.isFull || len(words) > longestKept
	}
	return c.isLarge && (c.isOneSided || c.isUnchanged[words] || !c.hasRoomFor(len(words)))
}

func (c *change) hasRoomFor(tokens int) bool {
	return len(c.old.tokens)+len(c.new.tokens)+tokens <= mostTokens
}
