package replica

import (
	"time"

	"quillmesh.dev/quillmesh/internal/core/health"
	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Clock is read after the inputs that it is to process were handed over.
type Clock struct {
	Now     mesh.Instant
	Wall    time.Time     // safety never rests on it
	WallLag time.Duration // the most by which it is behind
	Period  time.Duration // of a pool day
	Today   pool.Day      // the day that two sites' clocks have opened
	Dawning bool          // the next is about to open
	Overdue bool          // it may have opened long ago

	WallUnconfirmed bool      // no other site's clock has been heard lately
	LatestWall      time.Time // by the fastest site's clock, so that one slow clock cannot make history look old
	EarliestWall    time.Time // by the slowest, so that two fast clocks cannot either; zero until every site's has been heard
	Stamp           time.Time // for the edits that are taken now

	Links [mesh.Sites]health.Link // zero if the caller cannot tell. A lost request is then noticed a little later.
}

// ReadClock makes a Clock of a node's own clocks, and what its gate has heard of the other sites'.
func ReadClock(gate *pool.Gate, now mesh.Instant, wall time.Time) Clock {
	c := Clock{Now: now, Period: gate.Period(), Today: gate.Today(now, wall)}
	c.Wall, c.WallLag, c.WallUnconfirmed = gate.Wall(now, wall)
	c.LatestWall, c.EarliestWall = gate.Latest(now, wall), gate.Earliest(now, wall)
	c.Stamp = gate.Stamp(now, wall)
	c.Dawning = gate.Dawning(now, wall, c.Today)
	c.Overdue = c.Dawning && gate.Overdue(now, wall, c.Today)
	return c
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
	Jobs []job.Job
	// Jumped means that a snapshot changed documents without any Changes.
	Jumped bool
	// Changes come before Answers: every read reflects all of them.
	Changes []Change
	// FreshAt is when the text, with these changes, was last known to hold every acknowledged edit.
	// That does not hold for the documents in Lagging, whose edits are still being merged.
	FreshAt mesh.Instant
	Lagging []Lag
	Answers []Answer
	Asks    []pool.Ask
	// Applied counts the entries, of any site, that this step applied.
	Applied int
	// Probe asks for the other sites to be probed now, ahead of the usual beat.
	Probe bool
	// Asleep means that the replica has nothing to do, and takes most answers to probes without a step: see Reassure.
	Asleep bool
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
	Need mesh.Need
	// Answers names a request, if it is not zero. A second answer may be dropped while the first is on its way.
	Answers uint64
}

// Lag is the FreshAt of one document.
type Lag struct {
	Doc     string
	FreshAt mesh.Instant
}
