package replica

import "quillmesh.dev/quillmesh/internal/mesh"

// installed reports whether this process's install of the current epoch is on disk.
func (r *Replica) installed() bool {
	return !r.epoch.Ballot.IsZero() && r.syncedCard.Met == r.epoch.Ballot
}

func (r *Replica) live() bool { return r.installed() && r.card.Live() }

// witnessing is the logs for which this process may still vote.
//
// A clash or a move ends its votes until a meeting. So does a promise, with one exception.
// When just two working sites carry on through
// a meeting, each goes on witnessing the pair's own logs. Both stop writing in the epoch when
// they promise, and each promise holds its maker's whole log, so the meeting cannot cut those entries.
func (r *Replica) witnessing() mesh.Roster {
	switch {
	case !r.installed() || r.clash || r.card.Heir || r.gathered():
		return 0
	case r.card.Live():
		return mesh.Everyone
	}
	return r.carryOn
}

// lateVoters is the sites whose votes this one may follow, though a clash or a promise has stopped it witnessing.
// The voter's promise holds the entry, and has the meeting keep it against any rival.
// Otherwise, if its own site were lost, it could be neither shown nor ruled out until the meeting had ended.
func (r *Replica) lateVoters() mesh.Roster {
	switch {
	case !r.installed() || r.gathered() || len(r.skipped) > 1:
		return 0
	case r.card.Live():
		return r.others()
	case r.promises == nil:
		return 0
	}
	return r.others() & r.promises.Meeting.Members(r.epoch.Ballot)
}

func (r *Replica) commit() {
	r.logs.Vote(r.witnessing())
	r.logs.VoteLate(r.lateVoters())
	r.logs.Commit(r.installed())
}
