package lab

import (
	"io"
	"net"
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

// write sends each buffer when its turn has passed. A nil bottleneck sends them all at once.
func (b *bottleneck) write(to io.Writer, buffers net.Buffers) error {
	if b == nil {
		_, err := buffers.WriteTo(to)
		return err
	}
	for _, data := range buffers {
		time.Sleep(time.Until(b.reserve(len(data))))
		if _, err := to.Write(data); err != nil {
			return err
		}
	}
	return nil
}

// reserve returns when so many more bytes will have passed.
func (b *bottleneck) reserve(bytes int) time.Time {
	b.mu.Lock()
	defer b.mu.Unlock()
	if earliest := time.Now().Add(-catchUp); b.freeAt.Before(earliest) {
		b.freeAt = earliest
	}
	b.freeAt = b.freeAt.Add(time.Duration(bytes) * time.Second / time.Duration(b.bytesPerSecond))
	return b.freeAt
}
