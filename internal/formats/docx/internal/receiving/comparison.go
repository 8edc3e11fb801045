package receiving

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
)

// A comparison is of a body, a note or a header as it was sent and as it has come back.
type comparison struct {
	isOurs        func(author string) bool
	sent, wording *drafts.View           // the agreed text, and theirs with all its changes accepted
	tracked       []drafts.TrackedChange // in their file. The By of a hunk counts these
	theirs        []collate.Hunk         // from the one to the other
}

// compareFiles trusts no tracking: what their tracked changes do not account for is untracked, even if it has our name on it.
func (r *receiver) compareFiles(sent, returned *drafts.Draft) comparison {
	isSent := drafts.Accepting(r.isOurs)
	c := comparison{isOurs: r.isOurs, sent: sent.View(isSent), wording: returned.View(drafts.IsProposed), tracked: returned.Changes(isSent, drafts.IsProposed)}
	c.theirs = c.withoutRetracked(collate.Compose(c.untracked(returned.View(isSent)), drafts.HunksOf(c.tracked)))
	return c
}

// withoutRetracked drops each two hunks that touch and undo each other. A change of ours seems so
// if it comes back under another name, as it does once the personal details have been removed from a file.
func (c comparison) withoutRetracked(hunks []collate.Hunk) (left []collate.Hunk) {
	for _, h := range hunks {
		if last := len(left) - 1; last >= 0 && left[last].Old.To == h.Old.From &&
			c.readsAlike(collate.Span{From: left[last].Old.From, To: h.Old.To}, collate.Span{From: left[last].New.From, To: h.New.To}) {
			left = left[:last]
		} else {
			left = append(left, h)
		}
	}
	return left
}

// readsAlike reports whether some of what was sent and some of their wording have the same words, and lie alike in tables.
func (c comparison) readsAlike(sent, wording collate.Span) bool {
	words := sent.Of(c.sent.Words)
	if words != wording.Of(c.wording.Words) {
		return false
	}
	for i, char := range words {
		was, is := sent.From+i, wording.From+i
		if char == '\n' && (len(c.sent.CellAt(was)) != len(c.wording.CellAt(is)) || c.sent.EndsCell(was) != c.wording.EndsCell(is)) {
			return false
		}
	}
	return true
}

// sentChanges are those that the sent file had, each as what it would do to the agreed text if it went their way.
func (c comparison) sentChanges() []drafts.TrackedChange {
	return c.sent.Changes(drafts.Accepting(c.isOurs), drafts.Accepting(func(author string) bool { return !c.isOurs(author) }))
}

// untracked gives the hunks from what was sent to what their tracked changes were made in. Where they have rejected a change of ours,
// or accepted one of their own, the hunk is that very change, and not the pieces that a comparison would find of it.
func (c comparison) untracked(base *drafts.View) []collate.Hunk {
	hunks, changes := collate.Compare(c.sent.Text, base.Text), c.sentChanges()
	differences := collate.Reaches(c.sent.Words, base.Words, hunks)
	changes = slices.DeleteFunc(changes, func(change drafts.TrackedChange) bool { return !collate.Meets(differences, change.Old) })
	if len(changes) == 0 {
		return hunks
	}
	decided, first := c.sentWith(changes)
	rest := collate.Compare(decided.Text, base.Text)
	differences = collate.Reaches(decided.Words, base.Words, rest)
	var whole []drafts.TrackedChange
	for i, change := range changes {
		if !collate.Meets(differences, first[i].New) {
			whole = append(whole, change)
		}
	}
	if len(whole) < len(changes) {
		decided, first = c.sentWith(whole)
		rest = collate.Compare(decided.Text, base.Text)
	}
	return collate.Compose(first, rest)
}

// sentWith gives what was sent, with some of its changes decided their way, and the hunks that lead there.
func (c comparison) sentWith(changes []drafts.TrackedChange) (_ *drafts.View, hunks []collate.Hunk) {
	isDecided, growth := make([]bool, len(c.sent.Atoms)), 0
	for _, change := range changes {
		for i := change.First; i < change.End; i++ {
			isDecided[i] = true
		}
		hunks = append(hunks, collate.Hunk{Old: change.Old, New: collate.Span{From: change.Old.From + growth, To: change.Old.From + growth + change.New.Len()}})
		growth += change.New.Len() - change.Old.Len()
	}
	ourWay, theirWay := drafts.Accepting(c.isOurs), drafts.Accepting(func(author string) bool { return !c.isOurs(author) })
	return c.sent.ViewOf(func(i int) bool {
		if isDecided[i] {
			return theirWay(c.sent.Atoms[i].Tracking)
		}
		return ourWay(c.sent.Atoms[i].Tracking)
	}), hunks
}

// trackerOf is nil for a hunk that they did not track.
func (c comparison) trackerOf(h collate.Hunk) *wordfile.Revision {
	if h.By == 0 {
		return nil
	}
	return c.tracked[h.By-1].Revision
}

// isNobodys reports whether one of their hunks is only from saving.
func (c comparison) isNobodys(h collate.Hunk) bool {
	return h.By == 0 && drafts.IsFromSaving(c.sent, c.wording, h)
}
