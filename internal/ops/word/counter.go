package word

import (
	"context"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Counter is a counter-proposal: one edit that makes a file's tracked change with other words, and closes its suggestion.
// Their wording has their words, so the next turn shows ours as a change to those.
type Counter struct {
	Edit       docs.Edit // without patches
	Suggestion string
	Old, New   string // With no old words, all that it inserts are replaced.
	Caller     string
}

func (o *Ops) counterHere(ctx context.Context, c Counter) (docs.Ack, error) {
	edit := c.Edit
	edit.Digest = docs.Digest(edit.Base, c.Suggestion, c.Old, c.New)
	if _, err := o.node.Ask(ctx, mesh.ShardOf(edit.Doc), &replica.Read{Doc: edit.Doc, Fresh: true, Brief: true, Bare: true}); err != nil { // It may have been decided elsewhere.
		return docs.Ack{}, node.InTime(err)
	}
	_, err := o.docs.WithReading(ctx, docs.Choice{Doc: edit.Doc, At: edit.Base, Caller: c.Caller}, func(ctx context.Context, r *replica.Reading) error {
		reviewed, v := review.FrozenTextOf(r.Text, r.At), r.Open()
		s := reviewed.Find(c.Suggestion, review.Everywhere)
		patch, err := c.patchOn(s)
		if err != nil {
			return err
		} else if review.FrozenTextOf(r.Text, r.Text.Version()).Find(c.Suggestion, review.Everywhere) == nil {
			return problem.New(problem.AlreadyDecided, "this suggestion has been decided or closed since that version: list them again")
		}
		return o.work.WithStructure(ctx, heavy.SheetBytes(r, v), func() []memory.Piece {
			p := s.Plan(v.Sheet(), r.KeyOf((*replica.Edit)(&edit)))
			rewrite.Apply(p, []text.Patch{patch})
			body := text.Edit{Unpins: reviewed.Close([]*review.Suggestion{s})}
			v.Emit(p, text.Editing, &body)
			edit.SetPlanned(&body)
			return heavy.BodyPieces(&body)
		})
	})
	if problem.Has(err, problem.VersionTooOld) || problem.Has(err, problem.AlreadyDecided) {
		return docs.AckIfApplied(ctx, edit, err, o.docs.EditHere)
	} else if err != nil {
		return docs.Ack{}, err
	}
	return o.docs.EditHere(ctx, edit)
}

// patchOn gives the patch to the text that accepting a suggestion would leave.
func (c Counter) patchOn(s *review.Suggestion) (text.Patch, error) {
	switch {
	case s == nil:
		return text.Patch{}, problem.New(problem.NotFound, "that version has no such suggestion: list them again")
	case s.Outdated:
		return text.Patch{}, problem.New(problem.Outdated, "the words of this suggestion have changed since it was made: reject it, and edit the text")
	case s.Extra == "" || s.On != "" || len(s.Changes()) != 1:
		return text.Patch{}, problem.New(problem.BadRequest, "only a Word file's change to the words of one place in the body can be countered: decide this one, and edit the text")
	}
	change := s.Changes()[0]
	if c.Old == "" {
		return text.Patch{At: change.At, Delete: utf8.RuneCountInString(change.New), Insert: c.New}, nil
	}
	if strings.Count(change.New, c.Old) != 1 {
		return text.Patch{}, problem.New(problem.OutOfRange, "old must quote words that this suggestion inserts exactly once")
	}
	before, _, _ := strings.Cut(change.New, c.Old)
	return text.Patch{At: change.At + utf8.RuneCountInString(before), Delete: utf8.RuneCountInString(c.Old), Insert: c.New}, nil
}
