package node

import (
	"quillmesh.dev/quillmesh/internal/core/capacity"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/problem"
)

// upkeepBytes lets the store flush its memory and begin new logs. A write that finds no room for that ends the process.
const upkeepBytes = 8 << 20

var errNoRoom = problem.New(problem.Overloaded, "this node's disk is full: try another site, and tell the operator")

// lastRoom is the disk for revocations and the audit log. They go on after the replicas have stopped writing, until only the store's own room is left.
type lastRoom struct {
	kv.Disk
	room *capacity.Disk
}

func (d lastRoom) Commit(batch kv.Batch) error {
	if d.room.Free() < min(upkeepBytes, d.room.Reserve()/4) {
		return errNoRoom
	}
	return d.Disk.Commit(batch)
}

// ScanOnce passes on what kv.ScanOnce looks for.
func (d lastRoom) ScanOnce(from, to []byte, visit func(key, value []byte) bool) error {
	return kv.ScanOnce(d.Disk, from, to, visit)
}
