package reading

import (
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
)

// suggest makes a suggestion of each change, once their slices are there.
func (c *changes) suggest() {
	groups := GroupsOf(c.all)
	// Of the changes that are tied together, the first, and the first that can take the others.
	first, whole := map[wordfile.Revision]*review.Suggestion{}, map[wordfile.Revision]*review.Suggestion{}
	for i, change := range c.all {
		s := c.newSuggestion(change.by)
		s.Reason, s.Guards, s.Extra = change.Reason, []review.Guard{change.Guard()}, Extra{change.by.Tie, change.twins}.Encode()
		who, group := change.by, groups[change]
		isAlone := change.on == nil && group.changes == 1 && len(change.twins) == 0
		switch {
		case change.on != nil:
			on, g := change.on.Suggestion, &s.Guards[0]
			s.On, s.Within = on.ID, change.From
			g.Range, g.Offset, g.AtStart, g.AtEnd = on.Guards[0].Range, on.Guards[0].Offset, on.Guards[0].AtStart, on.Guards[0].AtEnd
		case isAlone && whole[who] != nil:
			Extend(whole[who], change, c.plan.Sheet)
			continue
		default:
			Rank(s, group, i+1)
		}
		if first[who] != nil {
			s.Reason = strings.TrimSpace(s.Reason + "\nIt was suggested as one change with " + first[who].ID + ": decide them alike.")
		} else if who.Tie != "" {
			first[who] = s
		}
		if isAlone && who.Tie != "" {
			whole[who] = s
		}
		change.Suggestion, c.suggestions = s, append(c.suggestions, s)
	}
	c.tieMoves(groups)
	c.guardFigures(groups)
}

// newSuggestion has the ID of the next that is added.
func (c *changes) newSuggestion(by wordfile.Revision) *review.Suggestion {
	id := review.ImportedChangePrefix + strconv.Itoa(len(c.suggestions)+1)
	return &review.Suggestion{ID: id, Author: c.author(by), UnixMS: by.UnixMS, Mode: review.Suggest, Extra: Extra{}.Encode()}
}

func (c *Change) Guard() review.Guard {
	if c.inserted != nil {
		c.Tracked.Inserted = c.inserted.Slice()
	}
	g := review.Guard{Range: c.Range, Words: c.Words, Tracked: &c.Tracked}
	if c.Words != "" || c.Tracked.Inserted.Text != "" {
		g.Patches = []text.Patch{{Delete: c.To - c.From, Insert: c.Tracked.Inserted.Text}}
	}
	return g
}

// Extend adds a part to a suggestion. No other change touches either, so each insertion can guard its own neighbours.
func Extend(s *review.Suggestion, part *Change, agreed *sheet.Sheet) {
	s.Rank, s.Group, s.Reason = 0, nil, strings.TrimSpace(s.Reason+"\n"+part.Reason)
	s.Guards, part.Suggestion = append(s.Guards, part.Guard()), s
	for i := max(0, len(s.Guards)-2); i < len(s.Guards); i++ {
		if g := s.Guards[i]; g.Words == "" && len(g.Patches) > 0 {
			s.Guards[i] = review.GuardOf(text.Patch{At: g.From, Insert: g.Patches[0].Insert}, agreed.Len(), agreed.Text)
			s.Guards[i].Tracked = g.Tracked
		}
	}
}

// A group is some changes of the agreed text that touch.
type group struct {
	review.Range
	changes int // with those on top of them
}

func GroupsOf(changes []*Change) map[*Change]*group {
	groups, current := map[*Change]*group{}, &group{Range: review.Range{To: -1}}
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

// Rank orders a suggestion among those that touch it, and tells it how far they reach, so that it can know its neighbours.
func Rank(s *review.Suggestion, group *group, number int) {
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

// An Extra is what an imported suggestion keeps for its export.
type Extra struct {
	Tie   string
	Twins []sheet.ID // the objects that stand for some of its own while it is not accepted
}

// Encode never gives the empty string, which means that a suggestion came from no file.
func (x Extra) Encode() string {
	encoded := "=" + x.Tie
	for _, id := range x.Twins {
		encoded += " " + string(id)
	}
	return encoded
}

func DecodeExtra(encoded string) Extra {
	fields := strings.Fields(encoded)
	x := Extra{Tie: fields[0][1:]}
	for _, id := range fields[1:] {
		x.Twins = append(x.Twins, sheet.ID(id))
	}
	return x
}
