package review

import (
	"encoding/binary"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// The data of a pin was written by this package, so it is read without checks. Each record ends with an extension, for later fields.

// header begins the data of a suggestion's head, so that a search need not decode the rest.
type header struct {
	mode       Mode
	id, author string
}

// maxShort is the longest ID or name. Longer ones are cut, which only an imported file can cause.
const maxShort = 255

func headerOf(data string) header {
	h := header{mode: Mode(data[0])}
	h.id, data = cutShort(data[1:])
	h.author, _ = cutShort(data)
	return h
}

func (h header) length() int { return 3 + len(h.id) + len(h.author) }

func cutShort(data string) (short, rest string) {
	end := 1 + int(data[0])
	return data[1:end], data[end:]
}

func writeShort(w *wire.Writer, s string) {
	for len(s) > maxShort {
		s = s[:bytesOf(s, maxShort/4)]
	}
	w.Byte(byte(len(s)))
	*w = append(*w, s...)
}

func (s *Suggestion) encode() string {
	w := wire.Writer{byte(s.Mode)}
	writeShort(&w, s.ID)
	writeShort(&w, s.Author.Name)
	w.Bool(s.Author.Agent)
	w.Int(s.UnixMS)
	w.Text(s.Reason)
	w.Text(s.Extra)
	w.Vector(s.Base)
	w.Uint(uint64(s.Conflict))
	w.Count(len(s.Guards))
	for _, g := range s.Guards {
		w.Count(g.atBase)
		w.Text(g.Words)
		w.Bool(g.AtStart)
		w.Bool(g.AtEnd)
		w.Bool(len(g.Pins) > 0)
		document.WriteBody(&w, &text.Edit{Patches: g.Patches, Pins: g.Pins})
	}
	w.EmptyExtension()
	w.Count(s.Rank)
	w.Bool(s.hasMargins)
	return string(w)
}

// timeOf reads only the time from the data of a suggestion's head.
func timeOf(data string) int64 {
	r := readerOfStart(data[headerOf(data).length():])
	r.Bool()
	return r.Int()
}

// decodeSuggestion leaves the guards without their ranges.
func decodeSuggestion(head text.PlacedPin) *Suggestion {
	h := headerOf(head.Data)
	r := wire.NewReader([]byte(head.Data[h.length():]))
	s := &Suggestion{
		ID: h.id, Mode: h.mode, Author: text.Author{Name: h.author, Agent: r.Bool()}, UnixMS: r.Int(),
		Reason: r.Text(), Extra: r.Text(), Base: r.Vector(), Conflict: text.ConflictID(r.Uint()), head: head,
	}
	s.Guards = make([]Guard, r.Count())
	for i := range s.Guards {
		g := Guard{atBase: int(r.Uint()), Words: r.Text(), AtStart: r.Bool(), AtEnd: r.Bool()}
		var body text.Edit
		document.ReadBody(r, &body, r.Bool())
		g.Patches, g.Pins = body.Patches, body.Pins
		s.Guards[i] = g
	}
	r.SkipExtension()
	if len(r.Rest()) > 0 { // Format 8 ends with the extension.
		s.Rank, s.hasMargins = int(r.Uint()), r.Bool()
	}
	return s
}

// encode begins with the ID of the comment that the remark belongs to, so that a search need not decode the rest.
func (m *Remark) encode(comment, quote string) string {
	var w wire.Writer
	writeShort(&w, comment)
	w.Text(m.ID)
	w.Text(m.Author.Name)
	w.Bool(m.Author.Agent)
	w.Int(m.UnixMS)
	w.Text(m.Text)
	w.Text(m.Extra)
	w.Text(quote)
	w.EmptyExtension()
	w.Count(m.Follows)
	w.Bool(m.External)
	return string(w)
}

// decodeRemark copies none of the words: a thread may have 8 MB of them, and a reader may ask for it again and again.
func decodeRemark(data string) (m Remark, quote string) {
	_, rest := cutShort(data)
	m.ID, rest = cutText(rest)
	m.Author.Name, rest = cutText(rest)
	r := readerOfStart(rest)
	before := len(r.Rest())
	m.Author.Agent, m.UnixMS = r.Bool(), r.Int()
	m.Text, rest = cutText(rest[before-len(r.Rest()):])
	m.Extra, rest = cutText(rest)
	quote, rest = cutText(rest)
	_, rest = cutText(rest)     // the extension
	m.External = m.IsFromFile() // Up to format 11, a remark does not say.
	if r = readerOfStart(rest); len(r.Rest()) > 0 {
		m.Follows = int(r.Uint())
	}
	if len(r.Rest()) > 0 {
		m.External = r.Bool()
	}
	return m, quote
}

// readerOfStart has enough of some data for a flag and a number.
func readerOfStart(data string) *wire.Reader {
	return wire.NewReader([]byte(data[:min(len(data), 1+binary.MaxVarintLen64)]))
}

// cutText undoes wire.Writer.Text.
func cutText(data string) (text, rest string) {
	length, start := binary.Uvarint([]byte(data[:min(len(data), binary.MaxVarintLen64)]))
	end := start + int(length)
	return data[start:end], data[end:]
}
