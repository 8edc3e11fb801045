// Package placement decides which node of a site hosts each shard. It does no I/O.
//
// There is no vote. A node takes a shard by writing a higher claim in a table
// that every node gossips, and the highest claim wins. Safety never rests on
// the table: if two nodes both run a replica, the meeting fences one of them.
package placement

import (
	"iter"
	"math/bits"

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
	Turn uint64
	Node string
}

func (c Claim) beats(d Claim) bool { return c.Turn > d.Turn || c.Turn == d.Turn && c.Node > d.Node }

// Table is what a node knows of the whole cluster's placement. It only grows, so tables merge in any order.
type Table struct {
	Claims [mesh.Sites][mesh.Shards]Claim
	Loads  [mesh.Shards]Load
	// Founded holds the shards that have ever had an epoch. Three blank replicas of such a shard must wait.
	Founded Set
	// Lineage tells this cluster from others with the same names. It is zero until the founding.
	Lineage uint64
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
	t.Claims[site][shard] = Claim{t.Claims[site][shard].Turn + 1, node}
}

// Foreign reports whether a lineage is another cluster's.
func (t *Table) Foreign(lineage uint64) bool {
	return lineage != 0 && t.Lineage != 0 && lineage != t.Lineage
}

// Merge adds what another table knows, unless it is another cluster's.
func (t *Table) Merge(other *Table) {
	if t.Foreign(other.Lineage) {
		return
	}
	t.Lineage |= other.Lineage
	t.Founded |= other.Founded
	for shard, load := range other.Loads {
		if load.beats(t.Loads[shard]) {
			t.Loads[shard] = load
		}
	}
	for site := range other.Claims {
		for shard, claim := range other.Claims[site] {
			if claim.beats(t.Claims[site][shard]) {
				t.Claims[site][shard] = claim
			}
		}
	}
}

// Encode writes equal tables as equal bytes.
func (t *Table) Encode() []byte {
	var w wire.Writer
	w.Fixed64(uint64(t.Founded))
	w.Fixed64(t.Lineage)
	for site := range t.Claims {
		for _, claim := range t.Claims[site] {
			w.Uint(claim.Turn)
			w.Text(claim.Node)
		}
	}
	if t.Loads != [mesh.Shards]Load{} {
		for _, load := range t.Loads {
			w.Uint(load.Turn)
			w.Uint(uint64(load.Units))
		}
	}
	return w
}

// Decode reads what Encode wrote.
func Decode(b []byte) (*Table, error) {
	r := wire.NewReader(b)
	t := &Table{Founded: Set(r.Fixed64()), Lineage: r.Fixed64()}
	for site := range t.Claims {
		for shard := range t.Claims[site] {
			t.Claims[site][shard] = Claim{r.Below(1 << 62), r.Text()}
		}
	}
	if len(r.Rest()) > 0 {
		for shard := range t.Loads {
			t.Loads[shard] = Load{r.Below(1 << 62), int(r.Below(maxUnits + 1))}
		}
	}
	return t, r.End()
}
