// Package jobtest lets a test decide when the jobs of the part under test run.
package jobtest

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/core/job"
)

// Queue holds the jobs that have been started and have not run.
type Queue struct{ Jobs []job.Job }

// Start is a job.Starter.
func (q *Queue) Start(class job.Class, run func() job.Result) {
	q.Add(job.Job{Class: class, Run: run})
}

// Add starts a job.
func (q *Queue) Add(j job.Job) { q.Jobs = append(q.Jobs, j) }

// Run runs the jobs that are waiting now, and reports whether there were any.
func (q *Queue) Run(t testing.TB) bool {
	t.Helper()
	jobs := q.Jobs
	q.Jobs = nil
	for _, j := range jobs {
		result := j.Run()
		if result.Err != nil {
			t.Fatalf("a job failed: %v", result.Err)
		}
		if result.Then != nil {
			result.Then()
		}
	}
	return len(jobs) > 0
}
