package node

import (
	"encoding/json"
	"time"

	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/node/directory"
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
func Pack(w *wire.Writer, v any, origin time.Time) { packExtended(w, v, origin, extension{}) }

// extension is a pb.CallExtension.
type extension struct {
	readTimes *wholeReadTimes
	leaseFrom directory.PingID
}

func packExtended(w *wire.Writer, v any, origin time.Time, more extension) {
	if p, ok := v.(Packed); ok {
		p.Pack(w, origin)
	} else {
		WriteJSON(w, v)
	}
	if more == (extension{}) {
		w.EmptyExtension()
		return
	}
	m := &pb.CallExtension{LeaseFrom: uint64(more.leaseFrom)}
	if more.readTimes != nil {
		m.ReadTimes, _ = json.Marshal(more.readTimes)
	}
	pb.Write(w, m)
}

func Unpack(r *wire.Reader, v any, origin time.Time) error {
	_, err := unpackExtended(r, v, origin)
	return err
}

func unpackExtended(r *wire.Reader, v any, origin time.Time) (more extension, _ error) {
	if p, ok := v.(Packed); ok {
		p.Unpack(r, origin)
	} else {
		ReadJSON(r, v)
	}
	if data := r.Bytes(); len(data) > 0 {
		if m := new(pb.CallExtension); proto.Unmarshal(data, m) == nil {
			more.leaseFrom = directory.PingID(m.LeaseFrom)
			if len(m.ReadTimes) > 0 && json.Unmarshal(m.ReadTimes, &more.readTimes) != nil {
				more.readTimes = nil
			}
		}
	}
	if r.End() != nil {
		return extension{}, ErrGarbled
	}
	return more, nil
}
