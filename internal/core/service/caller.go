package service

import "quillmesh.dev/quillmesh/internal/problem"

// Caller may be the tag of a request. Its methods must be quick.
type Caller interface {
	// Gone reports whether it has stopped waiting. Its edit is then not logged.
	Gone() bool
	// Awaits is told whenever the request comes to wait for something else.
	Awaits(Awaited)
	// Reached is told how far the request has come, after each try and when its edit is applied.
	Reached(Stage)
}

// Stage is how far a request has come.
type Stage uint8

const (
	AwaitingDocument Stage = iota
	AwaitingOther
	Logged
	Committed
)

// Awaited is what a request waits for.
type Awaited uint8

const (
	Loop      Awaited = iota // its step in the loop, or the commit of its entry
	Document                 // work on its own document, such as a load, a merge or catching up
	Elsewhere                // what no work here would hasten, such as tokens
)

// awaitedFor takes what a Request's try returned.
func awaitedFor(why *problem.Error) Awaited {
	switch why {
	case nil:
		return Loop
	case errLoading, errLookingUp, errTravelling, errBehind, ErrRejoining:
		return Document
	}
	return Elsewhere
}

func (c *call) noteAwaited(awaited Awaited) {
	if awaited == c.awaited || c.done {
		return
	}
	c.awaited = awaited
	if caller, ok := c.tag.(Caller); ok {
		caller.Awaits(awaited)
	}
}

// noteTried takes what a Request's try returned.
func (c *call) noteTried(why *problem.Error) {
	awaited := awaitedFor(why)
	c.noteAwaited(awaited)
	c.noteReached([...]Stage{Loop: Logged, Document: AwaitingDocument, Elsewhere: AwaitingOther}[awaited])
}

func (c *call) noteReached(stage Stage) {
	if caller, ok := c.tag.(Caller); ok && !c.done {
		caller.Reached(stage)
	}
}

func (c *call) isAbandoned() bool {
	caller, ok := c.tag.(Caller)
	return ok && caller.Gone()
}
