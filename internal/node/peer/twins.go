package peer

import (
	"cmp"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A site that is behind asks the third site for whatever the second is slow to send, so both come to hold the same messages for it: twins.
// Left alone, they would send those in the same order, and one line would be wasted. Only the receiver sees both. So it tells each sender
// which messages the other is bringing, and that one sends them last, and which have come, and that one drops them.

const (
	// twinsDifferBy is the most that two messages with the same content differ in size.
	twinsDifferBy = 512
	// The receiver tells of twins so often, until so long after their last chunk. That is short, since it may have to ask for one again.
	tellEvery = 4 * tick
	tellFor   = time.Second
)

// subject is what a large message is about, whoever sends it.
type subject struct {
	topic   Topic
	answers uint64
}

func (k *chunk) subject() subject { return subject{k.topic, k.Answers} }

// mayHaveTwin is true of the large messages that edits and votes wait for. Copies of other things are asked of one site at a time.
func (k *chunk) mayHaveTwin() bool {
	return k.Answers != 0 && k.Need <= mesh.ForVote && k.size > maxSmall
}

// label says what the chunks of one message answer. It is a record of its own, since earlier releases allow no more fields in a chunk.
type label struct{ id, answers uint64 }

// sendLabel goes ahead of a chunk, unless the last one on this connection was for the same message.
func (c *conn) sendLabel(k *chunk) {
	if next := (label{k.id, k.Answers}); k.mayHaveTwin() && next != c.sentLabel {
		w := wire.Writer{kindLabel}
		w.Fixed64(next.id)
		w.Fixed64(next.answers)
		c.enqueue(w, nil)
		c.sentLabel = next
	}
}

func readLabel(r *wire.Reader) label { return label{r.Fixed64(), r.Fixed64()} }

// progress is how far a labelled message has come.
type progress struct {
	subject
	from    string
	size    int
	missing int // chunks
	lastAt  time.Duration
}

// twinNews is a record for each node that is sending labelled messages. It lists those of other nodes that are furthest on in their subjects.
func twinNews(arriving []progress) map[string]wire.Writer {
	slices.SortFunc(arriving, func(a, b progress) int {
		return cmp.Or(cmp.Compare(a.missing, b.missing), cmp.Compare(a.from, b.from))
	})
	leaders, sending := map[subject]progress{}, map[string]bool{}
	for _, p := range slices.Backward(arriving) {
		leaders[p.subject] = p
		if p.missing > 0 {
			sending[p.from] = true
		}
	}
	news := map[string]wire.Writer{}
	for name := range sending {
		w := wire.Writer{kindTwins}
		for _, p := range leaders {
			if p.from != name && len(w) < maxWrite {
				w.Uint(uint64(p.topic))
				w.Fixed64(p.answers)
				w.Count(p.size)
				w.Bool(p.missing == 0)
			}
		}
		if len(w) > 1 {
			news[name] = w
		}
	}
	return news
}

// tellOfTwins runs on each tick.
func (m *Mesh) tellOfTwins(now time.Duration) {
	if now-m.toldOfTwinsAt < tellEvery {
		return
	}
	m.toldOfTwinsAt = now
	for name, record := range twinNews(m.assembly.labelledSince(now - tellFor)) {
		if l := m.links[name]; l != nil && l.controlConn() != nil {
			l.controlConn().enqueue(record, nil)
		}
	}
}

// yieldToTwins acts on the other end's news. A message that only yields is still sent, since its twin's sender may fail.
func (l *link) yieldToTwins(r *wire.Reader) {
	coming, come := messageSizes{}, messageSizes{}
	for len(r.Rest()) > 0 && r.Err() == nil {
		about, size := subject{readTopic(r), r.Fixed64()}, int(r.Below(MaxBulk+1))
		if r.Bool() {
			come[about] = size
		} else {
			coming[about] = size
		}
	}
	twinIn := func(others messageSizes) func(chunk) bool {
		return func(k chunk) bool { return k.from == l.mesh.config.Self && k.to == l.name && others.hasTwinOf(&k) }
	}
	if slices.ContainsFunc(l.queue.chunks, twinIn(come)) {
		l.queue.deleteIf(twinIn(come))
	}
	l.queue.putLast(twinIn(coming))
}

// messageSizes describes other senders' messages.
type messageSizes map[subject]int

func (s messageSizes) hasTwinOf(k *chunk) bool {
	if !k.mayHaveTwin() {
		return false
	}
	size, found := s[k.subject()]
	return found && max(size-k.size, k.size-size) <= twinsDifferBy
}
