package text

import (
	"bytes"
	"slices"
	"sync/atomic"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// In an image, a cold history is its snapshot's image, and then a part of three columns: its numbers, nothing, and its log.
// The part is written and read field by field, since the log may stay on the disk. The second column is ignored in images before format 3.

// writeColdHistory returns it as the image has it. All of its log must be packed.
func (s *summingWriter) writeColdHistory(a *coldHistory) (snapshot, editLog) {
	var numbers, columns, w wire.Writer
	for _, v := range []mesh.Vector{a.watermark, a.periodStart, a.snapshot.version, a.snapshot.watermark} {
		numbers.Vector(v)
	}
	numbers.Count(a.snapshot.weight)
	numbers.Count(a.log.weight)
	numbers.Uint(uint64(a.pinKinds))
	for _, column := range [][]byte{numbers, nil} {
		columns.Count(len(column))
		columns.Bytes(column)
	}
	columns.Count(a.log.unpackedBytes)
	columns.Count(a.log.packed.size())

	snapshot, log := a.snapshot, a.log
	w.Count(snapshot.image.size())
	s.write(w)
	snapshot.image, w = s.writeBlob(snapshot.image), nil
	w.Count(len(columns) + log.packed.size())
	s.write(append(w, columns...))
	log.packed = s.writeBlob(log.packed)
	return snapshot, log
}

// decodeColdHistory keeps the snapshot's image and the log as they are.
func (d *Doc) decodeColdHistory(in *imageReader, imageFormat byte) {
	image := in.blob(in.uint())
	if image == nil {
		return
	}
	partBytes := in.uint()
	start := in.offset
	numberBytes, numbers := in.uint(), in.bytes(nil)
	in.uint()
	in.bytes(nil)
	log := in.editLog()

	r := wire.NewReader(numbers)
	a := &coldHistory{watermark: r.Vector(), periodStart: r.Vector(), log: log, next: new(atomic.Pointer[rewritten])}
	a.snapshot = snapshot{image, r.Vector(), r.Vector(), int(r.Below(1 << 31))}
	a.log.weight = int(r.Below(1 << 31))
	if imageFormat > 2 {
		a.pinKinds = PinKinds(r.Below(1 << 32))
	}
	a.previousStart, a.used, a.needed = d.watermark, d.watermark, d.watermark
	if numberBytes != uint64(len(numbers)) || in.offset-start != partBytes || !d.watermark.Includes(a.watermark) || !d.version.Includes(a.periodStart) {
		r.Fail()
	}
	in.fail(r.End())
	d.coldHistory = a
}

// editLog reads a column, which is compressed unless its two sizes are equal.
func (r *imageReader) editLog() editLog {
	unpacked, size := r.uint(), r.uint()
	if unpacked == size {
		return editLog{data: shrinkToFit(r.take(nil, size))}
	}
	if unpacked > maxPacked {
		r.fail(wire.ErrMalformed)
	}
	return editLog{packed: r.blob(size), unpackedBytes: int(unpacked)}
}

// emptyFrame is a zstd frame that decoders skip.
var emptyFrame = []byte{0x50, 0x2a, 0x4d, 0x18, 0, 0, 0, 0}

// pack returns the log with its newest edits compressed too. Frames of zstd may follow one another, so the earlier ones stay as they are.
func (l editLog) pack(w *columnWriter) editLog {
	if len(l.data) == 0 {
		return l
	}
	frame := w.compressText(l.data)
	l.unpackedBytes += len(l.data)
	if l.packed.size()+len(frame) == l.unpackedBytes { // That would say that the column is not compressed.
		frame = append(frame, emptyFrame...)
	}
	l.packed, l.data = slices.Concat(l.packed, blobOf(bytes.Clone(frame))), nil
	return l
}

// unpack returns all the log's edits.
func (l *editLog) unpack() ([]byte, error) {
	if l.packed == nil {
		return l.data, nil
	}
	u := columnReaders.Get().(*columnReader)
	defer columnReaders.Put(u)
	plain, err := u.decompress(l.packed.bytes(), uint64(l.unpackedBytes), make([]byte, 0, l.size()+zstdSpareBytes))
	return append(plain, l.data...), err
}
