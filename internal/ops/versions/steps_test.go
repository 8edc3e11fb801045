package versions

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/ops/dispatch"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Whatever needs another site takes one step here: a creation, an edit, and being sure that a document is missing.
// The steps share one deadline.
func TestAVersionIsNamedInThreeSteps(t *testing.T) {
	const step = 100 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		var created sync.Map
		var keptAfter time.Duration
		table, began := dispatch.NewTable(nil), time.Now()
		docs.ReadOp.Substitute(table, func(_ context.Context, read docs.Read) (docs.Text, error) {
			if read.Doc == "deed" {
				return docs.Text{Text: "Terms.", Length: 6}, nil
			}
			time.Sleep(step)
			return docs.Text{}, problem.New(problem.NoSuchDocument, "there is none")
		})
		docs.CreateOp.Substitute(table, func(_ context.Context, doc string) (docs.Created, error) {
			if _, existed := created.LoadOrStore(doc, true); !existed {
				time.Sleep(step)
			}
			return docs.Created{}, nil
		})
		docs.EditOp.Substitute(table, func(_ context.Context, edit docs.Edit) (docs.Ack, error) {
			time.Sleep(step)
			if edit.Doc == "deed"+versionSeparator+"signed" {
				keptAfter = time.Since(began)
			}
			return docs.Ack{}, nil
		})
		request := &dispatch.Request{Table: table, Context: t.Context(), Gate: openGate{}}
		_, err := NewKeeper(memory.NewPool(1<<20)).Name(request, "ann", "deed", Label{Name: "signed", Version: "v1"})
		if err != nil || keptAfter == 0 || keptAfter > 3*step {
			t.Errorf("the text was kept after %d steps: %v", keptAfter/step, err)
		}
	})
}
