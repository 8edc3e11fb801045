package pool

import (
	"bytes"
	"fmt"
	"reflect"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

type encoder interface{ Encode(*wire.Writer) }

func bytesOf(e encoder) []byte {
	var w wire.Writer
	e.Encode(&w)
	return w
}

func readerOf(e encoder) *wire.Reader { return wire.NewReader(bytesOf(e)) }

// usedReplica has a little of everything in its book and its log.
func usedReplica(t testing.TB) *replica {
	w := newWorld(t, 1, 1000, longDay)
	for _, req := range []Request{reserve("a", 9, time.Hour), reserve("b", 9, time.Hour), settle("a", 30), setLimit(900)} {
		w.must(acknowledged, 1, req)
	}
	return w.replica(LimitShard, 1)
}

// fuzz requires that whatever decodes survives a round trip, and can be used.
func fuzz[T encoder](f *testing.F, decode func(*wire.Reader) T, use func(T), examples ...T) {
	for _, e := range examples {
		f.Add(bytesOf(e))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		r := wire.NewReader(data)
		if value := decode(r); r.Err() == nil {
			if again := recode(t, value, decode); !reflect.DeepEqual(value, again) {
				t.Fatalf("%+v came back as %+v", value, again)
			}
			use(value)
		}
	})
}

// exercise must not panic, whatever the account and the board have been told.
func exercise(a *Account, b *Board, req Request) {
	v := Inputs{Today: 1, Board: b}
	report, _ := a.Report()
	b.Merge(report)
	op, _ := a.Admit(v, req)
	a.Logged(op)
	ops, _ := a.Steer(v, []Request{req})
	for _, op := range ops {
		a.Logged(op)
	}
	a.Short(v)
	a.Totals(1)
	b.Totals(1)
}

func FuzzOp(f *testing.F) {
	var ops []Op
	for _, e := range usedReplica(f).logs[1] {
		ops = append(ops, e.op)
	}
	fuzz(f, DecodeOp, func(op Op) {
		a := NewAccount(0, 0, 1000)
		a.Apply(1, op)
		exercise(a, NewBoard(0, 1000), charge(100))
	}, ops...)
}

func FuzzReport(f *testing.F) {
	fuzz(f, DecodeReport, func(r Report) {
		b := NewBoard(0, 1000)
		b.Merge(r)
		exercise(NewAccount(0, 0, 1000), b, charge(100))
	}, usedReplica(f).account.report)
}

func FuzzAsk(f *testing.F) {
	fuzz(f, DecodeAsk, func(ask Ask) {
		a := NewAccount(0, 0, 1000)
		a.Asked(0, ask)
		exercise(a, NewBoard(0, 1000), charge(1))
	}, Ask{From: Address{1, 1}, day: 1, tokens: 3, ticket: 1}, Ask{From: Address{0, 1}, day: 1, hold: "h"})
}

func FuzzRequest(f *testing.F) {
	for _, req := range []Request{charge(1), reserve("h", 1, time.Second), setLimit(5)} {
		f.Add(byte(req.Kind), req.Tokens, req.Hold, int64(req.TTL))
	}
	f.Fuzz(func(_ *testing.T, kind byte, tokens int64, hold string, ttl int64) {
		req := Request{Kind: RequestKind(kind) % (SetLimit + 1), Tokens: tokens, Hold: hold, TTL: time.Duration(ttl)}
		exercise(NewAccount(0, 0, 1000), NewBoard(0, 1000), req)
	})
}

func FuzzAccount(f *testing.F) {
	f.Add(bytesOf(usedReplica(f).account))
	f.Fuzz(func(t *testing.T, data []byte) {
		a, again := NewAccount(0, 0, 1000), NewAccount(0, 1, 1000)
		if a.Decode(wire.NewReader(data)) != nil {
			return
		}
		if err := again.Decode(readerOf(a)); err != nil || !bytes.Equal(bytesOf(a), bytesOf(again)) {
			t.Fatalf("the book changed in a round trip: %v", err)
		}
		exercise(a, NewBoard(0, 1000), charge(100))
	})
}

func TestTheBookStaysSmall(t *testing.T) {
	a := NewAccount(0, 0, 192_000)
	const days = 100_000
	for day := Day(1); day <= days; day++ {
		id := fmt.Sprint("hold-", day)
		a.Apply(0, Op{kind: opHold, Day: day, Tokens: 200, hold: id})
		a.Apply(0, Op{kind: opCharge, Day: day, Tokens: 180, hold: id, frees: 200, at: int64(day) * 1000})
		a.Apply(1, Op{kind: opGive, Day: day, Tokens: 5, peer: addressAt(int(day % accounts))})
	}
	if size := len(bytesOf(a)); size > 32<<10 {
		t.Errorf("the book takes %d bytes", size)
	}
	if got := a.Totals(days - 400).Spent; got != 180 {
		t.Errorf("400 days ago %d were spent, want 180", got)
	}
}

func TestTheNewestReportWins(t *testing.T) {
	report := func(view uint64, active bool, seq uint64) Report {
		return Report{figures: figures{view: view, active: active}, seq: seq}
	}
	// A learner's, the writer's, and then those of the process that took over.
	order := []Report{report(1, false, 900), report(1, true, 5), report(1, true, 6), report(2, false, 1), report(2, true, 2)}
	for i, first := range order {
		for j, second := range order {
			b := NewBoard(0, 1)
			b.Merge(first)
			if news := b.Merge(second); news != (j > i) || !b.Reports()[0].Equal(order[max(i, j)]) {
				t.Errorf("report %d after report %d: news %v, kept %+v", j, i, news, b.Reports())
			}
		}
	}
}

// A snapshot gives a replica a new account, in the same view.
func TestReportsGoOnAfterASnapshot(t *testing.T) {
	r := usedReplica(t)
	old := r.account
	r.account = NewAccount(LimitShard, r.at.Site, 1000)
	if err := r.account.Decode(readerOf(old)); err != nil {
		t.Fatal(err)
	}
	r.w.must(acknowledged, r.at.Site, charge(1))
	r.w.shows(mesh.Everyone, 900, 31, 9)
}

func BenchmarkReport(b *testing.B) {
	report := usedReplica(b).account.report
	b.ReportAllocs()
	for b.Loop() {
		DecodeReport(readerOf(report))
	}
	b.ReportMetric(float64(len(bytesOf(report))), "bytes")
}

func TestAHolderKeepsWhetherItFollowsARevocation(t *testing.T) {
	for _, holder := range []Holder{{"a", "1", 7, true}, {"a", "1", 7, false}, {"a", "", -7, false}} {
		if got := DecodeOp(readerOf(Op{kind: opHold, Day: 5, Tokens: 1, hold: "h", holder: refTo(holder)})).holder.holder(); got != holder {
			t.Errorf("%+v came back as %+v", holder, got)
		}
	}
}
