package docx

import (
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// suggest makes a suggestion of each change, once their slices are there.
func (c *changes) suggest() {
	groups, guards := c.groups(), map[*change]*review.Suggestion{}
	latest := map[revision]*review.Suggestion{} // that each author and date made, if it may have more parts
	for i, change := range c.all {
		s := &review.Suggestion{
			ID: review.ImportedChangePrefix + strconv.Itoa(len(c.suggestions)+1), Author: c.author(change.by), UnixMS: change.by.unixMS,
			Reason: change.reason, Mode: review.Suggest, Guards: []review.Guard{change.guard()}, Extra: encodeTwins(change.twins),
		}
		who, group := revision{author: change.by.author, unixMS: change.by.unixMS}, groups[change]
		whole, isAlone := latest[who], change.on == nil && group.changes == 1 && len(change.twins) == 0
		switch {
		case change.on != nil:
			on, g := guards[change.on], &s.Guards[0]
			s.On, s.Within = on.ID, change.From
			g.Range, g.Offset, g.AtStart, g.AtEnd = on.Guards[0].Range, on.Guards[0].Offset, on.Guards[0].AtStart, on.Guards[0].AtEnd
		case isAlone && change.by.continues && whole != nil:
			c.extend(whole, change)
			continue
		default:
			rank(s, group, i+1)
		}
		if latest[who] = nil; isAlone {
			latest[who] = s
		}
		guards[change], c.suggestions = s, append(c.suggestions, s)
	}
}

func (c *change) guard() review.Guard {
	if c.inserted != nil {
		c.tracked.Inserted = c.inserted.Slice()
	}
	g := review.Guard{Range: c.Range, Words: c.words, Tracked: &c.tracked}
	if c.words != "" || c.tracked.Inserted.Text != "" {
		g.Patches = []text.Patch{{Delete: c.To - c.From, Insert: c.tracked.Inserted.Text}}
	}
	return g
}

// extend adds a part to a suggestion. No other change touches either, so each insertion can guard its own neighbours.
func (c *changes) extend(s *review.Suggestion, part *change) {
	s.Rank, s.Group, s.Reason = 0, nil, strings.TrimSpace(s.Reason+"\n"+part.reason)
	s.Guards = append(s.Guards, part.guard())
	for i := max(0, len(s.Guards)-2); i < len(s.Guards); i++ {
		if g := s.Guards[i]; g.Words == "" && len(g.Patches) > 0 {
			s.Guards[i] = review.GuardOf(text.Patch{At: g.From, Insert: g.Patches[0].Insert}, c.plan.Len(), c.plan.Text)
			s.Guards[i].Tracked = g.Tracked
		}
	}
}

// A group is some changes of the agreed text that touch.
type group struct {
	review.Range
	changes int // with those on top of them
}

func (c *changes) groups() map[*change]*group {
	groups, current := map[*change]*group{}, &group{Range: review.Range{To: -1}}
	for _, change := range c.all {
		if change.on == nil && change.From != current.To {
			current = &group{Range: change.Range}
		}
		if change.on == nil {
			current.To = change.To
		}
		current.changes++
		groups[change] = current
	}
	return groups
}

// rank orders a suggestion among those that touch it, and tells it how far they reach, so that it can know its neighbours.
func rank(s *review.Suggestion, group *group, number int) {
	g := &s.Guards[0]
	switch {
	case g.Words != "":
		s.Group = &group.Range
	case len(g.Patches)+len(g.Tracked.Inserted.Objects) > 0:
		g.Range, g.Offset, g.AtStart, g.AtEnd = group.Range, g.From-group.From, true, true
	default:
		return // It only removes objects, wherever they are.
	}
	if group.changes > 1 || s.Group == nil {
		s.Rank = number
	}
}

// encodeTwins gives the Extra of a suggestion, which must not be empty: the objects that stand for some of its own while it is not accepted.
func encodeTwins(twins []sheet.ID) string {
	extra := "twins"
	for _, id := range twins {
		extra += " " + string(id)
	}
	return extra
}

func decodeTwins(extra string) (twins []sheet.ID) {
	for _, id := range strings.Fields(extra)[1:] {
		twins = append(twins, sheet.ID(id))
	}
	return twins
}
