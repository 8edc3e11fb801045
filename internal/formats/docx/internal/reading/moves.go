package reading

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/clash"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// fewestMoved is the words that a paragraph needs to count as moved. Two rows may well have one short cell in common.
const fewestMoved = 4

// tieMoves ties the suggestions that strike a paragraph to those that write it elsewhere. It is given the group of each change.
func (c *changes) tieMoves(groups map[*Change]*group) {
	type passage struct {
		group       *group
		suggestions []string
	}
	split := func(wordsOf func(*Change) string) (lines []string, passages []passage) {
		var line strings.Builder
		var open passage
		for _, change := range c.all {
			if change.on != nil {
				continue
			} else if open.group != groups[change] {
				line.Reset()
				open = passage{group: groups[change]}
			}
			for words := range strings.Lines(wordsOf(change)) {
				line.WriteString(words)
				if open.suggestions = append(open.suggestions, change.Suggestion.ID); !strings.HasSuffix(words, "\n") {
					continue
				}
				if len(strings.Fields(line.String())) >= fewestMoved {
					lines, passages = append(lines, strings.TrimSpace(line.String())), append(passages, open)
				}
				line.Reset()
				open.suggestions = nil
			}
		}
		return lines, passages
	}
	going, from := split(func(change *Change) string { return change.Words })
	coming, to := split(func(change *Change) string { return change.Tracked.Inserted.Text })
	for i, j := range rewrite.PairMoved(going, coming) {
		if j >= 0 && from[i].group != to[j].group {
			clash.Tie(c.plan, slices.Concat(from[i].suggestions, to[j].suggestions), going[i])
		}
	}
}

// guardFigures has each change of a part of a figure guard all of that, unless that would outdate it once another is accepted.
func (c *changes) guardFigures(groups map[*Change]*group) {
	inText := slices.DeleteFunc(slices.Clone(c.all), func(change *Change) bool { return change.on != nil })
	for i, change := range inText {
		s, patch := change.Suggestion, text.Patch{At: change.From, Delete: change.To - change.From, Insert: change.Tracked.Inserted.Text}
		if len(s.Guards) > 1 || len(s.Guards[0].Patches) == 0 || !review.CutsFigure(patch, c.plan.Text) {
			continue
		}
		g := review.GuardOf(patch, c.plan.Len(), c.plan.Text)
		if groups[change].changes == 1 && (i == 0 || inText[i-1].To < g.From) && (i+1 == len(inText) || g.To < inText[i+1].From) {
			g.Tracked = s.Guards[0].Tracked
			s.Guards[0], s.Rank, s.Group = g, 0, nil
		}
	}
}
