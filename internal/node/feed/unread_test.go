package feed

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/node/memory"
)

func (s *naive) paste(insert string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	patches := []text.Patch{{Insert: insert}}
	s.texts, s.edits = append(s.texts, applied(s.texts[len(s.edits)], patches)), append(s.edits, patches)
}

// awaitChange returns the length of the next change event, or 0 if none comes in time.
func awaitChange(ctx context.Context, w *Watcher, patience time.Duration) int {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		chunks, err := w.Next(ctx)
		if err != nil {
			return 0
		}
		if event := chunks[0].Bytes; strings.Contains(string(event[:40]), "event: change") {
			return len(event)
		}
	}
}

func TestAPasteWaitsForWatchersOfARangeWhoseNameHasTooMuchUnread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, hub := newNaive(t, 10)
		var watchers []*Watcher
		for _, name := range append(slices.Repeat([]string{"mallory"}, 4), "ann") {
			w, err := hub.WatchRange(memory.WithOwner(t.Context(), name), "doc", RangeWatch{Range: Range{0, 10}})
			if err != nil {
				t.Fatal(err)
			}
			defer w.Close()
			awaitChange(t.Context(), w, time.Millisecond)
			watchers = append(watchers, w)
		}
		s.paste(strings.Repeat("\x01", maxUnread/4/6+1)) // Each watcher has two copies of it.
		var got []bool
		for _, w := range watchers {
			got = append(got, awaitChange(t.Context(), w, time.Second) > maxUnread/4)
		}
		if !slices.Equal(got, []bool{true, true, false, false, true}) {
			t.Fatalf("which watchers have the paste: %v", got)
		}
		awaitChange(t.Context(), watchers[0], time.Millisecond) // It has written its event.
		if awaitChange(t.Context(), watchers[2], time.Second) == 0 {
			t.Error("the paste does not follow once there is room")
		}
	})
}

func TestAResetCountsAsLongAsItIsInJSON(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, hub := newNaive(t, 10)
		s.paste(strings.Repeat("\x01", maxUnread/6+1))
		ctx, whole := memory.WithOwner(t.Context(), "mallory"), RangeWatch{Range: Range{0, maxUnread}}
		w, err := hub.WatchRange(ctx, "doc", whole)
		if err != nil {
			t.Fatal(err)
		}
		defer w.Close()
		if second, err := hub.WatchRange(ctx, "doc", whole); err == nil {
			second.Close()
			t.Error("a second watch is opened while the first has read nothing")
		}
	})
}

func TestEscapedLengthIsThatOfTheJSON(t *testing.T) {
	const s = "a\"\\\n\t\x00é😀<"
	if got, want := EscapedLength(s), len(appendString(nil, s))-len(`""`); got != want {
		t.Errorf("got %d, want %d", got, want)
	}
}
