package main

import (
	"cmp"
	"slices"
)

// A queue decides which jobs run, and on which cores. It has no clock: times are seconds since the first job began.
// Whatever the jobs' expected times, no core is ever promised more than once over, and every job starts.
type queue struct {
	cores   int
	waiting []*job // those that judge time first, and then the longest
	running []placement
}

// A placement is a job on a row of cores.
type placement struct {
	job          *job
	first, cores int
	share        float64 // of each of those cores; 1 leaves room for no other job
	begins, ends float64 // as expected
}

func newQueue(jobs []*job, cores int) *queue {
	stage := map[bool]int{true: 1, false: 2}
	inOrder := func(a, b *job) int {
		return cmp.Or(cmp.Compare(stage[a.first], stage[b.first]), cmp.Compare(b.seconds, a.seconds))
	}
	return &queue{cores: cores, waiting: slices.SortedStableFunc(slices.Values(jobs), inOrder)}
}

// start returns the jobs that begin now. A job that must wait reserves the cores that it can have soonest,
// and shorter ones take those only if they are not expected to delay it.
func (q *queue) start(now float64) (started []placement) {
	var reserved []placement
	var waiting []*job
	for _, j := range q.waiting {
		candidates := slices.DeleteFunc(q.candidates(j, now), func(p placement) bool {
			return slices.ContainsFunc(reserved, func(r placement) bool { return p.overlaps(r) && p.ends > r.begins })
		})
		if p, ok := tightestFit(candidates, q.running); ok {
			q.running, started = append(q.running, p), append(started, p)
			continue
		}
		waiting = append(waiting, j)
		if p, ok := q.soonestFit(candidates); ok {
			reserved = append(reserved, p)
		}
	}
	q.waiting = waiting
	return started
}

func (q *queue) end(j *job) {
	q.running = slices.DeleteFunc(q.running, func(p placement) bool { return p.job == j })
}

// candidates lists the rows of cores that a job could have.
func (q *queue) candidates(j *job, now float64) (rows []placement) {
	cores, busy := j.cores, j.busy
	if cores > q.cores {
		// Bursts no longer even out among many cores, so leave more room.
		cores, busy = q.cores, 2*busy
	}
	for first := 0; first < q.cores; first += cores {
		rows = append(rows, placement{j, min(first, q.cores-cores), cores, min(1, busy/float64(cores)), now, now + j.seconds})
	}
	return rows
}

func (q *queue) soonestFit(candidates []placement) (placement, bool) {
	running := slices.SortedFunc(slices.Values(q.running), func(a, b placement) int { return cmp.Compare(a.ends, b.ends) })
	for i, ended := range running {
		if p, ok := tightestFit(candidates, running[i+1:]); ok {
			p.begins = ended.ends
			return p, true
		}
	}
	return placement{}, false
}

// tightestFit packs jobs that share cores together, which keeps other cores free for those that do not.
func tightestFit(candidates, running []placement) (best placement, ok bool) {
	const rounding = 1e-9
	fullest := -1.0
	for _, p := range candidates {
		if used := p.used(running); used+p.share <= 1+rounding && used > fullest {
			best, fullest, ok = p, used, true
		}
	}
	return best, ok
}

// used says how much of its fullest core the running jobs take.
func (p placement) used(running []placement) (most float64) {
	for core := p.first; core < p.first+p.cores; core++ {
		used := 0.0
		for _, r := range running {
			if r.overlaps(placement{first: core, cores: 1}) {
				used += r.share
			}
		}
		most = max(most, used)
	}
	return most
}

func (p placement) overlaps(other placement) bool {
	return p.first < other.first+other.cores && other.first < p.first+p.cores
}
