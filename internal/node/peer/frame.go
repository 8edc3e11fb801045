package peer

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"
)

// After the magic, each direction of a connection is a stream of bytes cut into frames:
//
//	length (2) | checksum (4) | content (length)
//
// The checksum runs on from frame to frame, so a proxy that swallows whole frames is caught too.
// Frames are small, so that a link shows signs of life in the middle of a large message, and a chunk does not wait for much of the next.
const (
	frameHeader = 6
	maxFrame    = 2 << 10
	maxContent  = maxFrame - frameHeader
	readBytes   = 16 << 10
)

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	errBadFrame = errors.New("a frame is damaged")
)

// framer is the running checksum of what has been sent.
type framer uint32

// encode appends content to dst, as frames.
func (f *framer) encode(dst, content []byte) []byte {
	dst = slices.Grow(dst, len(content)+(len(content)/maxContent+1)*frameHeader)
	for len(content) > 0 {
		n := min(len(content), maxContent)
		*f = framer(crc32.Update(uint32(*f), castagnoli, content[:n]))
		dst = binary.BigEndian.AppendUint16(dst, uint16(n))
		dst = binary.BigEndian.AppendUint32(dst, uint32(*f))
		dst, content = append(dst, content[:n]...), content[n:]
	}
	return dst
}

// unframer yields only bytes that passed their checksum. A read that timed out may be repeated.
type unframer struct {
	source  *bufio.Reader
	sum     uint32
	content []byte // the unread rest of the current frame, in source's buffer
	onFrame func()
}

func newUnframer(source io.Reader) *unframer {
	return &unframer{source: bufio.NewReaderSize(source, readBytes), onFrame: func() {}}
}

func (u *unframer) fill() error {
	if len(u.content) > 0 {
		return nil
	}
	header, err := u.source.Peek(frameHeader)
	if err != nil {
		return err
	}
	n := int(binary.BigEndian.Uint16(header))
	if n == 0 || n > maxContent {
		return errBadFrame
	}
	frame, err := u.source.Peek(frameHeader + n)
	if err != nil {
		return err
	}
	sum := crc32.Update(u.sum, castagnoli, frame[frameHeader:])
	if sum != binary.BigEndian.Uint32(frame[2:]) {
		return errBadFrame
	}
	u.sum, u.content = sum, frame[frameHeader:]
	u.onFrame()
	_, err = u.source.Discard(len(frame))
	return err
}

func (u *unframer) Read(p []byte) (int, error) {
	if err := u.fill(); err != nil {
		return 0, err
	}
	n := copy(p, u.content)
	u.content = u.content[n:]
	return n, nil
}

func (u *unframer) ReadByte() (byte, error) {
	if err := u.fill(); err != nil {
		return 0, err
	}
	b := u.content[0]
	u.content = u.content[1:]
	return b, nil
}

// record reads a length, and that many bytes into a new slice.
func (u *unframer) record(limit int) ([]byte, error) {
	n, err := binary.ReadUvarint(u)
	if err != nil {
		return nil, err
	}
	if n > uint64(limit) {
		return nil, errors.New("a record is too large")
	}
	record := make([]byte, n)
	_, err = io.ReadFull(u, record)
	return record, err
}
