package reviews

import (
	"context"
	"math/rand/v2"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/history"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
)

// latestChanges is how many of those to one place are looked at.
const latestChanges = 100

// findMeetings asks the history which edits a suggestion from before format 12 would conflict with. It sets CheckedAt and Meetings.
func (o *Ops) findMeetings(ctx context.Context, d Decision, listed *review.Suggestion, conflictsOnBase bool) error {
	a, err := o.node.Ask(ctx, mesh.ShardOf(d.Doc), &replica.Read{Doc: d.Doc, Brief: true, Bare: true})
	if err != nil || conflictsOnBase && listed.Base.Includes(a.Reading.OldestBase) {
		return err // The deciding site can tell.
	}
	return o.withSuggestion(ctx, d, func(_ *service.Past, r *history.Reader, t review.Text, s *review.Suggestion) error {
		d.mark(s) // A colleague of the same name is another author.
		meetings, err := r.Meetings(t, s)
		listed.CheckedAt, listed.Meetings = r.Version(), meetings
		return err
	})
}

// withSuggestion runs some work on the history and the text at its version, unless the suggestion is gone or outdated there.
// The deciding site answers those.
func (o *Ops) withSuggestion(ctx context.Context, d Decision, work func(*service.Past, *history.Reader, review.Text, *review.Suggestion) error) error {
	_, err := o.work.WithHistory(ctx, d.Reviewer.Name, replica.History{Doc: d.Doc, Fresh: true}, func(ctx context.Context, past *service.Past, r *history.Reader) error {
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
