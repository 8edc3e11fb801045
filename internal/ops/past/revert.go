package past

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"time"

	"quillmesh.dev/quillmesh/internal/core/history"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/clash"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
	"quillmesh.dev/quillmesh/internal/ops/reviews"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Reversion asks for suggestions that undo what one author has done since a time.
type Reversion struct {
	Doc, ID string
	By      docs.Author
	Caller  string
	Author  string
	Since   time.Time
	Base    string // If it is set, only the edits that it has are undone.

	MarkNames bool // for Author: see review.FromFile
}

// Reverted names those of the suggestions that are undecided.
type Reverted struct {
	Version     string
	Duplicate   bool
	Suggestions []string
}

// maxReverts is the most suggestions for one request. Beyond it, each has several patches.
const maxReverts = 1000

// revert logs two edits. The suggestions are for the newest version, so a request's copies at two sites may come to different suggestions, and cannot be one edit.
// The first edit only ties the client's ID to the request. The second has the suggestions, under an ID that follows from the client's.
// Of different contents under that ID one is applied, as for any edit, and an attempt that loses knows that another has done its work.
func (o *Ops) revert(ctx context.Context, r Reversion, ifReady bool) (Reverted, error) {
	idsGivenUp, err := o.reviews.HasGivenUpIDs(ctx, r.Doc, r.ID+review.RevertInfix+"1")
	if err != nil {
		return Reverted{}, err
	}
	borrowed := o.work.Loan(r.Caller)
	defer borrowed.Repay()
	var undoing history.Undoing
	var base string
	var made bool
	var doubt error
	request := replica.History{Doc: r.Doc, After: r.Base, Fresh: true, IfReady: ifReady, Checked: true}
	_, err = o.work.WithHistory(ctx, r.Caller, request, func(ctx context.Context, past *service.Past, index *history.Reader) error {
		base = past.NameOf(index.Version())
		if idsGivenUp {
			var err error
			if made, doubt, err = r.isMadeIn(ctx, past, index); made || err != nil {
				return err
			}
		}
		var err error
		undoing, err = o.follow(r, past, index, &borrowed)
		return err
	})
	var proposed proposals
	if err == nil && !made {
		proposed, made, err = o.propose(ctx, r, base, undoing, &borrowed)
	}
	if err == nil && !made && doubt != nil && (r.Base == "" || len(proposed.pins) > 0) {
		proposed, err = proposals{}, doubt
	}
	send := o.docs.EditHere
	if refusal := err; base != "" && problem.IsRefusal(refusal) { // An earlier attempt may have had less to undo, or more room.
		send = func(ctx context.Context, edit docs.Edit) (docs.Ack, error) {
			return docs.AckIfApplied(ctx, edit, refusal, o.docs.EditHere)
		}
	} else if err != nil {
		return Reverted{}, err
	}

	// On the client's own base, a retry whose ID an override has given up is dealt with as any edit's is.
	claim, err := send(ctx, docs.Edit{Doc: r.Doc, ID: r.ID, Author: r.By, Base: cmp.Or(r.Base, base), Names: proposed.names, Digest: r.digest()})
	if err != nil {
		return Reverted{}, err
	}
	// Two sites can come to different suggestions on one base, if more of the history has expired at one.
	ack, err := send(ctx, docs.Edit{Doc: r.Doc, ID: review.VerdictID(review.Reverted, r.ID), Author: r.By, Base: base, Pins: proposed.pins, Values: proposed.listed, Digest: proposed.digest(base)})
	if err != nil && !problem.Has(err, problem.IDReused) {
		return Reverted{}, err
	}
	result := Reverted{Duplicate: claim.Duplicate || made, Suggestions: []string{}}
	listed, err := o.reviews.ReadReview(ctx, reviews.ReviewListing{Doc: r.Doc, After: ack.Version, Fresh: err != nil, Caller: r.Caller}, func(t review.Text, _ *review.Page) {
		result.Suggestions = append(result.Suggestions, r.suggestionsIn(t)...)
	})
	result.Version = listed.Version
	return result, err
}

var errRevertTooHeavy = problem.New(problem.TooLarge, "this node has too little memory to undo all that at once: give a later time, restore an earlier version, or have the operator raise --memory")

// follow finds what is left of the author's work. One loan covers that and its words, since a caller may have more memory in one piece than in several.
func (o *Ops) follow(r Reversion, past *service.Past, index *history.Reader, borrowed *heavy.Loan) (history.Undoing, error) {
	work := history.Work{Author: r.Author, SinceMS: r.Since.UnixMilli(), Within: index.Version()}
	if r.Base != "" {
		work.Within = past.After
	}
	index.MarkNames(r.MarkNames)
	index.AskBeforeReading(borrowed.CoverWords)
	return index.Undo(work, func(bytes int) error {
		if bytes > o.node.Answers().Largest() {
			return errRevertTooHeavy
		}
		return borrowed.Raise(max(bytes, borrowed.Held()))
	})
}

func (r Reversion) digest() string {
	if r.Base == "" {
		return docs.Digest(review.Reverted, r.Author, r.Since.UnixMilli())
	}
	return docs.Digest(review.Reverted, r.Author, r.Since.UnixMilli(), r.Base)
}

func (r Reversion) reason() string {
	return fmt.Sprintf("Undoes what %s has done since %s", r.Author, r.Since.UTC().Format(time.RFC3339))
}

// hasMade reports whether a suggestion is the revert's. Its caller may have used an ID of that form before, but not with this reason.
func (r Reversion) hasMade(id, reason string) bool {
	maker, _ := review.MakerOf(id)
	return maker == review.VerdictID(review.Reverted, r.ID) && reason == r.reason()
}

// isDecidedIn reports whether the history has a verdict on one of the revert's suggestions. If it lacks that part, it cannot undo what came before either.
func (r Reversion) isDecidedIn(ctx context.Context, index *history.Reader) (bool, error) {
	for q := (history.Query{Author: r.By.Name, Refusals: true, Within: index.Version(), Limit: 1000, MaxBytes: heavy.PageBytes}); ; {
		page, err := index.List(q)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return false, err
		}
		found := slices.ContainsFunc(page.Entries, func(e *history.Entry) bool { return r.hasMade(e.ID, e.Reason) })
		if found || !page.More || page.Entries[0].UnixMS < r.Since.UnixMilli() {
			return found, nil
		}
		q.Within = page.Next
	}
}

// suggestionsIn gives the IDs of the revert's undecided suggestions.
func (r Reversion) suggestionsIn(t review.Text) (ids []string) {
	for _, s := range t.Suggestions(review.Whole(), r.By.Name) {
		if r.hasMade(s.ID, s.Reason) {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

// proposals are a revert's suggestions.
type proposals struct {
	pins   []text.Pin
	names  []string
	guards [][]review.Guard
	listed *text.Values // put the places that it leaves on the list To check
}

// digest leaves out the pins, which hold a time.
func (p proposals) digest(base string) string {
	var w wire.Writer
	for _, g := range slices.Concat(p.guards...) {
		w.Count(g.From)
		w.Count(g.To)
		docs.WritePatches(&w, g.Patches)
		w.Text(g.Effect)
	}
	for _, write := range cmp.Or(p.listed, &text.Values{}).Writes {
		w.Text(write.Key)
	}
	sum := sha256.Sum256(w)
	return docs.Digest(base, sum)
}

// propose gives only the names if the text shows that the suggestions are made already:
// the revert's own ID may not stop a retry, since an override can give up its record.
func (o *Ops) propose(ctx context.Context, r Reversion, base string, undoing history.Undoing, borrowed *heavy.Loan) (p proposals, made bool, _ error) {
	_, err := o.docs.WithReading(ctx, docs.Choice{Doc: r.Doc, At: base, Caller: r.Caller}, func(ctx context.Context, view *replica.Reading) (err error) {
		if p.names = r.suggestionsIn(review.FrozenTextOf(view.Text, view.At)); len(p.names) > 0 {
			made = true
			return nil
		}
		if p.guards, p.listed, err = o.guardsOf(ctx, r, view, undoing, borrowed); err != nil {
			return err
		}
		if err := o.reviews.Admit(&docs.Edit{Doc: r.Doc, Author: r.By}, review.Suggest, view.Text); err != nil {
			return err
		}
		for _, group := range p.guards {
			s := review.Suggestion{
				ID: r.ID + review.RevertInfix + strconv.Itoa(len(p.names)+1), Author: r.By, UnixMS: o.node.StampMS(), Reason: r.reason(),
				Mode: review.Suggest, Base: view.At, Guards: group, TakesBack: history.TakenBack{Author: r.Author, SinceMS: r.Since.UnixMilli()}.Encode(),
			}
			p.pins, p.names = append(p.pins, s.Pins()...), append(p.names, s.ID)
		}
		return nil
	})
	return p, made, err
}

// guardsOf gives each suggestion's. Places that share a paragraph or an object go together, as the two ends of a move do.
func (o *Ops) guardsOf(ctx context.Context, r Reversion, view *replica.Reading, undoing history.Undoing, borrowed *heavy.Loan) (groups [][]review.Guard, listed *text.Values, err error) {
	v, reviewed := view.Open(), review.FrozenTextOf(view.Text, view.At)
	var patches []docs.Patch
	var parts [][]sheet.Part
	var refusal error
	plan := func() []memory.Piece {
		var p *sheet.Plan
		key := view.KeyOf(&replica.Edit{ID: r.ID, Author: r.By, Digest: string(review.Reverted)})
		if p, refusal = undoing.Plan(v.Plan(r.ID, key)); refusal == nil && v.HasOnlyWords() {
			patches = p.Patches()
		} else if refusal == nil {
			rewrite.CarryCommentsOfLines(p)
			listing := v.Plan(r.ID, key)
			parts = clash.Leave(listing, p, sheet.Group(p.Parts()), undoing.Overruled)
			listed = listing.Emit(text.Editing).Values
		}
		return nil
	}
	if v.HasOnlyWords() {
		plan()
	} else {
		err = o.work.WithStructure(ctx, heavy.SheetBytes(view, v), plan)
	}
	bytes := 0
	for _, p := range patches {
		bytes += p.Delete + len(p.Insert)
	}
	for _, part := range slices.Concat(parts...) {
		bytes += part.To - part.From + len(part.Effect) + heavy.EscapedInserts(part.Patches)
	}
	if bytes > reviews.MaxGuardedBytes {
		refusal = heavy.ErrHugeRevert
	}
	if err := cmp.Or(err, heavy.HistoryError(refusal)); err != nil {
		return nil, nil, err
	}
	if err := borrowed.CoverWords(heavy.TextBytes(view.Text, bytes)); err != nil {
		return nil, nil, err
	}
	groups = slices.Collect(slices.Chunk(reviewed.Guards(patches), 1))
	for _, group := range parts {
		groups = append(groups, reviewed.GuardsOf(group))
	}
	return fewerOf(groups), listed, nil
}

// fewerOf joins neighbouring groups until there are no more than maxReverts.
func fewerOf(groups [][]review.Guard) (joined [][]review.Guard) {
	for some := range slices.Chunk(groups, max(len(groups)-1, 0)/maxReverts+1) {
		group := slices.Concat(some...)
		slices.SortStableFunc(group, func(a, b review.Guard) int { return a.From - b.From })
		joined = append(joined, group)
	}
	return joined
}
