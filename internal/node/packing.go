package node

import (
	"encoding/json"
	"time"

	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/pb"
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
func Pack(w *wire.Writer, v any, origin time.Time) { packWithMarks(w, v, origin, nil) }

// packWithMarks puts the asker's marks in the extension, unless they are nil.
func packWithMarks(w *wire.Writer, v any, origin time.Time, whole *wholeMarks) {
	if p, ok := v.(Packed); ok {
		p.Pack(w, origin)
	} else {
		WriteJSON(w, v)
	}
	if whole == nil {
		w.EmptyExtension()
		return
	}
	marks, _ := json.Marshal(whole)
	pb.Write(w, &pb.CallExtension{Marks: marks})
}

func Unpack(r *wire.Reader, v any, origin time.Time) error {
	_, err := unpackWithMarks(r, v, origin)
	return err
}

func unpackWithMarks(r *wire.Reader, v any, origin time.Time) (whole *wholeMarks, _ error) {
	if p, ok := v.(Packed); ok {
		p.Unpack(r, origin)
	} else {
		ReadJSON(r, v)
	}
	if data := r.Bytes(); len(data) > 0 {
		var extension pb.CallExtension
		if marks := new(wholeMarks); proto.Unmarshal(data, &extension) == nil && json.Unmarshal(extension.Marks, marks) == nil {
			whole = marks
		}
	}
	if r.End() != nil {
		return nil, ErrGarbled
	}
	return whole, nil
}
