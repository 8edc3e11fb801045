package docx

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/formats/collate"
)

// A comparison is of a body, a note or a header as it was sent and as it has come back.
type comparison struct {
	isOurs        func(author string) bool
	sent, wording *view           // the agreed text, and theirs with all its changes accepted
	tracked       []trackedChange // in their file. The By of a hunk counts these
	theirs        []collate.Hunk  // from the one to the other
}

// compareFiles trusts no tracking: what their tracked changes do not account for is untracked, even if it has our name on it.
func (r *receiver) compareFiles(sent, returned *draft) comparison {
	isSent := accepting(r.isOurs)
	c := comparison{isOurs: r.isOurs, sent: sent.view(isSent), wording: returned.view(isProposed), tracked: returned.changes(isSent, isProposed)}
	c.theirs = c.withoutRetracked(collate.Compose(c.untracked(returned.view(isSent)), hunksOf(c.tracked)))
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
		if char == '\n' && (len(c.sent.cellAt(was)) != len(c.wording.cellAt(is)) || c.sent.endsCell(was) != c.wording.endsCell(is)) {
			return false
		}
	}
	return true
}

// sentChanges are those that the sent file had, each as what it would do to the agreed text if it went their way.
func (c comparison) sentChanges() []trackedChange {
	return c.sent.changes(accepting(c.isOurs), accepting(func(author string) bool { return !c.isOurs(author) }))
}

// untracked gives the hunks from what was sent to what their tracked changes were made in. Where they have rejected a change of ours,
// or accepted one of their own, the hunk is that very change, and not the pieces that a comparison would find of it.
func (c comparison) untracked(base *view) []collate.Hunk {
	hunks, changes := collate.Compare(c.sent.Text, base.Text), c.sentChanges()
	differences := collate.Reaches(c.sent.Words, base.Words, hunks)
	changes = slices.DeleteFunc(changes, func(change trackedChange) bool { return !collate.Meets(differences, change.Old) })
	if len(changes) == 0 {
		return hunks
	}
	decided, first := c.sentWith(changes)
	rest := collate.Compare(decided.Text, base.Text)
	differences = collate.Reaches(decided.Words, base.Words, rest)
	var whole []trackedChange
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
func (c comparison) sentWith(changes []trackedChange) (_ *view, hunks []collate.Hunk) {
	isDecided, growth := make([]bool, len(c.sent.atoms)), 0
	for _, change := range changes {
		for i := change.first; i < change.end; i++ {
			isDecided[i] = true
		}
		hunks = append(hunks, collate.Hunk{Old: change.Old, New: collate.Span{From: change.Old.From + growth, To: change.Old.From + growth + change.New.Len()}})
		growth += change.New.Len() - change.Old.Len()
	}
	ourWay, theirWay := accepting(c.isOurs), accepting(func(author string) bool { return !c.isOurs(author) })
	return c.sent.viewOf(func(i int) bool {
		if isDecided[i] {
			return theirWay(c.sent.atoms[i].tracking)
		}
		return ourWay(c.sent.atoms[i].tracking)
	}), hunks
}

// trackerOf is nil for a hunk that they did not track.
func (c comparison) trackerOf(h collate.Hunk) *revision {
	if h.By == 0 {
		return nil
	}
	return c.tracked[h.By-1].by
}
