package peer

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/congestion"
	"quillmesh.dev/quillmesh/internal/wire"
)

const (
	// MaxBulk is the largest payload.
	MaxBulk = 1 << 30
	// chunkSize fits in a new connection's first round trip, and holds up a line of 5 MB/s for under 3 ms.
	chunkSize = 12 << 10
)

// largeMessage describes one message that is sent in chunks. Its id is random.
type largeMessage struct {
	from, to string
	id       uint64
	topic    Topic
	size     int
}

func (p largeMessage) chunks() int { return (p.size + chunkSize - 1) / chunkSize }

// chunk is a piece of a large message. Each says all about its large message, so it can take any bulk connection or relay.
type chunk struct {
	largeMessage
	index int
	data  []byte

	Copy                           // A relay is told only the need, and the label.
	yields           bool          // to the others of its need, since its twin is ahead
	taken            *bool         // by the next node, on any of the connections that were given it
	queuedAt, sentAt time.Duration // at this node
	ticket           congestion.Ticket
}

func (k chunk) head() []byte {
	w := append(make(wire.Writer, 0, 96), kindChunk)
	w.Text(k.from)
	w.Text(k.to)
	w.Fixed64(k.id)
	w.Uint(uint64(k.topic))
	w.Count(k.size)
	w.Count(k.index)
	w.Byte(byte(k.Need))
	return w
}

func readChunk(r *wire.Reader) chunk {
	k := chunk{largeMessage: largeMessage{r.Text(), r.Text(), r.Fixed64(), readTopic(r), int(r.Below(MaxBulk + 1))}}
	k.index = int(r.Below(uint64(k.chunks())))
	k.Need = mesh.Need(r.Byte())
	k.data = r.Rest()
	if len(k.data) != min(chunkSize, k.size-k.index*chunkSize) {
		r.Fail()
	}
	return k
}

// chunkQueue yields what is needed soonest. Of messages that are waited for, the smallest goes first, and of the others the oldest.
type chunkQueue struct {
	chunks chunkHeap
	bytes  int
}

func (q *chunkQueue) push(k chunk) {
	if k.taken == nil {
		k.taken = new(bool)
	} else if *k.taken {
		return
	}
	heap.Push(&q.chunks, k)
	q.bytes += len(k.data)
}

func (q *chunkQueue) pop() chunk {
	k := heap.Pop(&q.chunks).(chunk)
	q.bytes -= len(k.data)
	return k
}

func (q *chunkQueue) deleteIf(unwanted func(chunk) bool) {
	kept := slices.DeleteFunc(q.chunks, unwanted)
	*q = chunkQueue{}
	for _, k := range kept {
		q.push(k)
	}
}

// putLast has some chunks yield.
func (q *chunkQueue) putLast(yields func(chunk) bool) {
	for i := range q.chunks {
		k := &q.chunks[i]
		k.yields = k.yields || yields(*k)
	}
	heap.Init(&q.chunks)
}

type chunkHeap []chunk

func (h chunkHeap) Len() int      { return len(h) }
func (h chunkHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *chunkHeap) Push(k any)   { *h = append(*h, k.(chunk)) }

func (h chunkHeap) Less(i, j int) bool {
	a, b := &h[i], &h[j]
	switch {
	case a.Need != b.Need:
		return a.Need < b.Need
	case a.yields != b.yields:
		return b.yields
	case a.Need > mesh.ForClient && a.queuedAt != b.queuedAt:
		return a.queuedAt < b.queuedAt
	}
	return cmp.Or(cmp.Compare(a.size, b.size), cmp.Compare(a.queuedAt, b.queuedAt), cmp.Compare(a.id, b.id), cmp.Compare(a.index, b.index)) < 0
}

func (h *chunkHeap) Pop() any {
	last := len(*h) - 1
	k := (*h)[last]
	(*h)[last], *h = chunk{}, (*h)[:last]
	return k
}
