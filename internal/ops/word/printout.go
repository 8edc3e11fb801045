package word

import (
	"cmp"
	"context"

	"github.com/go-json-experiment/json"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/formats/docx"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/ops/docs"
)

const (
	// spareForPictures is memory beyond an export's, since a picture may be far larger than its file has packed it.
	spareForPictures = 8 << 20
	// copiesOfPicture is how often its bytes are held: as read, in base64, and twice as JSON.
	copiesOfPicture = 5
)

// printoutHere gives a docx.Printout, in JSON, as the bytes of a file.
func (o *Ops) printoutHere(ctx context.Context, q docs.Choice) (file WordFile, err error) {
	writing, cancel := context.WithTimeout(ctx, wordWithin)
	defer cancel()
	var failure error
	file.Of, err = o.past.WithReading(ctx, q, func(ctx context.Context, r *replica.Reading) error {
		v := r.Open()
		mostBytes := exportBytes(r, v) + spareForPictures
		return o.work.WithStructure(ctx, mostBytes, func() []memory.Piece {
			var printout *docx.Printout
			room := min(mostBytes, o.node.Answers().Largest())
			if printout, failure = docx.ForPrinting(writing, v.Sheet(), room/copiesOfPicture); failure == nil {
				out := boundedFile{room: room}
				failure = json.MarshalWrite(&out, printout, json.Deterministic(true))
				file.Bytes = out.bytes
			}
			return file.Pieces()
		})
	})
	return file, cmp.Or(err, failure)
}
