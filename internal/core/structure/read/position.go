package read

import (
	"cmp"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/clash"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

// followPosition is for a reference at an offset that says "above" or "below", whose target may have moved to its other side.
// One that its file had wrong stays as it is, until either paragraph moves.
func (d *Document) followPosition(f *Field, at int) {
	if f.TargetAt == nil || f.Note != "" || f.IsRetyped || !givesPosition(f.code()) || d.IndexAt(at) == d.IndexAt(*f.TargetAt) {
		return
	}
	wrong, right := "below", "above"
	if *f.TargetAt > at {
		wrong, right = right, wrong
	}
	number, isWrong := strings.CutSuffix(cmp.Or(f.proposal, f.words), wrong)
	if !isWrong || !clash.HasMoved(d.Sheet, d.ParagraphAt(at).ID()) && !clash.HasMoved(d.Sheet, d.ParagraphAt(*f.TargetAt).ID()) {
		return
	}
	f.proposal = number + right
	switch {
	case f.Reason != "":
	case f.content.Get(vocab.LockedKey) == "":
		f.Value = f.proposal
	case f.Tag.Checked == "":
		f.Reason = Uncomputed
	}
}

func givesPosition(code string) bool {
	return slices.Contains(strings.Fields(strings.ToLower(code)), `\p`)
}
