package feed

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/problem"
)

// naive is a source that keeps every version whole. Version n is the text after n edits.
type naive struct {
	mu      sync.Mutex
	texts   [][]rune
	edits   [][]text.Patch
	horizon int
	jump    bool // the next pull is a gap, as after a snapshot
	edited  chan struct{}
	beat    *time.Ticker
}

func newNaive(t *testing.T, length int) (*naive, *Hub) {
	s := &naive{texts: [][]rune{[]rune(strings.Repeat("0123456789", length/10))}, edited: make(chan struct{}, 1), beat: time.NewTicker(BeatEvery)}
	t.Cleanup(func() { time.Sleep(2 * catchUpWithin) })
	return s, NewHub(t.Context(), memory.NewPool(1<<30), func(string) Source { return s })
}

func positionOf(n int) Position { return Position{mesh.Vector{uint64(n)}, strconv.Itoa(n)} }

func applied(content []rune, patches []text.Patch) []rune {
	content = slices.Clone(content)
	for _, p := range slices.Backward(patches) {
		content = slices.Replace(content, p.At, p.At+p.Delete, []rune(p.Insert)...)
	}
	return content
}

func (s *naive) editAtRandom(random *rand.Rand) {
	s.mu.Lock()
	defer s.mu.Unlock()
	content := s.texts[len(s.edits)]
	var patches []text.Patch
	for at := random.IntN(len(content) + 1); at <= len(content) && len(patches) < 3; at += random.IntN(len(content) + 1) {
		p := text.Patch{At: at, Insert: string([]rune("aé😀\"\nfgh")[:random.IntN(2)*random.IntN(9)])}
		p.Delete = random.IntN(2) * random.IntN(min(8, len(content)-at)+1)
		patches, at = append(patches, p), at+p.Delete+1
	}
	s.texts, s.edits = append(s.texts, applied(content, patches)), append(s.edits, patches)
	select {
	case s.edited <- struct{}{}:
	default:
	}
}

// moved is the oracle. It marks each character, and each gap at an end, and sees where the marks go.
func (s *naive) moved(r Range, since, to int) Range {
	r = Range{min(r.From, len(s.texts[since])), min(r.To, len(s.texts[since]))}
	for n := since; n < to; n++ {
		zone := func(at int, inside bool) int { // 0 before, 1 inside, 2 after
			if at < r.From {
				return 0
			} else if inside {
				return 1
			}
			return 2
		}
		counts := [3]int{r.From, r.To - r.From}
		for _, p := range s.edits[n] {
			counts[zone(p.At, p.At <= r.To)] += len([]rune(p.Insert))
			for at := p.At; at < p.At+p.Delete; at++ {
				counts[zone(at, at < r.To)]--
			}
		}
		r = Range{counts[0], counts[0] + counts[1]}
	}
	return r
}

func (s *naive) Close() {}

func (s *naive) Bridge(context.Context, string, Position) ([]byte, error) {
	panic("only ranges are watched")
}

func (s *naive) Newest(context.Context, string) (Position, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return positionOf(len(s.edits)), nil
}

func (s *naive) Pull(ctx context.Context, from Position) (u Update, err error) {
	if from.Version != "" {
		select {
		case <-s.edited:
		case <-s.beat.C:
			u.Beat = true
		case <-ctx.Done():
			return u, ctx.Err()
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	u.Head, u.AsOf, u.Gap, s.jump = positionOf(len(s.edits)), time.Now(), from.Version == "" || s.jump, false
	var edits []Edit
	for n := int(from.Vector[0]); n < len(s.edits) && !u.Gap; n++ {
		edits = append(edits, Edit{ID: fmt.Sprint("w:", n), Change: text.Change{Patches: s.edits[n]}})
	}
	if edits != nil {
		u.Events = ChangeEvent(u.Head.Version, edits)
	}
	return u, nil
}

func (s *naive) Excerpt(_ context.Context, since string, r Range, to Position) (Excerpt, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := int(to.Vector[0])
	first, err := strconv.Atoi(since)
	if err != nil {
		first = last
	}
	if first < s.horizon {
		return Excerpt{}, problem.New(problem.VersionTooOld, "too old")
	}
	r = s.moved(r, first, last)
	return Excerpt{r, string(s.texts[last][r.From:r.To])}, nil
}

// rangeReader holds every event to the oracle.
type rangeReader struct {
	t      *testing.T
	source *naive
	every  time.Duration

	want               Range
	version            int
	text               []rune
	resets             int
	changeAt, statusAt time.Time
	silence            time.Duration // the longest between two statuses
}

func (r *rangeReader) apply(chunks []Chunk) {
	var stream bytes.Buffer
	NewEncoder(&stream, false).Write(chunks...)
	r.source.mu.Lock()
	defer r.source.mu.Unlock()
	for event := range strings.SplitSeq(strings.TrimSpace(stream.String()), "\n\n") {
		kind, data := splitEvent(r.t, event)
		var e struct {
			Version int `json:",string"`
			From    int
			Text    string
			Edits   []struct {
				ID      string
				Patches []text.Patch
			}
		}
		if err := json.Unmarshal([]byte(data), &e); err != nil || e.Version < r.version {
			r.t.Fatalf("%q after version %d: %v", event, r.version, err)
		}
		switch kind {
		case "event: reset":
			r.text = []rune(e.Text)
			r.resets++
		case "event: change":
			if time.Since(r.changeAt) < r.every || e.Edits[0].ID == "" {
				r.t.Errorf("%q came %v after the last, not %v", event, time.Since(r.changeAt), r.every)
			}
			r.changeAt = time.Now()
			for _, edit := range e.Edits {
				r.text = applied(r.text, edit.Patches)
			}
		case "event: status":
			r.silence, r.statusAt = max(r.silence, time.Since(r.statusAt)), time.Now()
		}
		r.want, r.version = r.source.moved(r.want, r.version, e.Version), e.Version
		if want := string(r.source.texts[e.Version][r.want.From:r.want.To]); e.From != r.want.From || string(r.text) != want {
			r.t.Fatalf("%q left %q, not %q from %d", event, string(r.text), want, r.want.From)
		}
	}
}

func TestARangeAlwaysEqualsTheOracles(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { watchRangesAtRandom(t, rand.New(rand.NewPCG(seed, 0)), []int{40, 2000}[seed%2]) })
		})
	}
}

func watchRangesAtRandom(t *testing.T, random *rand.Rand, length int) {
	const edits, watchers = 1500, 150
	s, near := newNaive(t, length)
	far := NewHub(t.Context(), memory.NewPool(1<<30), func(string) Source { return relayed{s, near} })
	ctx, end := context.WithCancel(t.Context())
	var all sync.WaitGroup
	for n := range edits {
		s.editAtRandom(random)
		time.Sleep(time.Duration(random.IntN(2)*random.IntN(30)) * time.Millisecond)
		if n == edits*9/10 {
			s.mu.Lock()
			s.jump = true
			s.mu.Unlock()
		}
		if n >= watchers {
			continue
		}
		from := random.IntN(length + 5)
		r := &rangeReader{t: t, source: s, want: Range{from, from + random.IntN(2)*random.IntN(30)}, version: random.IntN(n + 1), statusAt: time.Now()}
		r.every = []time.Duration{0, 100 * time.Millisecond, 7 * time.Second}[n%3]
		hub, sleeps := []*Hub{near, near, far}[random.IntN(3)], n%10 == 1
		all.Go(func() {
			w, err := hub.WatchRange(ctx, "doc", RangeWatch{Range: r.want, At: strconv.Itoa(r.version), Every: r.every})
			if err != nil {
				t.Error(err)
				return
			}
			defer w.Close()
			slept := false
			for chunks, err := w.Next(ctx); err == nil; chunks, err = w.Next(ctx) {
				r.apply(chunks)
				if sleeps && !slept {
					slept = true
					time.Sleep(keepFor + time.Second)
				}
			}
			if r.version != edits || sleeps && r.resets != 3 || !sleeps && (r.silence > time.Second || r.resets != 2) {
				t.Errorf("watcher %d ended at version %d, after %d resets, and once had no status for %v", n, r.version, r.resets, r.silence)
			}
		})
	}
	time.Sleep(15 * time.Second)
	end()
	all.Wait()
}

type relayed struct {
	*naive
	hub *Hub
}

func (r relayed) Pull(ctx context.Context, from Position) (Update, error) {
	return r.hub.Pull(ctx, "doc", from)
}

func TestARangeWhosePlaceIsLostEndsItsStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, hub := newNaive(t, 10)
		w, _ := hub.WatchRange(t.Context(), "doc", RangeWatch{Range: Range{2, 5}})
		defer w.Close()
		s.horizon, s.jump = 1, true
		s.editAtRandom(rand.New(rand.NewPCG(1, 1)))
		for range 5 {
			if _, err := w.Next(t.Context()); err != nil {
				return
			}
		}
		t.Error("the stream went on")
	})
}

func TestACompressedStreamDeliversEachWriteAtOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var wire bytes.Buffer // Reading beyond what has been written is an error.
	encoder := NewEncoder(&wire, true)
	encoder.Write()
	reader, err := gzip.NewReader(bufio.NewReader(&wire))
	if err != nil {
		t.Fatal(err)
	}
	plain, sent := 0, 0
	for range 200 {
		var chunks []Chunk
		var want []byte
		for range 1 + random.IntN(4) {
			var events []byte
			for size := 1 + random.IntN(1<<random.IntN(19)); len(events) < size; {
				events = fmt.Appendf(events, "event: %d\n", random.IntN(1000))
			}
			chunks, want = append(chunks, []Chunk{{Bytes: events}, sharedChunk(events)}[random.IntN(2)]), append(want, events...)
		}
		encoder.Write(chunks...)
		plain, sent = plain+len(want), sent+wire.Len()
		got := make([]byte, len(want))
		if _, err := io.ReadFull(reader, got); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("after %d bytes: %v", plain, err)
		}
	}
	encoder.Close()
	if rest, err := io.ReadAll(reader); err != nil || len(rest) > 0 || sent > plain/2 {
		t.Errorf("%d bytes went as %d, and the stream ended with %q, %v", plain, sent, rest, err)
	}
}

// BenchmarkRanges is the feed's own cost of taking 20,000 ranges over one batch of 10 ms, at Peak and at Hot.
func BenchmarkRanges(b *testing.B) {
	for _, edits := range []int{20, 500} {
		random := rand.New(rand.NewPCG(1, 1))
		var batch []Edit
		for range edits {
			batch = append(batch, Edit{ID: "agent-17:42", Change: text.Change{Patches: []text.Patch{{At: random.IntN(3_000_000), Delete: 5, Insert: "shall"}}}})
		}
		events := ChangeEvent("v", batch)
		for _, indexed := range []bool{true, false} {
			b.Run(fmt.Sprint(edits, " edits, indexed ", indexed), func(b *testing.B) {
				var list []byte
				for b.Loop() {
					s, _ := parseStep(events)
					if !indexed {
						s.regions = []region{{to: 1 << 30}}
					}
					for i := range 20_000 {
						from := i * 7919 % 20_000 * 150
						_, list = s.follow(Range{from, from + 5000}, list[:0])
					}
				}
			})
		}
	}
}
