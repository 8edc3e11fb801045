package store

import (
	"encoding/binary"
	"hash/crc32"

	"quillmesh.dev/quillmesh/internal/wire"
)

// A position is a segment's number and an offset in it. Positions are never used twice.
type position uint64

func startOf(segment uint32) position { return position(segment) << 32 }

// A segment is a run of frames, one for each sync:
//
//	position(8) length(4) checksum(4) | key, value | key, value | ...
//
// The position tells a frame from what an earlier segment left in the same file.
type segment struct {
	number uint32
	frames []byte // only ever appended to, so a copy of the segment is a snapshot
}

const frameHeader = 16

func (g segment) end() position { return startOf(g.number) + position(len(g.frames)) }

// with appends a frame. The salt keeps a client's text from passing for one.
func (g segment) with(salt uint32, records []byte) segment {
	w := wire.Writer(binary.LittleEndian.AppendUint64(g.frames, uint64(g.end())))
	w = binary.LittleEndian.AppendUint32(w, uint32(len(records)))
	w = binary.LittleEndian.AppendUint32(w, crc32.Update(salt, castagnoli, records))
	return segment{g.number, append(w, records...)}
}

// frameSize is 0 unless data begins with a whole frame that belongs at that position.
func frameSize(data []byte, at position, salt uint32) int {
	if len(data) < frameHeader || position(binary.LittleEndian.Uint64(data)) != at {
		return 0
	}
	size := frameHeader + int(binary.LittleEndian.Uint32(data[8:]))
	if size > len(data) || crc32.Update(salt, castagnoli, data[frameHeader:size]) != binary.LittleEndian.Uint32(data[12:]) {
		return 0
	}
	return size
}

// readSegment finds a segment in its file. An empty frame seals it. Only the last frame
// can be torn, since each is synced before the next is written: a hole is damage.
func readSegment(file []byte, number, salt uint32) (g segment, sealed, hole bool) {
	g.number = number
	for !sealed {
		size := frameSize(file[len(g.frames):], g.end(), salt)
		if size == 0 {
			break
		}
		g.frames, sealed = file[:len(g.frames)+size], size == frameHeader
	}
	for i := len(g.frames); i < len(file) && !hole; i++ {
		hole = frameSize(file[i:], startOf(number)+position(i), salt) > 0
	}
	return g, sealed, hole
}

func (g segment) each(visit func(at position, key, value []byte)) {
	for i := 0; i < len(g.frames); {
		end := i + frameHeader + int(binary.LittleEndian.Uint32(g.frames[i+8:]))
		for r := wire.NewReader(g.frames[i+frameHeader : end]); len(r.Rest()) > 0 && r.Err() == nil; {
			visit(startOf(g.number)+position(i), r.Bytes(), r.Bytes())
		}
		i = end
	}
}
