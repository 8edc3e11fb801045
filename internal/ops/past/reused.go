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
	IsBaseGone    bool
}

// Quotation stands for some words in any forms of their quotes, spaces and line ends, since an edit keeps the text's own forms.
type Quotation struct {
	Hash              [sha256.Size]byte
	Shortest, Longest int // in characters: a line end may be two
}

func QuotationOf(words string) Quotation {
	unified := text.Unified(words)
	length := utf8.RuneCount(unified)
	return Quotation{sha256.Sum256(unified), length, length + bytes.Count(unified, []byte("\n"))}
}

func (q Quotation) mayHave(length int) bool { return q.Shortest <= length && length <= q.Longest }

func (o *Ops) isReusedHere(ctx context.Context, r OldReplace) (reused bool, err error) {
	var named []*document.Edit
	var base mesh.Vector
	request := replica.History{Doc: r.Doc, After: r.Base, Unindexed: true}
	_, err = o.work.WithHistory(ctx, r.Caller, request, func(_ context.Context, past *service.Past, _ *history.Reader) (err error) {
		base = past.After
		named, err = past.RecentEdits(r.ID)
		return err
	})
	if problem.Has(err, problem.VersionTooOld) { // Its base has edits that were given up, so it cannot be in the text.
		return true, nil
	} else if err != nil {
		return false, err
	}
	for _, e := range named {
		if e.Base == base && text.LoginOf(e.Author.Name) == text.LoginOf(r.Author.Name) {
			if same, err := o.mayBe(ctx, r, e); same || err != nil {
				return false, err
			}
		}
	}
	return len(named) > 0 || !r.IsBaseGone, nil // An ID's content may be forgotten once its base is too old.
}

// mayBe compares all that the history has of an edit. Of a large one that is only its lengths.
func (o *Ops) mayBe(ctx context.Context, r OldReplace, e *document.Edit) (bool, error) {
	if e.Payload != nil {
		size := e.Payload.Size
		return size.Patches == 1 && r.Old.mayHave(size.Deleted), nil
	}
	if len(e.Patches) != 1 {
		return false, nil
	}
	p := e.Patches[0]
	if !r.Old.mayHave(p.Delete) || QuotationOf(p.Insert) != r.New || p.At < r.Within.From || p.At+p.Delete > r.Within.To {
		return false, nil
	}
	if deleted, known := e.Deleted(); known {
		return QuotationOf(deleted[0]) == r.Old, nil
	}
	deleted, err := o.docs.ReadHere(ctx, docs.Read{Doc: r.Doc, At: r.Base, Range: &docs.Range{From: p.At, To: p.At + p.Delete}})
	if problem.Has(err, problem.VersionTooOld) {
		return true, nil
	}
	return QuotationOf(deleted.Text) == r.Old, err
}
