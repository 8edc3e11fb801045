package receiving

import (
	"quillmesh.dev/quillmesh/internal/core/figure"
	"quillmesh.dev/quillmesh/internal/formats/collate"
)

// wholeFigures widens the hunks that begin or end within a figure. A change of ours to another digit then outdates theirs, and the two never mix.
func (c comparison) wholeFigures(hunks []collate.Hunk) (widened []collate.Hunk) {
	around := func(sent, wording int) (before, after int) {
		from, to := figure.Around(c.sent.Words, sent)
		newFrom, newTo := figure.Around(c.wording.Words, wording)
		return max(sent-from, wording-newFrom), max(to-sent, newTo-wording)
	}
	end, joinsNext := 0, false
	for i, h := range hunks {
		next := len(c.sent.Words)
		if i+1 < len(hunks) {
			next = hunks[i+1].Old.From
		}
		before, _ := around(h.Old.From, h.New.From)
		_, after := around(h.Old.To, h.New.To)
		joins := i > 0 && (joinsNext || before > h.Old.From-end)
		joinsNext, h = after > next-h.Old.To, shifted(h, -min(before, h.Old.From-end), min(after, next-h.Old.To))
		if end = h.Old.To; joins {
			h, widened = whole([]collate.Hunk{widened[len(widened)-1], h}), widened[:len(widened)-1]
		}
		widened = append(widened, h)
	}
	return widened
}
