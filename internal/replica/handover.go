package replica

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/roster"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A shard that moves takes its process with it. The old replica stops for good, and leaves its card, its votes
// and the end of its logs to one learner, its heir. That then is the same process on another disk: it has
// forgotten nothing, so it may meet either other site alone, and to them the move is a pause.
//
// Until it has met, an heir does not write, and only seconds. As a learner it took entries that a witness must not (see offered).
type inheritance struct {
	bequeathed roster.Votes // speak for the site even if this process never inherits
	will       *will        // waits for the logs to reach its own
	willRead   mesh.Moment
}

// will is all that a stopped process must not forget.
type will struct {
	votes           roster.Votes
	card            roster.Card // zero if there is nothing to inherit but the votes
	serial          uint64
	sent            [mesh.Sites]mesh.Vector
	epoch           roster.Epoch
	held, committed mesh.Vector
	runs            []shardlog.Run
}

// Estate is what remains of a replica that has stopped.
type Estate struct {
	will will
	logs *shardlog.Logs[*entry] // nil if there is nothing to inherit but the votes
}

// Leave ends the process. Nothing else may be called after it.
func (r *Replica) Leave() *Estate {
	e := &Estate{will: will{votes: r.ownVotes()}}
	if w := &e.will; r.out.Err == nil && !r.card.Met.IsZero() {
		w.card, w.serial, w.epoch = r.card, r.latest.Serial, r.epoch
		w.held, w.committed, e.logs = r.logs.Held(), r.logs.Committed(), r.logs
		w.sent = r.sender.Sent()
	}
	return e
}

// Bequeath is for the Promote of one learner, which has the given entries committed.
// Whoever asks after that gets only the votes: two heirs could each meet a different site.
func (e *Estate) Bequeath(committed mesh.Vector) []byte {
	w := e.will
	if e.logs != nil {
		w.runs = e.logs.Runs(committed.Join(e.logs.Trimmed()), w.held, shardlog.Unlimited)
	}
	*e = Estate{will: will{votes: w.votes}}
	return encode(w.write)
}

// Promote lets a learner take its site's seat. Without a bequest it is a new process like any other,
// and a meeting must keep every copy of an ID that the old one may have witnessed.
func (r *Replica) Promote(bequest []byte) {
	r.inputs = append(r.inputs, func() {
		rd := wire.NewReader(bequest)
		w := readWill(rd)
		if theirs := (seal{secret: w.epoch.Secret}); rd.End() != nil || !w.card.Met.IsZero() && r.peers.IsForeign(theirs.lineage()) {
			w = &will{}
		}
		r.bequeathed, r.will, r.willRead = w.votes, w, r.now()
		if r.epoch.Ballot.Less(w.epoch.Ballot) {
			r.ahead = &w.epoch
		}
		for _, run := range w.runs {
			r.logs.Receive(w.epoch.Ballot, run)
		}
	})
}

// inherit ends a promoted replica's time as a learner, in which it has promised nothing under its own name.
func (r *Replica) inherit() {
	w := r.will
	if w == nil || r.installing {
		return
	}
	switch {
	case w.card.Met.IsZero() || !r.config.Learner:
	case r.holdsAllOf(w):
		r.become(w)
	case r.since(r.willRead) < r.config.Tuning.Silence:
		return
	}
	r.will, r.config.Learner = nil, false
}

func (r *Replica) holdsAllOf(w *will) bool {
	if w.epoch.Ballot == r.epoch.Ballot {
		return r.logs.Held().Includes(w.held)
	}
	// But for an override, a later epoch starts with all that an earlier one has committed, or ever can.
	return w.epoch.Ballot.Less(r.epoch.Ballot) && !w.epoch.Ballot.Less(r.epoch.Forced)
}

// become takes over a process. Its card reaches the disk with the logs, and nobody is shown it before.
func (r *Replica) become(w *will) {
	r.card.Inherit(&w.card)
	r.skipped = w.votes.Skipped
	r.logs.ResetVote(w.votes.Witnessed)
	r.logs.Learn(w.committed) // It may have acknowledged what it never witnessed.
	r.latest.Serial = max(r.latest.Serial, w.serial)
	r.sender.InheritSent(w.sent)
	r.saveCard(nil)
	r.out.Probe = true // for the cards that its meeting needs (rule 3)
}

// ownVotes is what this site has witnessed, as far as this process knows.
func (r *Replica) ownVotes() roster.Votes {
	votes := roster.Votes{Met: r.card.Met, Witnessed: r.logs.Voted()}
	if votes.Met.IsZero() {
		votes = r.bequeathed
	}
	votes.Skipped = slices.Concat(votes.Skipped, r.skipped)
	return votes
}

func (w *will) write(out *wire.Writer) {
	w.votes.Write(out)
	w.card.Write(out)
	out.Uint(w.serial)
	for _, sent := range w.sent {
		out.Vector(sent)
	}
	w.epoch.Write(out)
	out.Vector(w.held)
	out.Vector(w.committed)
	shardlog.WriteRuns(out, w.runs)
}

func readWill(r *wire.Reader) *will {
	return &will{
		roster.ReadVotes(r), roster.ReadCard(r), r.Uint(), [...]mesh.Vector{r.Vector(), r.Vector(), r.Vector()},
		roster.ReadEpoch(r), r.Vector(), r.Vector(), shardlog.ReadRuns(r),
	}
}
