package docx

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

// notTheirWording begins the reason of the notice that noticeWrongResult makes.
const notTheirWording = "Accepting all their changes would not give their wording: "

// noticeWrongResult holds a reply to its law: if we have changed nothing since sending, accepting all its suggestions gives their wording.
func (r *receiver) noticeWrongResult() error {
	if len(r.ours) > 0 || r.hasLostObject || r.translator.hasLostMark || r.ctx.Err() != nil {
		return nil
	}
	theirs := beside(func() (gist, error) {
		return r.theirFile.gist(r.theirFile.draft(alphabet{}, countsNone), isProposed, nil), nil
	})
	defer theirs() // It must not outlast the memory that it was given.
	got := gistOfSheet(r.ctx, r.withEverythingAccepted(), r.agreed.file)
	wanted, err := theirs()
	if err != nil {
		return err
	}
	if slices.ContainsFunc(r.theirs, r.isNobodys) { // Saving adds and drops empty paragraphs and cells, and we do not follow it.
		got, wanted = got.onlyWords(), wanted.onlyWords()
	}
	fault := got.differenceFrom(wanted, "their file")
	if fault == "" || r.hasRewordedNotes() {
		return nil
	}
	reason := notTheirWording + fault + ". Compare with their file once you have decided them."
	if i := slices.IndexFunc(r.earlier, func(s *review.Suggestion) bool { return s.Reason == reason }); i >= 0 {
		r.stays[r.earlier[i]] = true
	} else {
		r.suggestOutdated(nil, 0, "", "", reason)
	}
	return nil
}

// hasRewordedNotes is true if we have changed one since sending, which the comparison of the bodies does not show.
func (r *receiver) hasRewordedNotes() bool {
	sent := r.sentFile.gist(r.sentFile.draft(alphabet{}, countsNone), accepting(r.isOurs), nil)
	return sent.onlyWords().differenceFrom(gistOfSheet(r.ctx, r.doc.Sheet, r.agreed.file).onlyWords(), "") != ""
}

// withEverythingAccepted also has their deletions within pending insertions, and their changes in notes.
func (r *receiver) withEverythingAccepted() *sheet.Sheet {
	changes, accepted := r.withAllAccepted()
	p, growth := sheet.NewPlan(accepted, "", unloggedKey+3), accepted.Len()-r.doc.Sheet.Len()
	for _, c := range slices.Backward(changes) {
		growth -= c.Inserted.Len() - (c.to - c.from)
		slices.SortFunc(c.withdrawn, func(a, b withdrawal) int { return b.from - a.from })
		for _, w := range c.withdrawn {
			vocab.Tracked{Removed: w.removed}.Accept(p, c.from+growth+w.from, c.from+growth+w.to)
		}
	}
	for _, s := range slices.Concat(r.earlier, r.made) {
		if part := s.Part(); part != nil && !s.Outdated && (r.stays[s] || s.Step() == r.Step) {
			part.SetAccepted(p, true)
		}
	}
	return p.Sheet.Loaded()
}

// onlyWords leaves out the empty paragraphs, and so the places of the others.
func (g gist) onlyWords() (kept gist) {
	for _, l := range g {
		if l.place = ""; strings.TrimSpace(l.words) != "" {
			kept = append(kept, l)
		}
	}
	return kept
}
