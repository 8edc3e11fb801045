package history

import (
	"errors"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// rewind takes out the blocks among whose edits a new one may belong, since it would change what those did. It returns the edits that stay.
func (x *indexer) rewind() (firm mesh.Vector, err error) {
	indexed := x.head.version.Vector
	firm, order := indexed, x.past.InOrder(indexed, x.past.Version)
	for site := range mesh.Everyone.All() {
		if x.head.sorted.Vector[site] > indexed[site] {
			continue // Its next edit is known to come later, and so do all its others.
		}
		e, err := order.Peek(site)
		if e != nil {
			err = x.makeRoomFor(e, indexed, &firm)
		}
		if err != nil && !errors.Is(err, document.ErrNotHeld) {
			return firm, err
		}
	}
	if err := x.tokens.rewind(firm.Sum()); err != nil {
		return firm, err
	}
	return firm, x.rows.deleteFrom(&x.batch, firm.Sum())
}

// makeRoomFor moves the firm point back to where a site's next edit may come. That is never across a hole, nor among expired edits.
func (x *indexer) makeRoomFor(e *document.Edit, reached mesh.Vector, firm *mesh.Vector) error {
	needs := e.Needs()
	needs[e.Site] = reached[e.Site]
	return x.rows.backwards(summaryRows, x.head.first, reached.Sum(), func(b span, _ []byte) (bool, error) {
		if b.to != reached || !b.from.Includes(x.head.expired) || !b.to.Includes(needs) || b.to == needs {
			return false, nil
		}
		if b.latestMS >= e.UnixMS && b.position() < firm.Sum() {
			*firm, x.head.last = b.from, b.position()
		}
		reached = b.from
		return true, nil
	})
}
