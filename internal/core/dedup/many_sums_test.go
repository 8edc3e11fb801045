package dedup

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/core/job/jobtest"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// checkSumsBySpender holds them against the ledger's rows, and returns how many it took.
func checkSumsBySpender(t *testing.T, l *Ledger) (visited int) {
	t.Helper()
	rows, sums := map[Charge]total{}, map[Charge]total{}
	l.Each(func(c Charge) error {
		alike := c.Alike().InAnyDocument()
		rows[alike] = rows[alike].plus(total{c.Tokens, 1, c.Counts, c.Money()})
		return nil
	})
	err := l.SumsBySpender(func(s Sum) error {
		alike := s.Alike().InAnyDocument()
		sums[alike], visited = sums[alike].plus(total{s.Tokens, s.Count, s.Counts, s.Worth}), visited+1
		return nil
	})
	if err != nil || !maps.Equal(rows, sums) {
		t.Fatalf("the sums by spender are %v (%v), and the rows add up to %v", sums, err, rows)
	}
	return visited
}

const documents, agents = 30, 20

func (s *site) chargeEveryAgentInEveryDocument(round int) {
	for i := range documents * agents {
		s.applied[0]++
		r := &Record{Key: Key{fmt.Sprint("d", i/agents), fmt.Sprint("agent-", i%agents, ":", round)}, Seq: s.applied[0], Op: chargeOf(1)}
		s.recent.Add(r)
		s.recent.Apply(r)
	}
	s.settle()
}

// The report has four seconds, however many documents and agents a day has. It takes millions to pass that, so this counts what it must read.
func TestADaysSpendIsNotAddedUpFromEveryDocumentsSums(t *testing.T) {
	s := newSite(t, new(jobtest.Queue))
	s.chargeEveryAgentInEveryDocument(1)
	if n := checkSumsBySpender(t, s.Ledger(0, pool.Totals{})); n > documents+agents {
		t.Errorf("the day's total is read from %d sums", n)
	}
}

// newUpgradedSite has only the sums by document, and a clock that stands still.
func newUpgradedSite(t *testing.T) *site {
	s := newSite(t, new(jobtest.Queue))
	s.chargeEveryAgentInEveryDocument(1)
	var older kv.Batch
	tables := s.config.Tables
	older.DeleteRange(tables.sumsOf(bySpender), tables.sumsOf(bySpender).End())
	older.Delete(tables.summedKey(bySpender))
	tables.Disk.Commit(older)
	s.config.Now = func() mesh.Instant { return 0 }
	s.Archive, _ = OpenArchive(s.config, &s.recent)
	return s
}

func TestBugAfterAnUpgradeADaysSpendIsAddedUpFromEveryDocumentsSums(t *testing.T) {
	known.Bug(t, "K45", "the day's total is read from [0-9]+ sums")
	if n := checkSumsBySpender(t, newUpgradedSite(t).Ledger(0, pool.Totals{})); n > documents+agents {
		t.Errorf("the day's total is read from %d sums", n)
	}
}

func TestTheSumsBySpenderCatchUpWithThoseOfAnEarlierBuild(t *testing.T) {
	s, now := newUpgradedSite(t), mesh.Instant(0)
	s.chargeEveryAgentInEveryDocument(2)
	checkSums(t, s.Ledger(0, pool.Totals{}))
	s.config.Now = func() mesh.Instant { now = now.Add(catchUpEvery); return now }
	s.chargeEveryAgentInEveryDocument(3)
	if n := checkSumsBySpender(t, s.Ledger(0, pool.Totals{})); n > documents+agents {
		t.Errorf("the day's total is read from %d sums", n)
	}
}

func TestARangeOfDocumentsHasAllItsSumsAndReadsFewOthers(t *testing.T) {
	random, s := rand.New(rand.NewPCG(1, 0)), newSite(t, new(jobtest.Queue))
	name := func() string { return fmt.Sprintf("%06b", random.IntN(64))[:1+random.IntN(6)] }
	stems := []string{"ann:", "bob:", strings.Repeat("c", 125) + ":"}
	all := map[Charge]bool{}
	var batch kv.Batch
	for range 2000 {
		doc, stem := name(), stems[random.IntN(len(stems))]
		c := []Charge{{Doc: doc, ID: stem, Tokens: 1}, {Debt: doc + "\nann\n" + stem, Model: "m", Tokens: 1}}[random.IntN(2)]
		all[c] = true
		batch.Set(s.config.Tables.sumKey(byDocument, 0, c), total{tokens: 1, charges: 1}.row())
	}
	s.config.Tables.Disk.Commit(batch)
	for range 200 {
		first, last, others, got := name(), name(), 0, map[Charge]bool{}
		isPast := func(doc string) bool {
			if doc > last {
				others++
			}
			return doc > last
		}
		err := s.Ledger(0, pool.Totals{}).Sums(Documents{first, isPast}, func(s Sum) error { got[s.Charge] = !got[s.Charge]; return nil })
		want := maps.Clone(all)
		maps.DeleteFunc(want, func(c Charge, _ bool) bool { return c.document() < first || c.document() > last })
		if err != nil || !maps.Equal(got, want) || others > 3*6 {
			t.Fatalf("from %s to %s: %d sums of %d, and %d beyond: %v", first, last, len(got), len(want), others, err)
		}
	}
}
