package node

import (
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/wire"
)

// An answer that may be large is of one of these kinds, or of several.
type (
	// inPieces takes as many bytes between nodes as it does in memory, unless it is also inJSON.
	inPieces interface{ pieces() []memory.Piece }
	// inJSON can take six bytes for each of its words'.
	inJSON interface{ wordBytes() int }
	// aPage takes as many bytes as its text, even if it has no pieces.
	aPage interface{ textBytes() int }
)

func (p *ReviewPage) textBytes() int { return p.Bytes }

func (i *Inspected) wordBytes() int { return i.Answer.Bytes() }

func (s *Structure) wordBytes() (bytes int) {
	for _, p := range s.View.Paragraphs {
		bytes += len(p.Text)
	}
	return bytes
}

// packedBytes is about the most that an answer's message takes, if that can be much.
func packedBytes(answer any) (bytes int) {
	switch a := answer.(type) {
	case inJSON:
		const copies = 2 // the JSON, and the message
		bytes = copies * len(`\u0000`) * a.wordBytes()
	case aPage:
		bytes = a.textBytes()
	case inPieces:
		for _, piece := range a.pieces() {
			bytes += piece.Bytes()
		}
	}
	return bytes
}

// packWhenRoom counts a large answer's message against its owner until it has been sent and collected.
// The neighbour that asked can count it only once it has arrived.
func (n *Node) packWhenRoom(ctx context.Context, w *wire.Writer, answer any, received time.Time) error {
	forwards := n.budget.forwards
	bytes := min(packedBytes(answer), forwards.Largest())
	if bytes <= largeMessage {
		pack(w, answer, received)
		return nil
	}
	ctx, cancel := context.WithDeadline(ctx, received.Add(readWithin))
	defer cancel()
	owner := memory.Owner(ctx)
	for !forwards.Take(owner, bytes) {
		select {
		case <-memory.Collect():
		case <-ctx.Done():
			return errNoRoomToRead
		}
	}
	defer forwards.Give(owner, bytes)
	pack(w, answer, received)
	forwards.Track(owner, memory.Slice(*w, 0))
	return nil
}

// largeMessage is what each of a credential's open requests may take without being counted.
const largeMessage = 256 << 10
