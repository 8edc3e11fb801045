package docs

import (
	"context"
	"encoding/binary"
	"math/bits"
	"strings"
	"time"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A text grows older on its way from its replica. Between two nodes of a site that is usually nothing,
// but if their link fails the way leads through another site, and a large text takes a second or more.

const (
	// renewFrom leaves the caller time to pass the text on before it is stale.
	renewFrom = node.StaleAfter * 85 / 100
	// A read that took less than slowRead would gain too little from another.
	slowRead = node.StaleAfter / 10
)

// agedOnTheWay reports whether a text is stale, or nearly, though its replica may not be.
func agedOnTheWay(staleness, took time.Duration) bool {
	return staleness > renewFrom && took > slowRead && staleness-took < node.StaleAfter
}

// renewed asks again, and of a large text only for what has changed. If that fails, the old text will do.
func renewed(old Text, read Read, again func(Read) (Text, error), changesTo func(changesAfter) (changes, error)) Text {
	var t Text
	var err error
	if read.Range == nil && !read.Passages && old.Length > heavy.SmallText {
		var c changes
		if c, err = changesTo(changesAfter{read.Doc, old.Version}); err == nil {
			t = c.to
			t.Text, err = patched(old.Text, c.patches)
		}
	} else {
		t, err = again(Read{Doc: read.Doc, Range: read.Range, After: old.Version, Passages: read.Passages, MarkNames: read.MarkNames})
	}
	if err != nil || t.AsOf.Before(old.AsOf) {
		return old
	}
	return t
}

func (o *Ops) renew(ctx context.Context, old Text, read Read, within time.Duration) Text {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	return renewed(old, read,
		func(q Read) (Text, error) { return methodRead.Versioned().Unheld().Read(ctx, o.node, read.Doc, q) },
		func(q changesAfter) (changes, error) {
			return methodChanges.Versioned().Unheld().Read(ctx, o.node, read.Doc, q)
		})
}

// changesAfter asks for the changes from a version to the newest.
type changesAfter struct{ Doc, After string }

// changes lead from an older text to the newest.
type changes struct {
	patches []Patch
	to      Text // without the text itself
}

func (o *Ops) changesHere(ctx context.Context, q changesAfter) (changes, error) {
	a, err := o.node.Ask(ctx, mesh.ShardOf(q.Doc), &replica.Read{Doc: q.Doc, Since: q.After, Brief: true, Plain: true})
	if err != nil {
		return changes{}, err
	}
	defer a.Reading.Text.Release()
	to, err := o.render(ctx, a, 0, 0, Read{})
	return changes{a.Reading.Text.Diff(a.Reading.Since, a.Reading.At), to}, err
}

func patched(text string, patches []Patch) (string, error) {
	var b strings.Builder
	b.Grow(len(text) + len(text)/16)
	at := 0
	for _, p := range patches {
		kept, rest, reached := cutAt(text, p.At-at)
		_, rest, deleted := cutAt(rest, p.Delete)
		if !reached || !deleted {
			return "", node.ErrGarbled
		}
		b.WriteString(kept)
		b.WriteString(p.Insert)
		text, at = rest, p.At+p.Delete
	}
	b.WriteString(text)
	return b.String(), nil
}

// cutAt parts s after so many code points, if it has them.
func cutAt(s string, points int) (before, after string, ok bool) {
	i := 0
	for ; points > 8 && i+8 <= len(s); i += 8 {
		w := binary.LittleEndian.Uint64([]byte(s[i : i+8]))
		points -= 8 - bits.OnesCount64(w&^(w<<1)&0x8080808080808080) // Bytes of the form 10xxxxxx begin no code point.
	}
	for i < len(s) && !utf8.RuneStart(s[i]) {
		i++
	}
	for ; points > 0 && i < len(s); points-- {
		_, size := utf8.DecodeRuneInString(s[i:])
		i += size
	}
	return s[:i], s[i:], points == 0
}

func (c *changes) Pack(w *wire.Writer, origin time.Time) {
	WritePatches(w, c.patches)
	c.to.Pack(w, origin)
}

func (c *changes) Unpack(r *wire.Reader, origin time.Time) {
	c.patches = ReadPatches(r)
	c.to.Unpack(r, origin)
}
