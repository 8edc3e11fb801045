// Package job is how a core, which has no goroutines, has slow work done elsewhere.
package job

// Class tells the runner how many jobs of a kind may run at once.
type Class uint8

const (
	// Quick jobs take a few milliseconds at most, and a client may be waiting for them.
	Quick Class = iota
	// Disk jobs spend most of their time waiting for a write to be synced.
	Disk
	// Compute jobs keep a core busy for up to a second.
	Compute
	// Heavy jobs may keep a core busy for longer. They share a few cores, so that they delay only each other.
	Heavy
)

// Job is work that may block, and that does not touch the state of the part that started it.
// Jobs run in any order.
type Job struct {
	Class Class
	// Rank says which jobs of a class should run first, when they have to wait for cores. Most have none.
	Rank uint64
	Run  func() Result
}

// Result is the end of a Job.
type Result struct {
	// Err stops the replica that started the job.
	Err error
	// Then, if it is set and there is no error, is called on the goroutine that started the job.
	Then func()
}

// Starter arranges for a job to be run, and for its Result to be acted on.
type Starter func(Class, func() Result)
