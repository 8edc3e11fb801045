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
	groups := groupsOf(c.all)
	// Of the changes that are tied together, the first, and the first that can take the others.
	first, whole := map[revision]*review.Suggestion{}, map[revision]*review.Suggestion{}
	for i, change := range c.all {
		s := c.newSuggestion(change.by)
		s.Reason, s.Guards, s.Extra = change.reason, []review.Guard{change.guard()}, extra{change.by.tie, change.twins}.encode()
		who, group := change.by, groups[change]
		isAlone := change.on == nil && group.changes == 1 && len(change.twins) == 0
		switch {
		case change.on != nil:
			on, g := change.on.suggestion, &s.Guards[0]
			s.On, s.Within = on.ID, change.From
			g.Range, g.Offset, g.AtStart, g.AtEnd = on.Guards[0].Range, on.Guards[0].Offset, on.Guards[0].AtStart, on.Guards[0].AtEnd
		case isAlone && whole[who] != nil:
			c.extend(whole[who], change)
			continue
		default:
			rank(s, group, i+1)
		}
		if first[who] != nil {
			s.Reason = strings.TrimSpace(s.Reason + "\nIt was suggested as one change with " + first[who].ID + ": decide them alike.")
		} else if who.tie != "" {
			first[who] = s
		}
		if isAlone && who.tie != "" {
			whole[who] = s
		}
		change.suggestion, c.suggestions = s, append(c.suggestions, s)
	}
}

// newSuggestion has the ID of the next that is added.
func (c *changes) newSuggestion(by revision) *review.Suggestion {
	id := review.ImportedChangePrefix + strconv.Itoa(len(c.suggestions)+1)
	return &review.Suggestion{ID: id, Author: c.author(by), UnixMS: by.unixMS, Mode: review.Suggest, Extra: extra{}.encode()}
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
	s.Guards, part.suggestion = append(s.Guards, part.guard()), s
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

func groupsOf(changes []*change) map[*change]*group {
	groups, current := map[*change]*group{}, &group{Range: review.Range{To: -1}}
	for _, change := range changes {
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

// An extra is what an imported suggestion keeps for its export.
type extra struct {
	tie   string
	twins []sheet.ID // the objects that stand for some of its own while it is not accepted
}

// encode never gives the empty string, which means that a suggestion came from no file.
func (x extra) encode() string {
	encoded := "=" + x.tie
	for _, id := range x.twins {
		encoded += " " + string(id)
	}
	return encoded
}

func decodeExtra(encoded string) extra {
	fields := strings.Fields(encoded)
	x := extra{tie: fields[0][1:]}
	for _, id := range fields[1:] {
		x.twins = append(x.twins, sheet.ID(id))
	}
	return x
}
