package precedence

import (
	"math/rand/v2"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/mesh"
)

const author, arbiter mesh.Site = 0, 1

func hostOf(site mesh.Site, _ mesh.Shard) string { return [...]string{"author", "arbiter", ""}[site] }

// pair is two nodes whose instants are a day apart.
type pair struct {
	now    mesh.Instant
	nodes  [2]*Node
	shards [2][]*Shard
}

func newPair(shards int) *pair {
	p := new(pair)
	for site := range mesh.Site(2) {
		p.nodes[site] = NewNode(site, 1, p.at(site))
		for id := range mesh.Shard(shards) {
			s := p.nodes[site].Shard(id)
			s.Report(Position{Writes: true, InUse: true, InStep: mesh.Everyone})
			p.shards[site] = append(p.shards[site], s)
		}
	}
	return p
}

func (p *pair) at(site mesh.Site) mesh.Instant {
	return p.now.Add(time.Duration(site) * 24 * time.Hour)
}

func (p *pair) due(site mesh.Site) []Envelope {
	notices, _ := p.nodes[site].Due(p.at(site), hostOf)
	return notices
}

func (p *pair) deliver(e Envelope) []mesh.Shard {
	return p.nodes[e.Site].Hear(p.at(e.Site), Envelope{1 - e.Site, hostOf(1-e.Site, 0), e.Data})
}

func TestABoundNeverPassesAnEntryThatIsNotHeld(t *testing.T) {
	var passes int
	for seed := range uint64(50) {
		const shards = 3
		var (
			random, p = rand.New(rand.NewPCG(seed, 0)), newPair(shards)
			logs      [shards][3][]Stamp // by view
			writing   [shards]uint64     // the author's view
			copied    [shards]End        // by the arbiter
			sent      = []func(){func() {}}
		)
		for range 2000 {
			p.now = p.now.Add(time.Duration(random.Int64N(int64(5 * time.Millisecond))))
			id := random.IntN(shards)
			log, own, theirs := &logs[id][writing[id]], p.shards[author][id], p.shards[arbiter][id]
			end, held := End{shardlog.Ballot{Round: writing[id]}, uint64(len(*log))}, &copied[id]
			switch n := random.IntN(200); {
			case n == 0:
				writing[id] = min(writing[id]+1, 2)
			case n == 1 && held.View != end.View:
				*held = End{View: end.View}
			case n < 10:
				*log = append(*log, own.Stamp(p.now, End{end.View, end.Seq + 1})[arbiter])
			case n < 20:
				own.Report(Position{View: end.View, Held: mesh.Vector{end.Seq}, Writes: true, InStep: mesh.SiteSet(random.IntN(4))})
			case n < 30:
				bound := Bound{end, own.Bound(p.now, arbiter)}
				sent = append(sent, func() { theirs.Hear(author, bound) })
			case n < 45:
				held.Seq = min(held.Seq+1, uint64(len(logs[id][held.View.Round])))
				theirs.Report(Position{View: held.View, Held: mesh.Vector{held.Seq}, InUse: true})
			case n < 100:
				for _, e := range p.due(mesh.Site(n % 2)) {
					sent = append(sent, func() { p.deliver(e) })
				}
			default:
				sent[max(0, len(sent)-1-random.IntN(1<<random.IntN(8)))]()
			}
			bound := theirs.Passed(held.View, mesh.Vector{held.Seq})[author]
			for _, stamp := range logs[id][held.View.Round][held.Seq:] {
				if stamp < bound {
					t.Fatalf("seed %d: the bound is %d, and an entry beyond %v has the stamp %d", seed, bound, *held, stamp)
				}
			}
			if bound != 0 {
				passes++
			}
		}
	}
	if passes == 0 {
		t.Error("no bound was ever heard")
	}
}

func TestIdleShardsShareOneShortNotice(t *testing.T) {
	p := newPair(mesh.Shards)
	second := func() (notices int, woken []mesh.Shard) {
		for range 1000 {
			p.now = p.now.Add(time.Millisecond)
			for _, e := range p.due(arbiter) {
				p.deliver(e)
			}
			for _, e := range p.due(author) {
				if notices, woken = notices+1, append(woken, p.deliver(e)...); len(e.Data) > 80 {
					t.Fatalf("a notice has %d bytes", len(e.Data))
				}
			}
		}
		return notices, woken
	}
	second()
	p.shards[arbiter][7].Report(Position{InUse: true, Needs: Stamps{stampOf(1500 * time.Millisecond)}})
	if notices, woken := second(); notices < 300 || notices > 350 || len(woken) != 1 || woken[0] != 7 {
		t.Errorf("%d notices in a second woke the shards %v", notices, woken)
	}

	for _, s := range p.shards[arbiter] {
		s.Report(Position{})
	}
	second()
	if notices, _ := second(); notices != int(time.Second/tellEvery) {
		t.Errorf("%d notices in a second, though no shard is in use", notices)
	}
}
