package reviews

import (
	"cmp"
	"context"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
)

type Conflicts struct {
	ReviewPage
	List []Conflict
}

type Conflict struct {
	ID        string         `json:"id"`
	From      int            `json:"from"`
	To        int            `json:"to"`
	Original  string         `json:"original" jsonschema:"the words that the rivals deleted, with an ellipsis between pieces"`
	Rivals    []text.Rival   `json:"rivals" jsonschema:"the latest 20 edits, earliest first, with what each inserted"`
	Wordings  []text.Wording `json:"wordings" jsonschema:"the whole range as it would read had only one side written, for each of the latest 20 sides"`
	Before    *string        `json:"before,omitzero" jsonschema:"the whole range as it read before any side wrote, unless the conflict is crowded"`
	Cut       bool           `json:"cut,omitzero" jsonschema:"words may be missing from original, a rival or a wording, so do not settle with those"`
	WordsOnly bool           `json:"words_only,omitzero" jsonschema:"only with check_structure: the original's formatting and cells are no longer known, so a settlement brings back only its words, and lists them to check"`
}

func (o *Ops) conflictsHere(ctx context.Context, q ReviewListing) (result Conflicts, err error) {
	var noRoom error
	q.ofConflicts = true
	result.ReviewPage, err = o.readPage(ctx, q, func(f *text.Frozen, at mesh.Vector, page *ReviewPage) {
		noRoom = o.work.WithConflicts(memory.WithOwner(ctx, q.Caller), f, func() { result.List = listConflicts(f, at, q, page) })
	})
	if err = cmp.Or(err, noRoom); err == nil && q.ChecksStructure && len(result.List) > 0 {
		err = o.checkStructure(ctx, docs.Choice{Doc: q.Doc, At: result.Version, Caller: q.Caller}, &result.List[0])
	}
	return result, o.work.KeepPage(ctx, q.Caller, &result, err)
}

// IsWordsOnly reports whether the structure of a conflict's original is beyond recovery. The choice names the view.
type IsWordsOnly func(_ context.Context, _ docs.Choice, view *replica.Reading, _ text.Conflict) (bool, error)

// checkStructure is no part of every list, since sites differ in how much history they have.
func (o *Ops) checkStructure(ctx context.Context, q docs.Choice, listed *Conflict) error {
	ctx, cancel := context.WithTimeout(memory.WithOwner(ctx, q.Caller), node.ReadWithin)
	defer cancel()
	a, err := o.node.Ask(ctx, mesh.ShardOf(q.Doc), &replica.Read{Doc: q.Doc, At: q.At, Brief: true, Conflicts: true})
	if err != nil {
		return node.InTime(err)
	}
	defer a.Reading.Text.Release()
	for c := range a.Reading.Text.Conflicts(a.Reading.At, listed.From) {
		listed.WordsOnly, err = o.IsWordsOnly(ctx, q, a.Reading, c)
		break
	}
	return node.InTime(err)
}

func listConflicts(f *text.Frozen, at mesh.Vector, q ReviewListing, page *ReviewPage) (list []Conflict) {
	for c := range f.Conflicts(at, q.Range.From) {
		if c.From > q.Range.To {
			break
		}
		if len(list) == q.Limit || page.Bytes > heavy.PageBytes {
			page.More = true
			break
		}
		rivals := slices.Clone(c.Rivals)
		for i := range rivals {
			_, rivals[i].ID = review.ParseID(rivals[i].ID)
		}
		var before *string
		if !c.Crowded {
			before = new(c.Before)
		}
		list = append(list, Conflict{c.ID.String(), c.From, c.To, c.Original, rivals, c.Wordings, before, c.Cut, false})
		page.Bytes += len(c.Original) + len(c.Before)
		for _, w := range c.Wordings {
			page.Bytes += len(w.Author) + len(w.Text)
		}
		for _, r := range c.Rivals {
			page.Bytes += len(r.ID) + len(r.Author) + len(r.Text) + len(r.Deleted)
		}
	}
	return list
}
