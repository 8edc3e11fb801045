package dedup

import (
	"reflect"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/pool"
)

func TestRecordsKeepFieldsThatThisBuildDoesNotKnow(t *testing.T) {
	const laterField = "\xc2\x3e\x05later" // field 1000 of a protobuf message
	written := block{last: 3, records: []*Record{
		{Key: Key{"d", "a"}, Seq: 1, applied: true, Extension: laterField},
		{Key: Key{"d", "b"}, Seq: 2, applied: true, Op: pool.Op{Extension: laterField}},
		{Key: Key{"d", "c"}, Seq: 3, applied: true},
	}}
	read, err := decodeBlock(0, 3, written.encode())
	if err != nil || !reflect.DeepEqual(read, written) {
		t.Errorf("they are read as %+v, %v", read.records, err)
	}
}
