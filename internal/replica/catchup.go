package replica

import (
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/roster"
	"quillmesh.dev/quillmesh/internal/wire"
)

// catchingUp is the asking side of replication: for entries that were lost on
// the way, that only a third site can relay, or that were missed in an absence.
type catchingUp struct {
	ahead    *roster.Epoch // a later epoch, not yet adopted
	lacking  bool
	lacked   goal
	fetching errand
	doubtful bool   // its donor was not timely then
	fetches  uint64 // so far
	answered uint64 // One answer ends all that were sent before it, or each repeat would start a chain of its own.
	snapshotting

	chased   goal
	reached  moment // when the peers had committed no more than is here now
	caughtUp bool
}

// goal is entries that a peer was known to have at some moment.
type goal struct {
	entries mesh.Vector
	known   moment
}

// errand is a request to a peer that has not been answered.
type errand struct {
	donor mesh.Roster
	sent  moment
}

// pending reports whether an errand is still worth waiting for.
func (r *Replica) pending(e errand, patience time.Duration) bool {
	return e.donor&r.hears != 0 && r.since(e.sent) < patience
}

func (r *Replica) catchUp() {
	epoch, sites := r.newestEpoch()
	have := r.logs.held()
	if epoch != r.epoch.Ballot {
		if have = r.committed; r.ahead != nil && r.ahead.Ballot == epoch {
			have = r.keptIn(r.ahead)
		}
	}
	have = r.inbox.reach(epoch, have)

	var donors, withTail mesh.Roster
	var held, committed mesh.Vector
	for s := range sites.All() {
		p := &r.peers[s]
		offered := r.offered(&p.Progress)
		held, committed = held.Join(offered), committed.Join(p.Committed)
		if epoch != r.epoch.Ballot || !have.Includes(offered) {
			if donors = donors.With(s); have.Includes(p.Trimmed) {
				withTail = withTail.With(s)
			}
		}
	}
	r.lacking = donors != 0
	r.chase(committed, epoch == r.epoch.Ballot && donors == withTail)
	if have.Includes(r.lacked.entries) || !r.lacking || !held.Includes(r.lacked.entries) {
		r.lacked = goal{held, r.now()}
	}

	// While all goes well, what is lacking is on its way from its own site.
	patient := r.caughtUp && !r.gathered() && epoch == r.epoch.Ballot && r.since(r.lacked.known) < r.config.Tuning.FetchAfter
	switch {
	case !r.lacking || patient || r.installing:
	case withTail == 0:
		r.wantSnapshot(donors)
	case !r.pending(r.fetching, r.fetchPatience()) || r.outrun(withTail):
		donor := r.nearest(r.best(withTail), r.fetching.donor)
		r.fetching, r.fetches, r.doubtful = errand{mesh.RosterOf(donor), r.now()}, r.fetches+1, !r.timely().Has(donor)
		if r.caughtUp && r.serving && epoch != r.epoch.Ballot {
			r.tell(withTail, &fetch{r.fetches, epoch, have, r.committed}) // It lacks little, and its writes wait for that.
		} else {
			r.tell(r.fetching.donor, &fetch{r.fetches, epoch, have, r.committed})
		}
	}
}

// outrun reports whether there is now a better way than the one that the last fetch took:
// to another donor, or to the same, whose link has mended since.
func (r *Replica) outrun(donors mesh.Roster) bool {
	asked := r.fetching.donor
	return asked&r.best(donors|asked) == 0 || r.doubtful && asked&r.timely() != 0
}

// noteAnswer ends the wait for a fetch. So does any large message from the donor, which ignored a fetch that crossed it.
func (r *Replica) noteAnswer(u *update, from mesh.Site) {
	if u.fetched > r.answered || r.fetching.donor.Has(from) && runsSize(u.runs) >= bulkBytes {
		r.fetching, r.answered = errand{}, r.fetches
	}
}

// fetchPatience is short for a replica that keeps up: it lacks little, and grows stale while it waits.
func (r *Replica) fetchPatience() time.Duration {
	if r.caughtUp && r.serving && r.fetching.donor != 0 {
		return min(r.config.Tuning.Retry, r.peers[r.fetching.donor.First()].roundTrip+r.config.Tuning.FetchAfter/2)
	}
	return r.config.Tuning.Retry
}

// newestEpoch is the latest epoch within hearing, and the other sites that are in it.
func (r *Replica) newestEpoch() (epoch roster.Ballot, sites mesh.Roster) {
	epoch = r.epoch.Ballot
	for s := range r.hears.All() {
		if p := &r.peers[s]; epoch.Less(p.Epoch) {
			epoch, sites = p.Epoch, mesh.RosterOf(s)
		} else if epoch == p.Epoch {
			sites = sites.With(s)
		}
	}
	return epoch, sites
}

// chase decides whether this replica keeps up, with its disk too, with what the others commit.
func (r *Replica) chase(committed mesh.Vector, withinReach bool) {
	here := r.durable.Meet(r.state.applied)
	if here.Includes(committed) {
		r.chased = goal{committed, r.now()}
	}
	if here.Includes(r.chased.entries) {
		r.reached, r.chased = r.chased.known, goal{committed, r.now()}
	}
	if r.hears == 0 {
		r.reached, r.chased = moment{}, goal{}
	}
	keepsUp := r.since(r.reached) < r.config.Tuning.Silence && !r.installing
	r.caughtUp = keepsUp && (withinReach || r.caughtUp && r.inMeeting())
}

// fetch asks for the entries beyond those that its sender has.
type fetch struct {
	number uint64
	epoch  roster.Ballot
	have   mesh.Vector
	// committed is what it has in any later epoch. The donor may be in one by now, and again at the next try.
	committed mesh.Vector
}

func (f *fetch) write(w *wire.Writer) {
	w.Byte(isFetch)
	w.Uint(f.number)
	f.epoch.Write(w)
	w.Vector(f.have)
	w.Vector(f.committed)
}

func readFetch(r *wire.Reader) *fetch {
	return &fetch{r.Uint(), roster.ReadBallot(r), r.Vector(), r.Vector()}
}

func (f *fetch) deliver(r *Replica, from Address) {
	p := &r.peers[from.Site]
	if r.clock.Now < p.busyUntil && !f.have.Includes(p.bulk) {
		return // it lacks what is already on its way
	}
	u := update{progress: r.progress(), epoch: &r.epoch, fetched: f.number}
	if f.epoch == r.epoch.Ballot {
		u.runs = r.logs.runs(f.have, u.progress.Held, r.config.Tuning.FetchBytes)
	} else if f.epoch.Less(r.epoch.Ballot) && f.committed.Includes(u.progress.Trimmed) {
		u.runs = r.logs.runs(f.committed, u.progress.Held, r.config.Tuning.FetchBytes)
	}
	r.sendUpdate(from, &u)
}
