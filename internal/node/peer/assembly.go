package peer

import (
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// maxAssembling bounds the memory of all unfinished large messages.
	maxAssembling = 2 * MaxBulk
	// keepLargeMessage is how long a large message is remembered after its last chunk: unfinished, in case
	// more come; finished, so that a late second copy of a chunk does not begin it anew.
	keepLargeMessage = stuckAfter
)

// assembly puts large messages together again.
type assembly struct {
	mu            sync.Mutex
	largeMessages map[largeMessage]*partial
	labelled      map[largeMessage]progress // those of them that have lately moved
	bytes         int
	nextSweep     time.Duration
}

type partial struct {
	payload []byte // nil once delivered or refused
	have    []bool
	missing int
	lastAt  time.Duration
}

// add returns the payload if this chunk completes it.
func (a *assembly) add(k chunk, now time.Duration) []byte {
	a.mu.Lock()
	defer a.mu.Unlock()
	p := a.largeMessages[k.largeMessage]
	if p == nil {
		p = a.begin(k.largeMessage)
	}
	p.lastAt = now
	if p.payload == nil || p.have[k.index] {
		return nil
	}
	copy(p.payload[k.index*chunkSize:], k.data)
	p.have[k.index] = true
	p.missing--
	if k.mayHaveTwin() {
		a.labelled[k.largeMessage] = progress{k.subject(), k.from, k.size, p.missing, now}
	}
	if p.missing > 0 {
		return nil
	}
	payload := p.payload
	p.payload, p.have, a.bytes = nil, nil, a.bytes-len(payload)
	return payload
}

func (a *assembly) begin(what largeMessage) *partial {
	p := &partial{}
	if a.bytes+what.size <= maxAssembling {
		p = &partial{payload: make([]byte, what.size), have: make([]bool, what.chunks()), missing: what.chunks()}
		a.bytes += what.size
	}
	if a.largeMessages == nil {
		a.largeMessages, a.labelled = map[largeMessage]*partial{}, map[largeMessage]progress{}
	}
	a.largeMessages[what] = p
	return p
}

// labelledSince forgets the labelled messages that have not moved since some time, and lists the rest. Like expire, it does not wait.
func (a *assembly) labelledSince(since time.Duration) []progress {
	if !a.mu.TryLock() {
		return nil
	}
	defer a.mu.Unlock()
	maps.DeleteFunc(a.labelled, func(_ largeMessage, p progress) bool { return p.lastAt < since })
	return slices.Collect(maps.Values(a.labelled))
}

// expire frees the large messages of senders that died.
func (a *assembly) expire(now time.Duration) {
	if !a.mu.TryLock() { // heartbeats must not wait while a huge payload is allocated
		return
	}
	defer a.mu.Unlock()
	if now < a.nextSweep {
		return
	}
	a.nextSweep = now + time.Second
	for what, p := range a.largeMessages {
		if now-p.lastAt > keepLargeMessage {
			a.bytes -= len(p.payload)
			delete(a.largeMessages, what)
		}
	}
}
