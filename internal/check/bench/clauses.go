package bench

import "quillmesh.dev/quillmesh/internal/prose"

// A span is the characters of one clause, without its newline.
type span struct{ from, to int32 }

func (s span) length() int { return int(s.to - s.from) }

// numberedLines finds the clauses of a plain contract: the lines that start with a number.
func (r *rope) numberedLines(expected int) []span {
	found := make([]span, 0, expected)
	for first, line := range r.lines {
		if first.numbered {
			found = append(found, line)
		}
	}
	return found
}

// shortestClause is longer than the real contract's headings and cells.
const shortestClause = 60

// A roster follows the clauses of the real contract, whose numbers are not in its text. Each clause has a slot,
// which it keeps while others come and go around it. So the hottest clause is the same one in every version.
type roster struct {
	firstLengths []int // by slot
	firstLength  int   // of the whole text
}

func newRoster(text *rope) *roster {
	r := &roster{firstLength: text.length}
	for first, line := range text.lines {
		if line.length() >= shortestClause {
			r.firstLengths = append(r.firstLengths, line.length())
			first.slot = int32(len(r.firstLengths))
		}
	}
	return r
}

// clauses finds them by slot. A slot whose clause was joined to another, or moved, goes to a new clause.
// Until there is a new clause, the slot repeats the one before.
func (r *roster) clauses(text *rope) []span {
	type newcomer struct {
		first *piece
		line  span
	}
	var waiting []newcomer
	var last span
	found := make([]span, len(r.firstLengths))
	for first, line := range text.lines {
		switch {
		case first.slot > 0 && found[first.slot-1] == (span{}):
			found[first.slot-1], last = line, line
		case line.length() >= shortestClause:
			waiting = append(waiting, newcomer{first, line})
		}
	}
	for i := range found {
		switch {
		case found[i] != span{}:
			last = found[i]
		case len(waiting) > 0:
			found[i], waiting[0].first.slot = waiting[0].line, int32(i+1)
			waiting = waiting[1:]
		default:
			found[i] = last
		}
	}
	return found
}

// hasShrunk reports whether a clause is shorter than it was at first.
func (v *view) hasShrunk(clause int) bool {
	if v.roster != nil {
		return v.clauses[clause].length() < v.roster.firstLengths[clause]
	}
	return v.clauses[clause].length() < prose.ClauseLength
}

// growth is the share by which the whole text has grown.
func (v *view) growth() float64 {
	if v.roster != nil {
		return float64(v.length)/float64(v.roster.firstLength) - 1
	}
	n := len(v.clauses)
	return float64(v.clauses[n-1].to)/float64(n*prose.ClauseLength) - 1
}
