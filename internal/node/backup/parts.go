// Package backup ships all that a node writes to a store of objects, as it goes, and makes a site's disk from those objects again.
//
// It knows keys only by the shard that they belong to, so it backs up any table. A process ships one run, which is a row of segments.
// A segment has the commits since the one before, and may have some rows as they were at its end. The rows of a whole part are a base.
// Replaying the segments from a base's first rows on gives, once its last have come, that part of the disk as it was at any later commit.
// The protocol takes such old copies, whatever their ages. journal/decisions/continuous-backups.md says why it is done so.
//
//	RUN/index                       whose the run is; plain
//	RUN/index-SEGMENT               which parts the run can restore, and for what times; plain
//	RUN/end-SEGMENT                 says that the segment is whole, and which index is current; plain
//	RUN/misdated-SEGMENT-TIME       how far its dates can be believed, if its clock was ahead; plain
//	RUN/remnant-TIME                when it was found to have lost its beginning; plain
//	RUN/pieces/GROUP/SEGMENT        commits; encrypted, like all pieces
//	RUN/pieces/GROUP/SEGMENT.PART   rows
//	RUN/pieces/GROUP/SEGMENT.erased the names of erased documents
//	horizon-CLUSTER-TIME-KEEP       the earliest time that is still kept; plain
package backup

import (
	"bytes"
	"fmt"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/store"
)

// Part is a shard, or Own. Every key is in one part.
type Part uint8

const (
	// Own is the keys of no shard: the policy, the audit log and the node's other records.
	Own       Part = mesh.Shards
	partCount      = Own + 1
)

// Parts is a set.
type Parts [partCount]bool

// EveryPart is the whole of a disk.
func EveryPart() (all Parts) {
	for p := range all {
		all[p] = true
	}
	return all
}

func (p Part) String() string {
	if p == Own {
		return "the policy and the audit log"
	}
	return fmt.Sprint("shard ", int(p))
}

var shardSpans, tombstones = func() (spans [mesh.Shards]store.Span, tombstones [mesh.Shards]kv.Table) {
	for shard := range mesh.Shard(mesh.Shards) {
		spans[shard] = store.Span{From: replica.Prefix(shard), To: kv.After(replica.Prefix(shard))}
		tombstones[shard] = replica.Documents(nil, shard).Tombstones
	}
	return spans, tombstones
}()

func (p Part) spans() []store.Span {
	if p == Own {
		return []store.Span{{To: shardSpans[0].From}, {From: shardSpans[mesh.Shards-1].To, To: store.Everything.To}}
	}
	return []store.Span{shardSpans[p]}
}

func partOf(key []byte) Part {
	if last := len(shardSpans[0].From) - 1; len(key) > last && key[last] < mesh.Shards && bytes.HasPrefix(key, shardSpans[key[last]].From) {
		return Part(key[last])
	}
	return Own
}

// split gives an op's share of each part.
func split(op kv.Op, visit func(Part, kv.Op)) {
	p := partOf(op.Key)
	if op.Verb != kv.DeleteRange && op.Verb != kv.Scrub || p != Own && bytes.Compare(op.Value, shardSpans[p].To) <= 0 {
		visit(p, op)
		return
	}
	for p := range partCount {
		for _, span := range p.spans() {
			if from, to := max(string(op.Key), string(span.From)), min(string(op.Value), string(span.To)); from < to {
				visit(p, kv.Op{Verb: op.Verb, Key: []byte(from), Value: []byte(to)})
			}
		}
	}
}

// empties reports whether an op of a part deletes the whole shard, as when it has moved away or is to be fetched again.
func (p Part) empties(op kv.Op) bool {
	return op.Verb == kv.DeleteRange && p != Own && bytes.Equal(op.Key, shardSpans[p].From) && bytes.Equal(op.Value, shardSpans[p].To)
}

// erases gives the document whose tombstone an op of a part writes, or "".
func (p Part) erases(op kv.Op) string {
	if op.Verb != kv.Set || p == Own || !bytes.HasPrefix(op.Key, tombstones[p]) {
		return ""
	}
	return tombstones[p].NameOf(op.Key)
}
