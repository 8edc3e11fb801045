package survey

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sort"
	"strings"

	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// A Difference is all those of one sort in the body, or in one kind of place. It describes the first.
type Difference struct {
	What     string // such as "font"
	Words    string // that it applies to, if any
	Where    string // "body", "footnote", "text box" or the like. It is "" for the whole file
	Old, New string // if they say anything to a person
	Line     string // the start of its paragraph
	Places   int    // how many paragraphs have one
	By       *story.Revision

	lastLine int
}

type comparer struct {
	old, new *Text
	hunks    []collate.Hunk
	found    []*Difference
	keys     map[[2]*facts][]string
}

// Compare gives the differences in the order of their first places. It goes on with any that were found in other parts.
func Compare(old, new *Text, earlier ...*Difference) []*Difference {
	for _, d := range earlier {
		d.lastLine = -1
	}
	c := comparer{old: old, new: new, found: earlier, keys: map[[2]*facts][]string{}}
	hunks := collate.Compare(old.Text, new.Text)
	c.hunks = hunks
	lastWords := -1 // the end of the last that were kept
	for kept := range collate.Kept(hunks, len(old.Words)) {
		if strings.TrimSpace(kept.New.Of(new.Words)) != "" || len(hunks) == 0 {
			lastWords = kept.New.To
		} else if lastWords < 0 || strings.Contains(new.Words[lastWords-1:kept.New.From], "\n") {
			lastWords = -1
			continue // Nothing but their ends says that these paragraphs are the same.
		}
		shift := kept.New.From - kept.Old.From
		for was, part := range old.within(kept.Old) {
			for is, same := range new.within(collate.Span{From: part.From + shift, To: part.To + shift}) {
				c.compareKept(was, is, same, kept)
			}
		}
	}
	for _, h := range hunks {
		c.compareUnread(h)
	}
	c.compareAdded()
	c.compareSections()
	return c.found
}

// within yields the settings of some bytes, each with those that it has.
func (t *Text) within(s collate.Span) iter.Seq2[*setting, collate.Span] {
	return func(yield func(*setting, collate.Span) bool) {
		for i := sort.Search(len(t.spans), func(i int) bool { return t.spans[i].end > s.From }); s.From < s.To; i++ {
			part := collate.Span{From: s.From, To: min(s.To, t.spans[i].end)}
			if s.From = part.To; !yield(&t.spans[i].setting, part) {
				return
			}
		}
	}
}

var none = &facts{}

// compareKept is for some bytes of the new text, within a stretch that the old one has too.
func (c *comparer) compareKept(was, is *setting, same collate.Span, kept collate.Hunk) {
	isOtherMark := is.where == inMark && !strings.Contains(c.new.Words[same.To:kept.New.To], innerEnd)
	isOtherMark = isOtherMark || is.where == inMark && c.old.editor != c.new.editor // Another editor gives them its own styles.
	if isOtherMark || is.insertedBy != "" && was.insertedBy == "" || was.where != is.where {
		return // They read alike only by chance.
	}
	isUndecided := was.insertedBy != "" && !c.old.isOurs(was.insertedBy)
	isWhole := func(field *facts, s collate.Span) bool {
		return field == nil || s.From <= field.from && field.from+field.words <= s.To
	}
	for subject := range subjects {
		old, new := was.of[subject], is.of[subject]
		switch isOneSided := old == nil || new == nil; {
		case old == new, isUndecided && (subject != ofField || is.where == "body") && subject != ofCell && subject != ofObject:
			continue
		case subject == ofField && isOneSided && !(isWhole(old, kept.Old) && isWhole(new, kept.New)): // It has come or gone with a change of its words.
			continue
		case subject != ofField && subject != ofWrapper && isOneSided:
			continue
		case subject < ofObject && strings.TrimSpace(same.Of(c.new.Words)) == "":
			continue
		case (subject == ofParagraph || subject == ofObject && is.of[ofParagraph] != nil) && !c.isSameParagraph(same, kept):
			continue
		case subject == ofParagraph && c.isOnlySectionBreak(was, is):
			continue
		case subject == ofCell && cmp.Or(was.of[ofRow], none).basis != cmp.Or(is.of[ofRow], none).basis: // Its row has gained or lost a cell.
			continue
		}
		old, new = cmp.Or(old, none), cmp.Or(new, none)
		keys := c.differing(subject, old, new, is.where == "body" || is.where == inMark)
		isSuggested := func(key string) bool {
			return is.where == "body" && (isTakenOver(subject, key, old, new) || c.rejectsOurFont(key, old, new))
		}
		if subject == ofRun && len(keys) > 0 && c.hasTwinBeside(old, same, kept) {
			continue
		}
		for _, key := range keys {
			isCleared := subject == ofRun && old.own[key] != "" && new.own[key] == "" && slices.ContainsFunc(keys, isSuggested) // with a change that is suggested
			if !isSuggested(key) && !isCleared && !c.movesNothing(key, same.From) && (subject != ofRun || appliesTo(key, same.Of(c.new.Words), new)) {
				c.note(key, old, new, is.where, same, subject >= ofObject)
			}
		}
	}
}

// rejectsOurFont is true of a font that is back as it was before our tracked change. A reply suggests that itself.
func (c *comparer) rejectsOurFont(key string, old, new *facts) bool {
	return (key == "rFonts ascii" || key == "rFonts hAnsi") && old.former != nil && c.old.isOurs(old.by.Author) && new.by == nil &&
		new.own[key] == old.former[key] && old.former["rFonts ascii"] != old.own["rFonts ascii"]
}

// hasTwinBeside is for a few words between two changes. It is true if one of those has them too, with the facts that they had.
// The comparison has then only paired the wrong ones.
func (c *comparer) hasTwinBeside(old *facts, same collate.Span, kept collate.Hunk) bool {
	words := strings.TrimSpace(same.Of(c.new.Words))
	next := sort.Search(len(c.hunks), func(i int) bool { return c.hunks[i].New.From >= kept.New.To })
	if next == 0 || next == len(c.hunks) || words != strings.TrimSpace(kept.New.Of(c.new.Words)) {
		return false
	}
	for _, h := range c.hunks[next-1 : next+1] {
		for s, part := range c.new.within(h.New) {
			if s.of[ofRun] != nil && s.insertedBy == "" && strings.Contains(part.Of(c.new.Words), words) && len(c.differing(ofRun, old, s.of[ofRun], true)) == 0 {
				return true
			}
		}
	}
	return false
}

// isSameParagraph is false of an end that both texts have, but that closes other words since paragraphs were split, joined or added.
func (c *comparer) isSameParagraph(end collate.Span, kept collate.Hunk) bool {
	if strings.Contains(c.new.Words[kept.New.From:end.From], "\n") {
		return true
	}
	i := sort.Search(len(c.hunks), func(i int) bool { return c.hunks[i].New.To > kept.New.From }) - 1
	if i < 0 {
		return true
	}
	old, new := c.hunks[i].Old.Of(c.old.Words), c.hunks[i].New.Of(c.new.Words)
	isWhole := func(t *Text, at int) bool { return at == 0 || t.Words[at-1] == '\n' }
	return !strings.Contains(old+new, "\n") || end.From > kept.New.From && isWhole(c.old, kept.Old.From) && isWhole(c.new, kept.New.From)
}

// isTakenOver is for a difference in the body.
func isTakenOver(subject int, key string, old, new *facts) bool {
	first, _, _ := strings.Cut(key, " ")
	target := func(f *facts) string {
		return f.values["link"] + append(strings.Fields(f.values["reference"]), "", "")[1]
	}
	isRedirected := target(new) != "" && target(new) != target(old) && (target(old) != "" || !strings.HasPrefix(new.values["link"]+"#", "#"))
	return subject == ofRun && takenOver[first] || subject == ofParagraph && key == "jc" || subject == ofField && isRedirected
}

func (c *comparer) differing(subject int, old, new *facts, isInBody bool) []string {
	pair := [2]*facts{old, new}
	keys, isKnown := c.keys[pair]
	if !isKnown {
		for _, of := range []values{old.values, new.values} {
			for key := range of {
				if old.values[key] != new.values[key] && !c.isFromSaving(subject, key, old, new) {
					keys = append(keys, key)
				}
			}
		}
		slices.Sort(keys)
		keys = slices.Compact(keys)
		c.keys[pair] = keys
	}
	isStyled := subject == ofRun || subject == ofParagraph // Only the body's styles are compared by name.
	if len(keys) == 0 || old.basis == new.basis || old == none || isStyled && !isInBody {
		return keys
	}
	return slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return new.own[key] == "" || new.own[key] == old.own[key] })
}

// compareUnread lists what a hunk adds that nothing else would, and what it removes if it changes no words.
func (c *comparer) compareUnread(h collate.Hunk) {
	where := ""
	parted := func(t *Text, s collate.Span) (read, unread string) {
		var words [2]strings.Builder
		for setting, part := range t.within(s) {
			if setting.isUnread {
				where = setting.where
				words[1].WriteString(part.Of(t.Words))
			} else {
				words[0].WriteString(part.Of(t.Words))
			}
		}
		return strings.TrimSpace(words[0].String()), words[1].String()
	}
	oldWords, old := parted(c.old, h.Old)
	newWords, new := parted(c.new, h.New)
	if old == new || new == "" && oldWords != newWords && where != "body" && strings.Contains(h.Old.Of(c.old.Words), innerEnd) { // It went with its note or its box.
		return
	}
	spoken := strings.NewReplacer(object, "[an object]")
	c.note("content", &facts{values: values{"content": spoken.Replace(old)}}, &facts{values: values{"content": spoken.Replace(new)}}, where, collate.Span{From: h.New.From, To: h.New.From}, where != "body")
}

// compareSections leaves out each that is laid out as the one before, since editors add and drop those.
func (c *comparer) compareSections() {
	isSame := func(a, b *facts) bool { return len(c.differing(subjects, a, b, false)) == 0 }
	old, new := c.old.sections, c.new.sections
	if len(old) != len(new) {
		old, new = slices.CompactFunc(slices.Clone(old), isSame), slices.CompactFunc(slices.Clone(new), isSame)
	}
	pairs := [][2]*facts{{c.old.whole, c.new.whole}}
	for i := 0; i < max(len(old), len(new)) && min(len(old), len(new)) > 0; i++ {
		pairs = append(pairs, [2]*facts{old[min(i, len(old)-1)], new[min(i, len(new)-1)]})
	}
	for _, pair := range pairs {
		for _, key := range c.differing(subjects, pair[0], pair[1], false) {
			c.note(key, pair[0], pair[1], "", collate.Span{}, false)
		}
	}
}

// mostSorts bounds the list. Any more are told as one.
const mostSorts = 40

func (c *comparer) note(key string, old, new *facts, where string, at collate.Span, quotesLine bool) {
	first, _, _ := strings.Cut(key, " ")
	what := cmp.Or(spoken[first], "property "+first[:min(len(first), 40)])
	var was, is string
	if quoted[first] { // Each of those is a difference of its own.
		was, is = old.values[key], new.values[key]
	}
	find := func() int {
		return slices.IndexFunc(c.found, func(d *Difference) bool { return d.What == what && d.Where == where && d.Old == was && d.New == is })
	}
	if find() < 0 && len(c.found) >= mostSorts {
		what, where, was, is = "other properties", "", "", ""
	}
	if find() < 0 {
		d := &Difference{What: what, Where: where, Old: was, New: is, By: new.by, lastLine: -1}
		if d.Words, d.Line = at.Of(c.new.Words), c.new.around(at.From, "\n"); quotesLine {
			d.Words = c.new.around(at.From, "\n"+innerEnd)
		}
		d.Words = strings.Join(strings.Fields(strings.ReplaceAll(d.Words, object, " ")), " ")
		c.found = append(c.found, d)
	}
	d := c.found[find()]
	if at.From > d.lastLine {
		d.Places, d.lastLine = d.Places+1, at.From+strings.IndexByte(c.new.Words[at.From:], '\n')
	}
	if d.By != nil && (new.by == nil || new.by.Author != d.By.Author || old.by != nil && *old.by == *new.by) {
		d.By = nil
	}
}

// around gives the words between the nearest of some characters on either side of an offset.
func (t *Text) around(at int, ends string) string {
	from := max(0, strings.LastIndexAny(t.Words[:at], ends))
	return strings.TrimLeft(t.Words[from:at+max(0, strings.IndexAny(t.Words[at:], ends))], ends)
}

// quoted are the facts whose values a person can read.
var quoted = setOf("link field reference stored content fallback equation lettering bullet")

var spoken = func() map[string]string {
	names := map[string]string{}
	for what, elements := range map[string]string{
		"font": "rFonts", "colour": "color", "theme colour": "themeColor", "size": "sz szCs size", "shading": "shd", "fill": "textFill covering fillColours", "width": "w tblW tcW gridCol fitText tblLayout wBefore wAfter",
		"striking": "strike", "double striking": "dstrike", "highlight": "highlight", "emphasis": "b bCs i iCs u caps smallCaps em outline shadow emboss imprint effect",
		"position": "position vertAlign framePr tblpPr", "spacing": "spacing contextualSpacing kern snapToGrid docGrid", "indent": "ind tblInd mirrorIndents", "tabs": "tabs",
		"alignment": "jc vAlign textAlignment", "borders": "bdr pBdr tblBorders tcBorders pgBorders edge", "direction": "direction rtl bidi bidiVisual textDirection",
		"page breaking": "keepNext keepLines pageBreakBefore widowControl cantSplit tblHeader type", "outline level": "outlineLvl", "look of the number": "label",
		"merged cells": "gridSpan vMerge hMerge gridBefore gridAfter", "height": "trHeight", "margins": "pgMar tcMar tblCellMar", "table style": "tblStylePr tblLook",
		"paper": "pgSz", "columns": "cols", "numbering of pages or lines": "pgNumType lnNumType", "numbering of notes": "footnotePr endnotePr", "first page": "titlePg",
		"colour of the page": "background", "settings for layout": "settings", "visibility": "visibility hidden specVanish", "look of an object": "details",
		"link": "link", "field": "field", "cross-reference": "reference", "stored value": "stored", "content": "content", "words for other programs": "fallback",
		"bullet": "bullet", "height of an empty line": "blank", "section breaks": "sections", "theme": "theme", "picture": "picture", "embedded file": "embedded", "equation": "equation", "lettering": "lettering",
	} {
		for element := range maps.Keys(setOf(elements)) {
			names[element] = what
		}
	}
	return names
}()
