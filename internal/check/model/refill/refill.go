// Package refill is a bounded model of one question: when may a replica install a snapshot, and vote, before it has the texts?
//
// It leaves out all that the parent package's model covers. There is one log, whose entries are committed one after
// another by some pair of sites, and one document. A site votes on its log alone. The search visits every reachable
// state, and in each it destroys one site and checks that the other two can still rebuild the text with every committed edit.
package refill

import "fmt"

// Rules are the protocol's, unless a field takes one out.
type Rules struct {
	Edits int8 // the bound

	// Each of these shows that a rule is needed. They are off because each loses an edit; only the test that wants that counterexample turns one
	// on. Not measured; see journal/decisions/chunks.md.
	InstallWithoutTexts bool // even if the third site may lack them
	TrimWithoutTexts    bool // whatever the other sites may need
	ReportWithoutTexts  bool // that entries are recoverable
	ReportUncommitted   bool // as recoverable, entries that the disk holds and does not know to be committed
}

// site is what is on one disk.
type site struct {
	floor int8 // the log holds the entries beyond this
	known int8 // to be committed, and applied
	held  int8 // The entries beyond known are of use only while the site stays in the pair.
	gap   int8 // the text lacks the edits up to this; 0 if it is complete
	told  int8 // what the others last heard that it could recover
}

type state struct {
	sites     [3]site
	committed int8
	out       int8 // the site that is not in the pair
	wiped     int8 // the site whose disk was lost and has not yet been made whole, or none
}

const none = -1

// Check returns how many states it visited, and a state in which losing one site loses an edit, if there is one.
func Check(rules Rules) (states int, err error) {
	start := state{out: 2, wiped: none}
	seen, queue := map[state]bool{start: true}, []state{start}
	for ; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		for lost := range int8(3) {
			if (s.wiped == none || s.wiped == lost) && !rules.survives(s, lost) {
				return len(seen), fmt.Errorf("losing site %d loses an edit in %+v", lost, s)
			}
		}
		for _, next := range append(rules.repairs(s, none), rules.events(s)...) {
			if !seen[next] {
				seen[next], queue = true, append(queue, next)
			}
		}
	}
	return len(seen), nil
}

// survives reports whether the two other sites can both come to have the whole text.
func (rules Rules) survives(start state, lost int8) bool {
	seen, queue := map[state]bool{start: true}, []state{start}
	for ; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		if s.whole((lost+1)%3) && s.whole((lost+2)%3) {
			return true
		}
		for _, next := range rules.repairs(s, lost) {
			if !seen[next] {
				seen[next], queue = true, append(queue, next)
			}
		}
	}
	return false
}

func (s state) whole(i int8) bool { return s.sites[i].known == s.committed && s.sites[i].gap == 0 }

func (s state) with(i int8, changed site) state {
	s.sites[i] = changed
	if s.wiped == i && s.whole(i) {
		s.wiped = none
	}
	return s
}

// repairs are the steps by which sites catch up. A lost site takes no part in them.
func (rules Rules) repairs(s state, lost int8) (next []state) {
	for i := range int8(3) {
		if i == lost {
			continue
		}
		if own := s.sites[i]; i != s.out {
			own.known = own.held // A member learns, in its view or by a view change, that its entries are committed.
			next = append(next, s.with(i, own))
		}
		for donor := range int8(3) {
			if donor != i && donor != lost {
				next = append(next, rules.copies(s, i, donor, lost)...)
			}
		}
	}
	return next
}

// copies are the ways in which one site can take something from a donor.
func (rules Rules) copies(s state, i, donor, lost int8) (next []state) {
	own, theirs, third := s.sites[i], s.sites[donor], 3-i-donor
	if own.gap > 0 && theirs.gap == 0 && own.gap <= theirs.known {
		filled := own
		filled.gap = 0
		next = append(next, s.with(i, filled))
	}
	switch {
	case theirs.known <= own.known:
	case theirs.floor <= own.known: // a tail of entries
		own.known, own.held = theirs.known, max(theirs.known, own.held)
		next = append(next, s.with(i, own))
	case theirs.gap == 0: // a snapshot, which replaces this site's log
		own.floor, own.known, own.held, own.gap = theirs.floor, theirs.known, theirs.known, 0
		next = append(next, s.with(i, own)) // It has copied the donor's texts first.
		if third != lost && s.sites[third].told >= theirs.floor || rules.InstallWithoutTexts {
			own.gap = theirs.known
			next = append(next, s.with(i, own))
		}
	}
	return next
}

// events are all the other steps.
func (rules Rules) events(s state) (next []state) {
	a, b := (s.out+1)%3, (s.out+2)%3
	if s.committed < rules.Edits && s.sites[a].held == s.committed && s.sites[b].held == s.committed {
		grown := s
		grown.committed++
		grown.sites[a].held, grown.sites[b].held = grown.committed, grown.committed
		next = append(next, grown)
	}
	for i := range int8(3) {
		next = append(next, rules.report(s, i), rules.trim(s, i))
		// A view change needs two sites with the whole log, and no text.
		if other := 3 - i - s.out; i != s.out && s.sites[s.out].known == s.committed && s.sites[other].known == s.committed {
			changed := s
			changed.out = i
			next = append(next, changed)
		}
		if s.wiped == none {
			blank := s
			blank.sites[i], blank.wiped = site{told: s.sites[i].told}, i
			next = append(next, blank)
		}
	}
	return next
}

// report is a probe's answer. The others believe it until the next, however late that is.
func (rules Rules) report(s state, i int8) state {
	own := &s.sites[i]
	own.told = own.known
	if rules.ReportUncommitted {
		own.told = own.held
	}
	if own.gap > 0 && !rules.ReportWithoutTexts {
		own.told = 0
	}
	return s
}

// trim forgets the stable entries, which are those that both members know to be committed.
func (rules Rules) trim(s state, i int8) state {
	own := &s.sites[i]
	floor := min(own.known, s.sites[(s.out+1)%3].known, s.sites[(s.out+2)%3].known)
	if own.gap > 0 && !rules.TrimWithoutTexts {
		floor = min(floor, s.sites[(i+1)%3].told, s.sites[(i+2)%3].told)
	}
	own.floor = max(own.floor, floor)
	return s
}
