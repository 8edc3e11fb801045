package clause

import (
	"crypto/sha256"

	lru "github.com/hashicorp/golang-lru"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Memo remembers where recent searches found their words. An agent that then quotes those, on that version, is spared a second pass through the whole text.
// It keeps only hashes and offsets, so it has nothing to erase. Any goroutine may use it.
type Memo struct{ ranges *lru.Cache }

// memoSearches take about 5 MB, and are a minute of those of 400 busy agents.
const memoSearches = 1 << 15

func NewMemo() Memo {
	ranges, _ := lru.New(memoSearches) // It fails only for a size of 0.
	return Memo{ranges}
}

// A Source names one text: a document, and a version of it.
type Source struct{ Doc, Version string }

func (s Source) keyOf(words string, matchCase bool) [sha256.Size]byte {
	wanted := text.Unified(words)
	if !matchCase {
		text.Fold(wanted)
	}
	w := make(wire.Writer, 0, 256)
	w.Text(s.Doc)
	w.Text(s.Version)
	w.Bool(matchCase)
	return sha256.Sum256(append(w, wanted...))
}

// Note takes any answer about a text of some length. It keeps those that list all the matches in the whole of it.
func (m Memo) Note(s Source, length int, q Question, a Answer) {
	matches := a.Found.Matches
	if len(matches) == 0 || len(matches) < a.Found.Total || q.From > 0 || q.To < length || text.IndexInvisible([]byte(q.Search.Words)) >= 0 {
		return
	}
	// A search skips what overlaps a match, and a quotation does not. Each of its line ends may be two characters.
	overlap := 2 * len(q.Search.Words)
	m.ranges.Add(s.keyOf(q.Search.Words, q.Search.MatchCase), [2]int{matches[0].From - shownContext, matches[len(matches)-1].To + overlap + shownContext})
}

// Narrow gives a question that has the same answer, and perhaps a shorter range.
func (m Memo) Narrow(s Source, q Question) Question {
	if q.Quotation == "" {
		return q
	}
	for _, matchCase := range []bool{false, true} {
		if found, ok := m.ranges.Get(s.keyOf(q.Quotation, matchCase)); ok {
			around := found.([2]int)
			q.From, q.To = max(q.From, around[0]), min(q.To, around[1])
			break
		}
	}
	return q
}
