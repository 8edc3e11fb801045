package review

import (
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/clash"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// GuardsOf guards the parts of a plan whose base is this text.
func (t Text) GuardsOf(parts []sheet.Part) []Guard {
	guards, length := make([]Guard, len(parts)), t.length(t.at)
	for i, part := range parts {
		g := Guard{Range: Range{part.From, part.To}, Words: t.slice(t.at, part.From, part.To), Patches: part.Patches, Effect: part.Effect}
		for _, p := range part.Patches {
			g.AtStart = g.AtStart || p.Delete == 0 && part.From+p.At == 0
			g.AtEnd = g.AtEnd || p.Delete == 0 && part.From+p.At == length
		}
		guards[i] = g
	}
	return guards
}

// HasStructure is false of a suggestion that says only what becomes of the words.
func (s *Suggestion) HasStructure() bool {
	return s.Guards[0].Effect != "" || s.Guards[0].Tracked != nil || s.Extra != ""
}

// Strength is that of its acceptance.
func (s *Suggestion) Strength() text.Strength {
	if s.TakesBack != "" {
		return text.Undoing
	}
	return text.Editing
}

// Plan is what accepting a suggestion does to the sheet of the version from which it was read. It must not be Outdated.
// The key is that of the acceptance, and any will do for a plan that is only looked at.
func (s *Suggestion) Plan(base *sheet.Sheet, key uint64) *sheet.Plan {
	id, _, _ := ParseSettlementID(s.ID)
	p := sheet.NewPlan(base, id, key)
	switch {
	case s.On != "": // It changes only another suggestion.
	case s.Guards[0].Effect != "":
		p.Redo(s.parts())
	case s.Guards[0].Tracked != nil:
		for _, g := range slices.Backward(s.Guards) {
			g.Tracked.Accept(p, g.replaced().From, g.replaced().To)
		}
		clash.NoteAccepted(p, s.ID, s.Guards[0].replaced().From)
		if len(s.Guards) > 1 || s.IsFromReply() && strings.Contains(s.Guards[0].Words, "\n") { // The two ends of a move may touch.
			for _, m := range rewrite.MovesIn(p) {
				rewrite.CarryComments(p, m)
				clash.NoteCopied(p, m.Was.From, m.Is.From)
			}
		}
	default:
		return s.planUnstated(p)
	}
	return p
}

func (s *Suggestion) parts() []sheet.Part {
	parts := make([]sheet.Part, len(s.Guards))
	for i, g := range s.Guards {
		parts[i] = sheet.Part{From: g.From, To: g.To, Patches: g.Patches, Effect: g.Effect}
	}
	return parts
}

// wouldDropLooks is for one that is to be applied on its own base, where it cannot know what the words that it moves have been given since.
func (s *Suggestion) wouldDropLooks(t Text) bool {
	return s.Guards[0].Effect != "" && sheet.NewPlan(t.sheet(), "", 0).HasRepaintedMoved(s.parts())
}

// replaced is the words that a file's tracked change deletes. Its guard has one patch at most.
func (g Guard) replaced() Range {
	at := g.From + g.Offset
	if len(g.Patches) == 0 {
		return Range{at, at}
	}
	return Range{at + g.Patches[0].At, at + g.Patches[0].At + g.Patches[0].Delete}
}

// planUnstated is for a suggestion that does not itself say what sheet it leaves. For a file's change of format 11, the conversion does.
func (s *Suggestion) planUnstated(p *sheet.Plan) *sheet.Plan {
	if s.Extra != "" && s.acceptOldChange(p) {
		return p
	}
	var written, trimmed []text.Patch
	for _, g := range s.Guards {
		patches := g.placedPatches()
		if trimmed = append(trimmed, patches...); s.Mode != Settle && !g.isInsert() {
			patches = []text.Patch{rewrite.Whole(p.Sheet, g.From, g.To, patches)}
		}
		written = append(written, patches...)
	}
	p = rewrite.ApplyAlong(p, written, trimmed)
	if s.Mode != Settle && len(trimmed) == 1 {
		rewrite.KeepCommentsOfRetyped(p, trimmed[0])
	}
	s.restoreOldCells(p)
	return p
}

// placedPatches have offsets in the text.
func (g Guard) placedPatches() []text.Patch {
	patches := slices.Clone(g.Patches)
	for i := range patches {
		patches[i].At += g.From + g.Offset
	}
	return patches
}

// isInsert is true of a guard whose words are only the neighbours of what it adds. Any other's were all written anew, though its patches keep some.
func (g Guard) isInsert() bool {
	const neighbours = 2
	return len(g.Patches) == 1 && g.Patches[0].Delete == 0 && utf8.RuneCountInString(g.Words) <= neighbours
}
