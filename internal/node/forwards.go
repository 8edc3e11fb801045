package node

import (
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/wire"
)

// An answer that may be large is of one of these kinds, or of several.
type (
	// InPieces takes as many bytes between nodes as it does in memory, unless it is also inJSON.
	InPieces interface{ Pieces() []memory.Piece }
	// inJSON can take six bytes for each of its words'.
	inJSON interface{ WordBytes() int }
	// aPage takes as many bytes as its text, even if it has no pieces.
	aPage interface{ TextBytes() int }
)

// PackedBytes is about the most that an answer's message takes, if that can be much.
func PackedBytes(answer any) (bytes int) {
	switch a := answer.(type) {
	case inJSON:
		const copies = 2 // the JSON, and the message
		bytes = copies * len(`\u0000`) * a.WordBytes()
	case aPage:
		bytes = a.TextBytes()
	case InPieces:
		for _, piece := range a.Pieces() {
			bytes += piece.Bytes()
		}
	}
	return bytes
}

// packWhenRoom counts a large answer's message against its owner until it has been sent and collected.
// The neighbour that asked can count it only once it has arrived.
func (n *Runtime) packWhenRoom(ctx context.Context, w *wire.Writer, answer any, received time.Time) error {
	forwards := n.budget.forwards
	bytes := min(PackedBytes(answer), forwards.Largest())
	if bytes <= largeMessage {
		Pack(w, answer, received)
		return nil
	}
	ctx, cancel := context.WithDeadline(ctx, received.Add(ReadWithin))
	defer cancel()
	owner := memory.Owner(ctx)
	for !forwards.Take(owner, bytes) {
		select {
		case <-memory.Collect():
		case <-ctx.Done():
			return ErrNoRoomToRead
		}
	}
	defer forwards.Give(owner, bytes)
	Pack(w, answer, received)
	forwards.Track(owner, memory.Slice(*w, 0))
	return nil
}

// compress writes an answer for another site. Texts shrink to under half, on a line that may be busy with a refill.
func compress(w *wire.Writer, answer []byte) {
	const onePacket = 1400
	worthwhile := onePacket < len(answer) && len(answer) <= chunk.Ceiling
	if w.Bool(worthwhile); worthwhile {
		answer = chunk.Pack(answer)
	}
	w.Bytes(answer)
}

func decompressed(r *wire.Reader) *wire.Reader {
	if r.Bool() {
		return wire.NewReader(chunk.Unpack(r.Bytes()))
	}
	return wire.NewReader(r.Bytes())
}

// largeMessage is what each of a credential's open requests may take without being counted.
const largeMessage = 256 << 10
