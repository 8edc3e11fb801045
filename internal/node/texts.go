package node

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"time"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/feed"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/turns"
)

const (
	// smallText is as many code points as can be rendered without taking turns.
	smallText  = 64 << 10
	keepText   = 2 * time.Second
	readWithin = 3400 * time.Millisecond
)

// cores is the turns at some kind of long work, which the owners of requests share fairly.
type cores struct{ queue *turns.FairQueue }

// Large reads keep to a quarter of the cores, and leave the rest to edits. An old version can take minutes, so those have a quarter of their own.
var renderers, replayers = quarterOfCores(), quarterOfCores()

func quarterOfCores() cores { return cores{turns.NewFairQueue(max(1, runtime.GOMAXPROCS(0)/4))} }

var errReadsQueued = problem.New(problem.Overloaded, "too many large reads are queued here: read a range, or try again shortly")

// inTurn does work that goes through so many code points of a text.
func (c cores) inTurn(ctx context.Context, length int, work func()) error {
	if length <= smallText {
		work()
		return nil
	}
	return c.queue.Run(ctx, memory.Owner(ctx), func() error {
		work()
		return nil
	})
}

var errNoRoomToRead = problem.New(problem.Overloaded, "this node's memory for large answers is in use: finish reading earlier answers, read a range, or try again shortly")

// rendering makes a large answer in its turn, and counts it against the request's owner for as long as anything holds it.
// The length is in code points, and mostBytes is about the most that the answer can take.
func (n *Node) rendering(ctx context.Context, length, mostBytes int, render func() []memory.Piece) error {
	return n.renderingOn(ctx, renderers, length, mostBytes, render)
}

func (n *Node) renderingOn(ctx context.Context, c cores, length, mostBytes int, render func() []memory.Piece) error {
	answers, owner := n.budget.answers, memory.Owner(ctx)
	renderAndTrack := func() {
		for _, piece := range render() {
			answers.Track(owner, piece)
		}
	}
	if length <= smallText {
		renderAndTrack()
		return nil
	}
	if length > answers.Largest() {
		return problem.New(problem.TooLarge, "this node has the memory to answer with %d characters at once: read the text in ranges, or have the operator raise --memory", answers.Largest())
	}
	held := memory.Held(ctx)
	mostBytes = min(held+mostBytes, answers.Largest())
	rendered := false
	renderIfRoom := func() {
		rendered = answers.Enlarge(owner, held, mostBytes)
		if rendered {
			defer answers.Give(owner, mostBytes-held)
			renderAndTrack()
		}
	}
	// Answers that have been sent still count until they are collected. A collection that is under way may miss some.
	for range 3 {
		err := c.inTurn(ctx, length, renderIfRoom)
		if err != nil || rendered {
			return err
		}
		select {
		case <-memory.Collect():
		case <-ctx.Done():
			return errNoRoomToRead
		}
	}
	return errNoRoomToRead
}

// textBytes is about the most that so many code points of a text take.
func textBytes(t *text.Frozen, length int) int {
	return min(utf8.UTFMax*length, max(length, t.Weight()))
}

// checkEscaped is for an answer whose text is encoded as JSON all at once. It is given the bytes that this would take.
func (n *Node) checkEscaped(bytes int) error {
	if most := n.budget.answers.Largest(); bytes > most {
		return problem.New(problem.TooLarge, "this node has the memory to send %d bytes of JSON at once: ask for a range of the text, or have the operator raise --memory", most)
	}
	return nil
}

func escapedInserts(patches []Patch) (bytes int) {
	for _, p := range patches {
		bytes += feed.EscapedLength(p.Insert)
	}
	return bytes
}

func patchesPiece(patches []Patch) memory.Piece {
	inserted := 0
	for _, p := range patches {
		inserted += len(p.Insert)
	}
	return memory.Slice(patches, inserted)
}

// keepIfRoom counts an answer that has been made already, as by another node, and refuses it if there is no room.
func (n *Node) keepIfRoom(ctx context.Context, pieces []memory.Piece) error {
	for _, piece := range pieces {
		if n.budget.answers.Keep(memory.Owner(ctx), piece) {
			continue
		}
		<-memory.Collect()
		if !n.budget.answers.Keep(memory.Owner(ctx), piece) {
			return errNoRoomToRead
		}
	}
	return nil
}

func inTime(err error) error {
	if errors.Is(err, context.DeadlineExceeded) {
		return errReadsQueued
	}
	return err
}

// texts renders each large document once for all who asked while it was last being rendered.
type texts struct {
	mu    sync.Mutex
	byDoc map[string]*rendered
}

type rendered struct {
	turn     chan struct{} // held for the rest
	timeline document.Timeline
	vector   mesh.Vector
	text     Text
	expiry   *time.Timer
}

// whole returns a document's text, at the version of an answer or a later one.
func (ts *texts) whole(ctx context.Context, n *Node, doc string, a loop.Answer) (t Text, err error) {
	r := ts.of(doc)
	select {
	case r.turn <- struct{}{}:
	default:
		freshAt := a.FreshAt
		select {
		case r.turn <- struct{}{}:
		case <-ctx.Done():
			return Text{}, ctx.Err()
		}
		if !r.includes(a.Reading) {
			// Others wait too, and only the newest version is sure to suit them all.
			a, err = n.ask(ctx, mesh.ShardOf(doc), &replica.Read{Doc: doc, After: a.Version})
			a.FreshAt = max(a.FreshAt, freshAt)
			if err == nil {
				defer a.Reading.Text.Release()
			}
		}
	}
	defer func() { <-r.turn }()
	if err != nil {
		return Text{}, err
	}
	if !r.includes(a.Reading) {
		r.text = Text{} // There may be no room for both.
		if t, err = n.render(ctx, a, 0, a.Reading.Text.Len(a.Reading.At), Read{}); err != nil {
			return Text{}, err
		}
		r.timeline, r.vector, r.text = a.Reading.Timeline, a.Reading.At, t
	}
	if asOf := n.clock.timeOf(a.FreshAt); asOf.After(r.text.asOf) {
		r.text.asOf = asOf
	}
	return r.text, nil
}

// includes is false across timelines, since this node may have set aside the history that it rendered.
func (r *rendered) includes(reading *replica.Reading) bool {
	return r.text.Version != "" && r.timeline == reading.Timeline && r.vector.Includes(reading.At)
}

func (ts *texts) of(doc string) *rendered {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if r := ts.byDoc[doc]; r != nil {
		r.expiry.Reset(keepText)
		return r
	}
	if ts.byDoc == nil {
		ts.byDoc = map[string]*rendered{}
	}
	ts.byDoc[doc] = &rendered{turn: make(chan struct{}, 1), expiry: time.AfterFunc(keepText, func() {
		ts.mu.Lock()
		defer ts.mu.Unlock()
		delete(ts.byDoc, doc)
	})}
	return ts.byDoc[doc]
}
