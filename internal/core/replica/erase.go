package replica

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/erasure"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// redactIfErased keeps the words of an edit out of the log, if it comes after its document's erasure.
func (r *Replica) redactIfErased(s slot) slot {
	if s.Entry.Kind == entry.Edit && r.state.Docs.Erased(s.Entry.Doc) {
		s.Entry.Redact()
		s.Data = s.Entry.Encode()
	}
	return s
}

// EraseStopped takes documents out of a disk's copy of a shard, and keeps the rest. No replica may be running on it.
func EraseStopped(disk kv.Disk, shard mesh.Shard, names []string) error {
	t := tablesOf(disk, shard)
	return erasure.FromStopped(erasure.Config{Disk: disk, Log: t.Log, Shard: Prefix(shard), Large: t.large()}, t.Docs, names)
}

// erasures is the replica's documents, as the parts that copy chunks see them.
type erasures struct{ r *Replica }

func (e erasures) Erased(doc string) bool { return e.r.state.Docs.Erased(doc) }

func (e erasures) HeardErased(doc string) {
	if !e.Erased(doc) {
		e.r.view.NoteHeardErased()
		e.r.state.Docs.Erase(doc, e.r.state)
	}
}

func (l serviceLog) AwaitsOwn(such func(*entry.Entry) bool) bool {
	return slices.ContainsFunc(l.r.unapplied(l.r.config.Site), func(s slot) bool { return such(s.Entry) })
}

func (l serviceLog) Awaits(such func(*entry.Entry) bool) bool {
	for site := range mesh.Everyone.All() {
		if slices.ContainsFunc(l.r.unapplied(site), func(s slot) bool { return such(s.Entry) }) {
			return true
		}
	}
	return false
}
