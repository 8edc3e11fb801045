package placement

import (
	"math/rand/v2"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// busySite has four nodes, whose copies take a few seconds.
type busySite struct {
	table     Table
	now       mesh.Instant
	willing   []string
	intakes   []*Intake
	handicaps map[string]int
	copyingAt [mesh.Shards]mesh.Instant
}

type move struct {
	at       mesh.Instant
	shard    mesh.Shard
	from, to string
}

func newBusySite() *busySite {
	s := &busySite{willing: []string{"a", "b", "c", "d"}, handicaps: map[string]int{}, now: 1}
	for _, name := range s.willing {
		s.intakes = append(s.intakes, &Intake{Self: name})
	}
	for shard := range All.Each() {
		s.table.Give(0, shard, homeOf(shard, s.willing))
		s.table.Loads[shard].Units = 2
	}
	s.run(time.Minute, func() {})
	return s
}

// run calls disturb every second.
func (s *busySite) run(lasting time.Duration, disturb func()) (moves []move) {
	for range lasting / time.Second {
		s.now = s.now.Add(time.Second)
		disturb()
		plan, held := s.table.Spread(0, s.willing, s.handicaps), Set(0)
		for _, in := range s.intakes {
			held |= in.Step(&s.table, Situation{Now: s.now, Plan: &plan, Kept: All, IsBusy: true, IsWilling: true})
		}
		for shard := range All.Each() {
			if host := s.table.Host(0, shard); host == plan[shard] || held.Has(shard) {
				s.copyingAt[shard] = s.now
			} else if s.now.Sub(s.copyingAt[shard]) >= 3*time.Second {
				moves = append(moves, move{s.now, shard, host, plan[shard]})
				s.table.Give(0, shard, plan[shard])
			}
		}
	}
	return moves
}

// The law: however loads and handicaps swing, moves come in few rounds, and no shard soon returns.
func TestMovesForLoadGrowRare(t *testing.T) {
	for seed := range uint64(20) {
		s, random := newBusySite(), rand.New(rand.NewPCG(seed, 0))
		moves := s.run(15*time.Minute, func() {
			if random.IntN(15) == 0 {
				s.handicaps[s.willing[random.IntN(4)]] = random.IntN(handicapSteps)
				s.table.Loads[random.IntN(mesh.Shards)].Units = 1 + random.IntN(8)
			}
		})
		rounds := 0
		for i, m := range moves {
			if i == 0 || m.at.Sub(moves[i-1].at) >= roundLength {
				rounds++
			}
			for _, earlier := range moves[:i] {
				if earlier.shard == m.shard && earlier.from == m.to && m.at.Sub(earlier.at) < staysAwayFor {
					t.Errorf("seed %d: %+v undoes %+v", seed, m, earlier)
				}
			}
		}
		if t.Logf("%d moves in %d rounds", len(moves), rounds); rounds < 2 || rounds > 5 {
			t.Errorf("seed %d: %d rounds in a quarter of an hour", seed, rounds)
		}
	}
}

func TestANodeThatWasTakenForDeadWaitsForNoPause(t *testing.T) {
	s := newBusySite()
	for shard := range s.table.Hosted(0, "a").Each() {
		s.table.Give(0, shard, s.willing[1+shard%3])
	}
	if s.run(10*time.Second, func() {}); s.table.Hosted(0, "a").Len() < 14 {
		t.Errorf("it has got %d shards back", s.table.Hosted(0, "a").Len())
	}
}
