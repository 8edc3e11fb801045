package chunk

import (
	"sync"

	"github.com/klauspost/compress/zstd"
)

// encoders take 3 MB each, so only as many are kept as have lately been used at once.
// The fastest level is used because an acknowledgement waits for a large edit's.
var encoders = sync.Pool{New: func() any {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithWindowSize(1<<20), zstd.WithLowerEncoderMem(true), zstd.WithEncoderCRC(false))
	return encoder
}}

// decoder may be used by many goroutines at once.
var decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(4), zstd.WithDecoderMaxMemory(Ceiling))

// Pack compresses bytes.
func Pack(raw []byte) []byte {
	encoder := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(encoder)
	return encoder.EncodeAll(raw, nil)
}

// Unpack undoes Pack. It gives nothing for bytes that cannot be decompressed.
func Unpack(data []byte) []byte {
	raw, err := decoder.DecodeAll(data, nil)
	if err != nil {
		return nil
	}
	return raw
}

// UnpackedSize is the length of what Unpack will give. It may be 0 for a few hundred bytes.
func UnpackedSize(data []byte) int {
	var header zstd.Header
	_ = header.Decode(data) // Unpack gives nothing then.
	return int(header.FrameContentSize)
}

// Compress makes a History chunk of raw bytes.
func Compress(raw []byte) (Ref, []byte) {
	data := Pack(raw)
	return RefOf(History, data), data
}

// GetRaw reads a chunk that Compress made, and returns the raw bytes.
// A chunk that has the right hash and cannot be decompressed gives none, at every site alike.
func (s Store) GetRaw(id ID) ([]byte, error) {
	data, err := s.Get(id)
	if err != nil {
		return nil, err
	}
	return Unpack(data), nil
}

// GetRawIfWithin is GetRaw for a caller that can do without. It returns nil unless all is well, and the raw bytes are within the limit.
func (s Store) GetRawIfWithin(id ID, limit int) []byte {
	var header zstd.Header
	data, err := s.Get(id)
	if err != nil || header.Decode(data) != nil || header.FrameContentSize > uint64(limit) {
		return nil
	}
	raw, err := decoder.DecodeAll(data, nil)
	if err != nil {
		return nil
	}
	return raw
}
