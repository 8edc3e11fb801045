package race

import (
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// A cut is what one patch deletes of one line's stretch of formatting.
type cut struct {
	sheet.Span
	line  sheet.Paragraph
	patch text.Patch
}

func (c comparison) cutsOf(stretches []sheet.Span) (cuts []cut) {
	for _, s := range stretches {
		for _, p := range deleting(c.patches, s.From, s.To) {
			from, to := max(p.At, s.From), min(p.At+p.Delete, s.To)
			for line := range c.base.Paragraphs(from, to-1) {
				cuts = append(cuts, cut{sheet.Span{From: max(from, line.From), To: min(to, line.To), Look: s.Look}, line, p})
			}
		}
	}
	return cuts
}

// tracerKey is in no stored look. Its value is the index of a cut.
const tracerKey = "tracer"

// carried tells which cuts, in order, hand their looks to new words. It asks the rule for plain edits itself, by tracing them through it.
// New words look like the first that they replace, so a cut that begins amid a patch's line is traced by its first word.
func carried(base *sheet.Sheet, cuts []cut, patches []text.Patch) map[string]bool {
	if len(cuts) == 0 || !slices.ContainsFunc(patches, func(p text.Patch) bool { return p.Insert != "" }) {
		return nil
	}
	var traced []sheet.Span
	for i, c := range cuts {
		if words := base.Text(c.From, c.To); c.From > max(c.patch.At, c.line.From) {
			rest := strings.TrimLeftFunc(strings.TrimSpace(words), func(r rune) bool { return !unicode.IsSpace(r) })
			c.To = c.From + utf8.RuneCountInString(strings.TrimRightFunc(words, unicode.IsSpace)) - utf8.RuneCountInString(rest)
		}
		for s := range base.Spans(c.From, c.To) {
			traced = append(traced, sheet.Span{From: s.From, To: s.To, Look: s.Look.With(tracerKey, strconv.Itoa(i))})
		}
	}
	p := sheet.NewPlan(base.Relooked(func(from, _ int) []sheet.Span {
		return traced[sort.Search(len(traced), func(i int) bool { return traced[i].To > from }):]
	}), vocab.NoEdit, 0)
	rewrite.Apply(p, patches)
	found, shift := map[string]bool{}, 0
	for _, patch := range patches {
		length := utf8.RuneCountInString(patch.Insert)
		for s := range p.Spans(patch.At+shift, patch.At+shift+length) {
			if strings.TrimSpace(p.Text(s.From, s.To)) != "" {
				found[s.Look.Get(tracerKey)] = true
			}
		}
		shift += length - patch.Delete
	}
	return found
}

// droppedWords gives the cuts whose formatting no new words have. It is given the patches as their author made them.
func (c comparison) droppedWords(stretches []sheet.Span, whole []text.Patch, written *written) (dropped []cut) {
	cuts := c.cutsOf(stretches)
	isCarried := carried(c.base, cuts, whole)
	for i, cut := range cuts {
		words, heirs := strings.TrimSpace(c.base.Text(cut.From, cut.To)), written.with(cut.Look)
		isKept := strings.TrimSpace(heirs) != "" && (words == "" || isCarried[strconv.Itoa(i)] && !c.isTypedOver[cut.patch.At])
		// Words with nothing in their place have heirs only if all of them were moved.
		if !isKept || cut.patch.Insert == "" && !strings.Contains(heirs, words) {
			dropped = append(dropped, cut)
		}
	}
	return dropped
}

// droppedLines gives the cuts that took a styled line's end, or all its words, and put nothing in their place.
func (c comparison) droppedLines(marks []sheet.FirstMark) (dropped []cut) {
	lines := sync.OnceValue(func() map[sheet.ID][]int { return linesByID(c.actual) })
	for _, m := range marks {
		line := c.base.ParagraphAt(m.At)
		for _, p := range deleting(c.patches, max(line.From, m.At-1), m.At+1) {
			takesEnd, takesWords := p.At+p.Delete > m.At, p.At <= line.From
			hasMoved := takesEnd && takesWords && lines()[m.Stored.ID()] != nil
			if hasNoHeir := strings.TrimSpace(p.Insert) == "" || c.isTypedOver[p.At]; hasNoHeir && (takesEnd || takesWords) && !hasMoved {
				dropped = append(dropped, cut{line: line, patch: p})
			}
		}
	}
	return dropped
}
