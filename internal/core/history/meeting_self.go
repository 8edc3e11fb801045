package history

import "quillmesh.dev/quillmesh/internal/core/review"

// An edit by a suggestion's own author is a rival only if both replace a same character.

// takesOwnWords reports whether a passed edit deletes a character that the patch replaces, and whether it puts new words there.
func (w *wayBack) takesOwnWords(index int) (deletes, replaces bool) {
	edit, growth := w.passed[index], 0
	if !w.patch.Replaces || edit.addsNothing {
		return false, false
	}
	for _, f := range edit.effects {
		gone := review.Range{From: max(f.at-growth, edit.before.From), To: min(f.at-growth+f.deleted, edit.before.To)}
		if gone.From < gone.To && len(w.seenAmong(gone, edit.before, index+1, w.base)) > 0 {
			deletes, replaces = true, replaces || f.inserted > 0
		}
		growth += f.inserted - f.deleted
	}
	return deletes, replaces
}

// meetsOwn is told what an edit's effects show. After a race they may not show all: another edit can have deleted
// the character first, or have parted it from the new words. A settlement is nobody's own.
func (as written) meetsOwn(deletes, replaces, mayHaveDeleted bool) bool {
	return as.settles || as.replaces && (replaces || deletes && as.retypes || mayHaveDeleted)
}
