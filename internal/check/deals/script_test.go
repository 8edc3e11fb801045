package deals

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

type act string

const (
	reword  act = "reword"
	move    act = "move"
	remove  act = "delete"
	add     act = "add"
	comment act = "comment"
	decide  act = "decide"
	settle  act = "settle"
	revert  act = "revert"
	restore act = "restore"
	send    act = "send"
	receive act = "receive"
)

// them is the author of the other side's steps, which change their file.
const them = "them"

var editors = []string{"editor-1", "editor-2", "editor-3"}

// A way is how one of us moves a clause.
type way int

const (
	byCopy     way = iota // in one edit
	byRetyping            // likewise, as plain words
	byPasting             // a slice, after an edit that cuts it
	ways

	// Only drawRetyped has these.
	withEndBefore // as plain words, with the line end before the clause and not its own
	inOnePatch    // which retypes all the clauses that it passes
)

type step struct {
	do             act
	by             string // or, for a revert, of whom
	clause, before string
	way            way

	slot         int
	salt         uint64
	isOfOneDigit bool

	mode        string
	site        int
	behind      int  // how many versions old its base is, or the one that it restores
	isInNewTab  bool // its base may lack an edit of its own author's
	isUntracked bool
}

func (s step) String() string {
	type fields step
	return fmt.Sprintf("%+v", fields(s))
}

// A script is one deal. A person decides all that is pending, and settles every conflict, at its end.
type script struct {
	seed             uint64
	steps            []step
	isSerial         bool // nothing races
	rejectsUntracked bool
}

func draw(seed uint64) script {
	r := rand.New(rand.NewPCG(seed, 0))
	s := script{seed: seed, isSerial: r.IntN(5) == 0, rejectsUntracked: r.IntN(5) == 0}
	busy := []string{pick(r, original), pick(r, original)}
	someClause := func() string { return pick(r, pick(r, [][]string{busy, busy, busy, original})) }
	change := func(by string, others ...act) step {
		c := step{by: by, clause: someClause(), slot: r.IntN(2), salt: r.Uint64(), isOfOneDigit: r.IntN(5) < 3, way: way(r.IntN(int(ways)))}
		c.do = pick(r, slices.Concat(slices.Repeat([]act{reword, move}, 4), others))
		if c.before = pick(r, append(slices.Clone(original), signature)); c.do == add {
			c.clause = pick(r, addable)
		}
		return c
	}
	for range 2 + r.IntN(5) {
		acts, modes := []act{comment, decide, settle}, []string{"merge", "if_unchanged"}
		if !s.isSerial {
			acts, modes = append(acts, revert, restore), append(modes, "merge", "suggest")
		}
		c := step{do: pick(r, acts), by: pick(r, editors), clause: someClause(), behind: 1 + r.IntN(3)}
		if r.IntN(4) > 0 {
			c = change(c.by, reword, remove, add)
			if c.site, c.mode = r.IntN(3), pick(r, modes); !s.isSerial {
				c.behind, c.isInNewTab = pick(r, []int{0, 0, 1, 1, 2}), r.IntN(5) == 0
			}
		}
		s.steps = append(s.steps, c)
	}
	for done, turns := 0, pick(r, []int{0, 0, 1, 1, 2}); turns > 0; turns-- {
		var theirs []step
		for range 1 + r.IntN(3) {
			c := change(them, remove)
			c.isUntracked = r.IntN(5) < 2
			theirs = append(theirs, c)
		}
		sent := done + r.IntN(len(s.steps)-done+1)
		back, theirs := sent+r.IntN(len(s.steps)-sent+1), append(theirs, step{do: receive})
		if s.isSerial {
			back, theirs = sent, append(theirs, step{do: decide})
		}
		s.steps, done = slices.Insert(slices.Insert(s.steps, back, theirs...), sent, step{do: send}), back+len(theirs)+1
	}
	return s
}

// drawRetyped has all our moves made as plain words, in the ways that name no paragraph. Unless nothing races, a mover is reverted at the end.
func drawRetyped(seed uint64) script {
	s, r := draw(seed), rand.New(rand.NewPCG(seed, 2))
	var movers []string
	for i, c := range s.steps {
		if c.do == move && c.by != them {
			s.steps[i].way, movers = pick(r, []way{withEndBefore, inOnePatch}), append(movers, c.by)
		}
	}
	if len(movers) > 0 && !s.isSerial {
		s.steps = append(s.steps, step{do: revert, by: pick(r, movers)})
	}
	return s
}
