package drive

import (
	"context"
	"encoding/json"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

// largestInsert leaves room for the rest of a request of 16 MiB.
const largestInsert = 16<<20 - 4<<10

// bulk is the shape of a very large edit: a paste, a cut, or a change in a great many places.
type bulk struct {
	span    int // Words to read.
	patches int
	inserts int // Words, for each patch.
	cut     bool
}

// paste makes very large edits of the large document, one after another, with all the retries and rivals of small ones.
func (r *Round) paste(ctx context.Context, paster int) {
	for paste := 0; paste == 0 || r.Now() < r.Duration && ctx.Err() == nil; paste++ {
		c := &client{Round: r, random: r.random(pasterStream + uint64(paster)<<20 + uint64(paste)), doc: r.docs[0]}
		sleep(ctx, c.upTo(min(10*time.Second, r.Duration-r.Now())))
		c.node, c.agent, c.bulk = c.random.IntN(len(r.Nodes)), c.chance(0.7), c.drawBulk(paster+paste)
		b, ok := c.readBase(ctx)
		switch roll := c.random.Float64(); {
		case !ok:
			c.skipped.Add(1)
		case roll < 0.15 && !b.read.Answer.Stale:
			c.sendRivals(ctx, b)
		case roll > 0.95 && c.bulk.inserts == 1:
			c.sendFlawed(ctx, b)
		default:
			c.sendSound(ctx, b)
		}
	}
}

// drawBulk draws sizes with a long tail: at Peak, from 200 kB or 1,000 patches, and one in ten over ten times that.
func (c *client) drawBulk(paste int) *bulk {
	size, length := c.doc.words, int(c.doc.length.Load())
	scale := 1 / max(c.random.Float64(), 0.01)
	switch {
	case paste%2 == 0:
		patches := min(int(float64(max(size/375, 20))*scale), length/3)
		return &bulk{span: 3*patches + window, patches: max(patches, 1), inserts: 1}
	case length > size+max(size/10, smallDoc):
		return &bulk{span: length - size, patches: 1, inserts: 1, cut: true}
	}
	return &bulk{span: window, patches: 1, inserts: int(float64(max(size/20, 20)) * scale)}
}

// composeBulk spreads the patches over the base. The first always inserts, so that rivals can be told apart.
func (c *client) composeBulk(b *base, id string) *record.Edit {
	patches := max(1, min(c.bulk.patches, b.last-b.first))
	e := c.begin(b, id, patches*c.bulk.inserts)
	if c.agent {
		e.Tokens = 60 + c.random.Int64N(241)
	}
	at, stride := b.first, (b.last-b.first)/patches
	e.Result = append(e.Result, b.words[max(at-1, 0):at]...)
	for i := range patches {
		deletes, inserts := c.random.IntN(min(stride, 2)+1), c.bulk.inserts
		if c.bulk.cut {
			deletes = stride
		} else if i > 0 && deletes > 0 && c.chance(0.3) {
			inserts = 0
		}
		words, text := fitting(e.Serial, e.Bulk, inserts)
		e.Patches = append(e.Patches, record.Patch{At: b.read.From + at*record.Width, Delete: deletes * record.Width, Insert: text})
		e.Result = append(append(e.Result, words...), b.words[at+deletes:at+stride]...)
		e.Deleted, e.Bulk, at = append(e.Deleted, b.words[at:at+deletes]...), e.Bulk+len(words), at+stride
	}
	e.Result = append(e.Result, b.words[at:min(at+1, len(b.words))]...)
	return e
}

// fitting returns n of a content's words, from the given one on, or as many as one request can carry.
func fitting(serial record.Serial, from, n int) ([]record.Word, string) {
	words := make([]record.Word, n)
	for i := range words {
		words[i] = serial.Word(from + i)
	}
	for {
		text := record.Spell(words)
		encoded, _ := json.Marshal(text)
		if len(encoded) <= largestInsert {
			return words, text
		}
		words = words[:len(words)*largestInsert/len(encoded)-100]
	}
}
