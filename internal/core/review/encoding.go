package review

import (
	"encoding/binary"
	"strings"

	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// The data of a pin was written by this package, so it is read without checks. Each record ends with an extension, for later fields.

// header begins the data of a suggestion's head, so that a search need not decode the rest.
type header struct {
	mode       Mode
	id, author string
	on         string
	length     int
}

// isOnTop is a flag beside the mode.
const isOnTop = 0x80

// maxShort is the longest ID or name. Longer ones are cut, which only an imported file can cause.
const maxShort = 255

func headerOf(data string) header {
	h, rest := header{mode: Mode(data[0] &^ isOnTop)}, data[1:]
	h.id, rest = cutShort(rest)
	h.author, rest = cutShort(rest)
	if data[0]&isOnTop != 0 {
		h.on, rest = cutShort(rest)
	}
	h.length = len(data) - len(rest)
	return h
}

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
	if s.On != "" {
		w[0] |= isOnTop
		writeShort(&w, s.On)
	}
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
	outerPins := s.lookoutCount << 1
	if s.hasMargins {
		outerPins |= 1
	}
	w.Count(outerPins)
	if s.HasStructure() || s.TakesBack != "" || s.Meanings != "" {
		s.writeStructure(&w)
	}
	if s.Meanings != "" { // Release 0.3 does not read this far.
		w.Text(s.Meanings)
	}
	return string(w)
}

// writeStructure adds the fields of format 12, which a plain suggestion does without.
func (s *Suggestion) writeStructure(w *wire.Writer) {
	w.Count(s.Within + s.withdrawnBefore)
	w.Count(s.piece)
	w.Text(s.TakesBack)
	for _, g := range s.Guards {
		w.Text(g.Effect)
		if w.Bool(g.Tracked != nil); g.Tracked != nil {
			w.Text(g.Tracked.Encode())
		}
	}
}

func (s *Suggestion) readStructure(r *wire.Reader) {
	s.Within, s.piece, s.TakesBack = int(r.Uint()), int(r.Uint()), r.Text()
	for i := range s.Guards {
		if s.Guards[i].Effect = r.Text(); r.Bool() {
			tracked, _ := vocab.DecodeTracked(r.Text())
			s.Guards[i].Tracked = &tracked
		}
	}
}

// timeOf reads only the time from the data of a suggestion's head.
func timeOf(data string) int64 {
	r := readerOfStart(data[headerOf(data).length:])
	r.Bool()
	return r.Int()
}

// decodeSuggestion leaves the guards without their ranges.
func decodeSuggestion(head text.PlacedPin) *Suggestion {
	h := headerOf(head.Data)
	r := wire.NewReader([]byte(head.Data[h.length:]))
	s := &Suggestion{
		ID: h.id, Mode: h.mode, On: h.on, Author: text.Author{Name: h.author, Agent: r.Bool()}, UnixMS: r.Int(),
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
		rank, outerPins := int(r.Uint()), int(r.Uint())
		s.Rank, s.hasMargins, s.lookoutCount = rank, outerPins&1 != 0, outerPins>>1
	}
	if len(r.Rest()) > 0 {
		s.readStructure(r)
	}
	if len(r.Rest()) > 0 {
		s.Meanings = r.Text()
	}
	return s
}

// encode begins with the ID of the comment that the remark belongs to, so that a search need not decode the rest.
func (m *Remark) encode(comment, quote, covers string) string {
	var w wire.Writer
	writeShort(&w, comment)
	w.Text(m.ID)
	w.Text(m.Author.Name)
	w.Bool(m.Author.Agent)
	w.Int(m.UnixMS)
	w.Text(m.Text)
	w.Text(m.Extra)
	w.Text(quote)
	pb.Write(&w, &pb.RemarkExtension{Mentions: m.Mentions})
	w.Count(m.Follows)
	w.Bool(m.External)
	w = append(w, covers...)
	return string(w)
}

// decodeRemark copies none of the words: a thread may have 8 MB of them, and a reader may ask for it again and again.
func decodeRemark(data string) (m Remark, quote, covers string) {
	_, rest := cutShort(data)
	m.ID, rest = cutText(rest)
	m.Author.Name, rest = cutText(rest)
	r := readerOfStart(rest)
	before := len(r.Rest())
	m.Author.Agent, m.UnixMS = r.Bool(), r.Int()
	m.Text, rest = cutText(rest[before-len(r.Rest()):])
	m.Extra, rest = cutText(rest)
	quote, rest = cutText(rest)
	extension, rest := cutText(rest)
	if extension != "" {
		var later pb.RemarkExtension
		_ = proto.Unmarshal([]byte(extension), &later) // This package wrote it.
		m.Mentions = later.Mentions
	}
	m.External = m.IsFromFile() // Up to format 11, a remark does not say.
	if r = wire.NewReader([]byte(rest)); len(r.Rest()) > 0 {
		m.Follows = int(r.Uint())
	}
	if len(r.Rest()) > 0 {
		m.External = r.Bool()
	}
	return m, quote, string(r.Rest())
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

// covers has its Cover, and a comma before each of Among.
func (c *Comment) covers() string {
	names := []string{string(c.Cover)}
	for _, id := range c.Among {
		names = append(names, string(id))
	}
	return strings.Join(names, ",")
}

func decodeComment(data string) *Comment {
	remark, quote, covers := decodeRemark(data)
	names := strings.Split(covers, ",")
	c := &Comment{Remark: remark, Quote: quote, Cover: sheet.ID(names[0])}
	for _, name := range names[1:] {
		c.Among = append(c.Among, sheet.ID(name))
	}
	return c
}
