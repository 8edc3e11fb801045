package replica

import (
	"time"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/pool"
	"quillmesh.dev/quillmesh/internal/text"
)

// Clock is read after the inputs that it is to process were handed over.
type Clock struct {
	Now     mesh.Instant
	Wall    time.Time     // safety never rests on it
	WallLag time.Duration // the most by which it is behind
	Today   pool.Day      // the day that two sites' clocks have opened
	Dawning bool          // the next is about to open
}

// Ready is what the caller must do, in the order of its fields.
// Its slices are valid until the next call of Ready.
type Ready struct {
	// Err means that the replica must be thrown away. Wait for its writes and
	// jobs to end before opening another on the same disk.
	Err error
	// Status must be what probes are told before anything below is acted on.
	Status Status
	// Write is to be committed after all earlier writes, then reported to Synced.
	Write    Write
	Messages []Envelope
	// Coming lists those for whom a large message is being made, so that the way may be prepared.
	Coming []Address
	// Jobs run in the background, in any order. Each one's Result goes to Finish.
	Jobs []Job
	// Jumped means that a snapshot changed documents without any Changes.
	Jumped bool
	// Changes come before Answers: every answer reflects all of them.
	Changes []Change
	// FreshAt is when the text, with these changes, was last known to hold every acknowledged edit.
	FreshAt mesh.Instant
	Answers []Answer
	Asks    []pool.Ask
	// Swamped means that any Edit would be refused as overloaded, so the caller may spare the replica the trouble.
	Swamped bool
	// Probe asks for the other sites to be probed now, ahead of the usual beat.
	Probe bool
	// Wake is how soon Ready wants to be called again, even without input.
	Wake time.Duration
}

// Write is a numbered batch. It is empty when there is nothing to write.
type Write struct {
	N     uint64
	Batch kv.Batch
}

// Address is a site's replica of this shard.
type Address struct {
	Site mesh.Site
	// Node is opaque to the replica, and is echoed in replies so that they find a
	// learner. Empty means whichever node the site has placed the shard on.
	Node string
}

// Envelope is a message for another replica's Step. It may be lost, repeated or overtaken.
type Envelope struct {
	To   Address
	Bulk bool // too large for the connection that carries acknowledgements
	Data []byte
}

// Job is slow work, which may block on the disk and does not touch the replica.
type Job func() Result

// Result is the end of a Job.
type Result struct {
	err  error
	then func()
}

// Change takes one document from the version of its previous Change to Version.
type Change struct {
	Doc     string
	Version string
	At      mesh.Vector // what Version names
	Edits   []Edited
}

// Edited is one edit's effect on the text as the edit before it left it.
type Edited struct {
	ID      string
	Author  text.Author
	Patches []text.Patch
	Overlap bool
}
