// Package race lists the formatting that is lost when one edit formats some words, another writes them anew or moves
// them, and neither was planned with the other in view.
//
// The law: formatting is on the words that stand for its words, or is on the list To check, or was removed by someone
// who could see it. A planner keeps that law for the edits that its site has merged (stored/reformatted.go). For the
// rest, every replica notes a document.Race whenever it applies an edit that may have missed one of the other kind, and
// later makes a Check. The result is logged as edits of their own, so a version reads the same at every site.
//
// A race costs only the leaves of its own edit, and the lines in which that has met another.
package race

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// listedKey is a register with a version, all of whose races have been listed. So a site that checks them late does
// not list again what a person has confirmed meanwhile.
const listedKey = "races-listed"

const (
	// mostListed keeps one edit small enough to travel in the log, and mostLists bounds the edits of one Check.
	mostListed, mostLists = 100, 50
	// mostCompared bounds the characters that one Check compares, to a few seconds' work. It lists any further lines without comparing.
	mostCompared = 24 << 20
	// charsPerLines is what comparing costs for any lines, however short.
	charsPerLines = 1000
	// mostFollowed bounds the places of one edit among which its words are followed. With more, any that leave their line are listed.
	mostFollowed = 256
	// mostCutsListed bounds the earlier deletions that one formatting lists without looking whether their words were pasted.
	mostCutsListed = 100
)

var paintKinds = text.PaintKinds{
	IsLook: func(key, _ string) bool { return vocab.IsFormatting(key) },
	IsMark: func(key, value string) bool { return sheet.IsIDKey(key) && value != "" },
}

// Check gathers what some of a text's races have cost.
type Check struct {
	// Measure is given all the work on edits that have met, so that their authors can pay for it.
	Measure func(work func())
	// Fault is the first panic of a comparison, whose lines were then listed.
	Fault error

	text          *text.Frozen
	recent        *text.RecentEdits
	first, oldest mesh.Vector // with which recent was made
	newest        *sheet.Sheet
	words         *string // of the newest text, once a cut has needed them
	listed        []mesh.Vector
	compared      int
	lost          map[string]string
	since         map[string]mesh.Vector // for each of those, what the bases of all its races have
}

// NewCheck begins with none.
func NewCheck(f *text.Frozen) *Check {
	newest := sheet.At(f, f.Version())
	return &Check{
		Measure: func(work func()) { work() },
		text:    f, first: f.Version(), oldest: f.Version(), newest: newest, listed: listedIn(newest),
		lost: map[string]string{}, since: map[string]mesh.Vector{},
	}
}

// Expect finds the leaves of all the races from one on, whose bases have a version. Add would do that for each.
func (c *Check) Expect(first document.Race, oldest mesh.Vector) {
	watermark := c.text.Watermark()
	since, oldest := first.Before.Meet(c.first).Join(watermark), oldest.Meet(c.oldest).Join(watermark)
	if c.recent == nil || since != c.first || oldest != c.oldest {
		c.first, c.oldest, c.recent = since, oldest, c.text.EditsSince(since, oldest, paintKinds)
	}
}

// Add takes a race that the text has.
func (c *Check) Add(r document.Race) {
	if !r.Before.Includes(c.text.Watermark()) { // Only a text that was made anew from the history can lack that.
		return
	}
	r.Base = r.Base.Join(c.text.Watermark())
	c.Expect(r, r.Base)
	base := c.unlistedFrom(r)
	edit := text.Edits{From: r.Before, To: r.After()}
	if unseen := (text.Edits{From: base, To: r.Before}); r.Formats && unseen.From != unseen.To {
		p := pair{formatting: edit, rewriting: unseen, base: base}
		c.checkPair(r, p, c.withoutPastCuts(c.recent.Brushes(edit, unseen), p, r.Seen))
	}
	if unseen := (text.Edits{From: base.Join(r.Merged), To: r.Before}); r.Rewrites && unseen.From != unseen.To {
		c.checkPair(r, pair{formatting: unseen, rewriting: edit, base: base}, c.recent.Brushes(unseen, edit))
	}
}

// A pair is the two sides of a race, and the base of whichever came second.
type pair struct {
	formatting, rewriting text.Edits
	base                  mesh.Vector
}

// unlistedFrom is an edit's base, with the edits beside which its races have been listed.
func (c *Check) unlistedFrom(r document.Race) mesh.Vector {
	for _, version := range c.listed {
		if version[r.Site] > r.Before[r.Site] {
			r.Base = r.Base.Join(version.Meet(r.Before))
		}
	}
	return r.Base
}

// withoutPastCuts spares a wide formatting on an old base an item for each deletion since then. A deletion that its site
// had applied came first, and has cost nothing unless its words were written again where the formatting does not reach.
func (c *Check) withoutPastCuts(brushes []text.Brush, p pair, seen mesh.Vector) []text.Brush {
	isPast := func(b text.Brush) bool { return b.HasOnlyCuts && b.IsCutIn(seen) }
	if len(brushes) <= mostCutsListed {
		return brushes
	}
	c.Measure(func() {
		elsewhere := c.recent.UnpaintedInserts(p.formatting, p.rewriting)
		isPasted := func(words string) bool {
			c.compared += len(elsewhere) / searchedPerChar
			return c.compared > mostCompared || strings.Contains(elsewhere, words)
		}
		brushes = slices.DeleteFunc(brushes, func(b text.Brush) bool { return isPast(b) && !slices.ContainsFunc(b.Cuts, isPasted) })
	})
	return brushes
}

// searchedPerChar is the bytes that take as long to search as one character takes to compare.
const searchedPerChar = 2000

// checkPair leaves out what the edits themselves have listed, and what is listed now.
func (c *Check) checkPair(r document.Race, p pair, brushes []text.Brush) {
	if len(brushes) == 0 {
		return
	}
	lost, both := map[string]string{}, sheet.At(c.text, r.After())
	c.Measure(func() {
		if p.rewriting.To == r.After() {
			if lines, found := c.recent.LinesOfEdit(p.formatting, p.rewriting, p.base, mostFollowed); found {
				c.checkLines(lost, p, lines, both)
				return
			}
		}
		for lines := range c.recent.LinesOf(brushes, p.rewriting, p.base) {
			c.checkLines(lost, p, lines, both)
		}
	})
	for key, value := range lost {
		if read.IsListed(both, key) || read.IsListed(c.newest, key) {
			continue
		}
		since := p.base
		if earlier, found := c.since[key]; found {
			since = since.Meet(earlier)
		}
		c.lost[key], c.since[key] = value, since
	}
}

func (c *Check) checkLines(lost map[string]string, p pair, lines text.Lines, both *sheet.Sheet) {
	if c.compared += lines.Size + charsPerLines; c.compared <= mostCompared {
		err := document.Contain(func() error {
			noteLosses(lost, lines, p, both, c.hasWords)
			return nil
		})
		if err == nil {
			return
		}
		c.Fault = cmp.Or(c.Fault, err)
	}
	noteUncompared(lost, lines, p)
}

// hasWords reports whether the newest text has a passage. It is asked only of formatted words that were cut.
func (c *Check) hasWords(passage string) bool {
	if c.words == nil {
		c.words = new(c.newest.Text(0, c.newest.Len()))
	}
	return strings.Contains(*c.words, passage)
}

// AddUnknown is for a race that could not be checked. Its item stands on no line.
func (c *Check) AddUnknown(r document.Race) {
	if c.unlistedFrom(r) != r.Before {
		key, value := read.UnknownLoss()
		c.lost[key], c.since[key] = value, r.Base
	}
}

// Hurry has the lines of all further races listed without comparing. It is for checks that have fallen behind.
func (c *Check) Hurry() { c.compared = max(c.compared, mostCompared) }

// HasFound reports whether any race so far has cost something that the text does not list.
func (c *Check) HasFound() bool { return len(c.lost) > 0 }

// IsFull reports whether further races should be left to the next Check.
func (c *Check) IsFull() bool { return len(c.lost) >= mostListed*mostLists }

// Work counts the leaves that have been read, and the characters that were to be compared.
func (c *Check) Work() (leaves, compared int) {
	if c.recent == nil {
		return 0, 0
	}
	return c.recent.LeavesRead(), c.compared
}

// Lists gives the values of the edits that list what was found. They must be logged in order, on the text's newest version.
// It is given a version, each of whose races has been added, or has ended. The next Check finds whatever these had no room for.
func (c *Check) Lists(through mesh.Vector) (lists []*text.Values) {
	left := len(c.lost)
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(c.lost))[:min(left, mostListed*mostLists)], mostListed) {
		p := sheet.NewPlan(c.newest, vocab.NoEdit, 0)
		for _, key := range keys {
			p.SetValue(key, read.WithSince(c.lost[key], c.since[key]))
		}
		if left -= len(keys); left == 0 {
			p.SetValue(listedKey, fmt.Sprint(through[0], through[1], through[2]))
		}
		lists = append(lists, p.Emit(text.Editing).Values)
	}
	return lists
}

func listedIn(s *sheet.Sheet) (versions []mesh.Vector) {
	for _, value := range s.RivalValues(listedKey) {
		var v mesh.Vector
		if _, err := fmt.Sscan(value, &v[0], &v[1], &v[2]); err == nil {
			versions = append(versions, v)
		}
	}
	return versions
}
