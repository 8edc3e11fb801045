package node

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A page of a list is small unless its first item is not. Such a page counts among the answers of each node that holds it.
// Nothing encodes its words whole as JSON, which can make a byte six, so it costs only its own bytes.

// pageBytes is about the most text in a page, beyond its first item.
const pageBytes = 1 << 20

func (s *Suggestions) pieces() []memory.Piece { return longPage(s.List, s.Bytes) }
func (c *Comments) pieces() []memory.Piece    { return longPage(c.List, c.Bytes) }
func (c *Conflicts) pieces() []memory.Piece   { return longPage(c.List, c.Bytes) }
func (p *HistoryPage) pieces() []memory.Piece { return longPage(p.Entries, p.Bytes) }

// longPage leaves a page of the usual size to its credential's bound on unread answers.
func longPage[T any](items []T, bytes int) []memory.Piece {
	if bytes <= 2*pageBytes {
		return nil
	}
	return []memory.Piece{memory.Slice(items, bytes)}
}

// keepPage is for the node that has made a page, unless that failed.
func (n *Node) keepPage(ctx context.Context, caller string, page inPieces, err error) error {
	if err != nil {
		return err
	}
	return n.keepIfRoom(memory.WithOwner(ctx, caller), page.pieces())
}

func (s *Suggestions) write(w *wire.Writer, _ time.Time) { writePage(w, s) }
func (c *Comments) write(w *wire.Writer, _ time.Time)    { writePage(w, c) }
func (c *Conflicts) write(w *wire.Writer, _ time.Time)   { writePage(w, c) }
func (p *HistoryPage) write(w *wire.Writer, _ time.Time) { writePage(w, p) }

func (s *Suggestions) read(r *wire.Reader, _ time.Time) { readPageInto(r, s) }
func (c *Comments) read(r *wire.Reader, _ time.Time)    { readPageInto(r, c) }
func (c *Conflicts) read(r *wire.Reader, _ time.Time)   { readPageInto(r, c) }
func (p *HistoryPage) read(r *wire.Reader, _ time.Time) { readPageInto(r, p) }

// writePage writes a page's strings as they are, and then its JSON, with each string's index in its place.
func writePage(w *wire.Writer, page any) {
	var words []string
	room := 64 // for the counts, and the end of the message
	byIndex := json.MarshalToFunc(func(e *jsontext.Encoder, s string) error {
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

func readPageInto(r *wire.Reader, page any) {
	var words []string
	for range r.Count() {
		words = append(words, r.Text())
	}
	byIndex := json.UnmarshalFromFunc(func(d *jsontext.Decoder, s *string) error {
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
