package past

import (
	"context"
	"crypto/sha256"
	"slices"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/history"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/problem"
)

// OldReplace is what can still be told of a replace by quotation once its base is too old: all but its offset.
type OldReplace struct {
	Doc, ID, Base  string
	Author, Caller string
	Deleted        int
	Inserted       [sha256.Size]byte // of the unified words, since the edit kept the text's forms
}

func OldReplaceOf(edit docs.Edit, caller, old, new string) OldReplace {
	return OldReplace{edit.Doc, edit.ID, edit.Base, edit.Author.Name, caller, utf8.RuneCountInString(old), sha256.Sum256(text.Unified(new))}
}

func (o *Ops) isReusedHere(ctx context.Context, r OldReplace) (reused bool, err error) {
	request := replica.History{Doc: r.Doc, After: r.Base, Unindexed: true}
	_, err = o.work.WithHistory(ctx, r.Caller, request, func(_ context.Context, past *service.Past, _ *history.Reader) error {
		named, err := past.RecentEdits(r.ID)
		reused = len(named) > 0 && !slices.ContainsFunc(named, func(e *document.Edit) bool { return r.mayBe(e, past.After) })
		return err
	})
	if problem.Has(err, problem.VersionTooOld) { // Its base has edits that were given up, so it cannot be in the text.
		return true, nil
	}
	return reused, err
}

func (r OldReplace) mayBe(e *document.Edit, base mesh.Vector) bool {
	if e.Base != base || e.Author.Name != r.Author {
		return false
	}
	if e.Payload != nil {
		return e.Payload.Size.Patches == 1 && e.Payload.Size.Deleted == r.Deleted
	}
	return len(e.Patches) == 1 && e.Patches[0].Delete == r.Deleted && sha256.Sum256(text.Unified(e.Patches[0].Insert)) == r.Inserted
}
