package deals

import (
	"slices"
	"strings"
)

type slot struct {
	clause string
	index  int
}

// A write is a value that one author meant whole.
type write struct {
	value, by                          string
	isUntracked, isApplied, isReverted bool
}

// An oracle has what the authors of one deal meant.
type oracle struct {
	writes    map[slot][]*write
	isRemoved map[string]bool   // somebody has asked for that
	comments  map[string]string // the clause of each, by its ID
	// A person who settles or restores may choose away what another wrote.
	hasSettled, hasRestored bool
}

func (o *oracle) write(s step, value string) *write {
	w, at := &write{value: value, by: s.by, isUntracked: s.isUntracked}, slot{s.clause, s.slot}
	o.writes[at] = append(o.writes[at], w)
	return w
}

// known finds a clause, if it is whole and somebody meant each of its values.
func (o *oracle) known(text, clause string) (place, bool) {
	p, found := find(text, clause)
	for i, value := range p.values {
		found = found && (value == firstValues[i] || slices.ContainsFunc(o.writes[slot{clause, i}], func(w *write) bool { return w.value == value }))
	}
	return p, found
}

// judge gives the law that a signed text breaks, or "". It is given the words of each comment.
func (o *oracle) judge(signed string, commented map[string]string, rejectsUntracked bool) string {
	for clause := range forms {
		switch count := strings.Count(signed, clause+"."); {
		case count > 1:
			return "Once: " + clause + " is there twice"
		case count == 0 && slices.Contains(original, clause) && !o.isRemoved[clause]:
			return "Once: nobody removed " + clause
		}
	}
	for line := range strings.Lines(signed) {
		clause, _, _ := strings.Cut(line, ".")
		if line == "\n" || line == signature+".\n" {
			continue
		} else if forms[clause] == "" {
			return "Whole: words lie outside their clause: " + line
		} else if _, isKnown := o.known(line, clause); !isKnown {
			return "Whole: nobody meant " + line
		}
	}
	for at, writes := range o.writes {
		p, found := find(signed, at.clause)
		if len(writes) > 1 || !found || o.isRemoved[at.clause] || o.hasSettled || o.hasRestored {
			continue
		}
		switch w, isSigned := writes[0], p.values[at.index] == writes[0].value; {
		case w.value == firstValues[at.index]:
		case isSigned && w.isReverted:
			return "Same: a reverted word is signed: " + w.value
		case isSigned && w.isUntracked && rejectsUntracked:
			return "Same: a rejected word is signed: " + w.value
		case !isSigned && w.isApplied && !w.isReverted:
			return "Same: a word that had no rival is undone: " + w.value
		}
	}
	for id, clause := range o.comments {
		if commented[id] != clause && !o.isRemoved[clause] && !o.hasSettled {
			return "Same: a comment has left " + clause
		}
	}
	return ""
}
