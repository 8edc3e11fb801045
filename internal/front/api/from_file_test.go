package api

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/past"
	"quillmesh.dev/quillmesh/internal/ops/reviews"
)

// oldImportNode has a tracked change that was decided without the mark, and an edit by a colleague of the same name.
type oldImportNode struct {
	*fakeNode
	askedToMark atomic.Bool
}

func (*oldImportNode) History(context.Context, past.HistoryQuery) (past.HistoryPage, error) {
	return past.HistoryPage{Entries: []past.HistoryEntry{{Byline: reviews.Byline{ID: "word-change:1", Author: "alice"}}, {Byline: reviews.Byline{ID: "alice:1", Author: "alice"}}}}, nil
}

func (n *oldImportNode) Read(ctx context.Context, read docs.Read) (docs.Text, error) {
	if read.Passages {
		n.askedToMark.Store(read.MarkNames)
	}
	return n.fakeNode.Read(ctx, read)
}

func TestAnOldImportsNamesAreMarkedInTheHistoryAndThePassages(t *testing.T) {
	r := newSecureRig(t)
	old := &oldImportNode{fakeNode: r.node}
	r.serveFrom(old)
	body := r.wantAs(r.admin, "GET /v1/docs/contract/history", "", 200).body
	if !strings.Contains(body, `"word-change:1","author":"alice [Word]"`) || !strings.Contains(body, `"alice:1","author":"alice"`) {
		t.Errorf("the history: %s", body)
	}
	if r.wantAs(r.admin, "GET /v1/docs/contract/passages", "", 200); !old.askedToMark.Load() {
		t.Error("the passages were read without marks")
	}
}
