package search

import (
	"context"
	"maps"
	"slices"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/index"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Needs asks for the documents that need somebody.
type Needs struct {
	Scope
	Me     string
	Groups []string
}

// Names is a page of documents, in order. Some may have been erased a moment ago.
type Names struct {
	Docs    []string
	Next    string // "" on the last page
	Partial bool
}

func (o *Ops) needs(ctx context.Context, q Needs) (Names, error) {
	if why := o.node.Require(wire.Events); why != nil {
		return Names{}, why
	}
	edits := func(matter string) bool {
		return (q.Matter == "" || matter == q.Matter) && o.matters().RoleOn(matter, q.Me, q.Groups) == auth.Editor
	}
	mine := slices.DeleteFunc(o.matters().TeamsOf(q.Me, q.Groups), func(matter string) bool { return !edits(matter) })
	isIn := func(doc string) bool { return o.isIn(&q.Scope, doc) }
	found, err := o.candidates(ctx, []index.Query{{Terms: []index.Term{awaits(q.Me)}, Prefixes: o.prefixesOf(&q.Scope)}}, q.After, q.Limit+1, isIn)
	if err == nil && len(mine) > 0 {
		var unsettled candidates
		isMine := func(doc string) bool { return isIn(doc) && edits(o.matters().MatterOf(doc)) } // It may have been refiled elsewhere.
		unsettled, err = o.candidates(ctx, []index.Query{{Terms: []index.Term{needsEditor}, Prefixes: o.prefixesOfMatters(mine...)}}, q.After, q.Limit+1, isMine)
		found.Docs = slices.Compact(slices.Sorted(slices.Values(append(found.Docs, unsettled.Docs...))))
		found.add(unsettled.lack)
	}
	names := Names{Docs: found.Docs, Partial: found.IsBehind || len(found.Waiting) > 0}
	if len(names.Docs) > q.Limit {
		names.Docs, names.Next = names.Docs[:q.Limit], names.Docs[q.Limit-1]
	}
	return names, err
}

// Counts says what is open in some documents. One with nothing open is left out.
type Counts struct {
	// IsOff means that nothing is counted, since the cluster's upgrade is not finished.
	IsOff   bool            `json:"-"`
	Of      map[string]Open `json:",omitempty"`
	Partial bool            `json:",omitempty"`
}

// open never fails a list for the sake of its counts.
func (o *Ops) open(ctx context.Context, docs []string) (Counts, error) {
	all := Counts{IsOff: !o.node.Format().Has(wire.Events), Of: map[string]Open{}}
	if all.IsOff {
		return all, nil
	}
	for _, p := range node.Among(ctx, o.node, shardsOf(docs), methodOpen, func(shards placement.Set) []string {
		return slices.DeleteFunc(slices.Clone(docs), func(doc string) bool { return !shards.Has(mesh.ShardOf(doc)) })
	}) {
		all.Partial = all.Partial || p.Answer.Partial || p.Err != nil
		maps.Copy(all.Of, p.Answer.Of)
	}
	return all, nil
}

func (o *Ops) openHere(ctx context.Context, docs []string) (Counts, error) {
	isWhole := o.index.Watch()
	lacking, err := o.lackHere(ctx, shardsOf(docs))
	counts := Counts{Of: map[string]Open{}, Partial: lacking.IsBehind}
	slices.Sort(lacking.Waiting)
	for _, doc := range docs {
		note, _ := o.index.Note(doc) // The index keeps its own failure.
		_, waits := slices.BinarySearch(lacking.Waiting, doc)
		if counts.Partial = counts.Partial || waits || !isWhole(); note != nil {
			counts.Of[doc] = decodeOpen(note)
		}
	}
	return counts, err
}

func shardsOf(docs []string) (shards placement.Set) {
	for _, doc := range docs {
		shards = shards.With(mesh.ShardOf(doc))
	}
	return shards
}
