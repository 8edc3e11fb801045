package race

import (
	"slices"
	"sort"
	"strings"
	"sync"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// cuts lists the formatted words and styled lines that some patches deleted, since a later edit may paste them from a
// clipboard that lacks the formatting. A passage whose paste can be told by its words is listed only then. Any other is
// listed at once, by its line.
type cuts struct {
	comparison
	both *sheet.Sheet
	// isOneEdit is false if a patch may join a cut with deletions beside it, which are not on the clipboard.
	isOneEdit bool
	left      func() string
	newest    func() later
	sought    int
}

func newCuts(c comparison, f *text.Frozen, rewriting text.Edits, both *sheet.Sheet) *cuts {
	edits := 0
	for site := range rewriting.To {
		edits += int(rewriting.To[site] - rewriting.From[site])
	}
	return &cuts{
		comparison: c, both: both, isOneEdit: edits == 1,
		left:   sync.OnceValue(func() string { return c.actual.Text(0, c.actual.Len()) }),
		newest: sync.OnceValue(func() later { return newLater(sheet.At(f, f.Version()), f.Diff(rewriting.From, f.Version())) }),
	}
}

func (c *cuts) note(stretches []sheet.Span, marks []sheet.FirstMark, written *written) {
	stretches = slices.Clone(stretches)
	for _, m := range marks {
		stretches = append(stretches, sheet.Span{From: m.At, To: m.At + 1})
	}
	noted := map[[2]int]bool{}
	for _, stretch := range stretches {
		for _, p := range deleting(c.patches, stretch.From, stretch.To) {
			if p.Insert != "" && strings.TrimSpace(written.with(stretch.Look)) != "" {
				continue // The formatting has gone to the new words.
			}
			for line := range c.base.Paragraphs(max(p.At, stretch.From), min(p.At+p.Delete, stretch.To)-1) {
				if place := [2]int{p.At, line.From}; !noted[place] {
					noted[place] = true
					c.noteLine(line, p)
				}
			}
		}
	}
}

func (c *cuts) noteLine(line sheet.Paragraph, p text.Patch) {
	passage, isTelling := read.CutPassage(c.base, line, p)
	if passage == "" || read.IsLineListed(c.lost, c.both, c.base, line) {
		return
	}
	if isTelling && c.isOneEdit && c.sought < read.MostSought {
		if c.sought++; !strings.Contains(c.left(), passage) {
			read.NoteCut(c.lost, passage)
			return
		}
	}
	from, to := max(line.From, p.At), min(line.To, p.At+p.Delete)
	words := strings.Join(read.WholeWords(c.base, from, min(to, from+len(passage))), " ")
	// A line with no ID is known by its words. By those of the base, each of a run of Backspaces would have an item.
	if at, isThere := c.newest().find(line, from); isThere {
		read.NoteLost(c.lost, c.newest().sheet, at, words)
	} else {
		read.NoteLost(c.lost, c.base, from, words)
	}
}

// later is a sheet, the patches that lead to it from a base, and how much those before each have grown the text.
type later struct {
	sheet   *sheet.Sheet
	patches []text.Patch
	grown   []int
}

func newLater(s *sheet.Sheet, patches []text.Patch) later {
	grown := []int{0}
	for i, p := range patches {
		grown = append(grown, grown[i]+utf8.RuneCountInString(p.Insert)-p.Delete)
	}
	return later{s, patches, grown}
}

// find gives where a position in a line of the base now is, unless all that line's words have gone with it.
func (l later) find(line sheet.Paragraph, at int) (now int, isThere bool) {
	i := sort.Search(len(l.patches), func(i int) bool { return l.patches[i].At+l.patches[i].Delete > at })
	if i == len(l.patches) || l.patches[i].At > at {
		return at + l.grown[i], true
	}
	p := l.patches[i]
	if p.At > line.From {
		return p.At + l.grown[i], true
	}
	return p.At + p.Delete + l.grown[i+1], p.At+p.Delete < line.To
}
