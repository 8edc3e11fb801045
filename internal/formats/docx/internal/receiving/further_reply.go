package receiving

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/writing"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// Several files may answer one turn: one that is saved and sent again, a later draft, or a second reviewer's.

// dropRepeats leaves only what this file does and the Previous one, if it came again, would not. So a change that both have stays as it is here, decided or not.
func (r *receiver) dropRepeats() error {
	known := map[string]bool{}
	for _, s := range r.earlier {
		known[s.ID] = true
	}
	if r.Previous == nil || len(r.going()) == 0 && !slices.ContainsFunc(r.Made, func(s *review.Suggestion) bool { return !known[s.ID] }) {
		return nil
	}
	r.accepted = nil
	reply := r.Reply
	reply.Files = func() (sent, returned *reading.Reading, err error) {
		returned, err = r.Previous()
		return r.sentFile, returned, err
	}
	again, err := CompareReply(r.ctx, r.doc, r.reviewed, sheet.NewPlan(r.doc.Sheet, "", writing.UnloggedKey+1), reply)
	if err != nil {
		return err
	}
	repeats, goesAnyway := map[string]int{}, map[*review.Suggestion]bool{}
	for _, s := range again.Made {
		repeats[effectOf(s, again.plan.Sheet)+again.looks[s]] += markup.OneIf(!known[s.ID] && (!isMadeOutdated(s) || again.looks[s] != "")) // A notice need not say all that changed.
	}
	for _, s := range again.going() {
		goesAnyway[s] = true
	}
	isReplaced, tracked := map[string]bool{}, map[string][]*review.Suggestion{}
	for _, s := range r.going() {
		if s.Part() != nil { // Its words now belong to the suggestion that takes its place.
			isReplaced[effectOf(s, r.doc.Sheet)] = true
		} else {
			r.stays[s] = goesAnyway[s]
		}
		if effect := effectOf(s, r.doc.Sheet); r.stays[s] && s.Rank > 0 && !s.Outdated {
			tracked[effect] = append(tracked[effect], s)
		}
	}
	r.Made = slices.DeleteFunc(r.Made, func(s *review.Suggestion) bool {
		words := effectOf(s, r.plan.Sheet)
		effect := words + r.looks[s]
		if known[s.ID] || isReplaced[words] || repeats[effect] <= 0 {
			return false
		}
		repeats[effect], r.repeated = repeats[effect]-1, append(r.repeated, s)
		if same := tracked[words]; len(same) > 0 && s.Rank > 0 { // It must have a rank among those that are recorded beside it.
			r.stays[same[0]], tracked[words] = false, same[1:]
			r.recordAgain(same[0], s)
			return false
		}
		return true
	})
	for _, all := range tracked {
		for _, s := range all {
			r.keepNeighbours(s)
		}
	}
	return nil
}

// keepNeighbours leaves the changes as they are that touch one which stays. Recording those again would outdate it.
func (r *receiver) keepNeighbours(staying *review.Suggestion) {
	group := r.reviewed.Reach(staying)
	for s := range r.isRecordedAgain {
		if span := s.Span(); span.From <= group.To && group.From <= span.To {
			r.stays[s], r.Made = true, slices.DeleteFunc(r.Made, func(made *review.Suggestion) bool { return made.ID == s.ID })
		}
	}
}

// going gives their undecided changes that this reply would take off the list.
func (r *receiver) going() []*review.Suggestion {
	isMadeAgain := map[string]bool{}
	for _, s := range r.Made {
		isMadeAgain[s.ID] = true
	}
	return slices.DeleteFunc(slices.Clone(r.earlier), func(s *review.Suggestion) bool { return r.stays[s] || isMadeAgain[s.ID] })
}

// effectOf is the same for two suggestions that would do the same, whatever IDs they and their objects have.
func effectOf(s *review.Suggestion, in *sheet.Sheet) string {
	if part := s.Part(); part != nil {
		return fmt.Sprintf("%d %q", in.Place(part.Holder).At, part.Quote(in, vocab.SliceOf(in.Content(part.Holder))))
	}
	effect := []any{s.Changes(), s.Reason}
	describe := func(id sheet.ID) {
		if content := in.Content(id); content.Get(vocab.KindKey) != vocab.Comment {
			effect = append(effect, content.Get(vocab.TargetKey), content.Get(vocab.TextKey), vocab.SliceOf(content).Text)
		}
	}
	for _, g := range s.Guards {
		if len(g.Patches) == 0 {
			effect = append(effect, g.Range)
		}
		inserted := cmp.Or(g.Tracked, &vocab.Tracked{}).Inserted
		for _, r := range vocab.Ranges(inserted.Open(), 0, inserted.Len()) {
			describe(r.ID)
		}
		for _, o := range inserted.Objects {
			describe(o.ID)
		}
	}
	return fmt.Sprintf("%#v", effect)
}

// lookOf is the same for two spans whose words look alike and lead to the same places, however their runs are cut. It is never empty.
func lookOf(v *drafts.View, span collate.Span) string {
	var all strings.Builder
	last := ""
	for a, s := range v.Within(span) {
		look := a.Field
		switch p := v.PieceOf(a); {
		case v.Doc == nil:
			look += fmt.Sprint(markup.ReadRunProperties(ooxml.Parse(a.Run)))
		case p == nil:
			shape := v.ShapeOf(v.LineOf(a).Props)
			look += fmt.Sprint(shape.Style, shape.Align, shape.List == "none", shape.Level)
		case p.Text != "":
			look += string(v.ShownLook(p.Format.Look, v.LineOf(a).Props))
		}
		if look != last {
			fmt.Fprint(&all, s.From-span.From, look)
		}
		last = look
	}
	return vocab.Fingerprint(all.String())
}

// corrects reports whether a new change is the same author's later word on the place of an earlier one.
func (r *receiver) corrects(made, earlier *review.Suggestion) bool {
	if made.Author.Name != earlier.Author.Name || made.UnixMS <= earlier.UnixMS || (made.Part() == nil) != (earlier.Part() == nil) {
		return false
	}
	place := func(s *review.Suggestion, in *sheet.Sheet) (sheet.ID, review.Range) {
		if s.Part() == nil {
			return "", s.Span()
		}
		q := s.Part().Quote(in, vocab.SliceOf(in.Content(s.Part().Holder)))
		return s.Part().Holder, review.Range{From: len(q.Before), To: len(q.Before + q.Old)}
	}
	holder, is := place(made, r.plan.Sheet)
	other, was := place(earlier, r.doc.Sheet)
	return holder == other && is.From <= was.To && was.From <= is.To
}

// unanswered describes the changes that are going, though nothing shows that the writer of this file ever had them.
// Those came after the turn was sent. But a file that still has a change of the same reply, which the same author made no earlier, did have them.
// Nor is anything lost if that author has since changed the same place otherwise.
func (r *receiver) unanswered() (changes []string) {
	going, madeAgain := r.going(), map[string]bool{}
	going = slices.DeleteFunc(going, func(s *review.Suggestion) bool { return s.Step() <= r.TurnStep })
	if len(going) == 0 {
		return nil
	}
	latest := map[string]int64{}
	for _, s := range r.earlier {
		if s.Step() > r.TurnStep && r.stays[s] {
			latest[s.Author.Name] = max(latest[s.Author.Name], s.UnixMS)
		}
	}
	for _, s := range r.repeated {
		latest[s.Author.Name] = max(latest[s.Author.Name], s.UnixMS)
	}
	for _, s := range r.Made {
		madeAgain[effectOf(s, r.plan.Sheet)] = true
	}
	for _, s := range going {
		isWithdrawn := r.Previous != nil && !s.IsUntracked() && 0 < s.UnixMS &&
			(s.UnixMS <= latest[s.Author.Name] || slices.ContainsFunc(r.Made, func(made *review.Suggestion) bool { return r.corrects(made, s) }))
		if !isWithdrawn && !madeAgain[effectOf(s, r.doc.Sheet)] {
			changes = append(changes, writing.NameOf(s)+": "+writing.Quote(s, r.doc.Sheet))
		}
	}
	return changes
}
