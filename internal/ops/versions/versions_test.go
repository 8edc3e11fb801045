package versions

import (
	"context"
	"testing"

	"quillmesh.dev/quillmesh/internal/ops/admin"
	"quillmesh.dev/quillmesh/internal/ops/dispatch"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/problem"
)

type openGate struct{}

func (openGate) BeforeChange(dispatch.Effect) error { return nil }

func TestANameIsTakenOnlyIfItsDocumentStillExists(t *testing.T) {
	gone := problem.New(problem.NoSuchDocument, "erased")
	for want, ofDocument := range map[problem.Code]error{problem.NameTaken: nil, problem.NoSuchDocument: gone} {
		table := dispatch.NewTable(nil)
		docs.EditOp.Substitute(table, func(context.Context, docs.Edit) (docs.Ack, error) { return docs.Ack{}, nil })
		admin.SettingOp.Substitute(table, func(context.Context, admin.SettingQuery) (admin.Setting, error) { return admin.Setting{}, ofDocument })
		docs.CreateOp.Substitute(table, func(_ context.Context, doc string) (_ docs.Created, err error) {
			if doc == "deal"+versionSeparator+"draft" {
				err = gone
			}
			return docs.Created{}, err
		})
		_, err := write(&dispatch.Request{Table: table, Context: t.Context(), Gate: openGate{}}, "deal", Label{Name: "draft"}, "Terms.")
		if !problem.Has(err, want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}
