package document

import (
	"cmp"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// An Order is true from the start of the history, or from any version that it passes through. From another, it may take some edits too soon.
// But before it takes one that is stamped later than all of that version's, the true order has taken just the same edits. From there on the two agree.

// LastInOrder gives some of the last edits of a version, in order, and at least one. Large ones lack their bodies.
// Afford, if it is set, is told about how much memory they take. The error is ErrNotHeld if the history does not reach back far enough to tell.
func (p *Past) LastInOrder(version mesh.Vector, afford func(bytes int) error) ([]*Edit, error) {
	if err := p.listAll(); err != nil {
		return nil, err
	}
	var starts []mesh.Vector
	for _, s := range p.segments {
		if start := s.From.Meet(version); !s.Origin && start != version {
			starts = append(starts, start)
		}
	}
	slices.SortFunc(starts, func(a, b mesh.Vector) int { return cmp.Or(cmp.Compare(b.Sum(), a.Sum()), slices.Compare(a[:], b[:])) })
	starts = slices.Compact(starts)
	for i := 0; i < len(starts); i = max(i+1, min(2*i, len(starts)-1)) {
		if edits, err := p.trulyInOrder(starts[i], version, afford); len(edits) > 0 || err != nil {
			return edits, err
		}
	}
	return nil, ErrNotHeld
}

// trulyInOrder gives those of the edits between two versions whose places in the order are sure.
func (p *Past) trulyInOrder(from, to mesh.Vector, afford func(bytes int) error) (edits []*Edit, err error) {
	const bytesPerEdit, editsPerLook = 400, 4096
	latest, bytes := p.latestStampIn(from), 0
	for order := p.InOrder(from, to); order.version != to; {
		e, err := order.nextWithoutBody()
		if err != nil {
			return nil, err
		}
		if len(edits) > 0 || e.UnixMS > latest || from == (mesh.Vector{}) {
			edits, bytes = append(edits, e), bytes+bytesPerEdit+SizeOf(&e.Edit).Inserted+e.Facts.Bytes()
		}
		if order.version.Sum()%editsPerLook != 0 {
			continue
		}
		if err = errorOf(p.Stopped); err == nil && afford != nil {
			err = afford(bytes)
		}
		if err != nil {
			return nil, err
		}
	}
	return edits, nil
}

// latestStampIn is no earlier than that of any edit in a version.
func (p *Past) latestStampIn(version mesh.Vector) (unixMS int64) {
	for _, s := range p.segments {
		if s.Origin || !s.From.Includes(s.To.Meet(version)) {
			unixMS = max(unixMS, s.UnixMS)
		}
	}
	return unixMS
}

// ReadBody gives a large edit its body.
func (p *Past) ReadBody(e *Edit) error {
	whole, err := e.whole(p.Tables.Chunks(), p.Name)
	if err != nil {
		return holeIfMissing(err)
	}
	e.Edit = *whole
	return nil
}
