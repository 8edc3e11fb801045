package docs

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/memory"
)

// keeper is a node.Keeper.
type keeper struct {
	node    *node.Runtime
	read    node.Method[Read, Text] // methodRead, which its own function cannot name
	changes node.Method[changesAfter, changes]

	byDoc sync.Map // of *kept
	bytes atomic.Int64
}

type kept struct {
	slot     chan struct{} // held while the words are renewed or let go
	words    atomic.Pointer[words]
	pausedAt atomic.Int64 // when the words last proved too many for the line or for the memory
	isSlow   atomic.Bool  // it was the line
}

// pauseFor keeps questions that are bound to fail from holding up the copy.
const pauseFor = 10 * time.Second

func (of *kept) isPaused(now mesh.Instant) bool {
	at := mesh.Instant(of.pausedAt.Load())
	return at != 0 && now.Sub(at) < pauseFor
}

type words struct {
	Text
	askedAt mesh.Instant
}

func (k *keeper) find(doc string) *kept {
	found, _ := k.byDoc.Load(doc)
	of, _ := found.(*kept)
	return of
}

func (k *keeper) ask(ctx context.Context, q service.Superseded) error {
	_, err := k.node.Ask(ctx, mesh.ShardOf(q.Doc), &q)
	return err
}

func (k *keeper) Keeps(ctx context.Context, doc string) bool {
	if k.ask(ctx, service.Superseded{Doc: doc}) != nil {
		return false
	}
	of := &kept{slot: make(chan struct{}, 1)}
	of.words.Store(&noWords)
	if found, had := k.byDoc.LoadOrStore(doc, of); had {
		return !found.(*kept).isPaused(k.node.Now())
	}
	go k.letGoInTime(doc, of)
	return true
}

// letGoInTime waits until the replica has its own text, has erased the document, or has left this node.
func (k *keeper) letGoInTime(doc string, of *kept) {
	for needed := true; needed; {
		time.Sleep(keepText)
		err := k.ask(k.node.Life(), service.Superseded{Doc: doc})
		needed = err != service.ErrNotKept && !node.Left(err) && k.node.Life().Err() == nil
	}
	of.slot <- struct{}{}
	defer func() { <-of.slot }()
	k.byDoc.Delete(doc)
	k.bytes.Add(-int64(len(of.words.Swap(&noWords).Text.Text)))
}

// keptOwner is charged for the memory of the words, which outlast their first readers. No credential has such a name.
const keptOwner = "\x00kept"

// Renew asks once for all who wait, and after the first time only for what has changed.
func (k *keeper) Renew(doc string, after mesh.Instant) error {
	of := k.find(doc)
	if of == nil {
		return service.ErrNotKept
	}
	of.slot <- struct{}{}
	defer func() { <-of.slot }()
	old := of.words.Load()
	if old.askedAt > after {
		return nil
	} else if of.isPaused(k.node.Now()) || k.find(doc) != of {
		return service.ErrNotKept
	}
	ctx, cancel := context.WithTimeout(memory.WithOwner(k.node.Life(), keptOwner), node.ReadWithin)
	defer cancel()
	askedAt := k.node.Now()
	t, err := newestAfter(ctx, k.node, old.Text,
		func() (Text, error) { return k.read.ToKeep(ctx, k.node, doc, Read{Doc: doc}) },
		func() (changes, error) { return k.changes.ToKeep(ctx, k.node, doc, changesAfter{doc, old.Version}) })
	growth := int64(len(t.Text) - len(old.Text.Text))
	if err == nil && k.bytes.Add(growth) > int64(k.node.RoomToKeep()) {
		k.bytes.Add(-growth)
		err = node.ErrNoRoomToRead
	}
	if err == node.ErrNoRoomToRead || err != nil && ctx.Err() != nil {
		of.isSlow.Store(err != node.ErrNoRoomToRead)
		of.pausedAt.Store(int64(k.node.Now()))
	}
	if err != nil {
		return err
	}
	of.words.Store(&words{t, askedAt})
	return nil
}

// renewUntilFresh asks a second time if the words have grown stale on their way, as a whole text does.
func (k *keeper) renewUntilFresh(doc string, after mesh.Instant) error {
	err := k.Renew(doc, after)
	if w := k.wordsOf(doc); err == nil && time.Since(w.AsOf) > renewFrom {
		_ = k.Renew(doc, w.askedAt) // If that fails, the first words will do.
	}
	return err
}

// wordsOf gives words with no version if it has none.
func (k *keeper) wordsOf(doc string) *words {
	if of := k.find(doc); of != nil {
		return of.words.Load()
	}
	return &noWords
}

var noWords words

// isLineTooSlow reports whether a document's words have lately not come in the time that a read has.
func (k *keeper) isLineTooSlow(doc string) bool {
	of := k.find(doc)
	return of != nil && of.isPaused(k.node.Now()) && of.isSlow.Load()
}
