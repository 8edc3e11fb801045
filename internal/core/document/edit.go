package document

import (
	"time"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Edit is one logged copy of a client's edit.
type Edit struct {
	text.Edit
	ID     string
	Tokens int64
	UnixMS int64 // when it was logged. It is for people to read, and decides nothing.
	// Payload takes the place of the Patches of a large edit.
	Payload *Payload
}

// Payload is a large edit's patches, kept in a chunk so that no log has to carry them.
type Payload struct {
	Ref  chunk.Ref
	Size Size
}

// Size is what can be told of an edit's cost without its document.
type Size struct {
	Patches  int
	Inserted int // bytes
	Deleted  int // code points
}

func SizeOf(patches []text.Patch) Size {
	size := Size{Patches: len(patches)}
	for _, p := range patches {
		size.Inserted += len(p.Insert)
		size.Deleted += p.Delete
	}
	return size
}

func (e *Edit) size() Size {
	if e.Payload != nil {
		return e.Payload.Size
	}
	return SizeOf(e.Patches)
}

// Bytes is about the length of the encoded patches.
func (s Size) Bytes() int { return 12*s.Patches + s.Inserted }

// Weight is about how much memory the edit adds to its document.
func (s Size) Weight() int { return 50 + 100*s.Patches + s.Inserted }

// Time is about how long the edit takes to merge, unless it deletes much or its document is badly fragmented.
func (s Size) Time() time.Duration {
	return 8*time.Microsecond + time.Duration(s.Patches)*4*time.Microsecond + time.Duration(s.Inserted)*timePerByte
}

// worstTime also allows for a deletion of text in which every character is a fragment.
func (s Size) worstTime() time.Duration {
	return s.Time() + time.Duration(s.Deleted)*10*time.Nanosecond
}

// timePerByte is what it takes to insert a byte, and also to load a byte of a document's weight from an image.
const timePerByte = 6 * time.Nanosecond

// Write encodes all of an edit but its Site and its Tokens, which its caller records.
func (e *Edit) Write(w *wire.Writer) {
	w.Text(e.ID)
	w.Fixed64(e.Key)
	w.Vector(e.Base)
	for site, seen := range e.Seen {
		w.Uint(seen - e.Base[site])
	}
	w.Text(e.Author.Name)
	w.Bool(e.Author.Agent)
	w.Int(e.UnixMS)
	w.Bool(e.Payload != nil)
	if e.Payload == nil {
		WritePatches(w, e.Patches)
		return
	}
	w.Bytes(e.Payload.Ref.Hash[:])
	for _, n := range []int{e.Payload.Ref.Size, e.Payload.Size.Patches, e.Payload.Size.Inserted, e.Payload.Size.Deleted} {
		w.Count(n)
	}
}

// Read undoes Write.
func (e *Edit) Read(r *wire.Reader) {
	e.ID, e.Key, e.Base = r.Text(), r.Fixed64(), r.Vector()
	for site, base := range e.Base {
		e.Seen[site] = base + r.Uint()
	}
	e.Author, e.UnixMS = text.Author{Name: r.Text(), Agent: r.Bool()}, r.Int()
	if !utf8.ValidString(e.ID) {
		r.Fail()
	}
	if !r.Bool() {
		e.Patches = readPatches(r)
		return
	}
	ref := chunk.Ref{Kind: chunk.History}
	copy(ref.Hash[:], r.Bytes())
	ref.Size = int(r.Below(chunk.MaxSize))
	e.Payload = &Payload{ref, Size{readLength(r), readLength(r), readLength(r)}}
}

func readLength(r *wire.Reader) int { return int(r.Below(1 << 40)) }

func WritePatches(w *wire.Writer, patches []text.Patch) {
	w.Count(len(patches))
	for _, p := range patches {
		w.Count(p.At)
		w.Count(p.Delete)
		w.Text(p.Insert)
	}
}

func readPatches(r *wire.Reader) []text.Patch {
	patches, end := make([]text.Patch, r.Count()), 0
	for i := range patches {
		p := text.Patch{At: readLength(r), Delete: readLength(r), Insert: r.Text()}
		if p.At < end || !utf8.ValidString(p.Insert) {
			r.Fail()
		}
		patches[i], end = p, p.At+p.Delete
	}
	return patches
}

// PackPayload makes the chunk for a large edit's encoded patches. The nonce makes it
// differ from that of any other attempt, so that each can be deleted if it comes to nothing.
func PackPayload(encoded []byte, size Size, nonce uint64) (*Payload, []byte) {
	raw := wire.Writer(encoded)
	raw.Fixed64(nonce)
	ref, data := chunk.Compress(raw)
	return &Payload{ref, size}, data
}

// whole returns the edit with its patches, which it reads from the disk if they are in a payload.
// A payload that makes no sense has no patches, at every site alike.
func (e *Edit) whole(chunks chunk.Store, doc string) (*text.Edit, error) {
	if e.Payload == nil {
		return &e.Edit, nil
	}
	raw, err := chunks.GetRaw(chunk.ID{Doc: doc, Ref: e.Payload.Ref})
	whole, r := e.Edit, wire.NewReader(raw)
	if patches := readPatches(r); r.Err() == nil {
		whole.Patches = patches
	}
	return &whole, err
}
