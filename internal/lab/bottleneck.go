package lab

import (
	"bytes"
	"io"
	"net"
	"slices"
	"sync"
	"time"
)

// A bottleneck is the bandwidth that some wires share. Their connections take turns in it.
type bottleneck struct {
	bytesPerSecond int

	mu     sync.Mutex
	freeAt time.Time
}

// catchUp is how much unused time a bottleneck makes up for, so that late wakeups do not narrow it.
const catchUp = 5 * time.Millisecond

// slotBytes is the most that one connection sends in its slot, however many writes that was.
const slotBytes = 64 << 10

// write sends each piece when its slot has passed. A nil bottleneck sends them all at once.
func (b *bottleneck) write(to io.Writer, buffers net.Buffers) error {
	if b == nil {
		_, err := buffers.WriteTo(to)
		return err
	}
	for data := range slices.Chunk(bytes.Join(buffers, nil), slotBytes) {
		time.Sleep(time.Until(b.reserve(len(data))))
		if _, err := to.Write(data); err != nil {
			return err
		}
	}
	return nil
}

// reserve returns when so many more bytes will have passed.
func (b *bottleneck) reserve(size int) time.Time {
	b.mu.Lock()
	defer b.mu.Unlock()
	if earliest := time.Now().Add(-catchUp); b.freeAt.Before(earliest) {
		b.freeAt = earliest
	}
	b.freeAt = b.freeAt.Add(time.Duration(size) * time.Second / time.Duration(b.bytesPerSecond))
	return b.freeAt
}
