package past

import (
	"context"
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/history"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/clash"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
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
	if v.IsPlain() || v.IsOfFormat11() || c.To-c.From > operation.MaxCopied {
		return "", nil
	}
	known := c
	if c.Crowded {
		known.Before = c.Original
	}
	s := &clash.Settlement{Conflict: c, Words: words}
	s.Judge(v.Sheet(), plannedAs(c.Rivals), view.Text.HasLostNeighbour(view.At, c))
	bringsBack := operation.BringsBack(known, view.Text.Text(view.At, c.From, c.To), words)
	if !bringsBack && !s.IsInDoubt() {
		return "", nil
	}
	key := view.KeyOf((*replica.Edit)(&edit))
	plan := func(ctx context.Context, bytes int, work func() string) (bool, error) {
		err := o.work.WithStructure(ctx, heavy.SheetBytes(view, v)+bytes, func() []memory.Piece {
			effect = work()
			return []memory.Piece{memory.String(effect)}
		})
		return effect != "", err
	}
	if !bringsBack {
		_, err = plan(ctx, 0, func() string { return effectWithin(withWords(v.Plan(edit.ID, key), s), s) })
		return effect, err
	}
	settle := func(ctx context.Context, then *replica.Reading, at int) (bool, error) {
		earlier := then.Open()
		return plan(ctx, heavy.SheetBytes(then, earlier), func() string {
			s.JudgeOriginal(v.Sheet(), earlier.Sheet(), at)
			return effectOf(v.Plan(edit.ID, key), earlier.Plan(edit.ID, ^key), at, s)
		})
	}
	done, err := o.originalInHistory(ctx, docs.Choice{Doc: edit.Doc, At: edit.Base, Caller: caller}, view, c, settle)
	if !done && err == nil {
		done, err = originalInText(ctx, view, c, settle)
	}
	if !done && err == nil {
		_, err = plan(ctx, 0, func() string { return effectOfWords(v.Plan(edit.ID, key), s) })
	}
	return effect, err
}

// isWordsOnly is a reviews.IsWordsOnly.
func (o *Ops) isWordsOnly(ctx context.Context, q docs.Choice, view *replica.Reading, c text.Conflict) (bool, error) {
	if v := view.Open(); v.IsPlain() || v.IsOfFormat11() || c.Before == "" && c.Original == "" {
		return false, nil
	}
	takeAny := func(context.Context, *replica.Reading, int) (bool, error) { return true, nil }
	found, err := originalInText(ctx, view, c, takeAny)
	if !found && err == nil {
		found, err = o.originalInHistory(ctx, q, view, c, takeAny)
	}
	return !found, err
}

// useOriginal is given a version that has a conflict's original at an offset. If it is not done, it may get another.
type useOriginal func(_ context.Context, then *replica.Reading, at int) (done bool, _ error)

// originalInHistory finds the version just before the rivals, unless that has expired. The choice names the view.
func (o *Ops) originalInHistory(ctx context.Context, q docs.Choice, view *replica.Reading, c text.Conflict, use useOriginal) (done bool, err error) {
	if c.Before == "" {
		return false, nil
	}
	var places []history.Earlier
	var versions []string
	_, err = o.work.WithHistory(ctx, q.Caller, replica.History{Doc: q.Doc, After: q.At}, func(_ context.Context, past *service.Past, r *history.Reader) (err error) {
		places, err = r.Originals(view.At, c, reviews.MaxGuardedBytes)
		for _, place := range places[:min(len(places), mostVersionsTried)] {
			versions = append(versions, past.NameOf(place.Version))
		}
		return err
	})
	for i := 0; i < len(versions) && !done && err == nil; i++ {
		q.At, q.AnyAge = versions[i], true
		_, err = o.WithReading(ctx, q, func(ctx context.Context, then *replica.Reading) (err error) {
			done, err = useIfWithin(ctx, then, places[i].From, places[i].To, c, use)
			return err
		})
	}
	if problem.Has(err, problem.VersionTooOld) {
		return false, nil
	}
	return done, err
}

// originalInText tries the versions on which the rivals were written. Those can be usable for longer than history is kept.
func originalInText(ctx context.Context, view *replica.Reading, c text.Conflict, use useOriginal) (done bool, err error) {
	if c.Before == "" {
		return false, nil
	}
	length := utf8.RuneCountInString(c.Before)
	for _, base := range view.Text.RivalBases(view.At, c) {
		then := &replica.Reading{Text: view.Text, At: base.Version}
		if done, err = useIfWithin(ctx, then, max(0, base.At-length), base.At+length, c, use); done || err != nil {
			break
		}
	}
	return done, err
}

func useIfWithin(ctx context.Context, then *replica.Reading, from, to int, c text.Conflict, use useOriginal) (done bool, err error) {
	before, _, found := strings.Cut(then.Text.Text(then.At, from, to), c.Before)
	if !found {
		return false, nil
	}
	return use(ctx, then, from+utf8.RuneCountInString(before))
}

// plannedAs gives the IDs of some rivals, with that of its suggestion for an acceptance.
func plannedAs(rivals []text.Rival) (ids []string) {
	for _, r := range rivals {
		_, id := review.ParseID(r.ID)
		ids = append(ids, id)
	}
	return ids
}

// withWords settles by the rule for plain edits.
func withWords(p *sheet.Plan, s *clash.Settlement) *sheet.Plan {
	rewrite.Apply(p, []text.Patch{{At: s.From, Delete: s.To - s.From, Insert: s.Words}})
	return p
}

// effectOfWords is that of the rule for plain edits, and lists the words to check.
func effectOfWords(p *sheet.Plan, s *clash.Settlement) string {
	read.ListWordsOnly(withWords(p, s), s.From, s.Words)
	return effectWithin(p, s)
}

// effectOf is empty for a settlement that is too large to be more than words.
func effectOf(p, earlier *sheet.Plan, at int, s *clash.Settlement) string {
	if operation.Settle(p, earlier, at, s.Conflict, s.Words) != nil || !slices.Equal(p.Patches(), []text.Patch{{At: s.From, Delete: s.To - s.From, Insert: s.Words}}) {
		return ""
	}
	return effectWithin(p, s)
}

func effectWithin(p *sheet.Plan, s *clash.Settlement) string {
	s.List(p)
	if part, ok := p.AsOnePart(s.From, s.To); ok && len(part.Effect) <= reviews.MaxGuardedBytes {
		return part.Effect
	}
	return ""
}
