package replica

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/entry"
)

// redactIfErased keeps the words of an edit out of the log, if it comes after its document's erasure.
func (r *Replica) redactIfErased(s slot) slot {
	if s.Entry.Kind == entry.Edit && r.state.Docs.Erased(s.Entry.Doc) {
		s.Entry.Redact()
		s.Data = s.Entry.Encode()
	}
	return s
}

// erasures is the replica's documents, as the parts that copy chunks see them.
type erasures struct{ r *Replica }

func (e erasures) Erased(doc string) bool { return e.r.state.Docs.Erased(doc) }

func (e erasures) HeardErased(doc string) {
	if !e.Erased(doc) {
		e.r.state.Docs.Erase(doc, e.r.state)
	}
}

func (l serviceLog) AwaitsOwn(kind entry.Kind) bool {
	return slices.ContainsFunc(l.r.unapplied(l.r.config.Site), func(s slot) bool { return s.Entry.Kind == kind })
}
