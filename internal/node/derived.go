package node

import (
	"os"
	"path/filepath"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/index"
)

// These are for work that derives something from the documents, in the node's spare time.

// NewIndex may be called once.
func (n *Runtime) NewIndex() *index.Index {
	return index.New(filepath.Join(n.config.Dir, index.Folder), n.config.Memory.Index())
}

// dropIndex is for a data directory that gets another store. A restore can erase documents, and leave no change to tell of it.
func dropIndex(dir string) error { return os.RemoveAll(filepath.Join(dir, index.Folder)) }

// Load is how much the node's clients have lately asked of it.
func (n *Runtime) Load() document.Load { return n.batching.load() }

// HasDiskToSpare is false well before the node would refuse edits.
func (n *Runtime) HasDiskToSpare() bool {
	disk := n.budget.replicas.Disk
	return disk.Free() > disk.Reserve()+disk.Reserve()/2
}

// OwnStatus is that of this node's replica. It is set before any answer of the same step is given, and asking wakes nothing.
func (n *Runtime) OwnStatus(shard mesh.Shard) replica.Status { return n.directory.OwnStatus(shard) }
