package pool

import (
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// extendedOp is set in the first byte of an op that has an extension.
const extendedOp = 0x40

// opFeatures must list a new opKind before it can be logged.
var opFeatures = wire.Kinds{InBase: 21, Later: []wire.Feature{wire.Caps}}

// Format is the first that has all of the op.
func (op *Op) Format() wire.Format {
	format := max(opFeatures.Feature(int(op.kind)).Format(), op.Extension.Format())
	if op.spender.matter|op.author.matter != 0 {
		return max(format, wire.Caps.Format())
	}
	return format
}

// encodeExtensions ends a book with those of its holds and debts, and with its joinings. A book that has none is as format 12 wrote it.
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
	if b.joinings != [mesh.Sites]joining{} {
		w.Byte(byte(opJoin))
		for _, j := range b.joinings {
			w.Int(int64(j.round))
			w.Byte(byte(j.by))
		}
	}
}

// decodeExtensions changes the holds and debts in place, since the book has no clone yet.
func (b *book) decodeExtensions(r *wire.Reader) {
	for len(r.Rest()) > 0 {
		var extension *wire.Extension
		switch opKind(r.Byte()) {
		case opJoin:
			for site := range b.joinings {
				b.joinings[site] = joining{round(r.Int()), r.Site()}
			}
			if r.Err() == nil {
				continue
			}
		case opHold:
			if c, found := b.holds.open.Get(&holdCopy{holdKey: holdKey{r.Text(), r.Site()}}); found {
				extension = &c.extension
			}
		case opOwe:
			if d := b.debts.find(r.Text()); d != nil {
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
