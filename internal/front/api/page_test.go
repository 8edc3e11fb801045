package api

import (
	"net/http/httptest"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/ops/reviews"
)

type measuredWrites struct {
	*httptest.ResponseRecorder
	longest int
}

func (w *measuredWrites) Write(b []byte) (int, error) {
	w.longest = max(w.longest, len(b))
	return w.ResponseRecorder.Write(b)
}

func TestAPagesLongStringsAreWrittenInPieces(t *testing.T) {
	long := strings.Repeat("\x01\"é😀", 5*textPiece/4)
	var answer conflictsAnswer
	for i := range 20 {
		rivals := []text.Rival{{Text: strings.Repeat("x", 500*i), Deleted: long[:(i%3)*2*textPiece]}}
		answer.Conflicts = append(answer.Conflicts, reviews.Conflict{Original: long[8*i:], Rivals: rivals})
	}
	whole, w := httptest.NewRecorder(), &measuredWrites{ResponseRecorder: httptest.NewRecorder()}
	writeJSON(whole, answer)
	(&call{w: w}).replyWithPage(answer)
	if w.Body.String() != whole.Body.String() {
		t.Errorf("the page has %d bytes, and differs from the %d of plain JSON", w.Body.Len(), whole.Body.Len())
	}
	if w.longest > 6*textPiece {
		t.Errorf("%d bytes were written at once", w.longest)
	}
}
