// Package placement decides which node of a site hosts each shard. It does no I/O.
//
// There is no vote. A node takes a shard by writing a higher claim in a table
// that every node gossips, and the highest claim wins. Safety never rests on
// the claims: if two nodes both run a replica, the view change fences one of them.
package placement

import (
	"hash/crc64"
	"iter"
	"math/bits"

	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Set is a set of shards.
type Set uint64

// All is every shard.
const All Set = 1<<mesh.Shards - 1

func (s Set) Has(shard mesh.Shard) bool    { return s&(1<<shard) != 0 }
func (s Set) With(shard mesh.Shard) Set    { return s | 1<<shard }
func (s Set) Without(shard mesh.Shard) Set { return s &^ (1 << shard) }
func (s Set) Len() int                     { return bits.OnesCount64(uint64(s)) }

// Each yields the shards in order.
func (s Set) Each() iter.Seq[mesh.Shard] {
	return func(yield func(mesh.Shard) bool) {
		for ; s != 0 && yield(mesh.Shard(bits.TrailingZeros64(uint64(s)))); s &= s - 1 {
		}
	}
}

// Claim gives a site's replica of a shard to a node. The zero Claim gives it to nobody.
type Claim struct {
	Generation uint64
	Node       string
}

func (c Claim) beats(d Claim) bool {
	return c.Generation > d.Generation || c.Generation == d.Generation && c.Node > d.Node
}

// Table is what a node knows of the whole cluster's placement. It only grows, so tables merge in any order.
type Table struct {
	Claims [mesh.Sites][mesh.Shards]Claim
	Loads  [mesh.Shards]Load
	// Forks tell a node that has no copy of a shard which history goes on.
	Forks [mesh.Shards]view.Latest
	// Founded holds the shards that have ever had a view. Three blank replicas of such a shard must wait.
	Founded Set
	// ClusterID tells this cluster from others with the same names. It is zero until the founding.
	ClusterID uint64
}

// Host names the node that hosts a site's replica, or nobody.
func (t *Table) Host(site mesh.Site, shard mesh.Shard) string { return t.Claims[site][shard].Node }

// Hosted is the shards that a node hosts.
func (t *Table) Hosted(site mesh.Site, node string) (hosted Set) {
	for shard, claim := range t.Claims[site] {
		if claim.Node == node {
			hosted = hosted.With(mesh.Shard(shard))
		}
	}
	return hosted
}

// Give outbids every claim to a site's replica that the table knows of.
func (t *Table) Give(site mesh.Site, shard mesh.Shard, node string) {
	t.Claims[site][shard] = Claim{t.Claims[site][shard].Generation + 1, node}
}

// ForgetUnusedClaims is for a node that starts, whose disk has the given states. It leaves out its claims under which no replica has promised anything.
// Perhaps nobody heard of them before the node crashed, and they would now displace hosts that work. Those that were heard come back with the gossip.
func (t *Table) ForgetUnusedClaims(site mesh.Site, node string, states *[mesh.Shards]view.State) {
	for shard := range (t.Hosted(site, node) & t.Founded).Each() {
		if states[shard].Promised.IsZero() {
			t.Claims[site][shard] = Claim{}
		}
	}
}

// Renew raises a claim to at least the given generation, and leaves it with its node.
func (t *Table) Renew(site mesh.Site, shard mesh.Shard, generation uint64) {
	t.Claims[site][shard].Generation = max(t.Claims[site][shard].Generation, generation)
}

// mostUnseenMoves is far more than a shard can make while its host goes on working. Renewals are further apart, since they count milliseconds.
const mostUnseenMoves = 1000

// Defend outbids a claim that has been merged in, if a renewal has raised it above that of a host which still works.
// That renewal is from a time that a restore has given up, under clocks that were further on.
func (t *Table) Defend(site mesh.Site, shard mesh.Shard, working Claim) {
	if t.Claims[site][shard].Generation > working.Generation+mostUnseenMoves {
		t.Give(site, shard, working.Node)
		t.Claims[site][shard].Generation += mostUnseenMoves // Another disk of that time may know of later moves.
	}
}

// Foreign reports whether a cluster ID is another cluster's.
func (t *Table) Foreign(clusterID uint64) bool {
	return clusterID != 0 && t.ClusterID != 0 && clusterID != t.ClusterID
}

// Merge adds what another table knows, unless it is another cluster's.
func (t *Table) Merge(other *Table) {
	if t.Foreign(other.ClusterID) {
		return
	}
	t.ClusterID |= other.ClusterID
	t.Founded |= other.Founded
	for shard, load := range other.Loads {
		if load.beats(t.Loads[shard]) {
			t.Loads[shard] = load
		}
	}
	for shard, latest := range other.Forks {
		t.Forks[shard] = t.Forks[shard].Join(latest)
	}
	for site := range other.Claims {
		for shard, claim := range other.Claims[site] {
			if claim.beats(t.Claims[site][shard]) {
				t.Claims[site][shard] = claim
			}
		}
	}
}

var digests = crc64.MakeTable(crc64.ECMA)

// Digest is the same for equal tables, also in different builds, which the bytes of Encode need not be.
// Nodes whose digests differ send each other the whole table with every probe, so what is hashed here never changes.
func (t *Table) Digest() uint64 {
	var w wire.Writer
	w.Fixed64(uint64(t.Founded))
	w.Fixed64(t.ClusterID)
	for site := range t.Claims {
		for _, claim := range t.Claims[site] {
			w.Uint(claim.Generation)
			w.Text(claim.Node)
		}
	}
	for _, load := range t.Loads {
		w.Uint(load.Generation)
		w.Uint(uint64(load.Units))
	}
	return crc64.Checksum(w, digests)
}

// ForksDigest is apart from Digest, which must match that of a build that keeps no forks. It is never zero.
func (t *Table) ForksDigest() uint64 {
	var w wire.Writer
	for _, latest := range t.Forks {
		w.Uint(latest.Round)
		w.Fixed32(uint32(latest.Timeline))
	}
	return crc64.Checksum(w, digests) | 1
}

// Encode is the table as it is saved and sent.
func (t *Table) Encode() []byte {
	m := &pb.PlacementTable{Founded: uint64(t.Founded), ClusterId: t.ClusterID}
	for site := range t.Claims {
		for shard, claim := range t.Claims[site] {
			if claim != (Claim{}) {
				m.Claims = append(m.Claims, &pb.PlacementTable_Claim{Site: uint32(site), Shard: uint32(shard), Generation: claim.Generation, Node: []byte(claim.Node)})
			}
		}
	}
	for shard, load := range t.Loads {
		if load != (Load{}) {
			m.Loads = append(m.Loads, &pb.PlacementTable_Load{Shard: uint32(shard), Generation: load.Generation, Units: uint64(load.Units)})
		}
	}
	for shard, latest := range t.Forks {
		if latest != (view.Latest{}) {
			m.Forks = append(m.Forks, &pb.PlacementTable_Fork{Shard: uint32(shard), Round: latest.Round, Timeline: uint32(latest.Timeline)})
		}
	}
	return pb.Encode(m)
}

// Decode reads what Encode wrote.
func Decode(b []byte) (*Table, error) {
	var m pb.PlacementTable
	if err := proto.Unmarshal(b, &m); err != nil {
		return nil, err
	}
	const maxGeneration = 1 << 62
	var check pb.Checker
	t := &Table{Founded: Set(m.Founded), ClusterID: m.ClusterId}
	for _, claim := range m.Claims {
		site, shard := check.Site(claim.Site), check.Below(uint64(claim.Shard), mesh.Shards)
		t.Claims[site][shard] = Claim{check.Below(claim.Generation, maxGeneration), string(claim.Node)}
	}
	for _, load := range m.Loads {
		shard := check.Below(uint64(load.Shard), mesh.Shards)
		t.Loads[shard] = Load{check.Below(load.Generation, maxGeneration), int(check.Below(load.Units, maxUnits+1))}
	}
	for _, fork := range m.Forks {
		t.Forks[check.Below(uint64(fork.Shard), mesh.Shards)] = view.Latest{Round: check.Below(fork.Round, maxGeneration), Timeline: view.Timeline(fork.Timeline)}
	}
	return t, check.Err()
}
