package race

import (
	"sort"
	"strings"
	"sync"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// cuts lists the formatted words and styled lines that some patches deleted, since a later edit may paste any of them from
// a clipboard that lacks the formatting. The item of a passage whose paste can be told by its words follows them. Any
// other stands on its line.
type cuts struct {
	placer
	both *sheet.Sheet
	// isOneEdit is false if a patch may join a cut with deletions beside it, which are not on the clipboard.
	isOneEdit bool
	hasWords  func(passage string) bool
}

func (c *cuts) note(dropped []cut) {
	noted := map[[2]int]bool{}
	for _, cut := range dropped {
		if place := [2]int{cut.patch.At, cut.line.From}; !noted[place] {
			noted[place] = true
			c.noteLine(cut.line, cut.patch)
		}
	}
}

func (c *cuts) noteLine(line sheet.Paragraph, p text.Patch) {
	passage, isTelling := read.CutPassage(c.base, line, p)
	isListed, isListedOnceBack := read.IsLineListed(c.lost, c.both, c.base, line)
	if passage == "" || isListed {
		return
	}
	if isListedOnceBack { // Its words may come back without it.
		read.NoteLost(c.lost, c.base, line.From, passage)
		return
	}
	if isTelling && c.isOneEdit && len(c.lost) < read.MostSought && !c.hasWords(passage) {
		read.NoteCut(c.lost, passage)
		return
	}
	from, to := max(line.From, p.At), min(line.To, p.At+p.Delete)
	c.noteOn(line, from, strings.Join(read.WholeWords(c.base, from, min(to, from+len(passage))), " "))
}

// placer puts items on the lines of a base, as those now are.
type placer struct {
	lost   map[string]string
	base   *sheet.Sheet
	newest func() later
}

func newPlacer(lost map[string]string, f *text.Frozen, at mesh.Vector, base *sheet.Sheet) placer {
	return placer{lost, base, sync.OnceValue(func() later { return newLater(sheet.At(f, f.Version()), f.Diff(at, f.Version())) })}
}

// noteOn prefers the newest line, since one with no ID is known by its words. By those of the base, each of a run of Backspaces would have an item.
func (p placer) noteOn(line sheet.Paragraph, at int, words string) {
	if now, isThere := p.newest().find(line, at); isThere {
		read.NoteLost(p.lost, p.newest().sheet, now, words)
	} else {
		read.NoteLost(p.lost, p.base, at, words)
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
