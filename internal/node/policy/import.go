package policy

import (
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

// Version 0.1 kept its revocations in one shard, so a conversion leaves them only at that shard's hosts.
// Until a converted node has saved a complete list, its word therefore counts for that shard alone.

// keyImportedIn has the shard's number for that long.
var keyImportedIn = []byte("n/policy-imported-in")

// Import adds revocations to a disk on which no List is open.
func Import(disk kv.Disk, revocations []auth.Revocation) error {
	var batch kv.Batch
	for _, revocation := range revocations {
		r, err := encodeRecord(content{Revocation: revocation})
		if err != nil {
			return err
		}
		batch.Set(r.key(), r.encoded)
	}
	return disk.Commit(batch)
}

// ExpectImports marks a disk, on which no List is open, as lacking whatever the hosts of a shard may have imported.
func ExpectImports(disk kv.Disk, shard mesh.Shard) error {
	var batch kv.Batch
	batch.Set(keyImportedIn, []byte{byte(shard)})
	return disk.Commit(batch)
}

func (l *List) loadTrust() error {
	shard, err := l.config.Disk.Get(keyImportedIn)
	trusted := placement.All
	if len(shard) > 0 {
		trusted = placement.Set(0).With(mesh.Shard(shard[0]))
	}
	l.trusted.Store(uint64(trusted))
	return err
}

func (l *List) awaitsImported() bool { return placement.Set(l.trusted.Load()) != placement.All }

// cluster has only the standing that this node's list can bear out.
func (l *List) cluster() Cluster {
	c := l.config.Cluster()
	for site := range c.Standing {
		c.Standing[site] &= placement.Set(l.trusted.Load())
	}
	return c
}
