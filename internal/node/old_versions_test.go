package node

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/memory"
)

// firstVersion is "a" in the documents of muchEdited.
var firstVersion = mesh.Vector{1}

// muchEdited makes a document that keeps its first version in compact form.
func muchEdited(t *testing.T) *text.Doc {
	d := text.New()
	for i := range 20_000 {
		d.Apply(&text.Edit{Base: d.Version(), Seen: d.Version(), Key: uint64(i + 1), Patches: []text.Patch{{Insert: "a"}}})
		if i%1000 == 0 {
			d.Freeze().Encode()
			document.Tidy(d)
		}
	}
	if !d.IsCold(firstVersion) {
		t.Fatal("the first version is still in memory")
	}
	return d
}

// tryFirstVersion gives up soon.
func tryFirstVersion(t *testing.T, d *text.Doc, room *memory.Pool) (loop.Answer, error) {
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	return readDecoded(ctx, room, func(context.Context) (loop.Answer, error) {
		return loop.Answer{Reading: &replica.Reading{Text: d.FreezeBetween(firstVersion, firstVersion)}}, nil
	})
}

func readFirstVersion(t *testing.T, d *text.Doc, room *memory.Pool) loop.Answer {
	t.Helper()
	for range 200 {
		if a, err := tryFirstVersion(t, d, room); err == nil && a.Reading.Text.Text(firstVersion, 0, 9) == "a" {
			return a
		}
	}
	t.Fatal("it cannot be read")
	return loop.Answer{}
}

func TestAReaderOfAnOldVersionWaitsForItsSlotOnlyUntilItIsDue(t *testing.T) {
	d, room := muchEdited(t), memory.NewPool(1<<30)
	var others sync.WaitGroup
	busy, free := make(chan struct{}), make(chan struct{})
	for range decodersAtOnce {
		others.Go(func() {
			decoders.Run(t.Context(), "others", func() error { busy <- struct{}{}; <-free; return nil })
		})
		<-busy
	}
	if _, err := tryFirstVersion(t, d, room); err != errDecodingsQueued {
		t.Errorf("while all the slots were taken: %v", err)
	}
	close(free)
	others.Wait()
	readFirstVersion(t, d, room)
}

func TestOldVersionsThatFillTheirRoomAreDecodedOneDocumentAtATime(t *testing.T) {
	room, first, second := memory.NewPool(2*memory.Small), muchEdited(t), muchEdited(t)
	held := []loop.Answer{readFirstVersion(t, first, room), readFirstVersion(t, first, room)}
	if _, err := tryFirstVersion(t, second, room); err != errDecodingsQueued {
		t.Errorf("a reader of another document, meanwhile: %v", err)
	}
	runtime.KeepAlive(held)
	readFirstVersion(t, second, room)
}
