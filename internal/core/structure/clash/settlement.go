package clash

import (
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// mostPlaces bounds the moved paragraphs that one settlement lists, besides its own.
const mostPlaces = 5

// A Settlement puts some Words in the place of a conflict. A wording is right only for that place, and only between the words that its author saw.
type Settlement struct {
	text.Conflict
	Words string

	why   Reason
	moved []sheet.ID
}

// Judge is given the settler's base, the IDs under which the rivals were planned, and whether a neighbour of the conflict has been deleted.
func (s *Settlement) Judge(base *sheet.Sheet, rivals []string, hasLostNeighbour bool) {
	wasWholeLines := len(s.Original) > 1 && strings.HasSuffix(s.Original, "\n") && base.ParagraphAt(s.From).From == s.From
	if s.moved = movedBy(base, rivals); len(s.moved) > 0 {
		s.why = RacedMove
	} else if hasLostNeighbour || wasWholeLines && s.Words != "" && !strings.HasSuffix(s.Words, "\n") {
		s.why = Displaced
	}
}

// JudgeOriginal is for one that brings back some of the original, which an earlier sheet has at an offset. A line of that may stand elsewhere by now.
func (s *Settlement) JudgeOriginal(base, earlier *sheet.Sheet, at int) {
	end, original := at+utf8.RuneCountInString(s.Before), map[sheet.ID]bool{}
	for line := range earlier.Paragraphs(at, end) {
		if at <= line.From && line.To < end && HasMoved(base, line.ID()) {
			for _, heir := range heirsOf(base, line.ID()) {
				original[heir] = true
			}
		}
	}
	if len(original) == 0 {
		return
	}
	for line := range base.Paragraphs(0, base.Len()) {
		if original[line.ID()] && (line.To < s.From || line.From >= s.To) {
			s.why, s.moved = RacedMove, append(s.moved, line.ID())
		}
	}
}

// IsInDoubt reports whether List would list anything.
func (s *Settlement) IsInDoubt() bool { return s.why != "" }

// List is given the plan that settles.
func (s *Settlement) List(p *sheet.Plan) {
	if !s.IsInDoubt() {
		return
	}
	List(p, p.Sheet, p.ParagraphAt(s.From), s.why)
	if len(s.moved) == 0 {
		return
	}
	moved := s.moved[:min(len(s.moved), mostPlaces)]
	for line := range p.Base().Paragraphs(0, p.Base().Len()) {
		if slices.Contains(moved, line.ID()) {
			List(p, p.Base(), line, s.why)
		}
	}
}
