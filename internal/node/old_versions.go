package node

import (
	"context"
	"runtime"
	"time"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/slots"
)

// decoders bring old versions back from their compact form, on half of the cores.
var (
	decodersAtOnce = (runtime.GOMAXPROCS(0) + 1) / 2
	decoders       = slots.NewFairQueue(decodersAtOnce)
)

var errDecodingsQueued = problem.New(problem.Overloaded, "too many reads of old versions are queued here: try again shortly, at any site")

var errOldVersionsUnreadable = problem.New(problem.Behind, "this site cannot read the document's old versions from its disk just now: try again shortly, at any site")

// readDecoded asks for a Reading, and has its old versions decoded if it needs any.
// While there is no room for them it keeps no Reading, since that would keep in memory a text which has been put out of it.
func readDecoded(ctx context.Context, room *memory.Pool, ask func(context.Context) (loop.Answer, error)) (loop.Answer, error) {
	due := time.Now().Add(ReadWithin)
	a, err := ask(ctx)
	if decodingOf(a) == nil {
		return a, err
	}
	ctx, cancel := context.WithDeadline(ctx, due)
	defer cancel()
	for !admitDecoding(memory.Owner(ctx), decodingOf(a), room) {
		a.Reading.Text.Release()
		select {
		case <-memory.Collect():
		case <-ctx.Done():
			return loop.Answer{}, errDecodingsQueued
		}
		if a, err = ask(ctx); decodingOf(a) == nil {
			return a, err
		}
	}
	if err := awaitDecoding(ctx, decodingOf(a)); err != nil {
		a.Reading.Text.Release()
		return loop.Answer{}, err
	}
	return a, nil
}

func decodingOf(a loop.Answer) *text.Decoding {
	if a.Reading == nil || a.Reading.Text == nil {
		return nil
	}
	return a.Reading.Text.Decoding()
}

// admitDecoding counts it against its first reader, until the last has gone. It asks for no more than can ever be had.
func admitDecoding(owner string, d *text.Decoding, room *memory.Pool) bool {
	return d.Admit(func(weight int) bool { return room.Keep(owner, memory.Object(d, min(weight, room.Largest()))) })
}

// awaitDecoding has it done in the reader's slot, for which it queues until ctx ends.
// Once begun it goes on when the time is up, since other readers may share it.
func awaitDecoding(ctx context.Context, d *text.Decoding) error {
	go decoders.Run(ctx, memory.Owner(ctx), func() (err error) {
		defer problem.Survive(&err) // Each reader meets the panic again.
		d.Run()
		return nil
	})
	select {
	case <-d.Done():
		if d.IsUnreadable() {
			return errOldVersionsUnreadable
		}
		return nil
	case <-ctx.Done():
		return errDecodingsQueued
	}
}
