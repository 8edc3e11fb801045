// Package silence is a model of the question whether B and C may go on without A's silent machine, whose neighbour would start a blank replica.
//
// It has no rule of its own. It finds every run with at most one bad disk, and sorts the runs by all that B and C hold at their end.
// To go on is safe only where none of those runs would lose an edit. Any site may be silent for any time, so the length of a wait tells no two runs apart.
package silence

import "slices"

const (
	a, b, c = 0, 1, 2
	sites   = 3
)

// Site is all that a site can tell of itself.
type Site struct {
	Log         uint8 // a bit for each edit on its disk
	KeptRunning bool  // it has not rebooted since its last view
	// HasRetired is the site that it and its partner have left out of the voters, counted from one.
	HasRetired uint8
}

// Heard is what B and C hold.
type Heard [2]Site

// Covers reports whether one of the two has kept running, and has retired a site, so that it took part in every commit since.
func (h Heard) Covers() bool {
	return slices.ContainsFunc(h[:], func(s Site) bool { return s.KeptRunning && s.HasRetired != 0 })
}

// Verdict is what going on would do in the runs that end with one Heard.
type Verdict struct {
	// Harmless is a shortest run with no bad disk and at most one edit, if there is one.
	Harmless []string
	// Losing is a shortest run in which going on loses an acknowledged edit, if there is one.
	Losing []string
}

type state struct {
	at         [sites]Site
	copies     [sites]Site // the latest copy of each disk
	edits      uint8
	hasOldDisk bool
}

// maxEdits leaves room for an edit that B and C know nothing of, beside the one that a harmless run may have.
const maxEdits = 2

// Search tries every run.
func Search() map[Heard]Verdict {
	running := Site{KeptRunning: true}
	queue := []state{{at: [sites]Site{running, running, running}}}
	stories, verdicts := map[state][]string{queue[0]: {"all three form a view"}}, map[Heard]Verdict{}
	for ; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		heard := Heard{s.at[b], s.at[c]}
		verdict := verdicts[heard]
		if verdict.Harmless == nil && !s.hasOldDisk && s.edits < maxEdits {
			verdict.Harmless = stories[s]
		}
		if acknowledged := uint8(1)<<s.edits - 1; verdict.Losing == nil && s.at[b].Log|s.at[c].Log != acknowledged {
			verdict.Losing = stories[s]
		}
		verdicts[heard] = verdict
		s.successors(func(did string, next state) {
			if stories[next] == nil {
				stories[next], queue = append(slices.Clip(stories[s]), did), append(queue, next)
			}
		})
	}
	return verdicts
}

func name(site int) string { return string(rune('A' + site)) }

func (s state) successors(reach func(did string, next state)) {
	for x := range sites {
		next := s
		next.copies[x] = Site{Log: s.at[x].Log, HasRetired: s.at[x].HasRetired}
		reach(name(x)+"'s disk is copied", next)

		next = s
		next.at[x].KeptRunning = false
		reach(name(x)+" reboots", next)

		if !s.hasOldDisk {
			next.at[x], next.hasOldDisk = s.copies[x], true
			reach(name(x)+" reboots on the copy", next)
		}
		s.stepsWithout(x, reach)
	}
	all := Site{Log: s.at[a].Log | s.at[b].Log | s.at[c].Log, KeptRunning: true}
	s.at = [sites]Site{all, all, all}
	reach("all three form a view", s)
}

// stepsWithout gives what two sites can do while the third hears nothing.
func (s state) stepsWithout(third int, reach func(did string, next state)) {
	x, y, left := (third+1)%sites, (third+2)%sites, uint8(third+1)
	works := func(s Site) bool { return s.KeptRunning && (s.HasRetired == 0 || s.HasRetired == left) }
	if !works(s.at[x]) || !works(s.at[y]) {
		return
	}
	both, log := name(x)+" and "+name(y), s.at[x].Log|s.at[y].Log
	if next := s; s.edits < maxEdits {
		next.at[x].Log, next.at[y].Log, next.edits = log|1<<s.edits, log|1<<s.edits, s.edits+1
		reach(both+" acknowledge an edit", next)
	}
	voter := Site{Log: log, KeptRunning: true, HasRetired: left}
	s.at[x], s.at[y] = voter, voter
	reach(both+" retire "+name(third), s)
}
