package review

import (
	"cmp"
	"slices"
	"sort"
	"strconv"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A file's tracked changes often touch, and accepting them in any order must give the file's own text. But the neighbours
// of an insertion among them come and go as the others are decided, so it can guard no fixed words. Instead:
//
//   - Changes that touch are a group, and each has a Rank, in the file's order.
//   - An insertion's bounds lie around its whole group, and stay with the characters outside it.
//   - The words of each change have an edge at either end: the old words from the import on, and the new ones from their acceptance.
//
// An insertion belongs between the last edge of a lower rank and the first of a higher, or else its bounds.
// It is outdated if the character of either has been deleted, or if anything has come between the two.
// A deletion or a replacement has margins around its group, and finds its neighbours in the same way.

// A rank is a change's Rank. An accepted insertion that had others on top of it is in several pieces, which are counted from 1.
type rank struct{ change, piece int }

func (r rank) compare(other rank) int { return cmp.Or(r.change-other.change, r.piece-other.piece) }

// An edge is a pin that stays with the first or the last character of a change's words.
type edge struct {
	rank  rank
	words edgeWords
	text.PlacedPin
}

// edgeWords says which words an edge belongs to. Those that an acceptance adds take the place of the old ones.
type edgeWords byte

const (
	oldWords edgeWords = iota
	newWords
	noWords // a deletion has been accepted
)

func (s *Suggestion) isRankedInsertion() bool {
	return s.Rank > 0 && s.Guards[0].Words == "" && s.On == ""
}

// edges returns those of some words of a suggestion, if it has a rank.
func (s *Suggestion) edges(words edgeWords, r Range) []text.Pin {
	return edgePins(rank{cmp.Or(s.Rank, s.oldRank()), s.piece}, words, r)
}

func edgePins(rank rank, words edgeWords, r Range) []text.Pin {
	if rank.change == 0 {
		return nil
	}
	var w wire.Writer
	w.Count(rank.change)
	w.Byte(byte(words))
	if rank.piece > 0 {
		w.Count(rank.piece)
	}
	pins := around(r, rankEdge, rankEdge)
	pins[0].Data, pins[1].Data = string(w), string(w)
	return pins[:]
}

func (s *Suggestion) edgesAtImport() []text.Pin {
	if s.Rank == 0 || s.isRankedInsertion() {
		return nil
	}
	return s.edges(oldWords, s.Guards[0].Range)
}

// edgesAtAcceptance is given the patches as they are applied. A suggestion with a rank has at most one.
func (s *Suggestion) edgesAtAcceptance(patches []text.Patch) []text.Pin {
	if len(patches) == 0 {
		return nil
	}
	p := patches[0]
	if p.Insert == "" {
		return s.edges(noWords, Range{p.At, p.At})
	}
	return s.edges(newWords, Range{p.At, p.At + utf8.RuneCountInString(p.Insert)})
}

// edgesIn returns those that count, by rank, and each start before its end.
func (t Text) edgesIn(group Range) (edges []edge) {
	latest := map[rank]edgeWords{}
	for pin := range t.pins(t.at, group.From, group.To, text.KindsOf(rankEdge)) {
		r := wire.NewReader([]byte(pin.Data))
		e := edge{rank{change: int(r.Uint())}, edgeWords(r.Byte()), pin}
		if len(r.Rest()) > 0 {
			e.rank.piece = int(r.Uint())
		}
		edges, latest[e.rank] = append(edges, e), max(latest[e.rank], e.words)
	}
	edges = slices.DeleteFunc(edges, func(e edge) bool { return e.words != latest[e.rank] || e.words == noWords })
	slices.SortFunc(edges, func(a, b edge) int { return cmp.Or(a.rank.compare(b.rank), cmp.Compare(a.ID, b.ID)) })
	return edges
}

// placeAmong finds where an insertion belongs, given its bounds and the edges between them. It reports whether its neighbours are unchanged.
func (s *Suggestion) placeAmong(before, after text.PlacedPin, edges []edge) (unchanged bool) {
	before, after = s.neighboursAmong(before, after, edges)
	s.Guards[0].Offset = before.At - s.Guards[0].From
	return before.At == after.At && !before.Dead && !after.Dead
}

// neighboursAmong gives the nearest edge of another change on each side, or else the pin at that end of the group.
// A live edge at the very end is another group's, which has come there because all between the two has been deleted.
func (s *Suggestion) neighboursAmong(start, end text.PlacedPin, edges []edge) (before, after text.PlacedPin) {
	before, after = start, end
	own := rank{s.Rank, s.piece}
	lower := sort.Search(len(edges), func(i int) bool { return edges[i].rank.compare(own) >= 0 })
	if lower > 0 && (edges[lower-1].Dead || edges[lower-1].At > start.At) {
		before = edges[lower-1].PlacedPin
	}
	higher := sort.Search(len(edges), func(i int) bool { return edges[i].rank.compare(own) > 0 })
	if higher < len(edges) && (edges[higher].Dead || edges[higher].At < end.At) {
		after = edges[higher].PlacedPin
	}
	return before, after
}

// oldRank is for a change that a build of format 8 imported, which has only its ID to order it. It is 0 for any other.
func (s *Suggestion) oldRank() int {
	if s.Extra == "" || s.Rank > 0 || s.hasMargins || s.Guards[0].Tracked != nil || len(s.Guards[0].Patches) == 0 {
		return 0
	}
	return rankOfID(s.ID)
}

func rankOfID(id string) int {
	rest, isChange := strings.CutPrefix(id, ImportedChangePrefix)
	if number, err := strconv.Atoi(rest); isChange && err == nil {
		return number
	}
	return 0
}

func (s *Suggestion) isOldInsertion() bool { return s.oldRank() > 0 && s.Guards[0].Words == "" }

// placeOldInsertion puts it back before the words of later changes, which went ahead of its pins when they were accepted.
func (t Text) placeOldInsertion(s *Suggestion) {
	g := &s.Guards[0]
	for at, rank := g.From, s.oldRank(); ; {
		edges := t.edgesIn(Range{at, at})
		i := slices.IndexFunc(edges, func(e edge) bool { return e.rank.change > rank && e.Side == text.Left && t.startOf(e) < at })
		if i < 0 {
			g.Offset = at - g.From
			return
		}
		at = t.startOf(edges[i])
	}
}

// MayLackEdges is true of an insertion whose later neighbours a build of format 8 may have accepted. That left no edges.
func (s *Suggestion) MayLackEdges() bool { return s.isOldInsertion() }

// MissingEdges gives those of the later changes whose words lie just before such an insertion. It is told by which edit,
// and among which words, a character was inserted. If those words have changed since, the insertion has no place.
func (t Text) MissingEdges(s *Suggestion, origin func(char int) (id, words string)) (pins []text.Pin, hasPlace bool) {
	for at := s.Guards[0].From + s.Guards[0].Offset; at > 0; {
		id, words := origin(at - 1)
		if rankOfID(id) <= s.oldRank() || words == "" {
			break
		}
		r := Range{at - utf8.RuneCountInString(words), at}
		if r.From < 0 || t.slice(t.at, r.From, r.To) != words {
			return nil, false
		}
		pins, at = append(pins, edgePins(rank{change: rankOfID(id)}, newWords, r)...), r.From
	}
	return pins, true
}

// startOf finds the other edge of the words that one ends. It looks back in ever longer stretches.
func (t Text) startOf(end edge) int {
	for stretch := 256; stretch < 4*(end.At+256); stretch *= 4 {
		for pin := range t.pins(t.at, max(0, end.At-stretch), end.At, text.KindsOf(rankEdge)) {
			if pin.ID == end.ID-1 {
				return pin.At
			}
		}
	}
	return end.At
}
