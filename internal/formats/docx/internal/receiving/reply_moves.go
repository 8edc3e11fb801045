package receiving

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
)

// A move comes as two changes. If one is outdated, the other alone would double the words, or lose them, so it is outdated too.

// halves has the words that their outdated changes delete, and those that they add.
type halves struct{ struck, added map[string]bool }

func (h halves) add(struck, added []string) {
	for _, words := range struck {
		h.struck[words] = true
	}
	for _, words := range added {
		h.added[words] = true
	}
}

func (h halves) areCompletedBy(struck, added []string) bool {
	return slices.ContainsFunc(added, func(words string) bool { return h.struck[words] }) ||
		slices.ContainsFunc(struck, func(words string) bool { return h.added[words] })
}

// movable gives the paragraphs and the sentences that lie wholly within a span. A few words may be in two changes by chance.
func movable(v *drafts.View, s collate.Span) (all []string) {
	endsOne := func(words string) bool { return strings.ContainsAny(words[max(0, len(words)-1):], "\n.;") }
	at := s.From
	for line := range strings.SplitSeq(s.Of(v.Words), "\n") {
		before, end := strings.TrimRight(v.Words[:at], " "), at+len(line)
		line, at = strings.TrimSpace(line), end+1
		if line != "" && (before == "" || endsOne(before)) && (end == len(v.Words) || v.Words[end] == '\n' || endsOne(line)) {
			all = append(all, line)
		}
	}
	return all
}

const partOfMove = "Part of a move of words that we have changed since."

// withoutHalvesOfMoves outdates the hunks that complete outdated ones. Each of those may be half of a further move.
func (r *receiver) withoutHalvesOfMoves(wanted []collate.Hunk, outdated halves) []collate.Hunk {
	for count := -1; count != len(wanted) && len(outdated.struck)+len(outdated.added) > 0 && r.ctx.Err() == nil; {
		count = len(wanted)
		wanted = slices.DeleteFunc(wanted, func(h collate.Hunk) bool {
			struck, added := movable(r.agreed, h.Old), movable(r.wording, h.New)
			if !outdated.areCompletedBy(struck, added) {
				return false
			}
			outdated.add(struck, added)
			reason := strings.TrimSpace(partOfMove + "\n" + r.objectsAdded(h.New))
			s := r.suggestOutdated(r.trackerOf(h), r.offsetOf(h.Old.From), r.agreed.WordsIn(h.Old), r.wording.WordsIn(h.New), reason)
			r.looks[s] = lookOf(r.wording, h.New)
			return true
		})
	}
	return wanted
}
