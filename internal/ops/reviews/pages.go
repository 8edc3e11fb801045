package reviews

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A page of a list is small unless its first item is not. Such a page counts among the answers of each node that holds it.
// Nothing encodes its words whole as JSON, which can make a byte six, so it costs only its own bytes.

func (s *Suggestions) Pieces() []memory.Piece { return LongPage(s.List, s.Bytes) }
func (c *Comments) Pieces() []memory.Piece    { return LongPage(c.List, c.Bytes) }
func (c *Conflicts) Pieces() []memory.Piece   { return LongPage(c.List, c.Bytes) }

// LongPage leaves a page of the usual size to its credential's bound on unread answers.
func LongPage[T any](items []T, bytes int) []memory.Piece {
	if bytes <= 2*heavy.PageBytes {
		return nil
	}
	return []memory.Piece{memory.Slice(items, bytes)}
}

func (s *Suggestions) Pack(w *wire.Writer, _ time.Time) { WritePage(w, s) }
func (c *Comments) Pack(w *wire.Writer, _ time.Time)    { WritePage(w, c) }
func (c *Conflicts) Pack(w *wire.Writer, _ time.Time)   { WritePage(w, c) }

func (s *Suggestions) Unpack(r *wire.Reader, _ time.Time) { ReadPageInto(r, s) }
func (c *Comments) Unpack(r *wire.Reader, _ time.Time)    { ReadPageInto(r, c) }
func (c *Conflicts) Unpack(r *wire.Reader, _ time.Time)   { ReadPageInto(r, c) }

// WritePage writes a page's strings as they are, and then its JSON, with each string's index in its place.
func WritePage(w *wire.Writer, page any) {
	var words []string
	room := 64 // for the counts, and the end of the message
	byIndex := json.MarshalToFunc(func(e *jsontext.Encoder, s string) error {
		if isAtName(e.StackIndex(e.StackDepth())) {
			return errors.ErrUnsupported
		}
		words, room = append(words, s), room+len(s)+binary.MaxVarintLen32
		return e.WriteToken(jsontext.Int(int64(len(words) - 1)))
	})
	rest, _ := json.Marshal(page, jsonv1.DefaultOptionsV1(), json.WithMarshalers(byIndex)) // Our own plain types.
	*w = slices.Grow(*w, room+len(rest))
	w.Count(len(words))
	for _, s := range words {
		w.Text(s)
	}
	w.Bytes(rest)
}

// isAtName is given what holds the next token, and how many it has had. A map's key must stay a string.
func isAtName(holder jsontext.Kind, tokens int64) bool { return holder == '{' && tokens%2 == 0 }

func ReadPageInto(r *wire.Reader, page any) {
	var words []string
	for range r.Count() {
		words = append(words, r.Text())
	}
	byIndex := json.UnmarshalFromFunc(func(d *jsontext.Decoder, s *string) error {
		if isAtName(d.StackIndex(d.StackDepth())) {
			return errors.ErrUnsupported
		}
		var i uint
		if json.UnmarshalDecode(d, &i) != nil || i >= uint(len(words)) {
			return wire.ErrMalformed
		}
		*s = words[i]
		return nil
	})
	if json.Unmarshal(r.Bytes(), page, jsonv1.DefaultOptionsV1(), json.WithUnmarshalers(byIndex)) != nil {
		r.Fail()
	}
}

func (p *ReviewPage) TextBytes() int { return p.Bytes }
