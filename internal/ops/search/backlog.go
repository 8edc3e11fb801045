package search

import (
	"context"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/core/change"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/loop"
)

// mostWaiting is for each shard. Further changes stay in the shard's own index of changes, until there is room.
const mostWaiting = 256

// namesAtOnce leaves room for changes, while the documents that were there before are listed.
const namesAtOnce = mostWaiting / 2

// bearing are the kinds of change that can alter a document's entry.
const bearing = change.Told

// urgent are those that somebody may be needed for, so they do not wait for the document's edits to pause.
var urgent = change.KindsOf(change.Comment, change.Suggestion, change.Decision)

// backlog is what the index lacks of one shard.
type backlog struct {
	shard mesh.Shard

	reading chan struct{} // is filled by whoever reads the shard's changes, so that there is one at a time
	mu      sync.Mutex    // guards all below
	bookmark
	waiting  map[string]*waiter
	isBehind bool         // there were changes beyond Place when it last looked
	isVoid   bool         // what the index has of the shard is of another history, and must go before anything is added
	isSaved  bool         // the bookmark is in the index
	isShort  bool         // the one that is there has less of a reach
	looked   sighting     // when it last caught up
	level    *loop.Host   // has applied all that Place has passed. Another's texts may be older, and no change would tell of the rest
	erasures change.Place // how far it has looked for those alone, while it was behind
	hostedAt time.Time
}

// rules is raised with each change to what a word or another term is, so that indexes are made again.
const rules = 2

// bookmark is what a backlog keeps across a restart.
type bookmark struct {
	Rules int // by which the shard's entries were made
	// Secret tells the shard from that of another cluster. It is zero until the shard has been looked at.
	Secret [2]uint64
	Place  change.Place
	// The documents that were there when the index was begun are found by name, since those of an earlier format have no changes.
	IsListed    bool
	ListedUntil string
	// Reach has every entry of Place's timeline that the index may show, since a text or a list is often newer than Place.
	// HasStrayed means that it may show others too.
	Reach      mesh.Vector
	HasStrayed bool
	Waiting    []string `json:",omitempty"` // only while it is saved
}

// outlasts reports whether the index shows nothing but some entries, which a new timeline has kept.
func (m *bookmark) outlasts(kept *mesh.Vector) bool {
	return kept != nil && !m.HasStrayed && kept.Includes(m.Reach) && change.After(m.Place.Timeline, *kept).Includes(m.Place)
}

// A source is the replica from which a shard's backlog and texts are read.
type source struct {
	*loop.Host
	node *node.Runtime
}

// extendReach is called after something has been read, and before the index shows it. It reports whether the saved bookmark falls short.
func (b *backlog) extendReach(from source) (isShort bool) {
	status := from.node.OwnStatus(b.shard)
	h, _ := from.node.Host(b.shard)
	b.mu.Lock()
	defer b.mu.Unlock()
	reach, hasStrayed := b.Reach.Join(status.Committed), b.HasStrayed || h != from.Host || uint32(status.State.Timeline) != b.Place.Timeline
	if reach != b.Reach || hasStrayed != b.HasStrayed {
		b.Reach, b.HasStrayed, b.isSaved, b.isShort = reach, hasStrayed, false, true
	}
	return b.isShort
}

type waiter struct {
	since, changedAt time.Time // zero for one that need not rest
	changes          int
	kinds, lateKinds change.Kinds // of all its changes, and of those since it was last due
	retryAt          time.Time
	failures         int
}

// sighting is the same for as long as a replica has nothing new.
type sighting struct {
	host      *loop.Host
	committed mesh.Vector
	timeline  view.Timeline
}

func (b *backlog) restore(saved []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if json.Unmarshal(saved, &b.bookmark) != nil || b.Rules != rules {
		b.bookmark = bookmark{}
	}
	for _, doc := range b.Waiting {
		b.note(doc, time.Time{}, 0)
	}
	b.Waiting, b.isSaved, b.hostedAt = nil, true, time.Now()
}

// unsaved gives nil if the bookmark has not changed since the last call.
func (b *backlog) unsaved() []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.isSaved || b.isVoid {
		return nil
	}
	mark := b.bookmark
	mark.Rules = rules
	mark.Waiting, b.isSaved, b.isShort = slices.Collect(maps.Keys(b.waiting)), true, false
	saved, _ := json.Marshal(mark) // It has nothing that JSON lacks.
	return saved
}

// void has the shard indexed anew.
func (b *backlog) void() {
	b.reading <- struct{}{}
	defer func() { <-b.reading }()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.beginAt(bookmark{})
}

func (b *backlog) beginAt(mark bookmark) {
	b.bookmark, b.waiting, b.looked, b.level, b.erasures = mark, nil, sighting{}, nil, change.Place{}
	b.isVoid, b.isSaved, b.isBehind = true, false, false
}

func (b *backlog) note(doc string, now time.Time, kinds change.Kinds) {
	w := b.waiting[doc]
	if w == nil {
		if b.waiting == nil {
			b.waiting = map[string]*waiter{}
		}
		w = &waiter{since: now}
		b.waiting[doc] = w
	}
	w.changedAt, w.kinds, w.lateKinds, b.isSaved = now, w.kinds|kinds, w.lateKinds|kinds, false
	w.changes++
}

// refresh reads the shard's changes and names for as long as there is room for them, and counts those. It leaves an idle replica asleep.
func (b *backlog) refresh(ctx context.Context, from source) (read int, err error) {
	select {
	case b.reading <- struct{}{}:
		defer func() { <-b.reading }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	h, status := from.Host, from.node.OwnStatus(b.shard)
	now := sighting{h, status.Committed, status.State.Timeline}
	for more := true; more; {
		mark, room, looked := b.progress()
		if looked == now {
			break
		} else if room <= 0 && b.isLevel(h) || read >= 4*mostWaiting {
			b.fallBehind()
			return read, nil
		}
		var n int
		if n, more, err = b.readChanges(ctx, h, mark, max(room, 1), now); err != nil {
			return read, err
		}
		read += max(n, 1)
	}
	if mark, room, _ := b.progress(); !mark.IsListed && room >= namesAtOnce*3/2 {
		err = b.readNames(ctx, from, mark.ListedUntil)
	}
	return read, err
}

func (b *backlog) progress() (_ bookmark, room int, looked sighting) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.bookmark, mostWaiting - len(b.waiting), b.looked
}

func (b *backlog) isLevel(h *loop.Host) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.level == h
}

func (b *backlog) fallBehind() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.isBehind = true
}

func (b *backlog) readChanges(ctx context.Context, h *loop.Host, mark bookmark, room int, now sighting) (read int, more bool, _ error) {
	isFirst := mark.Secret == [2]uint64{}
	query := document.ChangeQuery{After: mark.Place, Kinds: bearing, Limit: room, First: mesh.Site(rand.N(mesh.Sites)), Unshown: true}
	a, err := h.Call(ctx, &replica.Changes{ChangeQuery: query, Now: isFirst, OwnSite: true})
	if err != nil {
		return 0, false, err
	}
	page, err := a.ChangePage.Read()
	if err != nil {
		return 0, false, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	switch secret := a.ChangePage.CursorKey(); {
	case isFirst:
		b.beginAt(bookmark{Secret: secret})
	case page.Reset && !b.outlasts(a.ChangePage.Kept) || secret != mark.Secret: // No change tells of an edit that has been given up.
		b.beginAt(bookmark{})
		return 0, true, nil
	case page.Reset: // as after two sites' machines have been restarted
		b.erasures, b.isSaved = change.Place{}, false
	}
	for i, at := 0, time.Now(); i < len(page.Changes); i++ {
		b.note(page.Changes[i].Doc, at, change.KindsOf(page.Changes[i].Kind))
	}
	if b.Place, b.isBehind = page.Through, page.More || a.ChangePage.IsAhead; a.ChangePage.IsAhead {
		return len(page.Changes), false, nil
	}
	if b.level = h; !page.More && b.Place.Includes(change.After(b.Place.Timeline, now.committed)) {
		b.looked = now
	}
	return len(page.Changes), page.More, nil
}

func (b *backlog) readNames(ctx context.Context, from source, after string) error {
	a, err := from.Call(ctx, &replica.List{After: after, Limit: namesAtOnce})
	if err != nil {
		return err
	}
	b.extendReach(from)
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, b.ListedUntil = range a.Docs {
		if b.waiting[b.ListedUntil] == nil {
			b.note(b.ListedUntil, time.Time{}, 0)
		}
	}
	b.IsListed, b.isSaved = len(a.Docs) < namesAtOnce, false
	return nil
}

// erasedAhead is for a shard that is behind, since an erasure cannot wait for its turn. Only one goroutine may call it.
func (b *backlog) erasedAhead(ctx context.Context, h *loop.Host) (docs []string, more bool, _ error) {
	b.mu.Lock()
	after := change.Place{Timeline: b.Place.Timeline, Steps: b.Place.Steps.Join(b.erasures.Steps)}
	isBehind := b.isBehind
	b.mu.Unlock()
	if !isBehind || !h.Condition().Erasures {
		return nil, false, nil
	}
	a, err := h.Call(ctx, &replica.Changes{ChangeQuery: document.ChangeQuery{After: after, Kinds: change.KindsOf(change.Erased), Limit: mostWaiting, Unshown: true}})
	if err != nil {
		return nil, false, err
	}
	page, err := a.ChangePage.Read()
	b.mu.Lock()
	defer b.mu.Unlock()
	if page.Reset {
		b.level = nil // The next refresh then meets the reset itself, though it has no room.
	}
	if err != nil || page.Reset || b.Place.Timeline != after.Timeline {
		return nil, false, err
	}
	for _, c := range page.Changes {
		docs = append(docs, c.Doc)
	}
	b.erasures = page.Through
	return docs, page.More, nil
}

// task is a waiter as it was when the indexer took it.
type task struct {
	doc string
	waiter
	of *waiter
}

// longestWait is how long a document that never rests goes without being indexed.
const longestWait = 2 * time.Minute

// A rank is a document's claim on the indexer's time. What people are doing comes before what has long been there.
type rank int

const (
	erasedRank rank = iota
	urgentRank
	changedRank
	listedRank
	ranks
)

func (w *waiter) rank() rank {
	switch {
	case w.kinds.Has(change.Erased):
		return erasedRank
	case w.kinds&urgent != 0:
		return urgentRank
	case w.kinds != 0:
		return changedRank
	}
	return listedRank
}

// due gives the documents of one rank that have not changed for some time, or have waited too long, the oldest first. They are to be read at h.
func (b *backlog) due(h *loop.Host, r rank, now time.Time, rest time.Duration) (tasks []task) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.isVoid || b.level != h && r != erasedRank {
		return nil
	}
	longest := longestWait
	if r == urgentRank {
		longest = 3 * rest
	}
	for doc, w := range b.waiting {
		if w.rank() != r {
			continue
		}
		hasRested := b.isBehind || now.Sub(w.changedAt) >= rest || now.Sub(w.since) >= longest
		if r == erasedRank || hasRested && now.After(w.retryAt) {
			tasks, w.lateKinds = append(tasks, task{doc, *w, w}), 0
		}
	}
	slices.SortFunc(tasks, func(a, b task) int { return a.since.Compare(b.since) })
	return tasks
}

// finish leaves the document waiting if it has changed since the task was taken.
func (b *backlog) finish(t task, now time.Time, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch w := b.waiting[t.doc]; {
	case w != t.of:
	case err != nil:
		w.retryAt, w.failures = now.Add(time.Second<<min(w.failures, 6)), w.failures+1
	case w.changes != t.changes:
		w.since, w.failures, w.kinds = now, 0, w.lateKinds
	default:
		delete(b.waiting, t.doc)
		b.isSaved = false
	}
}

// hasMore reports whether a refresh would find work, given room.
func (b *backlog) hasMore() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.isBehind || !b.IsListed
}

// lacks gives the documents that wait, and reports whether those are all that the index lacks.
func (b *backlog) lacks() (docs []string, areAll bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Collect(maps.Keys(b.waiting)), b.IsListed && !b.isBehind
}

// takeVoid reports once that the shard's entries must go.
func (b *backlog) takeVoid() (isVoid bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	isVoid, b.isVoid = b.isVoid, false
	return isVoid
}
