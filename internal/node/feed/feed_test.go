package feed

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/memory"
)

// typist is a source whose text only grows at its end, and whose version is its length.
type typist struct {
	mu    sync.Mutex
	text  string
	away  bool
	typed chan struct{}
	beat  *time.Ticker
}

func newHub(t *testing.T) (*typist, *Hub) {
	s := &typist{typed: make(chan struct{}, 1), beat: time.NewTicker(BeatEvery)}
	t.Cleanup(func() { time.Sleep(2 * catchUpWithin) })
	return s, NewHub(t.Context(), memory.NewPool(1<<30), func(string) Source { return s })
}

func (s *typist) do(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *typist) add(more string) {
	s.do(func() { s.text += more })
	select {
	case s.typed <- struct{}{}:
	default:
	}
}

func (s *typist) Close() {}

func (s *typist) Newest(context.Context, string) (m Position, err error) {
	s.do(func() {
		if m = (Position{mesh.Vector{uint64(len(s.text))}, strconv.Itoa(len(s.text))}); s.away {
			err = errors.New("away")
		}
	})
	return m, err
}

func (s *typist) Pull(ctx context.Context, from Position) (u Update, err error) {
	if u.Gap = from.Version == ""; !u.Gap {
		select {
		case <-s.typed:
		case <-s.beat.C:
			u.Beat = true
		case <-ctx.Done():
			return u, ctx.Err()
		}
	}
	u.AsOf = time.Now()
	if u.Head, err = s.Newest(ctx, ""); err == nil && !u.Gap && u.Head != from {
		u.Events, err = s.Bridge(ctx, from.Version, u.Head)
	}
	return u, err
}

func (s *typist) Bridge(_ context.Context, since string, to Position) (event []byte, _ error) {
	s.do(func() {
		at, _ := strconv.Atoi(since)
		if more := s.text[at:to.Vector[0]]; since == "" {
			event = ResetEvent(to.Version, more)
		} else {
			event = ChangeEvent(to.Version, []Edit{{Change: text.Change{Patches: []text.Patch{{At: at, Insert: more}}}}})
		}
	})
	return event, nil
}

func (s *typist) Excerpt(context.Context, string, Range, Position) (Excerpt, error) {
	return Excerpt{}, errors.New("ranges are tested with a real text")
}

// relay is another node's source: the first node's hub.
type relay struct {
	*typist
	hub *Hub
}

func (r relay) Pull(ctx context.Context, from Position) (Update, error) {
	return r.hub.Pull(ctx, "doc", from)
}

// reader is a client, which checks each event as it applies it.
type reader struct {
	t *testing.T
	*Watcher
	text     string
	changes  int
	stale    bool
	statusAt time.Time
}

func watch(t *testing.T, h *Hub) *reader {
	w, err := h.Watch(t.Context(), "doc", "")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(w.Close)
	return &reader{t: t, Watcher: w}
}

func (r *reader) next() {
	start := time.Now()
	chunks, err := r.Next(r.t.Context())
	if err != nil || time.Since(start) > time.Second {
		r.t.Fatalf("Next took %v: %v", time.Since(start), err)
	}
	r.apply(chunks)
}

func (r *reader) apply(chunks []Chunk) {
	var stream bytes.Buffer
	NewEncoder(&stream, false).Write(chunks...)
	for event := range strings.SplitSeq(strings.TrimSpace(stream.String()), "\n\n") {
		kind, data := splitEvent(r.t, event)
		var e struct {
			Version, Text string
			Stale         bool
			Edits         []struct{ Patches []text.Patch }
		}
		if err := json.Unmarshal([]byte(data), &e); err != nil {
			r.t.Fatalf("%q: %v", event, err)
		}
		switch kind {
		case "event: reset":
			r.text = e.Text
		case "event: change":
			p := e.Edits[0].Patches[0]
			r.text = r.text[:p.At] + p.Insert + r.text[p.At:]
			r.changes++
		case "event: status":
			r.stale, r.statusAt = e.Stale, time.Now()
		}
		if e.Version != strconv.Itoa(len(r.text)) {
			r.t.Fatalf("%q left %d characters", event, len(r.text))
		}
	}
}

func TestWatchersFollowDirectlyAndThroughAnotherNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, near := newHub(t)
		far := NewHub(t.Context(), memory.NewPool(1<<30), func(string) Source { return relay{s, near} })
		s.add("Whereas")
		readers := []*reader{watch(t, near), watch(t, far)}
		for i := range 100 {
			for _, r := range readers {
				for r.text != s.text {
					r.next()
				}
			}
			s.add(fmt.Sprint(" clause \"", i, "\"\n"))
		}
		for _, r := range readers {
			for range 10 {
				r.next()
			}
			if r.stale || r.statusAt != time.Now() {
				t.Errorf("idle watcher: stale %v, last status at %v", r.stale, r.statusAt)
			}
		}
	})
}

func TestSleeperIsToldItIsStaleAndGetsOneDifference(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, hub := newHub(t)
		sleeper := watch(t, hub)
		sleeper.next()
		sleeper.next()
		for range 200 {
			s.add("x")
			time.Sleep(keepFor / 50)
		}
		if sleeper.next(); !sleeper.stale {
			t.Error("a watcher 20 s behind was not called stale")
		}
		for sleeper.text != s.text {
			sleeper.next()
		}
		if sleeper.changes != 1 {
			t.Errorf("caught up in %d changes", sleeper.changes)
		}
	})
}

func TestStatusesGoOnWhileTheSourceIsAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, hub := newHub(t)
		r := watch(t, hub)
		s.do(func() { s.away = true })
		s.add("unseen")
		for range 6 {
			r.next()
		}
		if !r.stale || r.text != "" {
			t.Fatalf("stale %v with text %q", r.stale, r.text)
		}
		s.do(func() { s.away = false })
		for r.stale || r.text != "unseen" {
			r.next()
		}
	})
}

func TestFirstResetHoldsEveryEarlierEdit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, hub := newHub(t)
		for range 20 {
			s.add("x")
			r := watch(t, hub)
			if r.next(); r.text != s.text {
				t.Fatalf("reset to %q after %q was typed", r.text, s.text)
			}
		}
	})
}

func TestWatcherThatReconnectsGetsTheBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, hub := newHub(t)
		watch(t, hub)
		for range 3 {
			s.add("x")
			time.Sleep(BeatEvery)
		}
		w, _ := hub.Watch(t.Context(), "doc", "1")
		defer w.Close()
		r := &reader{t: t, Watcher: w, text: "x"}
		if r.next(); r.text != "xxx" || r.changes != 2 {
			t.Errorf("reached %q in %d changes", r.text, r.changes)
		}
	})
}

func TestCrowdIsWokenAFewAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, hub := newHub(t)
		var mu sync.Mutex
		var crowd sync.WaitGroup
		wokenAt := map[time.Time]int{}
		for range 1000 {
			r := watch(t, hub)
			crowd.Go(func() {
				for r.text != "x" {
					r.next()
				}
				mu.Lock()
				defer mu.Unlock()
				wokenAt[time.Now()]++
			})
		}
		time.Sleep(BeatEvery / 2)
		typed := time.Now()
		s.add("x")
		crowd.Wait()
		for at, count := range wokenAt {
			if count > groupSize || at.Sub(typed) > 30*time.Millisecond {
				t.Errorf("%d watchers were woken after %v", count, at.Sub(typed))
			}
		}
	})
}

func TestDesertedFeedIsForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, hub := newHub(t)
		w, _ := hub.Watch(t.Context(), "doc", "")
		w.Close()
		time.Sleep(linger + 2*beatBy)
		if feeds, _ := hub.Audience(); feeds != 0 {
			t.Errorf("%d feeds left", feeds)
		}
	})
}

func FuzzAppendString(f *testing.F) {
	f.Add("a\"b\\c\n\r\x00 😀\u2028")
	f.Fuzz(func(t *testing.T, s string) {
		var back string
		quoted := appendString(nil, s)
		if err := json.Unmarshal(quoted, &back); utf8.ValidString(s) && (err != nil || back != s) {
			t.Fatalf("%q became %s: %v", s, quoted, err)
		}
	})
}

// splitEvent also checks that a reset or a change has its version as its ID, and that a status has none.
func splitEvent(t testing.TB, event string) (kind, data string) {
	kind, data, _ = strings.Cut(event, "\ndata: ")
	if kind == "event: status" {
		return kind, data
	}
	id, kind, _ := strings.Cut(strings.TrimPrefix(kind, "id: "), "\n")
	if kind == "event: status" || !strings.HasPrefix(data, `{"version":"`+id+`"`) {
		t.Errorf("the wrong ID: %.200q", event)
	}
	return kind, data
}
