package search

import (
	"context"
	"slices"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/index"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Scope is a page of the documents that a caller may be told of.
type Scope struct {
	After  string // a name
	Limit  int
	Matter string // if it is set, only that one's documents count
	Caller string
	Reach  access.Reach // has all that Sees allows
	// Sees is asked about every name, so that none behind a wall bears on an answer. Whoever delivers one must ask again.
	Sees func(doc string) bool
}

func (o *Ops) matters() *access.Table { return o.node.Policy().Access() }

func (o *Ops) prefixesOf(s *Scope) []string {
	if s.Matter == "" {
		return s.Reach.Prefixes()
	}
	return o.prefixesOfMatters(s.Matter)
}

func (o *Ops) prefixesOfMatters(matters ...string) []string {
	reach := access.Reach{Docs: o.matters().DocsFiledIn(matters...)}
	for _, matter := range matters {
		reach.Docs = append(reach.Docs, matter+".*")
	}
	return reach.Prefixes()
}

func (o *Ops) isIn(s *Scope, doc string) bool {
	return doc > s.After && (s.Matter == "" || o.matters().MatterOf(doc) == s.Matter) && s.Sees(doc)
}

// lack is what the index does not yet have.
type lack struct {
	Waiting  []string `json:",omitempty"`
	IsBehind bool     `json:",omitempty"` // and more than those
}

func (l *lack) add(other lack) {
	l.Waiting, l.IsBehind = append(l.Waiting, other.Waiting...), l.IsBehind || other.IsBehind
}

// mostNamed is how many waiting documents a node names. With more it is behind, which tells only that it is busy.
const mostNamed = 2048

// refreshWithin leaves an answer its time. A shard that takes longer counts as behind.
const refreshWithin = time.Second

// lackHere first reads the latest changes. It must be called before the index is read, or a document could leave the backlog unseen between the two.
func (o *Ops) lackHere(ctx context.Context, shards placement.Set) (all lack, _ error) {
	o.askedAt.Store(int64(o.node.Now()))
	ctx, cancel := context.WithTimeout(ctx, refreshWithin)
	defer cancel()
	select {
	case <-o.loaded:
	case <-ctx.Done():
		return lack{IsBehind: true}, nil
	}
	var mu sync.Mutex
	_, err := node.EachHere(o.node, shards, func(shard mesh.Shard, h *loop.Host) (none struct{}, _ error) {
		_, err := o.shards[shard].refresh(ctx, source{h, o.node})
		if node.Left(err) {
			return none, err
		}
		waiting, areAll := o.shards[shard].lacks()
		mu.Lock()
		defer mu.Unlock()
		all.add(lack{waiting, !areAll || err != nil})
		return none, nil
	})
	if len(all.Waiting) > mostNamed {
		all = lack{IsBehind: true}
	}
	return all, err
}

type candidateQuery struct {
	Shards placement.Set
	Any    []index.Query
	After  string
	Limit  int
}

type candidates struct {
	Docs []string
	lack
}

func (o *Ops) candidatesHere(ctx context.Context, q candidateQuery) (found candidates, err error) {
	isWhole := o.index.Watch()
	if found.lack, err = o.lackHere(ctx, q.Shards); err != nil {
		return found, err
	}
	if found.Docs, err = o.index.Find(ctx, q.Shards, q.Any, q.After, max(q.Limit, 1)); !isWhole() {
		return candidates{Docs: found.Docs, lack: lack{IsBehind: true}}, nil // It is being made anew.
	}
	return found, node.InTime(err)
}

// mostAsked bounds one page of names from a host.
const mostAsked = 8192

// candidates gives, in order, the first limit names beyond after that the index has for any of the queries and that are wanted, and the wanted ones that it lacks.
// It goes on past the others, so a short page says nothing of them.
func (o *Ops) candidates(ctx context.Context, queries []index.Query, after string, limit int, isWanted func(doc string) bool) (all candidates, _ error) {
	for asked := limit; len(all.Docs) < limit; asked = min(4*asked, mostAsked) {
		var names []string
		for _, p := range node.Everywhere(ctx, o.node, methodCandidates, func(shards placement.Set) candidateQuery {
			return candidateQuery{Shards: shards, Any: queries, After: after, Limit: asked}
		}) {
			if p.Err != nil {
				return all, node.InTime(p.Err)
			}
			names = append(names, p.Answer.Docs...)
			all.add(p.Answer.lack)
		}
		slices.Sort(names)
		for _, after = range names[:min(len(names), asked)] {
			if len(all.Docs) < limit && isWanted(after) {
				all.Docs = append(all.Docs, after)
			}
		}
		if len(names) < asked {
			break
		}
	}
	slices.Sort(all.Waiting)
	all.Waiting = slices.DeleteFunc(slices.Compact(all.Waiting), func(doc string) bool { return !isWanted(doc) })
	return all, nil
}

var errQueued = problem.New(problem.Overloaded, "you have too many searches under way: try again shortly")
