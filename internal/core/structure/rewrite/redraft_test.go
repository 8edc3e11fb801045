package rewrite_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"unicode/utf8"
)

// A redraft is some clauses with a note each, their new wording, and what its writer meant.
type redraft struct {
	Old, New string
	Notes    []int // the offset of each in Old
	Lines    []int // the new line of each, or -1 if its clause was dropped
	Offsets  []int // its offset in New, or -1 if its word was changed
	Clauses  []int // the new line at which each clause begins, or -1
	IsLight  bool  // under a fifth of one clause has changed, and not the word that holds its note
}

// A term is a word with the signs that cling to it. note and begins count clauses from 1.
type term struct {
	text         string
	note, begins int
	changed      bool
}

func termsOf(clause string) (terms []term) {
	for text := range strings.FieldsSeq(clause) {
		terms = append(terms, term{text: text})
	}
	return terms
}

// A style changes about a share of a clause's terms, with words that other gives, and says how many it changed.
type style func(r *rand.Rand, terms []term, share float64, other func() []term) (_ []term, changed int)

// wordForWord replaces single words.
func wordForWord(r *rand.Rand, terms []term, share float64, other func() []term) (_ []term, changed int) {
	for i := range terms {
		if from := other(); r.Float64() < share {
			terms[i].text, terms[i].changed = from[r.IntN(len(from))].text, true
			changed++
		}
	}
	return terms, changed
}

// byPhrases adds, drops, replaces and moves phrases. Some that it adds are the clause's own, as when a defined term is repeated.
func byPhrases(r *rand.Rand, terms []term, share float64, other func() []term) (_ []term, changed int) {
	own := slices.Clone(terms)
	phraseOf := func(from []term) (phrase []term) {
		first := r.IntN(len(from))
		for _, t := range from[first:min(len(from), first+1+r.IntN(6))] {
			phrase = append(phrase, term{text: t.text})
		}
		return phrase
	}
	for wanted := share * float64(len(terms)); float64(changed) < wanted; {
		from := 1 + r.IntN(len(terms)-1)
		to := min(len(terms), from+1+r.IntN(6))
		taken := slices.Clone(terms[from:to])
		var put []term
		switch kind := r.IntN(8); {
		case kind == 0 && len(terms)-len(taken) > 2:
			terms = slices.Delete(terms, from, to)
			terms = slices.Insert(terms, 1+r.IntN(len(terms)), taken...)
			changed += len(taken)
			continue
		case kind <= 2 && len(terms)-len(taken) > 2:
		case kind == 3:
			put, taken, to = phraseOf(own), nil, from
		case kind <= 5:
			put, taken, to = phraseOf(other()), nil, from
		default:
			put = phraseOf(other())
		}
		terms = slices.Replace(terms, from, to, put...)
		for _, t := range taken {
			if t.note > 0 {
				terms[from+len(put)-1].note, terms[from+len(put)-1].changed = t.note, true
			}
		}
		changed += max(len(taken), len(put))
	}
	return terms, changed
}

// redraftOf rewords n clauses in a row. It also splits some, and if there are several it drops, adds and swaps them.
func redraftOf(r *rand.Rand, clauses []string, n int, reword style) (d redraft) {
	first := r.IntN(len(clauses) - n)
	other := func() []term { return termsOf(clauses[(first+n+r.IntN(len(clauses)-n))%len(clauses)]) }
	var lines [][]term
	for i, clause := range clauses[first:][:n] {
		terms := termsOf(clause)
		noted, length := min(len(terms)-1, r.IntN(2*len(terms))), len(terms)
		for k, t := range terms {
			if d.Old += strings.Repeat(" ", min(k, 1)) + t.text; k == noted {
				d.Notes = append(d.Notes, utf8.RuneCountInString(d.Old))
			}
		}
		d.Old += "\n"
		terms[noted].note, terms[0].begins = i+1, i+1
		if n > 1 && r.IntN(8) == 0 {
			lines = append(lines, other())
		}
		terms, changed := reword(r, terms, []float64{0, 0.05, 0.2, 0.6}[r.IntN(4)], other)
		d.IsLight = n == 1 && changed > 0 && 5*changed < length
		switch k := 1 + r.IntN(len(terms)-1); {
		case n > 1 && r.IntN(8) == 0:
		case r.IntN(8) == 0:
			lines = append(lines, terms[:k], terms[k:])
		default:
			lines = append(lines, terms)
		}
	}
	if n > 1 && len(lines) > 1 && r.IntN(4) == 0 {
		i, j := r.IntN(len(lines)), r.IntN(len(lines))
		lines[i], lines[j] = lines[j], lines[i]
	}
	unknown := slices.Repeat([]int{-1}, n)
	d.Lines, d.Offsets, d.Clauses = slices.Clone(unknown), slices.Clone(unknown), unknown
	for i, terms := range lines {
		for k, t := range terms {
			if d.New += strings.Repeat(" ", min(k, 1)) + t.text; t.note > 0 {
				if d.Lines[t.note-1] = i; !t.changed {
					d.Offsets[t.note-1] = utf8.RuneCountInString(d.New)
				}
			}
			if t.begins > 0 {
				d.Clauses[t.begins-1] = i
			}
		}
		d.New += "\n"
	}
	d.IsLight = d.IsLight && d.Offsets[0] >= 0
	return d
}
