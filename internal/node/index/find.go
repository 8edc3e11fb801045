package index

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

// Query asks for the documents that have all of some terms, and whose names have one of some prefixes.
type Query struct {
	Terms    []Term   // at least one
	Prefixes []string // sorted, and none begins another
}

// Find gives the first names beyond after that answer any of the queries, in order. Any goroutine may ask.
func (x *Index) Find(ctx context.Context, shards placement.Set, queries []Query, after string, limit int) ([]string, error) {
	x.inUse.RLock()
	defer x.inUse.RUnlock()
	if x.db == nil {
		return nil, nil
	}
	first := firstNames{limit: limit}
	for _, q := range queries {
		if err := x.find(ctx, shards, q, after, &first); err != nil {
			return nil, err
		}
	}
	return first.names, nil
}

// firstNames keeps the least of those that it is given.
type firstNames struct {
	names []string
	limit int
}

func (f *firstNames) wants(name []byte) bool {
	return len(f.names) < f.limit || string(name) < f.names[len(f.names)-1]
}

func (f *firstNames) add(name string) {
	if i, has := slices.BinarySearch(f.names, name); !has {
		f.names = slices.Insert(f.names, i, name)
		f.names = f.names[:min(len(f.names), f.limit)]
	}
}

func (x *Index) find(ctx context.Context, shards placement.Set, q Query, after string, first *firstNames) (err error) {
	var lists []*postingList
	defer func() {
		for _, l := range lists {
			err = errors.Join(err, x.judge(l.it.Close()))
		}
	}()
	for _, term := range q.Terms {
		it, err := x.db.NewIter(nil)
		if err != nil {
			return x.judge(err)
		}
		lists = append(lists, &postingList{it: it, term: term})
	}
	for shard := range shards.Each() {
		for _, l := range lists {
			l.enter(shard)
		}
		if intersect(ctx, lists, q.Prefixes, after, first); ctx.Err() != nil {
			return ctx.Err()
		}
		for _, l := range lists { // The next shard's bounds would clear an error.
			if err := l.it.Error(); err != nil {
				return x.judge(err)
			}
		}
	}
	return nil
}

// intersect has each list in turn leap to the name that the last one reached, so the work goes by the shortest of them.
func intersect(ctx context.Context, lists []*postingList, prefixes []string, after string, first *firstNames) {
	least := append([]byte(after), 0)
	for turn, agreed := 0, 0; turn%1024 != 0 || ctx.Err() == nil; turn++ {
		if agreed == 0 {
			if prefixes = prefixesFrom(prefixes, least); len(prefixes) == 0 {
				return
			} else if string(least) < prefixes[0] {
				least = append(least[:0], prefixes[0]...)
			}
		}
		name, found := lists[turn%len(lists)].seek(least)
		switch {
		case !found || !first.wants(name):
			return
		case bytes.Equal(name, least):
			agreed++
		case bytes.HasPrefix(name, []byte(prefixes[0])):
			least, agreed = append(least[:0], name...), 1
		default:
			least, agreed = append(least[:0], name...), 0
		}
		if agreed == len(lists) {
			first.add(string(least))
			least, agreed = append(least, 0), 0
		}
	}
}

// prefixesFrom leaves out those whose names all sort before one.
func prefixesFrom(prefixes []string, name []byte) []string {
	if len(prefixes) == 0 || bytes.HasPrefix(name, []byte(prefixes[0])) {
		return prefixes
	}
	i, _ := slices.BinarySearch(prefixes, string(name))
	if i > 0 && strings.HasPrefix(string(name), prefixes[i-1]) {
		i--
	}
	return prefixes[i:]
}

// postingList goes forward through the names that have one term, in one shard at a time.
type postingList struct {
	it   *pebble.Iterator
	term Term
	key  []byte
}

const postingPrefix = 2 + termBytes

func (l *postingList) enter(shard mesh.Shard) {
	l.key = appendPosting(l.key[:0], shard, l.term, "")
	l.it.SetBounds(l.key, append(l.key, 0xff)) // No name begins with that.
}

// seek gives the first name that is not before one. It is valid until the next call.
func (l *postingList) seek(least []byte) (name []byte, found bool) {
	l.key = append(l.key[:postingPrefix], least...)
	if !l.it.SeekGE(l.key) {
		return nil, false
	}
	return l.it.Key()[postingPrefix:], true
}
