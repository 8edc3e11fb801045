// Package events follows the changes of all shards at once: in pages from any cursor, and live through one hub for each node.
// It knows nothing of rights. Package change has the law that it rests on.
package events

import (
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"quillmesh.dev/quillmesh/internal/core/change"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Cursor is a follower's place in every shard. One that has been passed on is never changed.
type Cursor [mesh.Shards]change.Place

func (c *Cursor) includes(other *Cursor) bool {
	for shard := range c {
		if !c[shard].Includes(other[shard]) {
			return false
		}
	}
	return true
}

// passed reports whether the cursor has passed one of a page's changes, and all those that this stands for.
func (c *Cursor) passed(one *change.Change, on *Page) bool {
	shard := mesh.ShardOf(one.Doc)
	isNew := func(other change.Change) bool { return !c[shard].Passed(&other) }
	return c[shard].Timeline == on.Next[shard].Timeline && !isNew(*one) && !slices.ContainsFunc(on.standsFor[one], isNew)
}

// joined has passed all that either has. Where their timelines differ, it keeps its own.
func (c *Cursor) joined(other *Cursor) *Cursor {
	both := *c
	for shard := range both {
		if both[shard].Timeline == other[shard].Timeline {
			both[shard].Steps = both[shard].Steps.Join(other[shard].Steps)
		}
	}
	return &both
}

// Key is the cluster's secret for cursors.
type Key [2]uint64

// A cursor counts the edits of documents that its holder may not know of. So clients get it encrypted,
// at one length, and different each time: nothing in it shows whether anything has happened.
type sealer struct{ aead cipher.AEAD }

const (
	layout      = 1 // a cursor's first byte
	stepBytes   = 6 // enough for 2^45 entries in each log
	placeBytes  = 4 + mesh.Sites*stepBytes
	headerBytes = 1 + chacha20poly1305.NonceSizeX
	sealedBytes = headerBytes + mesh.Shards*placeBytes + chacha20poly1305.Overhead
)

var spelling = base64.RawURLEncoding.Strict()

// ErrForged is for any string that this cluster has not given as a cursor.
var ErrForged = problem.New(problem.BadRequest, "that is not a cursor of this cluster: give the whole next of a page, or the id of an event, or leave it out to start now")

func newSealer(key Key) *sealer {
	stretched := sha256.Sum256(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, key[0]), key[1]))
	aead, _ := chacha20poly1305.NewX(stretched[:]) // It fails only for a key of another length.
	return &sealer{aead}
}

func (s *sealer) seal(c *Cursor) string {
	data := make([]byte, headerBytes, sealedBytes)
	data[0] = layout
	rand.Read(data[1:])
	for _, place := range c {
		data = binary.LittleEndian.AppendUint32(data, place.Timeline)
		for _, step := range place.Steps {
			data = binary.LittleEndian.AppendUint64(data, step)[:len(data)+stepBytes]
		}
	}
	return spelling.EncodeToString(s.aead.Seal(data[:headerBytes], data[1:headerBytes], data[headerBytes:], []byte{layout}))
}

func (s *sealer) open(spelt string) (*Cursor, error) {
	data, err := spelling.DecodeString(spelt)
	if err != nil || len(data) != sealedBytes || len(spelt) != spelling.EncodedLen(sealedBytes) || data[0] != layout {
		return nil, ErrForged
	}
	if data, err = s.aead.Open(nil, data[1:headerBytes], data[headerBytes:], []byte{layout}); err != nil {
		return nil, ErrForged
	}
	c := new(Cursor)
	for shard := range c {
		c[shard].Timeline, data = binary.LittleEndian.Uint32(data), data[4:]
		for site := range c[shard].Steps {
			var step [8]byte
			data = data[copy(step[:stepBytes], data):]
			c[shard].Steps[site] = binary.LittleEndian.Uint64(step[:])
		}
	}
	return c, nil
}
