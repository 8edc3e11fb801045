package dedup

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/job/jobtest"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// checkSums holds a ledger's sums against its rows, and returns how many sums it took.
func checkSums(t *testing.T, l *Ledger) (visited int) {
	t.Helper()
	rows, sums := map[Charge]total{}, map[Charge]total{}
	l.Each(func(c Charge) error {
		rows[c.Alike()] = rows[c.Alike()].plus(total{c.Tokens, 1, c.Counts, c.Money()})
		return nil
	})
	err := l.Sums(Documents{}, func(s Sum) error {
		sums[s.Alike()], visited = sums[s.Alike()].plus(total{s.Tokens, s.Count, s.Counts, s.Worth}), visited+1
		return nil
	})
	if err == ErrOvertaken && visited == 0 {
		return -1
	}
	if err != nil || !maps.Equal(rows, sums) {
		t.Fatalf("the sums are %v (%v), and the rows add up to %v", sums, err, rows)
	}
	checkSumsBySpender(t, l)
	return visited
}

func (s *site) settle() {
	for range 1000 {
		s.Advance(s.applied, s.applied)
		s.Backfill()
		s.jobs.Run(s.t)
	}
}

func TestTheSumsAreThoseOfTheRowsAndDoNotGrowWithThem(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random, s := rand.New(rand.NewPCG(seed, 0)), newSite(t, new(jobtest.Queue))
			var mirrored mesh.Vector
			for i := range 300 {
				key := Key{fmt.Sprint("d", random.IntN(2)), fmt.Sprintf([]string{"ann:%d", "bot/%d:1", "uuid-%d"}[random.IntN(3)], i)}
				var midRace *Ledger
				for _, site := range random.Perm(mesh.Sites)[:1+random.IntN(mesh.Sites)] {
					midRace = s.Ledger(0, pool.Totals{})
					s.applied[site]++
					r := &Record{Key: key, Site: mesh.Site(site), Seq: s.applied[site], Op: chargeOf(random.Int64N(9))}
					s.recent.Add(r)
					s.recent.Apply(r)
				}
				if random.IntN(9) == 0 {
					mirrored = s.applied
				}
				for range random.IntN(4) {
					s.Advance(s.applied, mirrored)
					s.jobs.Run(t)
				}
				if random.IntN(9) == 0 {
					s.Archive, _ = OpenArchive(s.config, &s.recent)
					checkSums(t, midRace)
				}
			}
			wantFew := func(where string, s *site) {
				s.settle()
				if n := checkSums(t, s.Ledger(0, pool.Totals{})); n < 6 || n > 6+mesh.Sites*blocksPerSum {
					t.Errorf("%s, 6 spenders took %d sums", where, n)
				}
			}
			wantFew("at the end", s)
			wantFew("after a refill", s.afterSnapshot())

			var older kv.Batch
			tables := s.config.Tables
			older.DeleteRange(tables.Sums, tables.Sums.End())
			older.Delete(tables.summedKey(byDocument))
			tables.Disk.Commit(older)
			s.Archive, _ = OpenArchive(s.config, &s.recent)
			if n := checkSums(t, s.Ledger(0, pool.Totals{})); n < 200 {
				t.Errorf("a store without sums took %d", n)
			}
			wantFew("after an upgrade", s)
		})
	}
}

func TestTheVersionThatAnEditMadeIsKeptWithItsID(t *testing.T) {
	s, key, made := newSite(t, new(jobtest.Queue)), Key{"lease", "titled"}, mesh.Vector{3, 0, 1<<40 + 7}
	s.applied[0]++
	r := &Record{Key: key, Seq: 1, Content: 9, Made: &made}
	s.recent.Add(r)
	s.recent.Apply(r)
	inCheckpoint := s.afterSnapshot()
	s.apply("w:1")
	for where, at := range map[string]*site{"in a checkpoint": inCheckpoint, "on disk": s, "at a peer": s.afterSnapshot()} {
		found := at.lookup(key.ID, 9) + " " + at.lookup(key.ID, 7)
		if got, sure := at.Made(key, at.applied); got != made || !sure || at != inCheckpoint && found != "retry reused" {
			t.Errorf("%s it made %v (sure: %v), and is %s", where, got, sure, found)
		}
	}
}
