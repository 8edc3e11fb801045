package receiving

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/clause"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

func (r *receiver) proposedWords(note sheet.ID) string {
	return drafts.DraftOfHolder(r.doc.Sheet, r.doc.Sheet.Content(note), r.inParts).ProposedWords()
}

// A partPair is a note or a header as it was sent, and as it has come back.
type partPair struct {
	kind           string
	sent, returned *wordfile.Part
	at             int
	holder         func() sheet.ID // is asked only if they have changed it. It gives "" if the document no longer has it
}

// suggestInParts is for the notes whose marks they have kept, and for the headers.
func (r *receiver) suggestInParts() error {
	within := map[sheet.ID][]*review.Suggestion{}
	for _, s := range r.earlier {
		if part := s.Part(); part != nil && !s.Outdated {
			within[part.Holder], r.stays[s] = append(within[part.Holder], s), true
		}
	}
	for _, c := range r.changes {
		for _, note := range c.Tracked.Removed {
			for _, s := range within[note] {
				r.stays[s] = false
			}
		}
	}
	compare := func(p partPair, holder sheet.ID) {
		for _, s := range within[holder] {
			r.stays[s] = false
		}
		r.comparePart(p, within[holder])
	}
	for m := range drafts.Matches(r.sent, r.wording, r.theirs) {
		sent, theirs := r.sent.PieceOf(m.OldAtom), r.wording.PieceOf(m.NewAtom)
		if sent == nil || !vocab.IsNote(sent.Kind) || sent.Kind != theirs.Kind {
			continue
		}
		var id sheet.ID
		at := collate.Follow(r.ours, m.Old.From)
		if a := r.agreed.AtomAt(at); a != nil && a.Key == m.OldAtom.Key && collate.Follow(r.ours, m.Old.From+1) > at {
			id = r.agreed.PieceOf(a).Note
		}
		compare(partPair{sent.Kind, r.sentFile.NoteOf(sent), r.theirFile.NoteOf(theirs), r.offsetOf(at), func() sheet.ID { return id }}, id)
	}

	holders, wordings, isNoticed := map[string]sheet.ID{}, map[string]string{}, map[string]bool{}
	for _, id := range vocab.Headers(r.doc.Sheet) {
		holders[r.doc.Sheet.Content(id).Get(vocab.TargetKey)] = id
	}
	for sent, theirs := range wordfile.PairHeaders(r.sentFile.Headers, r.theirFile.Headers) {
		name, words := cmp.Or(sent.Target, r.agreed.File.AddedHeader(sent.Kind)), drafts.DraftOfPart(theirs.Part).ProposedWords()
		if first, isDone := wordings[name]; isDone {
			if reason := "Gives some pages a " + sent.Kind + " of their own, which cannot be taken over here: " + cmp.Or(reading.Excerpt(words), "(no words)"); !isNoticed[reason] && !sent.IsSpare && first != drafts.WithoutPages(theirs.Part) {
				r.suggestOutdated(nil, 0, "", "", reason)
				isNoticed[reason] = true
			}
			continue
		}
		wordings[name] = drafts.WithoutPages(theirs.Part)
		compare(partPair{sent.Kind, sent.Part, theirs.Part, 0, func() sheet.ID {
			if holders[name] != "" {
				return holders[name]
			}
			content := sheet.Props("").With(vocab.KindKey, sent.Kind).With(vocab.TargetKey, name)
			return r.translator.Builder.AddPart(vocab.WithSlice(content, sheet.Slice{Text: drafts.DraftOfPart(sent.Part).View(drafts.Accepting(r.isOurs)).Words}))
		}}, holders[name])
	}
	return nil
}

// A partEdit is a suggestion's change to the characters [from, to) of a part's agreed words.
type partEdit struct {
	from, to int
	words    sheet.Slice
	id       string
}

// comparePart does for a part what suggestWords does for the body.
func (r *receiver) comparePart(p partPair, earlier []*review.Suggestion) {
	isSame := func(a, b story.Piece) bool { return a.Words == b.Words }
	if len(p.sent.Changes)+len(p.returned.Changes) == 0 && slices.EqualFunc(p.sent.Pieces, p.returned.Pieces, isSame) {
		return
	}
	c := r.compareFiles(drafts.DraftOfPart(p.sent), drafts.DraftOfPart(p.returned))
	r.noticeComputed(c, p.kind, p.at)
	c.theirs = slices.DeleteFunc(r.wholeNumbers(c), func(h collate.Hunk) bool {
		return h.Old.Of(c.sent.Words) == h.New.Of(c.wording.Words) || c.isNobodys(h)
	})
	if len(c.theirs) == 0 {
		return
	}
	holder := p.holder()
	content := r.plan.Content(holder)
	agreed := drafts.DraftOfHolder(r.doc.Sheet, content, r.inParts).View(drafts.IsAgreed)
	proposed, ours := agreed.View(drafts.IsProposed), collate.Compare(c.sent.Text, agreed.Text)
	changed, lead := ours, 0
	if len(ours) > 0 && strings.Trim(c.sent.Words[:ours[0].Old.To]+agreed.Words[:ours[0].New.To], " ") == "" { // A file has its own space behind a note's number.
		changed, lead = ours[1:], ours[0].Old.To
	}
	reaches := collate.Reaches(c.sent.Words, agreed.Words, changed)
	var wanted []collate.Hunk
	for _, h := range c.theirs {
		h.Old.From = max(h.Old.From, min(lead, h.Old.To))
		if from := collate.Follow(ours, h.Old.From); holder != "" && !collate.Meets(reaches, h.Old) {
			wanted = append(wanted, collate.Hunk{Old: collate.Span{From: from, To: from + h.Old.Len()}, New: h.New, By: h.By})
		} else {
			r.outdateInPart(p, c, h)
		}
	}
	if collate.Apply(agreed.Words, c.wording.Words, collate.Span{To: len(agreed.Words)}, wanted) == proposed.Words {
		for _, s := range earlier {
			r.stays[s] = true
		}
		return
	}
	var edits []partEdit
	var undecided []string
	for i, h := range wanted {
		edit := partEdit{agreed.RunesBefore(h.Old.From), agreed.RunesBefore(h.Old.To), r.translator.WordsOfPart(c.wording, h.New), ""}
		isAlone := (i == 0 || wanted[i-1].Old.To < h.Old.From) && (i+1 == len(wanted) || h.Old.To < wanted[i+1].Old.From)
		same := slices.IndexFunc(earlier, func(s *review.Suggestion) bool {
			q := s.Part().Quote(r.doc.Sheet, vocab.SliceOf(content))
			return isAlone && s.Part().On == "" && len([]rune(q.Before)) == edit.from && q.Old == h.Old.Of(agreed.Words) && q.New == edit.words.Text
		})
		if same >= 0 {
			r.stays[earlier[same]], edit.id = true, earlier[same].ID
		} else {
			edit.id = r.suggestInPart(c, h, holder, p.at).ID
			edits = append(edits, edit)
		}
		undecided = append(undecided, edit.id)
	}
	content = content.With(vocab.RewordedKey, "true").With(vocab.RepliedKey, "true")
	vocab.SetNote(r.plan, holder, vocab.WithSlice(content, vocab.WithSettings(r.plan.Sheet, r.withEdits(vocab.SliceOf(content), edits), undecided)))
}

func (r *receiver) suggestInPart(c comparison, h collate.Hunk, holder sheet.ID, at int) *review.Suggestion {
	s := r.newSuggestion(c.trackerOf(h), "")
	r.looks[s] = lookOf(c.wording, h.New)
	change := &vocab.PartChange{Holder: holder, Suggestion: s.ID}
	change.SetAccepted(r.plan, false)
	s.Guards = []review.Guard{{Range: review.Range{From: at, To: at}, Tracked: &vocab.Tracked{Part: change}}}
	return s
}

// outdateInPart gives a change whose words we have changed a holder of its own, with the words that were sent, so that it can still quote them.
func (r *receiver) outdateInPart(p partPair, c comparison, h collate.Hunk) {
	old, new := h.Old.Of(c.sent.Words), h.New.Of(c.wording.Words)
	for _, s := range r.earlier {
		if part := s.Part(); part != nil && s.Outdated && !r.stays[s] {
			if q := part.Quote(r.doc.Sheet, vocab.SliceOf(r.doc.Sheet.Content(part.Holder))); q.Old == old && q.New == new {
				r.stays[s] = true
				return
			}
		}
	}
	holder, before := r.plan.NewID(), clause.Tail(c.sent.Words[:h.Old.From], drafts.PreviewContext)
	s := r.suggestInPart(c, h, holder, p.at)
	edit := partEdit{len([]rune(before)), len([]rune(before + old)), sheet.Slice{Text: new}, s.ID}
	words := r.withEdits(sheet.Slice{Text: before + old + clause.Head(c.sent.Words[h.Old.To:], drafts.PreviewContext)}, []partEdit{edit})
	r.plan.SetContent(holder, vocab.WithOverwritten(vocab.WithSlice(sheet.Props("").With(vocab.KindKey, p.kind), words), s.ID))
}

// withEdits writes some, which are in order, into a holder's slice.
func (r *receiver) withEdits(all sheet.Slice, edits []partEdit) sheet.Slice {
	var words strings.Builder
	var runs []text.Run
	write := func(char rune, look text.Look) {
		if words.WriteRune(char); len(runs) == 0 || runs[len(runs)-1].Look != look {
			runs = append(runs, text.Run{Look: look})
		}
		runs[len(runs)-1].Length++
	}
	insertUpTo := func(at int) {
		for ; len(edits) > 0 && edits[0].to <= at; edits = edits[1:] {
			drafts.EachRun(edits[0].words, func(run string, look text.Look) {
				for _, char := range run {
					write(char, look.With(vocab.InsertedKey, edits[0].id))
				}
			})
		}
	}
	at := 0
	drafts.EachRun(all, func(run string, look text.Look) {
		isThere := vocab.IsThere(r.doc.Sheet, look)
		for _, char := range run {
			if insertUpTo(at); isThere && len(edits) > 0 && edits[0].from <= at {
				write(char, look.With(vocab.DeletedKey, edits[0].id))
			} else {
				write(char, look)
			}
			at += markup.OneIf(isThere)
		}
	})
	insertUpTo(math.MaxInt)
	return sheet.Slice{Text: words.String(), Runs: runs}
}
