package policy

import (
	"bytes"
	"encoding/json"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

func TestARecordWithAnExtensionWaitsForItsFormatAndIsThenKeptWhole(t *testing.T) {
	const laterField = "\xc2\x3e\x05later" // field 1000 of a protobuf message, which no build knows
	run(t, []string{"a1", "b1", "c1"}, func(n *network) {
		first, format := n.lists["a1"], new(wire.Switch)
		first.config.Format = format
		kept := func(name string) (count int) {
			d := n.disks[name]
			field, _ := json.Marshal([]byte(laterField))
			d.Scan(nil, []byte{0xff}, func(_, value []byte) bool {
				count += bytes.Count(value, field)
				return true
			})
			return count
		}
		request := Request{Revocation: auth.Revocation{Name: "mallory", At: time.Now()}, Extension: laterField}
		if _, err := first.Offer(n.Context(), request); !problem.Has(err, problem.FormatOff) || kept("a1") > 0 {
			n.Errorf("while its format is off it gets %v, and is saved %d times", err, kept("a1"))
		}
		format.TurnOn(wire.Extensions.Format())
		if outcome, err := first.Offer(n.Context(), request); err != nil || !outcome.Confirmed {
			n.Fatalf("once its format is on it gets %+v, %v", outcome, err)
		}
		for name := range n.disks {
			if kept(name) != 1 {
				n.Errorf("%s has saved it %d times", name, kept(name))
			}
		}
	})
}
