package docx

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
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// A reformatting sets some properties of a range's characters, or of the paragraph that ends at its start.
type reformatting struct {
	review.Range
	set map[string]string
	by  *revision
}

// suggestFormats is for the words that all three texts have. It suggests a property if theirs is not ours, and they have changed it or still track it.
func (r *receiver) suggestFormats() error {
	back := collate.Invert(r.theirs)
	asSent := newTranslator(r.wording.draft, r.sent.draft, sheet.NewPlan(sheet.Empty(), "", unloggedKey), matches(r.wording, r.sent, back))
	isKept := r.keepFormats(back, asSent)
	for _, c := range r.replaced { // What replaces these has their formatting, even if it reads the same.
		for at := c.From; at < c.To; at++ {
			isKept[at] = true
		}
	}
	var closed, looks, paragraphs []reformatting
	passed := 0 // in their wording
	for m := range r.keptByBoth(back) {
		theirLine, ourLine, from := r.wording.lineOf(m.old), r.agreed.lineOf(m.new), collate.Follow(back, m.Old.From)
		theirs, ours := r.wording.pieceOf(m.old), r.agreed.pieceOf(m.new)
		for a, s := range r.sent.within(collate.Span{From: from, To: from + m.Old.Len()}) {
			sentLine, sent := r.sent.lineOf(a), r.sent.pieceOf(a)
			if theirs == nil {
				was := r.sent.shapeOf(sentLine.props)
				wanted, isBlank := asSent.shapeFor(theirLine.props, was), m.Old.From == 0 || r.wording.Words[m.Old.From-1] == '\n'
				if wanted != was && (!isBlank || wanted.list != was.list) || r.wasPending(sentLine.props) {
					set := maps.Collect(sheet.Changes(ourLine.props, r.translator.reshaped(ourLine.props, theirLine.props)))
					if !r.wasPending(sentLine.props) {
						spareOurs(set, was, wanted, r.agreed.shapeOf(ourLine.props))
					}
					end := r.weave.agreedOffset(ourLine.end)
					if isBlank && end == r.doc.Sheet.Len() && len(set) > 0 && r.translator.reshaped(ourLine.props, theirLine.props) == "" {
						set["list"] = "none" // An empty last line is a paragraph only while it has some property.
					}
					if !isKept[end] {
						paragraphs = appendReformatting(paragraphs, reformatting{review.Range{From: end, To: end}, set, r.reshaper(m)})
					}
				}
				continue
			}
			if theirs.text == "" || sent.text == "" || ours.text == "" {
				continue
			}
			wanted, was := r.wording.shownLook(theirs.format.look, theirLine.props), r.sent.shownLook(sent.format.look, sentLine.props)
			wasPending := r.wasPending(sent.format.look)
			rejectsFont := r.rejectsOurFont(sent.format.look, theirs.format.look)
			if wanted == was && !wasPending && !rejectsFont {
				continue
			}
			set := maps.Collect(sheet.Changes(r.agreed.shownLook(ours.format.look, r.translator.reshaped(ourLine.props, theirLine.props)), wanted))
			maps.DeleteFunc(set, func(name, value string) bool {
				return !wasPending && was.Get(name) == value || r.sent.mayShow(a, name, value)
			})
			if font := theirs.format.look.Get("font"); rejectsFont && font != ours.format.look.Get("font") {
				set["font"] = font
			}
			words := r.rangeOf(collate.Span{From: m.New.From + s.From - from, To: m.New.From + s.To - from})
			if isKept[words.From] {
				continue
			}
			if m.Old.From > passed { // Accepting the words that they add here would outdate a suggestion that reached over them.
				closed, looks = append(closed, looks...), nil
			}
			looks, passed = appendReformatting(looks, reformatting{words, set, r.wording.formatter(theirs.format.look)}), m.Old.To
		}
	}

	earlier := map[string]*review.Suggestion{}
	for _, s := range r.earlier {
		if s.Guards[0].Effect != "" && !s.Outdated {
			earlier[fmt.Sprint(s.Span(), decodeExtra(s.Extra).tie)] = s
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
		p := sheet.NewPlan(r.doc.Sheet, "", unloggedKey)
		for name, value := range f.set {
			p.Paint(f.From, f.To, name, value)
		}
		suggest(f, p.Parts())
	}
	r.suggestParagraphs(paragraphs, suggest)
	return nil
}

// keptByBoth matches their wording with the agreed text. It cuts a match where both sides have deleted the same words, so that each was sent in one piece.
func (r *receiver) keptByBoth(back []collate.Hunk) iter.Seq[match] {
	return func(yield func(match) bool) {
		for m := range matches(r.wording, r.agreed, r.between) {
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
func spareOurs(set map[string]string, sent, theirs, ours shape) {
	if theirs.style == sent.style && ours.style != sent.style {
		delete(set, "style")
	}
	if theirs.align == sent.align && ours.align != sent.align {
		delete(set, "align")
	}
	if theirs.list == sent.list && theirs.level == sent.level && (ours.level != sent.level || (ours.list == "none") != (sent.list == "none")) {
		delete(set, "list")
		delete(set, "level")
	}
}

// keepFormats spares each pending change of formatting that has come back as it went out, and still gives their wording.
// Some of what it sets may make no difference any more, as when we have made its words a heading. It gives the offsets that those cover.
func (r *receiver) keepFormats(back []collate.Hunk, asSent *translator) map[int]bool {
	pending := slices.DeleteFunc(slices.Clone(r.earlier), func(s *review.Suggestion) bool { return s.Guards[0].Effect == "" || s.Outdated })
	if len(pending) == 0 {
		return map[int]bool{}
	}
	var words []review.Range
	ends, passed := map[review.Range]bool{}, 0
	for m := range r.keptByBoth(back) {
		from := collate.Follow(back, m.Old.From)
		for a, s := range r.sent.within(collate.Span{From: from, To: from + m.Old.Len()}) {
			if p := r.sent.pieceOf(a); p != nil && p.text == "" && m.Old.From <= passed { // An object parts no words.
				passed = m.Old.To
			}
			if !r.hasFormatAsSent(m, a, asSent) {
				continue
			}
			same := r.rangeOf(collate.Span{From: m.New.From + s.From - from, To: m.New.From + s.To - from})
			switch last := len(words) - 1; {
			case a.key == "\n":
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
func (r *receiver) hasFormatAsSent(m match, sent *atom, asSent *translator) bool {
	isTrackedAlike := func(sent, theirs text.Look) bool {
		by := r.wording.formatter(theirs)
		return r.wasPending(sent) == (by != nil && !r.isOurs(by.author))
	}
	sentProps, theirProps, ourLine := r.sent.lineOf(sent).props, r.wording.lineOf(m.old).props, r.agreed.lineOf(m.new)
	was, theirs, ours := r.sent.pieceOf(sent), r.wording.pieceOf(m.old), r.agreed.pieceOf(m.new)
	if theirs == nil {
		proposed, shape := ourLine.props, r.sent.shapeOf(sentProps)
		if ourLine.restyle != nil {
			proposed = ourLine.restyle.props
		}
		return asSent.shapeFor(theirProps, shape) == shape && isTrackedAlike(sentProps, theirProps) &&
			r.translator.shapeFor(theirProps, r.agreed.shapeOf(proposed)) == r.agreed.shapeOf(proposed)
	}
	if theirs.text == "" || was.text == "" || ours.text == "" {
		return false
	}
	proposed, wanted := ours.format.look, r.wording.shownLook(theirs.format.look, theirProps)
	if ours.format.by != nil {
		proposed = ours.format.proposed
	}
	return wanted == r.sent.shownLook(was.format.look, sentProps) && isTrackedAlike(was.format.look, theirs.format.look) &&
		r.wording.shapeOf(theirProps).style == r.agreed.shapeOf(ourLine.props).style && wanted == r.agreed.shownLook(proposed, ourLine.props)
}

// rejectsOurFont reports whether they have taken back a change of font that we tracked. Any other font of theirs is only listed.
func (r *receiver) rejectsOurFont(sent, theirs text.Look) bool {
	if sent.Get("font") == theirs.Get("font") || r.wording.formatter(theirs) != nil {
		return false
	}
	change := ooxml.Parse(r.sent.doc.Definition(vocab.DefOf(sent))[keyXML]).Child("rPrChange")
	return change != nil && r.isOurs(readRevision(change).author) && readRunProperties(change.Child("rPr"))["font"] == theirs.Get("font")
}

// wasPending is for the properties of a run or a paragraph in the file that was sent.
func (r *receiver) wasPending(stored text.Look) bool {
	by := r.sent.formatter(stored)
	return by != nil && !r.isOurs(by.author)
}

// reshaper is who tracked the change of a paragraph's properties, or else the split or the join by which it got those.
func (r *receiver) reshaper(end match) *revision {
	if by := r.wording.formatter(r.wording.lineOf(end.old).props); by != nil {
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
	case last >= 0 && all[last].To == f.From && maps.Equal(all[last].set, f.set) && sameRevision(all[last].by, f.by):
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
	p := sheet.NewPlan(r.doc.Sheet, "", keyOf(r.plan.NewID()))
	for _, f := range all {
		for _, name := range slices.Sorted(maps.Keys(f.set)) {
			p.SetProperty(f.From, name, f.set[name])
		}
	}
	parts, firstOfList := make([][]sheet.Part, len(all)), map[string]int{}
	for _, part := range p.Parts() {
		i := sort.Search(len(all)-1, func(i int) bool { return all[i].From >= part.From })
		if list := all[i].set["list"]; strings.HasPrefix(list, theirListPrefix) {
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
			changes = append(changes, spoken(name))
		case value == "false" || value == "none" || value == "":
			changes = append(changes, "no "+spoken(name))
		default:
			changes = append(changes, name+" "+value)
		}
	}
	return "Changes the formatting: " + strings.Join(changes, ", ") + "."
}
