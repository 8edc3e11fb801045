package clash

import (
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

// An imported file's tracked changes stay as that file has them, so its move is several suggestions. So are some of a reply's.
// They are tied, and listed while only some are accepted.

const (
	tiePrefix   = "tie-"   // and a name. It has the IDs of the suggestions, and then a line of the words that move.
	piecePrefix = "piece-" // and the ID of a suggestion. It has undecided, or else accepted and the ID of the paragraph that this left.

	undecided, accepted = "?", "+"
)

// Tie is given IDs that have no spaces.
func Tie(p *sheet.Plan, suggestions []string, words string) {
	ids := strings.Join(suggestions, " ")
	quote, _ := sheet.CutRunes(strings.TrimSpace(words), longestQuote)
	p.SetValue(tiePrefix+"-"+vocab.Fingerprint(ids), ids+"\n"+quote)
	for _, id := range suggestions {
		p.SetValue(piecePrefix+id, undecided)
	}
}

// NoteAccepted is for a plan that has accepted a suggestion at an offset.
func NoteAccepted(p *sheet.Plan, suggestion string, at int) {
	listLateRows(p, suggestion)
	if p.Value(piecePrefix+suggestion) != "" {
		p.SetValue(piecePrefix+suggestion, accepted+string(p.ParagraphAt(at).ID()))
	}
}

func halfMoves(s *sheet.Sheet) (items []Item) {
	for key, value := range s.Values(tiePrefix) {
		ids, words, _ := strings.Cut(value, "\n")
		it, hasAccepted, hasOther := Item{ID: key[len(tiePrefix):], Reason: HalfMove, Words: words}, false, false
		for id := range strings.FieldsSeq(ids) {
			if paragraph, isAccepted := strings.CutPrefix(s.Value(piecePrefix+id), accepted); isAccepted {
				it.Paragraph, it.Edit, hasAccepted = sheet.ID(paragraph), id, true
			} else {
				hasOther = true
			}
		}
		if hasAccepted && hasOther {
			items = append(items, it)
		}
	}
	return items
}
