package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/node/backup/objects"
)

// roughStore loses, delays and repeats requests, and says that things are missing which are not. It is for a test in a bubble of synctest.
// It fails the test if a name is given a second content.
type roughStore struct {
	*tree
	t    *testing.T
	seed uint64
	late sync.WaitGroup

	mu      sync.Mutex
	percent int  // of requests that go wrong
	isFull  bool // it takes only small objects
	asked   map[string]uint64
	ever    map[string][]byte
}

const latestLanding = 15 * time.Second

var errRough = errors.New("the request has timed out")

func newRoughStore(t *testing.T, seed uint64) *roughStore {
	return &roughStore{tree: newTree(), t: t, seed: seed, asked: map[string]uint64{}, ever: map[string][]byte{}}
}

func (s *roughStore) set(percent int, isFull bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.percent, s.isFull = percent, isFull
}

// draw goes by the request, so that the order in which goroutines run matters little.
func (s *roughStore) draw(verb, name string) (r *rand.Rand, goesWrong, isFull bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, within, _ := strings.Cut(name, "/")
	hash := fnv.New64a()
	hash.Write([]byte(verb + within))
	s.asked[verb+within]++
	r = rand.New(rand.NewPCG(s.seed+s.asked[verb+within]<<32, hash.Sum64()))
	return r, r.IntN(100) < s.percent, s.isFull
}

func (s *roughStore) change(ctx context.Context, r *rand.Rand, goesWrong bool, land func()) error {
	if time.Sleep(time.Duration(r.IntN(20)) * time.Millisecond); ctx.Err() != nil {
		return ctx.Err()
	}
	landsNow, landsLate := !goesWrong || r.IntN(2) == 0, goesWrong && r.IntN(3) > 0
	if landsNow {
		land()
	}
	if after := time.Duration(r.Int64N(int64(latestLanding))); landsLate {
		s.late.Go(func() { time.Sleep(after); land() })
	}
	if goesWrong {
		return errRough
	}
	return nil
}

func (s *roughStore) Put(ctx context.Context, name string, content []byte) error {
	r, goesWrong, isFull := s.draw("put", name)
	if isFull && strings.Contains(name, "/pieces/") {
		return errors.New("the store is full")
	}
	s.mu.Lock()
	if earlier, known := s.ever[name]; known && !bytes.Equal(earlier, content) {
		s.t.Errorf("%s is overwritten", name)
	}
	s.ever[name] = content
	s.mu.Unlock()
	return s.change(ctx, r, goesWrong, func() { _ = s.tree.Put(ctx, name, content) })
}

func (s *roughStore) Delete(ctx context.Context, name string) error {
	r, goesWrong, _ := s.draw("delete", name)
	return s.change(ctx, r, goesWrong, func() { _ = s.tree.Delete(ctx, name) })
}

func (s *roughStore) Get(ctx context.Context, name string) ([]byte, error) {
	if r, goesWrong, _ := s.draw("get", name); goesWrong || ctx.Err() != nil {
		return nil, []error{errRough, objects.ErrMissing, objects.ErrMissing}[r.IntN(3)]
	}
	return s.tree.Get(ctx, name)
}

func (s *roughStore) List(ctx context.Context, folder string) ([]string, error) {
	names, _ := s.tree.List(ctx, folder)
	if r, goesWrong, _ := s.draw("list", folder); goesWrong && r.IntN(2) == 0 {
		return names[:r.IntN(len(names)+1)], nil // It is cut short without a word.
	} else if goesWrong {
		return nil, errRough
	}
	return names, ctx.Err()
}

// tree is a store of objects that lists a folder without a look at the others.
type tree struct {
	mu      sync.Mutex
	objects map[string][]byte
	folders map[string]map[string]int // how many objects lie under each entry
}

func newTree() *tree {
	return &tree{objects: map[string][]byte{}, folders: map[string]map[string]int{}}
}

func (t *tree) count(name string, by int) {
	for folder, rest := "", name; rest != ""; {
		var entry string
		entry, rest, _ = strings.Cut(rest, "/")
		if t.folders[folder] == nil {
			t.folders[folder] = map[string]int{}
		}
		if t.folders[folder][entry] += by; t.folders[folder][entry] == 0 {
			delete(t.folders[folder], entry)
		}
		folder = strings.TrimPrefix(fmt.Sprint(folder, "/", entry), "/")
	}
}

func (t *tree) Put(_ context.Context, name string, content []byte) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.objects[name] == nil {
		t.count(name, 1)
	}
	t.objects[name] = content
	return nil
}

func (t *tree) Delete(_ context.Context, name string) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.objects[name] != nil {
		t.count(name, -1)
	}
	delete(t.objects, name)
	return nil
}

func (t *tree) Get(_ context.Context, name string) ([]byte, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.objects[name] == nil {
		return nil, objects.ErrMissing
	}
	return t.objects[name], nil
}

func (t *tree) List(_ context.Context, folder string) ([]string, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Sorted(maps.Keys(t.folders[folder])), nil
}

func (t *tree) names() []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Sorted(maps.Keys(t.objects))
}
