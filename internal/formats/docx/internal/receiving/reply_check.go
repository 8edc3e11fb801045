package receiving

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/writing"
)

// NotTheirWording begins the reason of the notice that NoticeWrongResult makes.
const NotTheirWording = "Accepting all their changes would not give their wording: "

// NoticeWrongResult holds a reply to its law: if we have changed nothing since sending, accepting all its suggestions gives their wording.
func (r *receiver) NoticeWrongResult() error {
	if len(r.ours) > 0 || r.hasOurLooks || r.hasLostObject || r.translator.HasLostMark || r.ctx.Err() != nil {
		return nil
	}
	theirs := wordfile.Beside(func() (drafts.Gist, error) {
		return r.theirFile.Gist(r.theirFile.Draft(drafts.Alphabet{}, drafts.CountsNone), drafts.IsProposed, nil), nil
	})
	defer theirs() // It must not outlast the memory that it was given.
	got := writing.GistOfSheet(r.ctx, r.withEverythingAccepted(), r.agreed.File)
	wanted, err := theirs()
	if err != nil {
		return err
	}
	if slices.ContainsFunc(r.theirs, r.isNobodys) { // Saving adds and drops empty paragraphs and cells, and we do not follow it.
		got, wanted = onlyWords(got), onlyWords(wanted)
	}
	fault := got.DifferenceFrom(wanted, "their file")
	if fault == "" || r.hasRewordedNotes() {
		return nil
	}
	reason := NotTheirWording + fault + ". Compare with their file once you have decided them."
	if i := slices.IndexFunc(r.earlier, func(s *review.Suggestion) bool { return s.Reason == reason }); i >= 0 {
		r.stays[r.earlier[i]] = true
	} else {
		r.suggestOutdated(nil, 0, "", "", reason)
	}
	return nil
}

// hasRewordedNotes is true if we have changed one since sending, which the comparison of the bodies does not show.
func (r *receiver) hasRewordedNotes() bool {
	sent := r.sentFile.Gist(r.sentFile.Draft(drafts.Alphabet{}, drafts.CountsNone), drafts.Accepting(r.isOurs), nil)
	return onlyWords(sent).DifferenceFrom(onlyWords(writing.GistOfSheet(r.ctx, r.doc.Sheet, r.agreed.File)), "") != ""
}

// withEverythingAccepted also has their deletions within pending insertions, and their changes in notes.
func (r *receiver) withEverythingAccepted() *sheet.Sheet {
	changes, accepted := r.withAllAccepted()
	p, growth := sheet.NewPlan(accepted, "", writing.UnloggedKey+3), accepted.Len()-r.doc.Sheet.Len()
	for _, c := range slices.Backward(changes) {
		growth -= c.Inserted.Len() - (c.To - c.From)
		slices.SortFunc(c.Withdrawn, func(a, b writing.Withdrawal) int { return b.From - a.From })
		for _, w := range c.Withdrawn {
			vocab.Tracked{Removed: w.Removed}.Accept(p, c.From+growth+w.From, c.From+growth+w.To)
		}
	}
	for _, s := range slices.Concat(r.earlier, r.Made) {
		if part := s.Part(); part != nil && !s.Outdated && (r.stays[s] || s.Step() == r.Step) {
			part.SetAccepted(p, true)
		}
	}
	return p.Sheet.Loaded()
}

// onlyWords leaves out the empty paragraphs, and so the places of the others.
func onlyWords(g drafts.Gist) (kept drafts.Gist) {
	for _, l := range g {
		if l.Place = ""; strings.TrimSpace(l.Words) != "" {
			kept = append(kept, l)
		}
	}
	return kept
}
