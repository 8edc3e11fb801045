package clash

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

// logPrefix and a paragraph's ID are the key of its log. That register has rival values just if edits that had not seen each other wrote it.
const logPrefix = "done-"

// A kind is what an edit did to a paragraph.
type kind byte

const (
	moved     kind = 'm' // or pasted, or put back
	reordered kind = 'r' // by one patch that retyped it and others, any of which may be the one that moved
	cut       kind = 'c'
	commented kind = 'k'
	retyped   kind = 'f' // a part of a figure
	became    kind = 'b' // another, when a file's move was accepted
	continues kind = 'p' // another, since a split or a join
)

// An entry is a kind and a short name of its edit. A subject may follow: a short name of the figure as it read before, or of the author of a move or a cut, or the ID of the other paragraph.
type entry string

const nameLength = 7

func shortName(s string) string {
	name := vocab.Fingerprint(s)
	if len(name) < nameLength {
		name += strings.Repeat("0", nameLength)
	}
	return name[len(name)-nameLength:]
}

func newEntry(k kind, edit string) entry { return entry(string(rune(k)) + shortName(edit)) }

func (e entry) kind() kind { return kind(e[0]) }

func (e entry) edit() string { return string(e[1:min(len(e), 1+nameLength)]) }

func (e entry) subject() string { return string(e[min(len(e), 1+nameLength):]) }

// A log has the latest entries of each kind, earliest first.
type log []entry

const keptOfEachKind = 6

func decodeLog(value string) (l log) {
	for field := range strings.FieldsSeq(value) {
		l = append(l, entry(field))
	}
	return l
}

func (l log) encode() string {
	var fields []string
	for _, e := range l {
		fields = append(fields, string(e))
	}
	return strings.Join(fields, " ")
}

func (l log) count(k kind) (n int) {
	for _, e := range l {
		if e.kind() == k {
			n++
		}
	}
	return n
}

func (l log) with(e entry) log {
	if slices.Contains(l, e) {
		return l
	}
	if l.count(e.kind()) >= keptOfEachKind {
		oldest := slices.IndexFunc(l, func(other entry) bool { return other.kind() == e.kind() })
		l = slices.Delete(l, oldest, oldest+1)
	}
	return append(l, e)
}

func (l log) without(other log) log {
	return slices.DeleteFunc(slices.Clone(l), func(e entry) bool { return slices.Contains(other, e) })
}

// isCut reports whether the paragraph was cut, and has not been put anywhere since.
func (l log) isCut() bool {
	for _, e := range slices.Backward(l) {
		if e.kind() == moved || e.kind() == cut {
			return e.kind() == cut
		}
	}
	return false
}

// merge joins the rival values of a log, and gives the reason and the causes of their clash, if they have one.
func merge(values []string) (all log, clash Item) {
	for i, value := range values {
		own := decodeLog(value)
		for _, other := range values[:i] {
			a, b := own.without(decodeLog(other)), decodeLog(other).without(own)
			if why := clashOf(a, b); why != "" {
				clash.Reason = why
				for _, e := range slices.Concat(a, b) {
					clash.causes = append(clash.causes, e.edit())
				}
			}
		}
		for _, e := range own {
			all = all.with(e)
		}
	}
	return all, clash
}

// clashOf is given what each of two sides did without having seen the other.
func clashOf(a, b log) Reason {
	if len(a) == 0 || len(b) == 0 {
		return ""
	}
	if a.count(moved)+b.count(moved) > 0 {
		return RacedMove
	}
	sharesFigure := func(e entry) bool {
		return e.kind() == retyped && slices.ContainsFunc(b, func(other entry) bool { return other.kind() == retyped && other.subject() == e.subject() })
	}
	few, many := min(a.count(retyped), b.count(retyped)), max(a.count(retyped), b.count(retyped))
	if mayHaveForgotten := few > 0 && many == keptOfEachKind; mayHaveForgotten || slices.ContainsFunc(a, sharesFigure) {
		return MixedFigure
	}
	return ""
}

func logOf(s *sheet.Sheet, id sheet.ID) log {
	l, _ := merge(s.RivalValues(logPrefix + string(id)))
	return l
}

// record adds to a paragraph's log. That replaces the rival values, so a clash among those is listed first.
func record(p *sheet.Plan, id sheet.ID, e entry) {
	key := logPrefix + string(id)
	l, clash := merge(p.RivalValues(key))
	if clash.Reason != "" {
		clash.add(p, id)
	}
	p.SetValue(key, l.with(e).encode())
}

// HasMoved reports whether a paragraph has ever been moved, pasted or put back.
func HasMoved(s *sheet.Sheet, id sheet.ID) bool { return logOf(s, id).count(moved) > 0 }

// mayHaveMoved is also true of a paragraph that has changed places with another.
func mayHaveMoved(s *sheet.Sheet, id sheet.ID) bool {
	l := logOf(s, id)
	return l.count(moved)+l.count(reordered) > 0
}

// movedBy names the paragraphs of which any of some edits is among the latest movers. It goes through all the logs.
func movedBy(s *sheet.Sheet, edits []string) (ids []sheet.ID) {
	wanted := map[entry]bool{}
	for _, edit := range edits {
		wanted[newEntry(moved, edit)] = true
	}
	for key, values := range s.AllRivalValues(logPrefix) {
		if slices.ContainsFunc(decodeLog(strings.Join(values, " ")), func(e entry) bool { return wanted[e[:len(e)-len(e.subject())]] }) {
			ids = append(ids, sheet.ID(key[len(logPrefix):]))
		}
	}
	return ids
}
