package node

import (
	"encoding/json"
	"time"

	"quillmesh.dev/quillmesh/internal/wire"
)

func WriteJSON(w *wire.Writer, v any) {
	b, _ := json.Marshal(v) // Our own plain types.
	w.Bytes(b)
}

func ReadJSON(r *wire.Reader, into any) {
	if json.Unmarshal(r.Bytes(), into) != nil {
		r.Fail()
	}
}

// Packed is a question or answer that is too frequent or too large for JSON, or that holds an as-of time.
//
// Such a time travels as its distance from when the question arrived, and is read as that
// distance from when it was sent. That can only make it earlier, whatever the clocks say.
type Packed interface {
	Pack(w *wire.Writer, origin time.Time)
	Unpack(r *wire.Reader, origin time.Time)
}

// Pack ends every question and answer with an extension, for the fields that a later build adds to one that is not JSON.
func Pack(w *wire.Writer, v any, origin time.Time) {
	if p, ok := v.(Packed); ok {
		p.Pack(w, origin)
	} else {
		WriteJSON(w, v)
	}
	w.EmptyExtension()
}

func Unpack(r *wire.Reader, v any, origin time.Time) error {
	if p, ok := v.(Packed); ok {
		p.Unpack(r, origin)
	} else {
		ReadJSON(r, v)
	}
	r.SkipExtension()
	if r.End() != nil {
		return ErrGarbled
	}
	return nil
}
