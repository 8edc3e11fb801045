package format2

import (
	"slices"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/kv/kvtest"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

const someDay = 20_000

// oldTake is an entry of format 2 that takes up to a total from the first account.
func oldTake(total int64) (w wire.Writer) {
	w.Byte(0) // a note
	w.Vector(mesh.Vector{})
	w.Byte(3) // a take
	w.Uint(someDay)
	w.Int(total)
	w.Byte(0)  // for today
	w.Count(0) // from that account
	w.Text("") // with no hold
	return w
}

func TestTheLogKeepsAppliedTakesThatAnotherSiteMayLack(t *testing.T) {
	var record wire.Writer
	record.Vector(mesh.Vector{})
	record.Vector(mesh.Vector{2})
	record.Count(1)
	record.Byte(0)
	record.Uint(0)
	record.Count(3)
	for _, total := range []int64{500, 700, 750} {
		record.Bytes(oldTake(total))
	}
	from, to := kvtest.NewDisk(), kvtest.NewDisk()
	s := &shard{number: 1, from: from, to: replica.NewImporter(to, 1)}
	from.Commit(kv.Batch{{Key: s.table(tableLog).Key(1), Value: record}})

	// The first is applied, and no other site has seen it.
	account := pool.Statement{Day: someDay, Today: pool.Balance{Taken: map[pool.Address]int64{{}: 500}}}
	floor, err := s.convertLog(&checkpoint{applied: mesh.Vector{1}, members: mesh.Everyone, account: account})
	if err != nil || floor != (mesh.Vector{}) {
		t.Fatalf("the floor is %v: %v", floor, err)
	}
	var totals []int64
	to.Scan(nil, []byte{0xff}, func(_, row []byte) bool {
		written, _ := shardlog.DecodeRecord(row)
		for _, data := range written.Runs[0].Entries {
			e, _ := entry.Decode(0, data)
			totals = append(totals, e.Op.Tokens)
		}
		return true
	})
	if !slices.Equal(totals, []int64{500, 700, 750}) {
		t.Errorf("the takes go up to %v", totals)
	}
}

func TestAHoldInTheLogAndItsEndNameWhoseItIs(t *testing.T) {
	const expiresMS = 1_000_000
	for key, agent := range map[string]string{"lease\nclerk\nrun:1": "clerk", "lease\n\nbot:1": "bot"} {
		for _, action := range []pool.Action{pool.DoHold, pool.DoCharge, pool.DoRelease, pool.DoDiscard} {
			want := pool.ImportedOp{Action: action, Day: someDay, Hold: key, Frees: 100, AtMS: expiresMS, Spender: pool.SpenderOf("lease", agent)}
			if action == pool.DoHold {
				want.Tokens, want.Frees, want.Holder = 100, 0, pool.Holder{Name: agent, IssuedMS: expiresMS - 600_000}
			}
			var w wire.Writer
			w.Count(slices.Index(actions, action))
			w.Uint(someDay)
			w.Int(want.Tokens)
			w.Text(key)
			w.Byte(0) // the first site's copy
			w.Uint(uint64(want.Frees))
			w.Int(expiresMS)
			if got := readOp(wire.NewReader(w)); got != want {
				t.Errorf("got %+v, want %+v", got, want)
			}
		}
	}
}
