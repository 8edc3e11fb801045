package node

import (
	"cmp"
	"context"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/turns"
)

type Conflicts struct {
	ReviewPage
	List []Conflict
}

type Conflict struct {
	ID       string       `json:"id"`
	From     int          `json:"from"`
	To       int          `json:"to"`
	Original string       `json:"original" jsonschema:"the words that the rivals deleted, with an ellipsis between pieces"`
	Rivals   []text.Rival `json:"rivals" jsonschema:"the latest 20 edits, earliest first, with what each inserted"`
	Cut      bool         `json:"cut,omitzero" jsonschema:"words may be missing from original or from a rival, so do not settle with those"`
}

// Conflicts lists those that nobody has settled, in the order of the text. It ignores Skip: a later page has a later Range.
func (n *Node) Conflicts(ctx context.Context, q ReviewListing) (Conflicts, error) {
	return listReview(ctx, n, methodConflicts, q.Doc, q, func(c *Conflicts) *ReviewPage { return &c.ReviewPage })
}

func (n *Node) conflictsHere(ctx context.Context, q ReviewListing) (result Conflicts, err error) {
	var noRoom error
	result.ReviewPage, err = n.readPage(ctx, q, func(f *text.Frozen, at mesh.Vector, page *ReviewPage) {
		queue, weight := renderers, f.ListingWeight()
		if most := n.budget.answers.Limit() / 3; weight > most {
			queue, weight = heaviestListings, most
		}
		noRoom = n.renderingOn(memory.WithOwner(ctx, q.Caller), queue, weight, weight, func() []memory.Piece {
			result.List = listConflicts(f, at, q, page)
			return nil // keepPage counts it, or refuses.
		})
	})
	return result, n.keepPage(ctx, q.Caller, &result, cmp.Or(err, noRoom))
}

// heaviestListings may work in more memory than other readers would ever leave free. They set aside only some, and so run one at a time.
var heaviestListings = cores{turns.NewFairQueue(1)}

func listConflicts(f *text.Frozen, at mesh.Vector, q ReviewListing, page *ReviewPage) (list []Conflict) {
	for c := range f.Conflicts(at, q.Range.From) {
		if c.From > q.Range.To {
			break
		}
		if len(list) == q.Limit || page.Bytes > pageBytes {
			page.More = true
			break
		}
		rivals := slices.Clone(c.Rivals)
		for i := range rivals {
			_, rivals[i].ID = review.ParseID(rivals[i].ID)
		}
		list = append(list, Conflict{c.ID.String(), c.From, c.To, c.Original, rivals, c.Cut})
		page.Bytes += len(c.Original)
		for _, r := range c.Rivals {
			page.Bytes += len(r.ID) + len(r.Author) + len(r.Text) + len(r.Deleted)
		}
	}
	return list
}
