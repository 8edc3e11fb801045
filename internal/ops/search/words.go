package search

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/formats/clause"
	"quillmesh.dev/quillmesh/internal/formats/words"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/index"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Query asks for the documents that have some words. See package words.
type Query struct {
	Scope
	Words string
}

// Hit is one place in one document.
type Hit struct {
	Doc     string `json:"doc"`
	Matter  string `json:"matter,omitzero"`
	Version string `json:"version" jsonschema:"to which from and to belong"`
	From    int    `json:"from"`
	To      int    `json:"to"`
	Label   string `json:"label,omitzero" jsonschema:"the computed number of the paragraph in which it starts"`
	Excerpt string `json:"excerpt" jsonschema:"the words with some of the text on each side"`
	// ExcerptFrom lets a client show which of the excerpt's words they are.
	ExcerptFrom int `json:"excerpt_from" jsonschema:"the offset at which the excerpt begins"`
}

// Hits is a page of them, in the order of the documents' names.
type Hits struct {
	List    []Hit
	Next    string // the name of a document that the caller may read, or "" on the last page
	Partial bool
}

const (
	// mostLookedUp is how many of a query's words the index is asked for. The texts decide about the rest.
	mostLookedUp = 12
	// mostUnindexed is how many documents that wait for the index a search reads by itself, and so is not partial.
	mostUnindexed = 16
	readTogether  = 8
	// searchFor is how long a page goes on reading documents that have the words, but not as a phrase.
	searchFor = 1500 * time.Millisecond
)

// words takes only names from the index. Each hit comes from its document's newest text, so none is ever out of date or erased.
func (o *Ops) words(ctx context.Context, q Query) (hits Hits, _ error) {
	began := time.Now()
	parsed, err := words.Parse(q.Words)
	if err != nil {
		return hits, err
	}
	if why := o.node.Require(wire.Events); why != nil {
		return hits, why
	}
	free, err := o.searches.Take(ctx, q.Caller)
	if err != nil {
		return hits, errQueued
	}
	defer free()
	prefixes := o.prefixesOf(&q.Scope)
	queries := []index.Query{{Terms: termsToLookUp(parsed), Prefixes: prefixes}, {Terms: []index.Term{anyWord}, Prefixes: prefixes}}
	for asked := q.Limit + 1; ; asked = min(2*asked, mostAsked) {
		found, err := o.candidates(ctx, queries, q.After, asked, func(doc string) bool { return o.isIn(&q.Scope, doc) })
		if err != nil {
			return hits, err
		}
		names, isLast := found.Docs, len(found.Docs) < asked
		if hits.Partial = hits.Partial || found.IsBehind || len(found.Waiting) > mostUnindexed; !hits.Partial {
			isLater := func(doc string) bool { return !isLast && doc > names[len(names)-1] }
			names = slices.Compact(slices.Sorted(slices.Values(append(slices.DeleteFunc(found.Waiting, isLater), names...))))
		}
		for len(names) > 0 {
			if len(hits.List) == q.Limit || hits.Next != "" && time.Since(began) > searchFor {
				return hits, nil
			}
			some := names[:min(len(names), readTogether, q.Limit-len(hits.List))]
			if err := o.addHits(ctx, &hits, &q, some); err != nil {
				return hits, err
			}
			names, q.After, hits.Next = names[len(some):], some[len(some)-1], some[len(some)-1]
		}
		if isLast {
			hits.Next = ""
			return hits, nil
		}
	}
}

// termsToLookUp prefers long words, which are the rarer.
func termsToLookUp(q *words.Query) (terms []index.Term) {
	longest := slices.SortedStableFunc(slices.Values(q.Words), func(a, b string) int { return len(b) - len(a) })
	for _, word := range longest[:min(len(longest), mostLookedUp)] {
		terms = append(terms, index.TermOf([]byte(word)))
	}
	return terms
}

// addHits leaves out a document that cannot be read just now, and says so, rather than fail for the sake of one.
func (o *Ops) addHits(ctx context.Context, hits *Hits, q *Query, docs []string) error {
	found, errs := make([]Hit, len(docs)), make([]error, len(docs))
	var reading errgroup.Group
	for i, doc := range docs {
		reading.Go(func() error {
			found[i], errs[i] = methodMatch.Read(ctx, o.node, doc, matchQuery{doc, q.Words, q.Caller})
			return ctx.Err()
		})
	}
	if err := reading.Wait(); err != nil {
		return node.InTime(err)
	}
	for i, hit := range found {
		if problem.Has(errs[i], problem.Overloaded) { // Large texts may fit only one at a time.
			hit, errs[i] = methodMatch.Read(ctx, o.node, docs[i], matchQuery{docs[i], q.Words, q.Caller})
		}
		if errs[i] != nil {
			hits.Partial = hits.Partial || !problem.Has(errs[i], problem.NoSuchDocument)
		} else if hit.Doc != "" {
			hit.Matter = o.matters().MatterOf(hit.Doc)
			hits.List = append(hits.List, hit)
		}
	}
	return nil
}

type matchQuery struct{ Doc, Words, Caller string }

// around is the code points of an excerpt on each side of its words, and longestExcerpt bounds the whole.
const around, longestExcerpt = 80, 1000

// matchHere gives a zero Hit if the text lacks the words.
func (o *Ops) matchHere(ctx context.Context, q matchQuery) (hit Hit, _ error) {
	ctx, cancel := context.WithTimeout(memory.WithOwner(ctx, q.Caller), node.ReadWithin)
	defer cancel()
	parsed, err := words.Parse(q.Words)
	if err != nil {
		return hit, err
	}
	text, err := o.glance(ctx, q.Doc)
	if err != nil {
		return hit, node.InTime(err)
	}
	err = text.use(q.Caller, func(r *replica.Reading) error {
		length := r.Text.Len(r.At)
		err := heavy.Renderers.InSlot(ctx, length, func() {
			from, to, found := parsed.Find(piecesOf(ctx, r))
			if !found {
				return
			}
			start := max(from-around, 0)
			hit = Hit{Doc: q.Doc, Version: text.answer.Version, From: from, To: to, ExcerptFrom: start}
			hit.Excerpt = r.Text.Text(r.At, start, min(to+around, start+longestExcerpt, length))
			hit.Label = clause.LabelAt(r.Text.Reader(r.At), r.Open(), from)
		})
		return cmp.Or(err, ctx.Err())
	})
	return hit, node.InTime(err)
}
