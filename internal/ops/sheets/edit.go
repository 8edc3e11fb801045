package sheets

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/stored"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
	"quillmesh.dev/quillmesh/internal/ops/reviews"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Edit is one with slices or operations, which the node that hosts the document plans.
type Edit struct {
	Terms docs.Edit // without patches
	Change
}

// Change is the rest of an Edit: see operation.Request.
type Change struct {
	Caller     string
	Mode       review.Mode
	Patches    []operation.Patch
	Operations []operation.Operation
	Undo       bool
	IsExact    bool
	IsUnseen   bool
	Retypes    bool // as in a text.Edit
}

// Edited answers an Edit.
type Edited struct {
	reviews.Proposed
	Dropped []operation.Dropped
}

// Edit is like that of package docs.
func (o *Ops) Edit(ctx context.Context, edit Edit) (Edited, error) {
	if err := edit.Terms.ResolveHold(); err != nil {
		return Edited{}, err
	}
	edited, twice, err := methodEdit.ByAnyWay(ctx, o.node, edit.Terms.Doc, edit)
	if twice {
		edited.Ack, err = docs.OfSecondCopy(edited.Ack, err)
	}
	return edited, err
}

func (o *Ops) editHere(ctx context.Context, q Edit) (edited Edited, err error) {
	edit, toCheck := q.Terms, 0
	if edit.Digest = q.digest(); q.Mode != review.Merge {
		return o.proposeHere(ctx, edit, q.Change)
	}
	edited.State = reviews.Applied
	edited.Ack, err = o.docs.Write(ctx, edit, func(edit *docs.Edit) error {
		return o.withPlan(ctx, edit, q.Change, func(v *stored.Version, p *sheet.Plan, result operation.Result) []memory.Piece {
			if o.node.Format().Has(wire.ChosenPlaces) {
				p.ChoosePlaces()
			}
			body := text.Edit{Author: edit.Author}
			v.Emit(p, result.Strength, &body)
			body.Retypes = q.Retypes
			edit.SetPlanned(&body)
			edited.Dropped, toCheck = result.Dropped, read.CountListed(p)
			return heavy.BodyPieces(&body)
		})
	})
	edited.Ack.ToCheck = toCheck
	return edited, err
}

// proposeHere records a change as a suggestion, which keeps the parts of its plan.
func (o *Ops) proposeHere(ctx context.Context, edit docs.Edit, c Change) (edited Edited, err error) {
	edit.Digest = docs.Digest(c.Mode, edit.Digest)
	edited.Proposed, err = o.reviews.ProposeHere(ctx, reviews.Proposal{Edit: edit, Mode: c.Mode, Parts: func() (parts []sheet.Part, err error) {
		err = o.withPlan(ctx, &edit, c, func(_ *stored.Version, p *sheet.Plan, result operation.Result) (held []memory.Piece) {
			parts, edited.Dropped = p.Parts(), result.Dropped
			for _, part := range parts {
				held = append(held, memory.String(part.Effect), heavy.PatchesPiece(part.Patches))
			}
			return held
		})
		return parts, err
	}})
	return edited, err
}

// AsLogged gives its terms with the digest by which the text knows it, for a catch-up.
func (q *Edit) AsLogged() docs.Edit {
	edit := q.Terms
	edit.Digest = q.digest()
	return edit
}

// digest is what it was in format 11, for a request that could be made then.
func (q *Edit) digest() string {
	var request wire.Writer
	request.Text(q.Terms.Base)
	request.Count(len(q.Patches))
	for _, p := range q.Patches {
		request.Count(p.At)
		request.Count(p.Delete)
		request.Text(p.Insert)
	}
	node.WriteJSON(&request, q.Operations)
	if q.Undo || slices.ContainsFunc(q.Patches, func(p operation.Patch) bool { return p.Slice != nil || p.Copy != nil || p.Cut }) {
		request.Bool(q.Undo)
		node.WriteJSON(&request, q.Patches)
	}
	if q.IsExact {
		request.Text("exact")
	}
	if q.Retypes {
		request.Text("retypes")
	}
	digest := sha256.Sum256(request)
	return hex.EncodeToString(digest[:16])
}

// withPlan plans a change on the base of an edit that has its Digest. What use returns is counted for as long as anything holds it.
func (o *Ops) withPlan(ctx context.Context, edit *docs.Edit, c Change, use func(*stored.Version, *sheet.Plan, operation.Result) []memory.Piece) error {
	sources, err := o.readSources(ctx, edit, c.Patches)
	for _, source := range sources {
		defer source.Text.Release()
	}
	if err != nil {
		return err
	}
	var refusal error
	_, err = o.docs.WithReading(ctx, docs.Choice{Doc: edit.Doc, At: edit.Base, Caller: c.Caller}, func(ctx context.Context, r *replica.Reading) error {
		base := r.Open()
		versions, mostBytes := map[string]*stored.Version{edit.Base: base}, heavy.SheetBytes(r, base)+c.planBytes(r.Text.Len(r.At))
		for name, source := range sources {
			if versions[name] = source.Open(); versions[name].IsOfFormat11() {
				mostBytes += heavy.SheetBytes(source, versions[name])
			}
		}
		return o.work.WithPlan(ctx, mostBytes, func() []memory.Piece {
			p := base.Plan(edit.ID, r.KeyOf((*replica.Edit)(edit)))
			var result operation.Result
			result, refusal = operation.Apply(p, operation.Request{
				Document: edit.Doc, Patches: c.Patches, Operations: c.Operations, Undo: c.Undo, IsExact: c.IsExact, IsUnseen: c.IsUnseen,
				IsSuggested: c.Mode != review.Merge,
				At:          func(version string) (*sheet.Sheet, error) { return versions[version].ForSlices(), nil },
			})
			if refusal != nil {
				return nil
			}
			return use(base, p, result)
		})
	})
	return cmp.Or(err, refusal)
}

// maxSources bounds the versions that one request holds.
const maxSources = 16

// readSources reads the versions that some patches copy from, but for the base. The caller must release them, even after an error.
func (o *Ops) readSources(ctx context.Context, edit *docs.Edit, patches []operation.Patch) (map[string]*replica.Reading, error) {
	sources := map[string]*replica.Reading{}
	for _, p := range patches {
		switch {
		case p.Copy == nil || p.Copy.Version == edit.Base || sources[p.Copy.Version] != nil:
			continue
		case p.Copy.Version == "":
			return sources, problem.New(problem.BadRequest, "a copy needs a version: give the one in which you found its words")
		case len(sources) == maxSources:
			return sources, problem.New(problem.TooLarge, "one request may copy from up to %d versions besides its base: split it into several", maxSources)
		}
		a, err := o.node.Ask(ctx, mesh.ShardOf(edit.Doc), &replica.Read{Doc: edit.Doc, At: p.Copy.Version, Brief: true})
		if err != nil {
			return sources, node.InTime(err)
		}
		sources[p.Copy.Version] = a.Reading
	}
	return sources, nil
}

// planBytes is about the most that a plan adds to the memory of its base, which has a length.
func (c *Change) planBytes(length int) int {
	const perParagraph, perChar, charsPerParagraph = 1500, 16, 100
	paragraphs, chars := 0, 0
	for _, p := range c.Patches {
		paragraphs += strings.Count(p.Insert, "\n")
		if p.Slice != nil {
			paragraphs += strings.Count(p.Slice.Text, "\n")
		}
		if p.Copy != nil {
			chars += min(max(p.Copy.To-p.Copy.From, 0), operation.MaxCopied)
		}
	}
	for _, op := range c.Operations {
		if op.Op != "format" {
			paragraphs += min(max(op.To-op.From, 0), length)/charsPerParagraph + 1
		}
	}
	return perParagraph*min(paragraphs, operation.MaxParagraphs) + perChar*min(chars, operation.MaxCopied)
}

func (e *Edit) Pack(w *wire.Writer, origin time.Time) {
	e.Terms.Pack(w, origin)
	node.WriteJSON(w, e.Change)
}

func (e *Edit) Unpack(r *wire.Reader, origin time.Time) {
	e.Terms.Unpack(r, origin)
	node.ReadJSON(r, &e.Change)
}
