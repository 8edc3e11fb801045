// Package listing is a bounded model of one question: may a replica apply entries, and answer, before it has every document's record?
//
// There are two logs, whose entries may be applied in any order, and one document, which some of them edit. The replica starts from a snapshot
// without that document's record. It may be sent the record as of any state of any donor, at any time and any number of times.
// It may crash, and an override may give up the entries that it does not know to be committed.
// In every reachable state in which it would answer, it must have each applied edit exactly once, with its ID, and no other.
package listing

import "fmt"

// Rules are the protocol's, unless a field takes one out. Each gives a wrong answer; only the test that wants that counterexample turns one on.
// Not measured; see journal/decisions/partial-snapshots.md.
type Rules struct {
	ApplyUnknown    bool // an entry, as if its document were new
	AnswerUnknown   bool // that there is no such document
	AnswerAhead     bool // from a record that holds entries which are not applied
	OldDonor        bool // answers, though its checkpoint is older than the snapshot
	TakeUncommitted bool // a record that holds entries which are not known to be committed
	ReplaceRecord   bool // by a later answer
	ApplyTwice      bool // an entry that the record holds
	SkipID          bool // of such an entry
	ForgetAhead     bool // what the record holds, when another entry is applied to it
}

const (
	logs   = 2
	length = 2
)

type vector [logs]int8

func (v vector) includes(w vector) bool { return v[0] >= w[0] && v[1] >= w[1] }
func (v vector) join(w vector) vector   { return vector{max(v[0], w[0]), max(v[1], w[1])} }

// counts says how often each entry is there.
type counts [logs][length]int8

func (c counts) within(v vector) counts {
	for log := range logs {
		clear(c[log][v[log]:])
	}
	return c
}

type replica struct {
	applied, committed vector
	ids                counts
	listed             bool
	edits              counts // in the record
	touched            vector
}

type state struct {
	edits      counts // the entries that edit the document
	snapshot   vector
	now, saved replica
	overridden bool
}

// Check returns how many states it visited, and one in which the replica would give a wrong answer, if there is one.
func Check(rules Rules) (states int, err error) {
	seen, queue := map[state]bool{}, starts()
	for ; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		if right := s.edits.within(s.now.applied); rules.answers(s.now) && (s.now.edits != right || s.now.ids != right) {
			return len(seen), fmt.Errorf("a wrong answer in %+v", s)
		}
		for _, next := range rules.steps(s) {
			if !seen[next] {
				seen[next], queue = true, append(queue, next)
			}
		}
	}
	return len(seen), nil
}

func vectors() (all []vector) {
	for n := range int8((length + 1) * (length + 1)) {
		all = append(all, vector{n / (length + 1), n % (length + 1)})
	}
	return all
}

func starts() (all []state) {
	for bits := range 1 << (logs * length) {
		var edits counts
		for i := range logs * length {
			edits[i/length][i%length] = int8(bits >> i & 1)
		}
		for _, v := range vectors() {
			r := replica{applied: v, committed: v, ids: edits.within(v)}
			all = append(all, state{edits: edits, snapshot: v, now: r, saved: r})
		}
	}
	return all
}

func (rules Rules) answers(r replica) bool {
	return (r.listed || rules.AnswerUnknown) && (r.applied.includes(r.touched) || rules.AnswerAhead)
}

func (rules Rules) steps(s state) (next []state) {
	become := func(r replica) {
		changed := s
		changed.now = r
		next = append(next, changed)
	}
	for log := range logs {
		if r := s.now; r.committed[log] < length {
			r.committed[log]++
			become(r)
		}
		become(rules.apply(s, log))
	}
	for _, donor := range vectors() {
		become(rules.take(s, donor))
	}
	become(s.saved) // a crash
	checkpoint := s
	checkpoint.saved = s.now
	next = append(next, checkpoint)
	if !s.overridden { // Its view is saved, and other entries take the places of those given up.
		checkpoint.overridden, checkpoint.edits = true, s.edits.within(s.now.committed)
		next = append(next, checkpoint)
	}
	return next
}

func (rules Rules) apply(s state, log int) replica {
	r, place := s.now, s.now.applied[log]
	if place == r.committed[log] {
		return r
	}
	r.applied[log]++
	switch {
	case s.edits[log][place] == 0:
	case !r.listed && !rules.ApplyUnknown:
		return s.now
	case place < r.touched[log] && !rules.ApplyTwice:
		if !rules.SkipID {
			r.ids[log][place]++
		}
	default:
		r.ids[log][place]++
		r.edits[log][place]++
		if r.listed, r.touched = true, r.touched.join(r.applied); rules.ForgetAhead {
			r.touched = r.applied
		}
	}
	return r
}

// take is an answer from a donor whose checkpoint has applied the given entries.
func (rules Rules) take(s state, donor vector) replica {
	r := s.now
	if (donor.includes(s.snapshot) || rules.OldDonor) && (r.committed.includes(donor) || rules.TakeUncommitted) && (!r.listed || rules.ReplaceRecord) {
		r.listed, r.edits, r.touched = true, s.edits.within(donor), donor
	}
	return r
}
