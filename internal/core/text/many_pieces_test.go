package text

import (
	"fmt"
	"slices"
	"testing"
)

// The search for pieces within others reads all of them for each. Its only trace is that it drops such a piece.
func TestOnlyAFewPiecesAreSearchedForWithinEachOther(t *testing.T) {
	for count, wantSearched := range map[int]bool{100: true, 3000: false} {
		pieces := []string{"w00"}
		for i := range count {
			pieces = append(pieces, fmt.Sprintf("w%06d", i))
		}
		if searched := !slices.Contains(withoutContained(pieces), "w00"); searched != wantSearched {
			t.Errorf("%d pieces were searched: %v", count, searched)
		}
	}
}
