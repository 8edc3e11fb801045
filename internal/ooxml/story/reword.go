package story

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/ooxml"
)

// A Result is the agreed words of a field that may be given others.
type Result struct {
	Code, Words string
	At          int // where they begin, in bytes of the agreed words without the spaces that those begin with
	pieces      []Piece
}

// Results leaves out the fields that are fixed, and those that have no words or several lines.
func (s *Story) Results() []Result { return s.resultsOf(func(f Field) bool { return !f.IsFixed }) }

// LockedResults are those of the fields that only a lock fixes.
func (s *Story) LockedResults() []Result {
	return s.resultsOf(func(f Field) bool { return f.IsOnlyLocked })
}

func (s *Story) resultsOf(counts func(Field) bool) (results []Result) {
	starts, isBlank := make([]int, len(s.Pieces)+1), true
	for i, p := range s.Pieces {
		if p.Inserted != nil {
			p.Words = ""
		}
		if isBlank {
			p.Words = strings.TrimLeftFunc(p.Words, unicode.IsSpace)
		}
		starts[i+1], isBlank = starts[i]+len(p.Words), isBlank && p.Words == ""
	}
	for _, f := range s.Fields {
		if !counts(f) {
			continue
		}
		r := Result{Code: f.Code, At: starts[f.From]}
		var words strings.Builder
		for _, p := range s.Pieces[f.From:f.To] {
			if p.Inserted == nil {
				words.WriteString(p.Words)
				r.pieces = append(r.pieces, p)
			}
		}
		if r.Words = words.String(); r.Words != "" && !strings.Contains(r.Words, "\n") {
			results = append(results, r)
		}
	}
	return results
}

// Reworded writes the element with other words for some of its Results. Those for which it is given none stay.
func (s *Story) Reworded(wordsFor func(Result) string) string {
	words := map[*ooxml.Node]string{}
	for _, r := range s.Results() {
		if now := wordsFor(r); now != "" {
			r.share(now, words)
		}
	}
	var b strings.Builder
	writeWithWords(&b, s.holder, words, "t")
	return b.String()
}

// share divides a field's new words among its pieces. What stays the same stays in its own run, which may be hidden.
func (r Result) share(value string, words map[*ooxml.Node]string) {
	old, now := []rune(r.Words), []rune(value)
	from, to := 0, len(old)
	for from < min(len(old), len(now))-1 && old[from] == now[from] {
		from++
	}
	for to > from && len(now) > from && old[to-1] == now[len(now)-1] {
		to, now = to-1, now[:len(now)-1]
	}
	if from == to && from > 0 { // What is only added goes with the character before it.
		from--
	}
	start := 0
	for _, p := range r.pieces {
		end := start + utf8.RuneCountInString(p.Words)
		switch rest := old[min(max(to, start), end):end]; {
		case start <= from && from < end:
			words[p.node] = string(slices.Concat(now[start:], rest))
		case from < start && start < to:
			words[p.node] = string(rest)
		}
		start = end
	}
}

// writeWithWords copies an element, but for some within its runs, in whose place it writes words.
func writeWithWords(b *strings.Builder, n *ooxml.Node, words map[*ooxml.Node]string, element string) {
	if n.Name == "" || n.IsEmpty() {
		b.WriteString(n.Raw)
		return
	}
	if n.Name == "del" {
		element = "delText"
	}
	b.WriteString(n.Tag)
	for child := range n.Children() {
		if now, isChanged := words[child]; isChanged {
			b.WriteString("<" + n.Prefix() + element + ` xml:space="preserve">` + ooxml.Escape(now) + "</" + n.Prefix() + element + ">")
		} else {
			writeWithWords(b, child, words, element)
		}
	}
	b.WriteString(n.Close())
}
