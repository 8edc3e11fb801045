package word

import (
	"bytes"
	"cmp"
	"context"
	"strings"
	"unicode"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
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
		var refusal error
		err = o.work.WithStructure(ctx, heavy.SheetBytes(r, v), func() []memory.Piece {
			var p *sheet.Plan
			if p, refusal = c.plan(s, patch, v.Sheet(), r.KeyOf((*replica.Edit)(edit))); refusal != nil {
				return nil
			}
			body := text.Edit{Unpins: reviewed.Close([]*review.Suggestion{s})}
			v.Emit(p, text.Editing, &body)
			edit.SetPlanned(&body)
			return heavy.BodyPieces(&body)
		})
		return cmp.Or(err, refusal)
	})
	return err
}

// plan is given the result of patchOn. Our words stand in the lines that their change leaves. Where that has taken away
// lines which we keep, only the agreed text still knows their cells and levels, so its words are rewritten instead.
func (c Counter) plan(s *review.Suggestion, patch text.Patch, agreed *sheet.Sheet, key uint64) (*sheet.Plan, error) {
	change := s.Changes()[0]
	if c.Old == "" {
		patch.Insert = asWholeParagraphs(patch.Insert, change, agreed)
		ends := func(words string) int { return strings.Count(words, "\n") }
		if min(ends(change.Old), ends(patch.Insert)) > ends(change.New) {
			return rewordAgreed(sheet.NewPlan(agreed, c.Edit.ID, key), change, patch.Insert)
		}
	}
	p := s.Plan(agreed, key)
	patches, err := sparingScripts(p.Sheet, patch)
	applyOnTheLine(p, patches)
	return p, err
}

// rewordAgreed replaces the old words of a change. It keeps the characters that ours have too, and so the comments on those.
func rewordAgreed(p *sheet.Plan, change review.Change, words string) (*sheet.Plan, error) {
	whole := text.Patch{At: change.At, Delete: utf8.RuneCountInString(change.Old), Insert: words}
	if _, err := sparingScripts(p.Sheet, whole); err != nil {
		return nil, err
	}
	trimmed := rewrite.Differences(change.Old, words)
	for i := range trimmed {
		trimmed[i].At += change.At
	}
	return rewrite.ApplyAlong(p, []text.Patch{whole}, trimmed), nil
}

// asWholeParagraphs keeps our words out of the next cell or clause, if their change is of whole paragraphs.
// Such a change has the end of its last paragraph, or else that of the one before its first.
func asWholeParagraphs(words string, change review.Change, agreed *sheet.Sheet) string {
	theirs, to := cmp.Or(change.New, change.Old), change.At+utf8.RuneCountInString(change.Old)
	switch {
	case words == "":
	case strings.HasSuffix(theirs, "\n") && agreed.ParagraphAt(change.At).From == change.At:
		return strings.TrimSuffix(words, "\n") + "\n"
	case strings.HasPrefix(theirs, "\n") && theirs != "\n" && agreed.ParagraphAt(to).To == to:
		return "\n" + strings.TrimPrefix(words, "\n")
	}
	return words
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

// sparingScripts narrows a patch to the words that differ, if some of its old characters are raised or lowered.
// It refuses to replace a word that is partly so, since plain words cannot say whether 108 for 10⁷ means 10⁸.
func sparingScripts(s *sheet.Sheet, whole text.Patch) (patches []text.Patch, _ error) {
	isMixed := func(p text.Patch) bool {
		scripts := map[string]bool{}
		for span := range s.Spans(p.At, p.At+p.Delete) {
			scripts[cmp.Or(span.Look.Get("script"), "none")] = true
		}
		return len(scripts) > 1
	}
	isRaised := func(at int) bool { return cmp.Or(s.LookAt(max(whole.At, at)).Get("script"), "none") != "none" }
	hasFigures := func(words string) bool { return strings.ContainsFunc(words, unicode.IsNumber) }
	if !isMixed(whole) || whole.Insert == "" {
		return []text.Patch{whole}, nil
	}
	for _, c := range redline.CompareInSteps(s.Text(whole.At, whole.At+whole.Delete), whole.Insert, keepFormsSteps) {
		patch := text.Patch{At: whole.At + c.At, Delete: utf8.RuneCountInString(c.Deleted), Insert: c.Inserted}
		isOtherWord := hasFigures(c.Deleted) && !hasFigures(c.Inserted) && !isRaised(patch.At) // as "thirty" is for "1st"
		if isMixed(patch) && !isOtherWord || patch.Delete == 0 && isRaised(patch.At-1) && !strings.HasPrefix(patch.Insert, " ") {
			return nil, problem.New(problem.OutOfRange, "their words have raised or lowered characters, and plain words cannot say which of ours are: "+
				"accept their change and edit the text, or give just those characters as old")
		}
		patches = append(patches, patch)
	}
	return patches, nil
}

// applyOnTheLine is rewrite.Apply, but new words behind a raised or lowered character are neither.
func applyOnTheLine(p *sheet.Plan, patches []text.Patch) {
	rewrite.Apply(p, patches)
	growth := 0
	for _, patch := range patches {
		at, length := patch.At+growth, utf8.RuneCountInString(patch.Insert)
		if patch.Delete == 0 && p.LookAt(at).Get("script") != p.LookAt(at+length).Get("script") {
			p.Paint(at, at+length, "script", "")
		}
		growth += length - patch.Delete
	}
}

// keepFormsSteps bounds the comparison of a counter-proposal's old and new words, to some tens of milliseconds.
const keepFormsSteps = 10_000_000
