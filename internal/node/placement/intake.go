package placement

import (
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

const (
	// wantedFor is how long a move for load must have been planned before its copy begins. Each node's loads come by themselves,
	// so at first the one that has spoken seems to have them all.
	wantedFor = 5 * time.Second
	// Moves that follow each other within roundLength are one round. The pause after a round doubles with each, up to 16 minutes.
	roundLength       = 10 * time.Second
	firstPause        = 30 * time.Second
	forgetRoundsAfter = 30 * time.Minute
	// staysAwayFor is how long a shard that was given away for load may not come back for load.
	staysAwayFor = 10 * time.Minute
)

// Intake decides when a node of a busy site begins to copy the shards that Spread plans for it.
//
// A move costs a snapshot, a view change, cold texts and a hop for every client. That makes nodes late, which changes the plan, which asks for more moves.
// So moves for load come in rounds, ever further apart, and only to a node that has time for them.
// A node that has started, drained or been taken for dead is owed its share, and waits for no pause.
type Intake struct {
	Site mesh.Site
	Self string

	hosts, plan [mesh.Shards]string
	wantedAt    [mesh.Shards]mesh.Instant
	givenAt     [mesh.Shards]mesh.Moment
	admitted    Set

	rounds           int
	roundAt, movedAt mesh.Instant
	repaid           bool
	owedAt           mesh.Instant // when it last had a reason to be owed
	takenAt          mesh.Moment
}

// Situation is what an Intake goes by.
type Situation struct {
	Now  mesh.Instant
	Plan *[mesh.Shards]string
	// Kept holds the shards whose hosts answer, and are willing to keep them.
	Kept                      Set
	IsBusy, IsLate, IsWilling bool
}

// Step returns the shards that are planned here, and are not yet worth a copy.
func (in *Intake) Step(t *Table, s Situation) (tentative Set) {
	in.noteMoves(t, s)
	var wanted Set
	for shard := range All.Each() {
		host := in.hosts[shard]
		if s.Plan[shard] == in.Self && host != in.Self {
			wanted = wanted.With(shard)
		}
		// A node that is late has no room for a copy. That is worth it only for a host that is much worse off.
		if s.Plan[shard] != in.plan[shard] || wanted.Has(shard) && s.IsLate && !t.farBusier(in.Site, host, in.Self) {
			in.wantedAt[shard] = s.Now
		}
	}
	in.plan, in.admitted = *s.Plan, in.admitted&wanted
	if !s.IsWilling || in.owedAt == 0 || !in.repaid && wanted != 0 {
		in.repaid, in.owedAt = false, s.Now
	}
	in.repaid = in.repaid || s.Now.Sub(in.owedAt) >= roundLength
	if !s.IsBusy {
		return 0
	}
	isPaused := in.rounds > 0 && s.Now.Sub(in.movedAt) < firstPause<<min(in.rounds-1, mostDoublings)
	for shard := range wanted.Each() {
		isDue := !in.repaid || !isPaused && s.Now.Since(in.givenAt[shard]) >= staysAwayFor
		if isDue && s.Now.Sub(in.wantedAt[shard]) >= wantedFor {
			in.admitted = in.admitted.With(shard)
		}
	}
	return wanted & s.Kept &^ in.admitted
}

// TakenAt is when a neighbour last took a shard from this node of a busy site, unasked.
func (in *Intake) TakenAt() mesh.Moment { return in.takenAt }

func (in *Intake) noteMoves(t *Table, s Situation) {
	if s.Now.Sub(in.movedAt) >= forgetRoundsAfter {
		in.rounds = 0
	}
	for shard := range All.Each() {
		from, to := in.hosts[shard], t.Host(in.Site, shard)
		if in.hosts[shard] = to; from == to || from == "" {
			continue
		}
		isTaken := from == in.Self && in.plan[shard] == in.Self
		if isTaken {
			in.repaid, in.owedAt = false, s.Now
		}
		if !s.IsBusy {
			continue
		}
		if isTaken {
			in.takenAt = mesh.At(s.Now)
		} else if from == in.Self && s.IsWilling {
			in.givenAt[shard] = mesh.At(s.Now)
		}
		if in.movedAt = s.Now; in.rounds == 0 || s.Now.Sub(in.roundAt) >= roundLength {
			in.rounds, in.roundAt = in.rounds+1, s.Now
		}
	}
}
