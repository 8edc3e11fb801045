package node

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/core/capacity"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/kv/kvtest"
)

func TestANodesOwnRecordsUseTheReserveButNotItsLastBytes(t *testing.T) {
	for free, rows := range map[int64]int{0: 0, 1 << 20: 0, 20 << 20: 1} {
		disk, room := kvtest.NewDisk(), new(capacity.Disk)
		room.Measured(free, 1<<30)
		var batch kv.Batch
		batch.Set([]byte("n/record"), []byte("x"))
		if err := (lastRoom{disk, room}).Commit(batch); disk.Rows() != rows || (err == nil) != (rows == 1) {
			t.Errorf("with %d bytes free, %d rows were written: %v", free, disk.Rows(), err)
		}
	}
}
