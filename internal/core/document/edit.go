package document

import (
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Edit is one logged copy of a client's edit.
type Edit struct {
	text.Edit
	Tokens int64
	UnixMS int64 // when it was logged. It is for people to read, and decides only the order of the history.
	Reason string
	Asks   bool // it adds a request for the deciding site, which can be told without its body
	Facts  Facts
	// Merged is a version whose formatting the edit's planner has answered for, or zero. It is in the entry, and not in the history.
	Merged mesh.Vector
	// Payload takes the place of the body of a large edit.
	Payload *Payload
}

// Payload is a large edit's body, kept in a chunk so that no log has to carry it.
type Payload struct {
	Ref  chunk.Ref
	Size Size
}

func (e *Edit) size() Size {
	if e.Payload != nil {
		return e.Payload.Size
	}
	return SizeOf(&e.Edit)
}

// These flags follow the fields that every encoded edit has.
const (
	hasPayload = 1 << iota
	hasPins
	asks
	hasReason
	covers // see text.Edit.OfFormat8
	converted
	hasFacts // as every edit has from format 12 on
	signed
	allFlags = 1<<iota - 1
)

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
	var flags uint64
	if HasPins(&e.Edit) || e.Payload != nil && e.Payload.Size.Pins > 0 {
		flags = hasPins
	}
	if e.Asks {
		flags |= asks
	}
	if e.Reason != "" {
		flags |= hasReason
	}
	if e.Payload != nil {
		flags |= hasPayload
	}
	if !e.OfFormat8 {
		flags |= covers
	}
	if e.Converted {
		flags |= converted
	}
	if !e.IsBeforeFormat12() {
		flags |= hasFacts
	}
	if e.Signed {
		flags |= signed
	}
	w.Uint(flags)
	if flags&hasFacts != 0 {
		e.Facts.write(w)
	}
	if e.Reason != "" {
		w.Text(e.Reason)
	}
	if e.Payload == nil {
		WriteBody(w, &e.Edit)
		return
	}
	w.Bytes(e.Payload.Ref.Hash[:])
	size := e.Payload.Size
	for _, n := range []int{e.Payload.Ref.Size, size.Patches, size.Inserted, size.Deleted} {
		w.Count(n)
	}
	if flags&hasPins != 0 {
		w.Count(size.Pins)
		w.Count(size.PinBytes)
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
	flags := r.Below(allFlags + 1)
	e.Asks, e.OfFormat8, e.Converted, e.Signed = flags&asks != 0, flags&covers == 0, flags&converted != 0, flags&signed != 0
	if e.OfFormat11 = flags&hasFacts == 0; !e.OfFormat11 {
		e.Facts.read(r)
	}
	if flags&hasReason != 0 {
		e.Reason = r.Text()
	}
	if flags&hasPayload == 0 {
		readLoggedBody(r, &e.Edit, flags&hasPins != 0)
		return
	}
	ref := chunk.Ref{Kind: chunk.History}
	copy(ref.Hash[:], r.Bytes())
	ref.Size = int(r.Below(chunk.Ceiling))
	size := Size{Patches: readLength(r), Inserted: readLength(r), Deleted: readLength(r)}
	if flags&hasPins != 0 {
		size.Pins, size.PinBytes = readLength(r), readLength(r)
	}
	e.Payload = &Payload{ref, size}
}

// PackPayload makes the chunk for a large edit's encoded body. The nonce makes it
// differ from that of any other attempt, so that each can be deleted if it comes to nothing.
func PackPayload(encoded []byte, size Size, nonce uint64) (*Payload, []byte) {
	raw := wire.Writer(encoded)
	raw.Fixed64(nonce)
	ref, data := chunk.Compress(raw)
	return &Payload{ref, size}, data
}

// whole returns the edit with its body, which it reads from the disk if that is in a payload.
// A payload that makes no sense changes nothing, at every site alike.
func (e *Edit) whole(chunks chunk.Store, doc string) (*text.Edit, error) {
	if e.Payload == nil {
		return &e.Edit, nil
	}
	raw, err := chunks.GetRaw(chunk.ID{Doc: doc, Ref: e.Payload.Ref})
	whole, r := e.Edit, wire.NewReader(raw)
	readLoggedBody(r, &whole, e.Payload.Size.Pins > 0)
	if r.Err() != nil {
		whole = e.Edit
	}
	return &whole, err
}
