package past

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/history"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
	"quillmesh.dev/quillmesh/internal/ops/reviews"
	"quillmesh.dev/quillmesh/internal/wire"
)

func TestALongPageTravelsAtItsOwnSizeAndIsCounted(t *testing.T) {
	words := strings.Repeat("\x01", 3*heavy.PageBytes)
	head, by := reviews.ReviewPage{Version: "v", Staleness: time.Second, More: true, Bytes: len(words)}, reviews.BylineOf("ann:1", docs.Author{Name: "ann"}, 5)
	for _, page := range []any{
		&reviews.Conflicts{ReviewPage: head, List: []reviews.Conflict{{ID: "c", To: 4, Rivals: []text.Rival{{ID: "ann:1"}, {Text: "Zoë", Deleted: words}}}}},
		&reviews.Suggestions{ReviewPage: head, List: []reviews.Suggestion{{Byline: by, State: reviews.Outdated, Patches: []reviews.SuggestedPatch{{At: 3, New: words}}}}},
		&reviews.Comments{ReviewPage: head, List: []reviews.Thread{{Quote: "q", Replies: []reviews.Reply{{Byline: by, Text: words}}}}},
		&HistoryPage{head, "next", []HistoryEntry{{Byline: by, Reason: words, Patches: []history.Patch{{}}}}},
	} {
		var w wire.Writer
		node.Pack(&w, page, time.Time{})
		if counted := node.PackedBytes(page); cap(w) > counted+counted/100 || counted > 2*len(words) {
			t.Errorf("%T takes %d bytes for %d of words, and counts as %d", page, cap(w), len(words), counted)
		}
		got := reflect.New(reflect.TypeOf(page).Elem()).Interface()
		if err := node.Unpack(wire.NewReader(w), got, time.Time{}); err != nil || !reflect.DeepEqual(got, page) {
			t.Errorf("%T arrives changed: %v", page, err)
		}
		if arrived, ok := got.(node.InPieces); !ok || len(arrived.Pieces()) == 0 {
			t.Errorf("%T is not counted where it arrives", page)
		}
	}
}
