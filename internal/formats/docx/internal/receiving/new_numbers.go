package receiving

import (
	"slices"
	"sync"

	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
)

// theirNumbers also takes for computed what a reference read in the file that was sent, since nobody need have updated it.
func (r *receiver) theirNumbers() vocab.IsComputedNumber {
	inTheirFile := reading.NumbersIn(func() []*drafts.View { return []*drafts.View{r.wording, r.wording.View(drafts.Accepting(r.isOurs))} })
	wereSent := sync.OnceValue(func() map[[2]string]bool {
		sent := map[[2]string]bool{}
		for _, v := range []*drafts.View{r.sent, r.sent.View(drafts.Accepting(func(author string) bool { return !r.isOurs(author) }))} {
			for code, words := range r.sentFile.ReferencesIn(v) {
				sent[[2]string{drafts.LeadsTo(code), words}] = true
			}
		}
		return sent
	})
	return func(code, words string) bool {
		return inTheirFile(code, words) || wereSent()[[2]string{drafts.LeadsTo(code), words}]
	}
}

// wholeNumbers widens the hunks that begin or end within a reference which Word has updated, as from 3.1 to 3.2. Half a number follows no clause.
func (r *receiver) wholeNumbers(c comparison) (widened []collate.Hunk) {
	around := func(sent, wording int) (before, after int) {
		for v, at := range map[*drafts.View]int{c.sent: sent, c.wording: wording} {
			if words, _ := v.ReferenceAround(at); words.From < at {
				before, after = max(before, at-words.From), max(after, words.To-at)
			}
		}
		return before, after
	}
	isUpdated := func(at int) bool {
		words, code := c.wording.ReferenceAround(at)
		return code != "" && r.translator.IsComputed(code, words.Of(c.wording.Words))
	}
	hunks, joinsNext := append(slices.Clip(c.theirs), collate.Hunk{Old: collate.Span{From: len(c.sent.Words)}}), false
	for i, h := range c.theirs {
		last, end := len(widened)-1, 0
		if last >= 0 {
			end = widened[last].Old.To
		}
		joins := joinsNext
		if before, _ := around(h.Old.From, h.New.From); before > 0 && isUpdated(h.New.From-1) {
			h, joins = shifted(h, -min(before, h.Old.From-end), 0), true
		}
		_, after := around(h.Old.To, h.New.To)
		if joinsNext = after > 0 && isUpdated(h.New.To); joinsNext {
			h = shifted(h, 0, min(after, hunks[i+1].Old.From-h.Old.To))
		}
		if joins && last >= 0 && end == h.Old.From {
			h.Old.From, h.New.From, h.By, widened = widened[last].Old.From, widened[last].New.From, max(h.By, widened[last].By), widened[:last]
		}
		widened = append(widened, h)
	}
	return widened
}
