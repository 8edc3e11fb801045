package docs

import (
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/formats/clause"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/wire"
)

func TestMatchesCountAsLongAsTheyMayBeInJSON(t *testing.T) {
	matches := slices.Repeat([]clause.Match{{Before: strings.Repeat("\x01", 1000)}}, 100)
	answer := &Inspected{Answer: clause.Answer{Found: clause.Found{Matches: matches}}}
	var message wire.Writer
	node.Pack(&message, answer, time.Now())
	if counted := node.PackedBytes(answer); counted < len(message) {
		t.Errorf("a message of %d bytes counts as %d", len(message), counted)
	}
}
