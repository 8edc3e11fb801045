package reviews

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/history"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
	"quillmesh.dev/quillmesh/internal/problem"
)

// A suggestion of format 8 has no margins. Unless its base is usable, the deciding site cannot tell whether
// an edit that its author never saw lies right beside it. The history can, so that is asked before an accept is logged.

// latestChanges is how many of those to one place are looked at.
const latestChanges = 100

// checkNeighbours gives errWordsChanged if accepting such a suggestion would mix it with another author's edit, and list no conflict.
// Otherwise it gives the version of which that is known. The deciding site looks for any later edit.
func (o *Ops) checkNeighbours(ctx context.Context, d Decision) (checkedAt mesh.Vector, _ error) {
	request := replica.History{Doc: d.Doc, Fresh: true}
	_, err := o.work.WithHistory(ctx, d.Reviewer.Name, request, func(ctx context.Context, past *service.Past, r *history.Reader) error {
		a, err := o.node.Ask(ctx, mesh.ShardOf(d.Doc), &replica.Read{Doc: d.Doc, At: past.NameOf(r.Version()), Brief: true})
		if err != nil {
			return err
		}
		s := review.FrozenTextOf(a.Reading.Text, a.Reading.At).Find(d.Suggestion, review.Everywhere)
		a.Reading.Text.Release()
		checkedAt = r.Version()
		if s == nil || s.Outdated {
			return nil // The deciding site answers these.
		}
		if s.Base != (mesh.Vector{}) {
			_, err = o.node.Ask(ctx, mesh.ShardOf(d.Doc), &replica.Read{Doc: d.Doc, At: past.NameOf(s.Base), Brief: true, Bare: true})
			if !problem.Has(err, problem.VersionTooOld) {
				checkedAt = s.Base // It may yet expire before the decision.
				return err
			}
		}
		d.mark(s) // A colleague of the same name is another author.
		for _, place := range s.Surroundings() {
			if err := checkPlace(r, s, place); err != nil {
				return err
			}
		}
		return nil
	})
	return checkedAt, err
}

// checkDoubts is for a suggestion whose margins leave some: see review.Text.Check. Once its base is too old, that outdates it,
// unless the history shows that nobody but its own author has been there. It gives the version of which that is known, or zero.
func (o *Ops) checkDoubts(ctx context.Context, d Decision, base mesh.Vector) (checkedAt mesh.Vector, _ error) {
	a, err := o.node.Ask(ctx, mesh.ShardOf(d.Doc), &replica.Read{Doc: d.Doc, Brief: true, Bare: true})
	if err != nil || base.Includes(a.Reading.OldestBase) {
		return base, err // If it expires before the decision, the request lapses.
	}
	err = o.withSuggestion(ctx, d, func(_ *service.Past, r *history.Reader, t review.Text, s *review.Suggestion) error {
		for _, place := range t.Check(s) {
			if own, err := r.MadeOnlyBy(s.Author.Name, place, s.Base); !own || ctx.Err() != nil {
				return cmp.Or(err, ctx.Err())
			}
		}
		checkedAt = r.Version()
		return nil
	})
	return checkedAt, err
}

// withSuggestion runs some work on a fresh history and the text at its version, unless the suggestion is gone or outdated there.
// The deciding site answers those.
func (o *Ops) withSuggestion(ctx context.Context, d Decision, work func(*service.Past, *history.Reader, review.Text, *review.Suggestion) error) error {
	request := replica.History{Doc: d.Doc, Fresh: true}
	_, err := o.work.WithHistory(ctx, d.Reviewer.Name, request, func(ctx context.Context, past *service.Past, r *history.Reader) error {
		a, err := o.node.Ask(ctx, mesh.ShardOf(d.Doc), &replica.Read{Doc: d.Doc, At: past.NameOf(r.Version()), Brief: true})
		if err != nil {
			return err
		}
		defer a.Reading.Text.Release()
		t := review.FrozenTextOf(a.Reading.Text, a.Reading.At)
		if s := t.Find(d.Suggestion, review.Everywhere); s != nil && !s.Outdated {
			return work(past, r, t, s)
		}
		return nil
	})
	return err
}

// restoreEdges marks the words of a file's later changes that went ahead of an insertion, so that it goes back before them.
func (o *Ops) restoreEdges(ctx context.Context, d Decision) error {
	edit := docs.Edit{Doc: d.Doc, ID: review.UniqueID(review.AskedToAccept, d.Suggestion, rand.Uint64()), Author: d.Reviewer}
	err := o.withSuggestion(ctx, d, func(past *service.Past, r *history.Reader, t review.Text, s *review.Suggestion) (err error) {
		pins, hasPlace := t.MissingEdges(s, func(char int) (id, words string) {
			if err == nil {
				id, words, err = originOf(r, char)
			}
			return id, words
		})
		if err == nil && !hasPlace {
			return errWordsChanged
		}
		edit.Base, edit.Pins = past.NameOf(r.Version()), pins
		return err
	})
	if err == nil && len(edit.Pins) > 0 {
		_, err = o.docs.EditHere(ctx, edit)
	}
	return err
}

// originOf gives the latest edit that inserted words at a character, and the first of those words.
func originOf(r *history.Reader, char int) (id, words string, _ error) {
	page, err := r.List(history.Query{Within: r.Version(), Range: &review.Range{From: char, To: char + 1}, RangeAt: r.Version(), Limit: latestChanges, MaxBytes: heavy.PageBytes})
	for _, e := range page.Entries {
		if i := slices.IndexFunc(e.Patches, inserts); i >= 0 {
			return e.ID, e.Patches[i].Inserted, err
		}
	}
	return "", "", err
}

func inserts(p history.Patch) bool { return p.Inserted != "" }

// checkPlace looks for another author's edit that a suggestion's own had not seen:
// one that deleted words at an empty range, or that inserted the character of another.
func checkPlace(r *history.Reader, s *review.Suggestion, place review.Range) error {
	query := history.Query{Within: r.Version(), Range: &place, RangeAt: r.Version(), Limit: latestChanges, MaxBytes: heavy.PageBytes}
	all, err := r.List(query)
	if err != nil {
		return err
	}
	query.Within = s.Base
	seen, err := r.List(query)
	if err != nil {
		return err
	}
	for _, e := range all.Entries {
		if e.Author.Name == s.Author.Name || !slices.ContainsFunc(e.Patches, inserts) && place.From < place.To || cameTogether(s, e) {
			continue
		}
		if !slices.ContainsFunc(seen.Entries, func(other *history.Entry) bool { return other.ID == e.ID }) {
			return errWordsChanged
		}
	}
	return nil
}

// cameTogether is true of a tracked change, and its file or another change in it.
func cameTogether(s *review.Suggestion, e *history.Entry) bool {
	return s.Base == mesh.Vector{} && (e.ID == review.ImportID || strings.HasPrefix(e.ID, review.ImportedChangePrefix))
}
