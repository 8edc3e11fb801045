package node

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/history"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

func TestALongPageTravelsAtItsOwnSizeAndIsCounted(t *testing.T) {
	words := strings.Repeat("\x01", 3*pageBytes)
	head, by := ReviewPage{"v", time.Second, true, len(words)}, bylineOf("ann:1", Author{Name: "ann"}, 5)
	for _, page := range []any{
		&Conflicts{head, []Conflict{{ID: "c", To: 4, Rivals: []text.Rival{{ID: "ann:1"}, {Text: "Zoë", Deleted: words}}}}},
		&Suggestions{head, []Suggestion{{Byline: by, State: Outdated, Patches: []SuggestedPatch{{3, "", words}}}}},
		&Comments{head, []Thread{{Quote: "q", Replies: []Reply{{by, words}}}}},
		&HistoryPage{head, "next", []HistoryEntry{{Byline: by, Reason: words, Patches: []history.Patch{{}}}}},
	} {
		var w wire.Writer
		pack(&w, page, time.Time{})
		if counted := packedBytes(page); cap(w) > counted+counted/100 || counted > 2*len(words) {
			t.Errorf("%T takes %d bytes for %d of words, and counts as %d", page, cap(w), len(words), counted)
		}
		got := reflect.New(reflect.TypeOf(page).Elem()).Interface()
		if err := unpack(wire.NewReader(w), got, time.Time{}); err != nil || !reflect.DeepEqual(got, page) {
			t.Errorf("%T arrives changed: %v", page, err)
		}
		if arrived, ok := got.(inPieces); !ok || len(arrived.pieces()) == 0 {
			t.Errorf("%T is not counted where it arrives", page)
		}
	}
}
