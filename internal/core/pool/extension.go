package pool

import (
	"quillmesh.dev/quillmesh/internal/wire"
)

// extendedOp is set in the first byte of an op that has an extension.
const extendedOp = 0x40

// opFeatures must list a new opKind before it can be logged.
var opFeatures = wire.Kinds{InBase: 21}

// Format is the first that has all of the op.
func (op *Op) Format() wire.Format {
	return max(opFeatures.Feature(int(op.kind)).Format(), op.Extension.Format())
}

// encodeExtensions ends a book with those of its holds and debts. A book that has none is as format 12 wrote it.
func (b *book) encodeExtensions(w *wire.Writer) {
	b.holds.open.Ascend(func(c *holdCopy) bool {
		if c.extension != "" {
			w.Byte(byte(opHold))
			w.Text(c.id)
			w.Byte(byte(c.maker))
			w.Extension(c.extension)
		}
		return true
	})
	b.debts.byID.Ascend(func(d *debt) bool {
		if d.extension != "" {
			w.Byte(byte(opOwe))
			w.Text(d.id)
			w.Extension(d.extension)
		}
		return true
	})
}

// decodeExtensions changes the holds and debts in place, since the book has no clone yet.
func (b *book) decodeExtensions(r *wire.Reader) {
	for len(r.Rest()) > 0 {
		var extension *wire.Extension
		switch kind, id := opKind(r.Byte()), r.Text(); kind {
		case opHold:
			if c, found := b.holds.open.Get(&holdCopy{holdKey: holdKey{id, r.Site()}}); found {
				extension = &c.extension
			}
		case opOwe:
			if d := b.debts.find(id); d != nil {
				extension = &d.extension
			}
		}
		if extension == nil {
			r.Fail()
			return
		}
		*extension = r.Extension()
	}
}
