package past

import (
	"context"
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/history"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
	"quillmesh.dev/quillmesh/internal/ops/reviews"
	"quillmesh.dev/quillmesh/internal/problem"
)

// mostVersionsTried bounds the replays for one settlement.
const mostVersionsTried = 4

// effectOfSettling is a reviews.EffectOfSettling.
func (o *Ops) effectOfSettling(ctx context.Context, edit docs.Edit, view *replica.Reading, c text.Conflict) (effect string, err error) {
	v, words, caller := view.Open(), edit.Patches[0].Insert, text.LoginOf(edit.Author.Name)
	if v.IsPlain() || v.IsOfFormat11() || c.To-c.From > operation.MaxCopied || !operation.BringsBack(c, view.Text.Text(view.At, c.From, c.To), words) {
		return "", nil
	}
	var places []history.Earlier
	var versions []string
	_, err = o.work.WithHistory(ctx, caller, replica.History{Doc: edit.Doc, After: edit.Base}, func(_ context.Context, past *service.Past, r *history.Reader) (err error) {
		places, err = r.Originals(view.At, c, reviews.MaxGuardedBytes)
		for _, place := range places[:min(len(places), mostVersionsTried)] {
			versions = append(versions, past.NameOf(place.Version))
		}
		return err
	})
	for i := 0; i < len(versions) && effect == "" && err == nil; i++ {
		_, err = o.WithReading(ctx, docs.Choice{Doc: edit.Doc, Caller: caller, At: versions[i], AnyAge: true}, func(ctx context.Context, then *replica.Reading) error {
			before, _, found := strings.Cut(then.Text.Text(then.At, places[i].From, places[i].To), c.Before)
			if !found {
				return nil
			}
			earlier, key := then.Open(), view.KeyOf((*replica.Edit)(&edit))
			return o.work.WithStructure(ctx, heavy.SheetBytes(view, v)+heavy.SheetBytes(then, earlier), func() []memory.Piece {
				effect = effectOf(v.Plan(edit.ID, key), earlier.Plan(edit.ID, ^key), places[i].From+utf8.RuneCountInString(before), c, words)
				return []memory.Piece{memory.String(effect)}
			})
		})
	}
	if problem.Has(err, problem.VersionTooOld) {
		return "", nil // The history has expired, and with it all but the original's words.
	}
	return effect, err
}

// effectOf is empty for a settlement that is too large to be more than words.
func effectOf(p, earlier *sheet.Plan, at int, c text.Conflict, words string) string {
	if operation.Settle(p, earlier, at, c, words) != nil || !slices.Equal(p.Patches(), []text.Patch{{At: c.From, Delete: c.To - c.From, Insert: words}}) {
		return ""
	}
	if part, ok := p.AsOnePart(c.From, c.To); ok && len(part.Effect) <= reviews.MaxGuardedBytes {
		return part.Effect
	}
	return ""
}
