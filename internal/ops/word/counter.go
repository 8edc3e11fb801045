package word

import (
	"bytes"
	"context"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/redline"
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
	edit.Digest, edit.Closes = docs.Digest(edit.Base, c.Suggestion, c.Old, c.New), c.Suggestion
	return o.docs.Write(ctx, edit, func(edit *docs.Edit) error { return o.planCounter(ctx, c, edit) })
}

func (o *Ops) planCounter(ctx context.Context, c Counter, edit *docs.Edit) error {
	if _, err := o.node.Ask(ctx, mesh.ShardOf(edit.Doc), &replica.Read{Doc: edit.Doc, Fresh: true, Brief: true, Bare: true}); err != nil { // It may have been decided elsewhere.
		return node.InTime(err)
	}
	_, err := o.docs.WithReading(ctx, docs.Choice{Doc: edit.Doc, At: edit.Base, Caller: c.Caller}, func(ctx context.Context, r *replica.Reading) error {
		reviewed, v := review.FrozenTextOf(r.Text, r.At), r.Open()
		s := reviewed.Find(c.Suggestion, review.Everywhere)
		patch, err := c.patchOn(s)
		if err != nil {
			return err
		} else if review.FrozenTextOf(r.Text, r.Text.Version()).Find(c.Suggestion, review.Everywhere) == nil {
			return service.ErrClosed
		}
		return o.work.WithStructure(ctx, heavy.SheetBytes(r, v), func() []memory.Piece {
			p := s.Plan(v.Sheet(), r.KeyOf((*replica.Edit)(edit)))
			rewrite.Apply(p, sparingLooks(p.Sheet, patch))
			body := text.Edit{Unpins: reviewed.Close([]*review.Suggestion{s})}
			v.Emit(p, text.Editing, &body)
			edit.SetPlanned(&body)
			return heavy.BodyPieces(&body)
		})
	})
	return err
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
	// Any form of a quote or a space matches any other, as in a replace. Each is one character in either form.
	inserted, old := text.Unify([]byte(change.New)), text.Unify([]byte(c.Old))
	place := bytes.Index(inserted, old)
	if place < 0 || place != bytes.LastIndex(inserted, old) {
		return text.Patch{}, problem.New(problem.OutOfRange, "old must quote words that this suggestion inserts exactly once")
	}
	at, length := utf8.RuneCount(inserted[:place]), utf8.RuneCount(old)
	found := string([]rune(change.New)[at : at+length])
	return text.Patch{At: change.At + at, Delete: length, Insert: redline.KeepForms(found, c.Old, c.New, keepFormsSteps)}, nil
}

// sparingLooks narrows a patch to the characters that differ, if its old words do not all look alike. Otherwise 10⁸ would become 108.
func sparingLooks(s *sheet.Sheet, whole text.Patch) (patches []text.Patch) {
	looks := map[text.Look]bool{}
	for span := range s.Spans(whole.At, whole.At+whole.Delete) {
		looks[vocab.Formatting(span.Look)] = true
	}
	if len(looks) < 2 {
		return []text.Patch{whole}
	}
	for _, c := range redline.CompareInSteps(s.Text(whole.At, whole.At+whole.Delete), whole.Insert, keepFormsSteps) {
		at, old, new := whole.At+c.At, strings.SplitAfter(c.Deleted, " "), strings.SplitAfter(c.Inserted, " ")
		for i, last := 0, min(len(old), len(new))-1; i <= last; i++ {
			if i == last {
				old[i], new[i] = strings.Join(old[i:], ""), strings.Join(new[i:], "")
			}
			if old[i] != new[i] {
				patches = append(patches, narrowed(at, []rune(old[i]), []rune(new[i])))
			}
			at += utf8.RuneCountInString(old[i])
		}
	}
	return patches
}

// narrowed leaves a character of each wording, so that the new ones have one to look like.
func narrowed(at int, old, new []rune) text.Patch {
	for len(old) > 1 && len(new) > 1 && old[len(old)-1] == new[len(new)-1] {
		old, new = old[:len(old)-1], new[:len(new)-1]
	}
	for len(old) > 1 && len(new) > 1 && old[0] == new[0] {
		at, old, new = at+1, old[1:], new[1:]
	}
	return text.Patch{At: at, Delete: len(old), Insert: string(new)}
}

// keepFormsSteps bounds the comparison of a counter-proposal's old and new words, to some tens of milliseconds.
const keepFormsSteps = 10_000_000
