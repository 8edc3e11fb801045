package sim

import (
	"testing"

	"github.com/cockroachdb/datadriven"
)

// C installs a snapshot and copies the text, and both other disks are lost before it has copied the record of the paid edit.
func TestALedgerAddsUpThoughAnOverrideGaveUpARow(t *testing.T) {
	s := &scenario{edits: map[string]*edit{}}
	s.play(t, &datadriven.TestData{Input: `begin forgetful images drop-after=2s
		isolate C
		until A active in AB
		edit A w cost=10
		type AB abcdefghijkl
		wait 1s
		heal
		drop >C dedup
		until C took a snapshot
		wait 2s
		crash A B
		heal
		start A B disk=empty
		wait 20s
		override C gone=A
		until A ready
		wait 20s
		ledger C`})
}
