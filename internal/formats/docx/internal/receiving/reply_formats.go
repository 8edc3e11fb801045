package receiving

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"sort"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/translating"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/writing"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// A reformatting sets some properties of a range's characters, or of the paragraph that ends at its start.
type reformatting struct {
	review.Range
	set map[string]string
	by  *wordfile.Revision
}

// suggestFormats is for the words that all three texts have. It suggests a property if theirs is not ours, and they have changed it or still track it.
func (r *receiver) suggestFormats() error {
	back := collate.Invert(r.theirs)
	asSent := translating.NewTranslator(r.wording.Draft, r.sent.Draft, sheet.NewPlan(sheet.Empty(), "", writing.UnloggedKey), drafts.Matches(r.wording, r.sent, back))
	isKept := r.keepFormats(back, asSent)
	for _, c := range r.replaced { // What replaces these has their formatting, even if it reads the same.
		for at := c.From; at < c.To; at++ {
			isKept[at] = true
		}
	}
	var closed, looks, paragraphs []reformatting
	passed := 0 // in their wording
	for m := range r.keptByBoth(back) {
		theirLine, ourLine, from := r.wording.LineOf(m.OldAtom), r.agreed.LineOf(m.NewAtom), collate.Follow(back, m.Old.From)
		theirs, ours := r.wording.PieceOf(m.OldAtom), r.agreed.PieceOf(m.NewAtom)
		for a, s := range r.sent.Within(collate.Span{From: from, To: from + m.Old.Len()}) {
			sentLine, sent := r.sent.LineOf(a), r.sent.PieceOf(a)
			if theirs == nil {
				was := r.sent.ShapeOf(sentLine.Props)
				wanted, isBlank := asSent.ShapeFor(theirLine.Props, was), m.Old.From == 0 || r.wording.Words[m.Old.From-1] == '\n'
				if wanted != was && (!isBlank || wanted.List != was.List) || r.wasPending(sentLine.Props) {
					set := maps.Collect(sheet.Changes(ourLine.Props, r.translator.Reshaped(ourLine.Props, theirLine.Props)))
					if !r.wasPending(sentLine.Props) {
						spareOurs(set, was, wanted, r.agreed.ShapeOf(ourLine.Props))
					}
					end := r.weave.AgreedOffset(ourLine.End)
					if isBlank && end == r.doc.Sheet.Len() && len(set) > 0 && r.translator.Reshaped(ourLine.Props, theirLine.Props) == "" {
						set["list"] = "none" // An empty last line is a paragraph only while it has some property.
					}
					if !isKept[end] {
						paragraphs = appendReformatting(paragraphs, reformatting{review.Range{From: end, To: end}, set, r.reshaper(m)})
					}
				}
				continue
			}
			if theirs.Text == "" || sent.Text == "" || ours.Text == "" {
				continue
			}
			wanted, was := r.wording.ShownLook(theirs.Format.Look, theirLine.Props), r.sent.ShownLook(sent.Format.Look, sentLine.Props)
			wasPending := r.wasPending(sent.Format.Look)
			rejectsFont := r.rejectsOurFont(sent.Format.Look, theirs.Format.Look)
			if wanted == was && !wasPending && !rejectsFont {
				continue
			}
			set := maps.Collect(sheet.Changes(r.agreed.ShownLook(ours.Format.Look, r.translator.Reshaped(ourLine.Props, theirLine.Props)), wanted))
			maps.DeleteFunc(set, func(name, value string) bool {
				return !wasPending && was.Get(name) == value || r.sent.MayShow(a, name, value)
			})
			if font := theirs.Format.Look.Get("font"); rejectsFont && font != ours.Format.Look.Get("font") {
				set["font"] = font
			}
			words := r.rangeOf(collate.Span{From: m.New.From + s.From - from, To: m.New.From + s.To - from})
			if isKept[words.From] {
				continue
			}
			if m.Old.From > passed { // Accepting the words that they add here would outdate a suggestion that reached over them.
				closed, looks = append(closed, looks...), nil
			}
			looks, passed = appendReformatting(looks, reformatting{words, set, r.wording.Formatter(theirs.Format.Look)}), m.Old.To
		}
	}

	earlier := map[string]*review.Suggestion{}
	for _, s := range r.earlier {
		if s.Guards[0].Effect != "" && !s.Outdated {
			earlier[fmt.Sprint(s.Span(), reading.DecodeExtra(s.Extra).Tie)] = s
		}
	}
	suggest := func(f reformatting, parts []sheet.Part) {
		if len(parts) == 0 {
			return
		}
		reason := describeProperties(f.set)
		tie := vocab.Fingerprint(fmt.Sprint(f.set, len(parts)))
		if was := earlier[fmt.Sprint(review.Range{From: parts[0].From, To: parts[len(parts)-1].To}, tie)]; was != nil {
			r.stays[was] = true
			return
		}
		s := r.newSuggestion(f.by, tie)
		s.Reason, s.Guards = reason, r.reviewed.GuardsOf(parts)
	}
	for _, f := range append(closed, looks...) {
		p := sheet.NewPlan(r.doc.Sheet, "", writing.UnloggedKey)
		for name, value := range f.set {
			p.Paint(f.From, f.To, name, value)
		}
		suggest(f, p.Parts())
	}
	r.suggestParagraphs(paragraphs, suggest)
	return nil
}

// keptByBoth matches their wording with the agreed text. It cuts a match where both sides have deleted the same words, so that each was sent in one piece.
func (r *receiver) keptByBoth(back []collate.Hunk) iter.Seq[drafts.Match] {
	return func(yield func(drafts.Match) bool) {
		for m := range drafts.Matches(r.wording, r.agreed, r.between) {
			for ; len(back) > 0 && back[0].Old.From < m.Old.To; back = back[1:] {
				if first, n := m, back[0].Old.From-m.Old.From; n > 0 {
					if first.Hunk, m.Hunk = shifted(m.Hunk, 0, n-m.Old.Len()), shifted(m.Hunk, n, 0); !yield(first) {
						return
					}
				}
			}
			if !yield(m) {
				return
			}
		}
	}
}

// spareOurs leaves out of what is to be set in a paragraph all that only we have changed since it was sent.
func spareOurs(set map[string]string, sent, theirs, ours drafts.Shape) {
	if theirs.Style == sent.Style && ours.Style != sent.Style {
		delete(set, "style")
	}
	if theirs.Align == sent.Align && ours.Align != sent.Align {
		delete(set, "align")
	}
	if theirs.List == sent.List && theirs.Level == sent.Level && (ours.Level != sent.Level || (ours.List == "none") != (sent.List == "none")) {
		delete(set, "list")
		delete(set, "level")
	}
}

// keepFormats spares each pending change of formatting that has come back as it went out, and still gives their wording.
// Some of what it sets may make no difference any more, as when we have made its words a heading. It gives the offsets that those cover.
func (r *receiver) keepFormats(back []collate.Hunk, asSent *translating.Translator) map[int]bool {
	pending := slices.DeleteFunc(slices.Clone(r.earlier), func(s *review.Suggestion) bool { return s.Guards[0].Effect == "" || s.Outdated })
	if len(pending) == 0 {
		return map[int]bool{}
	}
	var words []review.Range
	ends, passed := map[review.Range]bool{}, 0
	for m := range r.keptByBoth(back) {
		from := collate.Follow(back, m.Old.From)
		for a, s := range r.sent.Within(collate.Span{From: from, To: from + m.Old.Len()}) {
			if p := r.sent.PieceOf(a); p != nil && p.Text == "" && m.Old.From <= passed { // An object parts no words.
				passed = m.Old.To
			}
			if !r.hasFormatAsSent(m, a, asSent) {
				continue
			}
			same := r.rangeOf(collate.Span{From: m.New.From + s.From - from, To: m.New.From + s.To - from})
			switch last := len(words) - 1; {
			case a.Key == "\n":
				ends[same] = true
			case last >= 0 && words[last].To == same.From && m.Old.From <= passed:
				words[last].To = same.To
			default:
				words = append(words, same)
			}
			passed = m.Old.To
		}
	}
	isKept := map[int]bool{}
	for _, s := range pending {
		span := s.Span()
		i := sort.Search(len(words), func(i int) bool { return words[i].To >= span.To })
		isCarried := span.From < span.To && slices.ContainsFunc(r.carried, func(c review.Range) bool { return c.From <= span.From && span.To <= c.To })
		if ends[span] || isCarried || span.From < span.To && i < len(words) && words[i].From <= span.From {
			r.stays[s], isKept[span.From] = true, true
			for at := span.From; at < span.To; at++ {
				isKept[at] = true
			}
		}
	}
	return isKept
}

// hasFormatAsSent reports whether their wording has the formatting of an atom that was sent, tracked as it was, and our text would too if they had their way.
func (r *receiver) hasFormatAsSent(m drafts.Match, sent *drafts.Atom, asSent *translating.Translator) bool {
	isTrackedAlike := func(sent, theirs text.Look) bool {
		by := r.wording.Formatter(theirs)
		return r.wasPending(sent) == (by != nil && !r.isOurs(by.Author))
	}
	sentProps, theirProps, ourLine := r.sent.LineOf(sent).Props, r.wording.LineOf(m.OldAtom).Props, r.agreed.LineOf(m.NewAtom)
	was, theirs, ours := r.sent.PieceOf(sent), r.wording.PieceOf(m.OldAtom), r.agreed.PieceOf(m.NewAtom)
	if theirs == nil {
		proposed, shape := ourLine.Props, r.sent.ShapeOf(sentProps)
		if ourLine.Restyle != nil {
			proposed = ourLine.Restyle.Props
		}
		return asSent.ShapeFor(theirProps, shape) == shape && isTrackedAlike(sentProps, theirProps) &&
			r.translator.ShapeFor(theirProps, r.agreed.ShapeOf(proposed)) == r.agreed.ShapeOf(proposed)
	}
	if theirs.Text == "" || was.Text == "" || ours.Text == "" {
		return false
	}
	proposed, wanted := ours.Format.Look, r.wording.ShownLook(theirs.Format.Look, theirProps)
	if ours.Format.By != nil {
		proposed = ours.Format.Proposed
	}
	return wanted == r.sent.ShownLook(was.Format.Look, sentProps) && isTrackedAlike(was.Format.Look, theirs.Format.Look) &&
		r.wording.ShapeOf(theirProps).Style == r.agreed.ShapeOf(ourLine.Props).Style && wanted == r.agreed.ShownLook(proposed, ourLine.Props)
}

// rejectsOurFont reports whether they have taken back a change of font that we tracked. Any other font of theirs is only listed.
func (r *receiver) rejectsOurFont(sent, theirs text.Look) bool {
	if sent.Get("font") == theirs.Get("font") || r.wording.Formatter(theirs) != nil {
		return false
	}
	change := ooxml.Parse(r.sent.Doc.Definition(vocab.DefOf(sent))[markup.KeyXML]).Child("rPrChange")
	return change != nil && r.isOurs(wordfile.ReadRevision(change).Author) && markup.ReadRunProperties(change.Child("rPr"))["font"] == theirs.Get("font")
}

// wasPending is for the properties of a run or a paragraph in the file that was sent.
func (r *receiver) wasPending(stored text.Look) bool {
	by := r.sent.Formatter(stored)
	return by != nil && !r.isOurs(by.Author)
}

// reshaper is who tracked the change of a paragraph's properties, or else the split or the join by which it got those.
func (r *receiver) reshaper(end drafts.Match) *wordfile.Revision {
	if by := r.wording.Formatter(r.wording.LineOf(end.OldAtom).Props); by != nil {
		return by
	}
	start := strings.LastIndexByte(r.wording.Words[:end.Old.From], '\n') + 1
	for _, h := range r.theirs[sort.Search(len(r.theirs), func(i int) bool { return r.theirs[i].New.To >= start }):] {
		if h.New.From > end.Old.From {
			break
		}
		if strings.Contains(h.Old.Of(r.sent.Words)+h.New.Of(r.wording.Words), "\n") {
			return r.trackerOf(h)
		}
	}
	return nil
}

func appendReformatting(all []reformatting, f reformatting) []reformatting {
	switch last := len(all) - 1; {
	case len(f.set) == 0:
	case last >= 0 && all[last].To == f.From && maps.Equal(all[last].set, f.set) && wordfile.SameRevision(all[last].by, f.by):
		all[last].To = f.To
	default:
		all = append(all, f)
	}
	return all
}

// suggestParagraphs makes one suggestion of all that are to be numbered by one new list, since some alone would number wrongly.
func (r *receiver) suggestParagraphs(all []reformatting, suggest func(reformatting, []sheet.Part)) {
	if len(all) == 0 {
		return
	}
	p := sheet.NewPlan(r.doc.Sheet, "", translating.KeyOf(r.plan.NewID()))
	for _, f := range all {
		for _, name := range slices.Sorted(maps.Keys(f.set)) {
			p.SetProperty(f.From, name, f.set[name])
		}
	}
	parts, firstOfList := make([][]sheet.Part, len(all)), map[string]int{}
	for _, part := range p.Parts() {
		i := sort.Search(len(all)-1, func(i int) bool { return all[i].From >= part.From })
		if list := all[i].set["list"]; strings.HasPrefix(list, writing.TheirListPrefix) {
			if _, found := firstOfList[list]; !found {
				firstOfList[list] = i
			}
			i = firstOfList[list]
		}
		parts[i] = append(parts[i], part)
	}
	for i, f := range all {
		suggest(f, parts[i])
	}
}

func describeProperties(set map[string]string) string {
	var changes []string
	for _, name := range slices.Sorted(maps.Keys(set)) {
		switch value := set[name]; {
		case name == "list" && value != "none":
			changes = append(changes, "other numbers")
		case value == "true":
			changes = append(changes, reading.Spoken(name))
		case value == "false" || value == "none" || value == "":
			changes = append(changes, "no "+reading.Spoken(name))
		default:
			changes = append(changes, name+" "+value)
		}
	}
	return "Changes the formatting: " + strings.Join(changes, ", ") + "."
}
