package past

import (
	"bytes"
	"context"
	"crypto/sha256"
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

// OldReplace is a replace by quotation whose ID is in use, and whose patch cannot be made as it first was: its base is too old,
// or an earlier build matched its words differently. A replica knows it only by that patch, so it is compared with the history.
type OldReplace struct {
	Doc, ID, Base string
	Author        docs.Author
	Caller        string
	Old, New      Quotation
	Within        docs.Range
	Tokens        *int64 // nil if a model call sets its cost
	IsBaseGone    bool
}

// Quotation stands for some words, both as they are and in any forms of their quotes, spaces and line ends.
type Quotation struct {
	Exact, Unified    [sha256.Size]byte
	Shortest, Longest int // in characters: a line end may be two
}

func QuotationOf(words string) Quotation {
	unified := text.Unified(words)
	length := utf8.RuneCount(unified)
	return Quotation{sha256.Sum256([]byte(words)), sha256.Sum256(unified), length, length + bytes.Count(unified, []byte("\n"))}
}

func (q Quotation) mayHave(length int) bool { return q.Shortest <= length && length <= q.Longest }

func (o *Ops) isReusedHere(ctx context.Context, r OldReplace) (reused bool, err error) {
	request := replica.History{Doc: r.Doc, After: r.Base, Unindexed: true}
	_, err = o.work.WithHistory(ctx, r.Caller, request, func(ctx context.Context, past *service.Past, _ *history.Reader) error {
		named, err := past.RecentEdits(r.ID)
		for _, e := range named {
			if same, err := o.isEditOf(ctx, r, past, e); same || err != nil {
				return err
			}
		}
		reused = err == nil && (len(named) > 0 || !r.IsBaseGone) // An ID's content may be forgotten once its base is too old.
		return err
	})
	if problem.Has(err, problem.VersionTooOld) { // Its base has edits that were given up, so it cannot be in the text.
		return true, nil
	}
	return reused, err
}

func (o *Ops) isEditOf(ctx context.Context, r OldReplace, past *service.Past, e *document.Edit) (bool, error) {
	if e.Base != past.After || text.LoginOf(e.Author.Name) != text.LoginOf(r.Author.Name) || r.Tokens != nil && *r.Tokens != e.Tokens {
		return false, nil
	}
	if err := past.ReadBody(e); err != nil || len(e.Patches) != 1 {
		return false, err
	}
	p := e.Patches[0]
	if !r.Old.mayHave(p.Delete) || !r.matches(r.New, p.Insert) || p.At < r.Within.From || p.At+p.Delete > r.Within.To {
		return false, nil
	}
	if deleted, known := e.Deleted(); known {
		return r.matches(r.Old, deleted[0]), nil
	} else if r.IsBaseGone {
		return true, nil
	}
	a, err := o.node.Ask(ctx, mesh.ShardOf(r.Doc), &replica.Read{Doc: r.Doc, At: r.Base, Brief: true})
	if err != nil {
		return false, err
	}
	defer a.Reading.Text.Release()
	return r.matches(r.Old, a.Reading.Text.Text(a.Reading.At, p.At, p.At+p.Delete)), nil
}

// matches allows for an edit's keeping the text's own forms only if the base is gone. Otherwise this build has failed
// to make that edit again, so it can only be one of release 0.2, which took the words exactly as they were given.
func (r OldReplace) matches(q Quotation, words string) bool {
	logged := QuotationOf(words)
	return logged == q || r.IsBaseGone && logged.Unified == q.Unified
}
