package main

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// play runs a queue on virtual time, and returns when its last job ended.
func play(t *testing.T, jobs []*job, cores int, takes func(*job) float64) (now float64) {
	q, ends := newQueue(jobs, cores), map[*job]float64{}
	for range jobs {
		for _, p := range q.start(now) {
			if _, again := ends[p.job]; again || p.first < 0 || p.first+p.cores > cores {
				t.Fatalf("%+v starts twice, or on cores that are not among the %d", p, cores)
			}
			ends[p.job] = now + takes(p.job)
		}
		if len(q.running) == 0 {
			t.Fatalf("%d jobs wait on an idle machine", len(q.waiting))
		}
		for i, p := range q.running {
			if p.used(q.running) > 1.001 {
				t.Fatalf("the cores of %+v are promised more than once over", p)
			}
			if p.job.busy == float64(p.job.cores) && slices.ContainsFunc(slices.Delete(slices.Clone(q.running), i, i+1), p.overlaps) {
				t.Fatalf("the quiet cores of %+v are shared", p)
			}
		}
		first := slices.MinFunc(q.running, func(a, b placement) int { return int(1e6 * (ends[a.job] - ends[b.job])) }).job
		now = ends[first]
		q.end(first)
	}
	return now
}

func TestEveryJobRunsOnceAndQuietCoresStayQuietWhateverWasExpected(t *testing.T) {
	needs := []need{quiet(2), quiet(4), quiet(8), shared(0.5, 1), shared(1, 1), shared(4, 2), computes(2)}
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		var jobs []*job
		for range 60 {
			jobs = append(jobs, &job{need: needs[r.IntN(len(needs))], seconds: 100 * r.Float64()})
		}
		play(t, jobs, 1+r.IntN(40), func(*job) float64 { return 100 * r.Float64() })
	}
}

func TestShortJobsDoNotKeepALongOneFromItsCores(t *testing.T) {
	jobs := []*job{{need: shared(1, 1), seconds: 100}, {need: shared(8, 1), seconds: 90}}
	for range 140 {
		jobs = append(jobs, &job{need: shared(1, 1), seconds: 7})
	}
	var order []*job
	took := play(t, jobs, 8, func(j *job) float64 { order = append(order, j); return j.seconds })
	// Seven at a time pass it for 98 s, and the last 42 follow it.
	if place := slices.Index(order, jobs[1]); place != 1+7*14 || took != 100+90+6*7 {
		t.Errorf("it started after %d jobs, and all took %v s", place, took)
	}
}

func TestJobsThatJudgeTimeRunBeforeTheMachineIsFull(t *testing.T) {
	jobs := []*job{{need: shared(1, 1), seconds: 100}}
	for range 4 {
		jobs = append(jobs, &job{need: quiet(4), seconds: 10})
	}
	var order []*job
	play(t, jobs, 8, func(j *job) float64 { order = append(order, j); return j.seconds })
	if place := slices.Index(order, jobs[0]); place != 4 {
		t.Errorf("the longest job started after %d of the 4 quiet ones", place)
	}
}
