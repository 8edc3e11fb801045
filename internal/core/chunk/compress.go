package chunk

import (
	"github.com/klauspost/compress/zstd"
)

// Both may be used by many goroutines at once. The fastest level is used because an acknowledgement waits for a large edit's.
var (
	encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(4),
		zstd.WithWindowSize(1<<20), zstd.WithLowerEncoderMem(true), zstd.WithEncoderCRC(false))
	decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(4), zstd.WithDecoderMaxMemory(MaxSize))
)

// Compress makes a History chunk of raw bytes.
func Compress(raw []byte) (Ref, []byte) {
	data := encoder.EncodeAll(raw, nil)
	return RefOf(History, data), data
}

// GetRaw reads a chunk that Compress made, and returns the raw bytes.
// A chunk that has the right hash and cannot be decompressed gives none, at every site alike.
func (s Store) GetRaw(id ID) ([]byte, error) {
	data, err := s.Get(id)
	if err != nil {
		return nil, err
	}
	raw, err := decoder.DecodeAll(data, nil)
	if err != nil {
		return nil, nil
	}
	return raw, nil
}
