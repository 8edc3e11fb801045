package events

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/core/change"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// shards stands in for a site's replicas. A document's version counts its edits.
type shards struct {
	mu        sync.Mutex
	applied   [mesh.Shards]mesh.Vector
	positions [mesh.Shards]map[string]mesh.Vector
	edits     map[string]int
	down      mesh.Shard // gives no answer, if it is a shard
	questions int
}

func newShards() *shards {
	s := &shards{edits: map[string]int{}, down: mesh.Shards}
	for shard := range s.positions {
		s.positions[shard] = map[string]mesh.Vector{}
	}
	return s
}

func (s *shards) with(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
}

func (s *shards) edit(doc string, site mesh.Site) {
	s.with(func() {
		shard := mesh.ShardOf(doc)
		at := s.positions[shard][doc]
		s.applied[shard][site]++
		at[site] = s.applied[shard][site]
		s.positions[shard][doc] = at
		s.edits[doc]++
	})
}

func (s *shards) ask(_ context.Context, q Question) (answers []Answer, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.questions++
	for shard := range q.Shards.Without(s.down).Each() {
		a := Answer{Shard: shard, Key: &Key{1, 2}, Page: change.Page{Through: change.After(0, s.applied[shard])}}
		if q.After != nil {
			a.From = q.After[shard]
			for doc, at := range s.positions[shard] {
				for site, seq := range at {
					if c := (change.Change{Doc: doc, Kind: change.Changed, Version: strconv.Itoa(s.edits[doc]), Site: mesh.Site(site), Seq: seq}); !a.From.Passed(&c) {
						a.Changes = append(a.Changes, c)
					}
				}
			}
			slices.SortFunc(a.Changes, func(a, b change.Change) int { return int(a.Seq) - int(b.Seq) })
		}
		answers = append(answers, a)
	}
	return answers, nil
}

func topicOf(c *change.Change) []Topic { return []Topic{c.Doc[:1]} }

// Followers join at any moment, from new and old cursors, take what they have seldom or often, and come back by their last cursors.
func TestNoFollowerOfAHubMissesAChange(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			s, draw := newShards(), rand.New(rand.NewPCG(seed, 0))
			reader := NewReader(ctx, s.ask)
			hub := NewHub(reader, topicOf)
			start, _ := reader.Now(ctx)
			type client struct {
				*Follower
				topic, cursor string
				told          map[string]int
			}
			connect := func(c *client) {
				cursor, err := reader.Open(ctx, c.cursor)
				if err != nil {
					t.Fatal(err)
				}
				filter := Filter{change.Told, func(one *change.Change) bool { return one.Doc[:1] == c.topic }}
				c.Follower = hub.Follow(cursor, []Topic{c.topic}, filter)
			}
			take := func(c *client) {
				page, _ := c.Take(func(after *Cursor, _ int) (Page, error) { return reader.Read(ctx, after, c.filter, 1+draw.IntN(30)) })
				for _, one := range page.Changes {
					edits, _ := strconv.Atoi(one.Version)
					c.told[one.Doc] = max(c.told[one.Doc], edits)
				}
				c.cursor = reader.Seal(page.Next)
			}
			var clients []*client
			for step := range 600 {
				switch n := draw.IntN(100); {
				case n < 2 || len(clients) == 0:
					clients = append(clients, &client{topic: string("ab"[draw.IntN(2)]), cursor: reader.Seal(start.Next), told: map[string]int{}})
					connect(clients[len(clients)-1])
				case n < 50:
					s.edit(fmt.Sprint(string("ab"[draw.IntN(2)]), step/10), mesh.Site(draw.IntN(3)))
				case n < 60:
					c := clients[draw.IntN(len(clients))]
					c.Close()
					connect(c)
					take(c)
				case n < 90:
					take(clients[draw.IntN(len(clients))])
				case n < 92:
					s.with(func() { s.down = mesh.Shard(draw.IntN(mesh.Shards)) })
				default:
					time.Sleep(readEvery << draw.IntN(1+draw.IntN(10)))
				}
				synctest.Wait()
			}
			s.with(func() { s.down = mesh.Shards })
			for _, c := range clients {
				for quiet := false; !quiet; {
					select {
					case <-c.Wake():
						take(c)
					case <-time.After(time.Second):
						quiet = true
					}
				}
				for doc, edits := range s.edits {
					if doc[:1] == c.topic && c.told[doc] != edits {
						t.Fatalf("seed %d: %s has %d edits, and a follower was told of %d", seed, doc, edits, c.told[doc])
					}
				}
			}
		})
	}
}

func TestAHubWakesOnlyAChangesReadersAndRestsWithoutFollowers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newShards()
		reader := NewReader(t.Context(), s.ask)
		hub := NewHub(reader, topicOf)
		start, _ := reader.Now(t.Context())
		a, b := hub.Follow(start.Next, []Topic{"a"}, Filter{Kinds: change.Told}), hub.Follow(start.Next, []Topic{"b"}, Filter{Kinds: change.Told})
		synctest.Wait()
		for _, f := range []*Follower{a, b} {
			<-f.Wake()
			f.Take(nil)
		}
		s.edit("a1", 0)
		time.Sleep(time.Second)
		if len(a.Wake()) != 1 || len(b.Wake()) != 0 {
			t.Errorf("the reader has %d signals, and the other follower %d", len(a.Wake()), len(b.Wake()))
		}
		a.Close()
		b.Close()
		time.Sleep(time.Second)
		s.with(func() { s.questions = 0 })
		time.Sleep(time.Hour)
		if s.questions > 0 {
			t.Errorf("the shards were asked %d times while nobody followed", s.questions)
		}
	})
}

func TestACursorOpensOnlyWholeAndInItsOwnCluster(t *testing.T) {
	var cursor Cursor
	for shard := range cursor {
		cursor[shard] = change.After(rand.Uint32(), mesh.Vector{1<<45 - 1, rand.Uint64N(1 << 45), 0})
	}
	own := newSealer(Key{1, 2})
	spelt := own.seal(&cursor)
	if opened, err := own.open(spelt); err != nil || *opened != cursor || len(spelt) > 2000 || len(spelt) != len(own.seal(new(Cursor))) {
		t.Fatalf("a cursor of %d bytes comes back with %v", len(spelt), err)
	}
	if _, err := newSealer(Key{1, 3}).open(spelt); err != ErrForged {
		t.Errorf("another cluster's gets %v", err)
	}
	for i := range spelt {
		other := "A"
		if spelt[i] == 'A' {
			other = "B"
		}
		for _, forged := range []string{spelt[:i], spelt[:i] + other + spelt[i+1:], spelt[:i] + "\n" + spelt[i:]} {
			if _, err := own.open(forged); err != ErrForged {
				t.Fatalf("one that differs at %d gets %v", i, err)
			}
		}
	}
}

func TestAFollowerThatIsPutOffIsWokenAgainAndKeepsItsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newShards()
		reader := NewReader(t.Context(), s.ask)
		start, _ := reader.Now(t.Context())
		f := NewHub(reader, topicOf).Follow(start.Next, []Topic{"a"}, Filter{Kinds: change.Told})
		defer f.Close()
		synctest.Wait()
		<-f.Wake()
		f.Take(nil)
		s.edit("a1", 0)
		<-f.Wake()
		if page := f.PutOff(); *page.Next != *start.Next || !page.AsOf.IsZero() {
			t.Errorf("its cursor has moved, or it is fresh as of %v", page.AsOf)
		}
		<-f.Wake()
		if page, _ := f.Take(nil); len(page.Changes) != 1 {
			t.Errorf("it then gets %d changes", len(page.Changes))
		}
	})
}
