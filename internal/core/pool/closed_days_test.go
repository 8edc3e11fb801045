package pool

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// The rest and the saved days are always the whole book, and a closed day is written again only after a late draw on it.
func TestAClosedDayIsWrittenOnceForEachChange(t *testing.T) {
	for seed := range uint64(50) {
		random, a := rand.New(rand.NewPCG(seed, 0)), NewAccount(0, 0, 1000)
		rows, changed := map[Day][]byte{}, map[Day]bool{}
		for step := range 100 {
			b := a.applied
			b.day += Day(random.IntN(4) / 3)
			day := max(0, b.day-Day(random.IntN(6)/5*random.IntN(10)))
			b.draw(mesh.Site(step%3), day, SpenderOf(fmt.Sprint(random.IntN(5)), "agent"), 3)
			changed[day] = true

			writeRest, closed := a.FreezeApart()
			var rest wire.Writer
			writeRest(&rest)
			again := NewAccount(0, 0, 1000)
			err := again.Decode(wire.NewReader(rest))
			for _, c := range closed {
				if (c.Encode != nil) != changed[c.Day] {
					t.Fatalf("seed %d, step %d: day %d has changed: %v, and is written: %v", seed, step, c.Day, changed[c.Day], c.Encode != nil)
				} else if c.Encode != nil {
					rows[c.Day], changed[c.Day] = c.Encode(), false
				}
				if err == nil {
					err = again.RecallClosedDay(c.Day, rows[c.Day])
				}
			}
			if err != nil || !bytes.Equal(bytesOf(again), bytesOf(a)) {
				t.Fatalf("seed %d, step %d: the parts make another book: %v", seed, step, err)
			}
			if random.IntN(10) == 0 {
				a = again // a restart
			}
		}
	}
}

func TestAClosedDayThatIsMissingOrMisplacedIsRefused(t *testing.T) {
	a, row := NewAccount(0, 0, 1000), newDrawn().bytes()
	a.applied.day = 5
	if a.RecallClosedDay(3, nil) == nil || a.RecallClosedDay(5, row) == nil {
		t.Error("a missing row, or the open day, was taken")
	}
	if a.RecallClosedDay(3, row) != nil || a.RecallClosedDay(3, row) == nil {
		t.Error("a day should be taken once")
	}
}

type testShelf map[Day][]byte

func (s testShelf) Read(day Day) []byte { return s[day] }

// The law: an account that shelves its closed days knows what one knows that keeps them, and has only the open day in memory.
func TestShelvedDaysGiveTheSameBook(t *testing.T) {
	for seed := range uint64(40) {
		random, shelf := rand.New(rand.NewPCG(seed, 0)), testShelf{}
		a, plain, isOrdinary := NewAccount(0, 0, 1<<40), NewAccount(0, 0, 1<<40), seed%2 == 0
		checkpoint := func() {
			a.ShelveClosedDays(shelf)
			_, closed := a.FreezeApart()
			for _, c := range closed {
				if c.Encode != nil {
					shelf[c.Day] = c.Encode()
				}
			}
		}
		var today Day
		for step := range 150 {
			today += Day(random.IntN(8) / 7)
			op := Op{kind: opCharge, Day: today, Tokens: 3, spender: SpenderOf(fmt.Sprint(random.IntN(5)), "agent").In("matter")}
			if !isOrdinary && random.IntN(6) == 0 {
				op.Day = max(0, today-Day(random.IntN(10)))
			}
			frozen, before := a.Freeze(), bytesOf(plain)
			isOwn := random.IntN(3) == 0
			for _, account := range []*Account{a, plain} {
				if isOwn {
					account.Logged(op)
				} else if account.Apply(1, op); len(account.tail) > 0 {
					account.Apply(0, account.tail[0])
				}
			}
			if random.IntN(2) == 0 {
				checkpoint()
			}
			var late wire.Writer
			if frozen(&late); !bytes.Equal(late, before) || !bytes.Equal(bytesOf(a), bytesOf(plain)) {
				t.Fatalf("seed %d, step %d: the books differ", seed, step)
			}
			if date := max(0, today-Day(random.IntN(10))).Date(); !isOrdinary && a.ahead.draws.onDate(date, op.spender) != plain.ahead.draws.onDate(date, op.spender) {
				t.Fatalf("seed %d, step %d: the books that are ahead differ", seed, step)
			}
			if from := max(0, today-Day(random.IntN(10))); !isOrdinary && !maps.Equal(maps.Collect(a.capDrawsFrom(from)), maps.Collect(plain.capDrawsFrom(from))) {
				t.Fatalf("seed %d, step %d: the draws under caps differ", seed, step)
			}
		}
		for len(a.tail) > 0 {
			a.Apply(0, a.tail[0])
		}
		checkpoint()
		checkpoint()
		if kept := len(a.applied.draws); kept < keptDraws || a.applied.draws.inMemory() > 1 || a.ahead.draws.inMemory() > 1 {
			t.Errorf("seed %d: of %d days, %d and %d are in memory", seed, kept, a.applied.draws.inMemory(), a.ahead.draws.inMemory())
		}
	}
}

func (ds draws) inMemory() (days int) {
	for _, d := range ds {
		days += min(1, d.by.len())
	}
	return days
}
