package search

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/change"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/words"
	"quillmesh.dev/quillmesh/internal/node/index"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Open counts what waits in a document.
type Open struct {
	Suggestions int `json:"suggestions" jsonschema:"undecided"`
	Comments    int `json:"comments" jsonschema:"threads that are not resolved"`
	Conflicts   int `json:"conflicts"`
	ToCheck     int `json:"to_check"`
}

func (o Open) encode() (note wire.Writer) {
	if o != (Open{}) {
		for _, n := range []int{o.Suggestions, o.Comments, o.Conflicts, o.ToCheck} {
			note.Count(n)
		}
	}
	return note
}

// decodeOpen gives zeros for no note.
func decodeOpen(note []byte) Open {
	r := wire.NewReader(note)
	return Open{int(r.Uint()), int(r.Uint()), int(r.Uint()), int(r.Uint())}
}

// Besides its words, a document has these terms. No word has a zero byte.
var (
	// needsEditor is for one with an open suggestion, conflict or item.
	needsEditor = index.TermOf([]byte("\x00open"))
	// anyWord stands for all the words of one that has more than mostTerms, so that every search reads it.
	anyWord = index.TermOf([]byte("\x00any"))
)

// awaits is for one in which an unresolved thread mentions somebody after their last word there.
func awaits(name string) index.Term { return index.TermOf([]byte("\x00@" + change.Fold(name))) }

// mostTerms bounds the memory of one entry. A dictionary has more, and a contract of 3 MB a fifth as many.
const mostTerms = 50_000

// entry is what the index keeps of a document.
type entry struct {
	terms []index.Term
	open  Open
}

// indexOwner is whose memory and slots indexing takes. No credential has such a name.
const indexOwner = "(index)"

func (o *Ops) entryOf(ctx context.Context, doc string, text newest) (e entry, err error) {
	ctx = memory.WithOwner(ctx, indexOwner)
	err = text.use(indexOwner, func(r *replica.Reading) (err error) {
		terms := termsOf(piecesOf(ctx, r))
		reviewed := review.FrozenTextOf(r.Text, r.At)
		for _, thread := range reviewed.Comments(review.Whole()) {
			if !thread.Resolved {
				e.open.Comments++
				for name := range awaitedIn(thread) {
					terms[awaits(name)] = struct{}{}
				}
			}
		}
		counting := review.Whole()
		counting.Only = func(*review.Suggestion) bool { e.open.Suggestions++; return false }
		reviewed.Suggestions(counting, "")
		if e.open.Conflicts, e.open.ToCheck, err = o.unsettledIn(ctx, doc, r); e.open.Suggestions+e.open.Conflicts+e.open.ToCheck > 0 {
			terms[needsEditor] = struct{}{}
		}
		e.terms = slices.Sorted(maps.Keys(terms))
		return cmp.Or(err, ctx.Err())
	})
	return e, err
}

func termsOf(text words.Text) map[index.Term]struct{} {
	terms := map[index.Term]struct{}{}
	for w := range words.In(text) {
		if terms[index.TermOf(w.Folded)] = struct{}{}; len(terms) > mostTerms {
			return map[index.Term]struct{}{anyWord: {}}
		}
	}
	return terms
}

func awaitedIn(thread *review.Comment) map[string]bool {
	names := map[string]bool{}
	for _, remark := range append([]review.Remark{thread.Remark}, thread.Replies...) {
		for _, name := range remark.Mentions {
			names[change.Fold(text.LoginOf(name))] = true
		}
		if !remark.IsFromFile() {
			delete(names, change.Fold(text.LoginOf(remark.Author.Name)))
		}
	}
	return names
}

func (o *Ops) unsettledIn(ctx context.Context, doc string, r *replica.Reading) (conflicts, toCheck int, _ error) {
	if conflicts = r.Text.CountConflicts(r.At, math.MaxInt); r.Open().HasOnlyWords() {
		return conflicts, 0, nil
	}
	items, err := o.toCheck(ctx, doc, indexOwner, r)
	if problem.Has(err, problem.TooLarge) { // Nobody can list them at this node, and its words must still be found.
		err = nil
	}
	return conflicts, len(items), err
}
