package text

import "sync"

// batchEdits are the most that are scouted, or merged abreast, at once.
const batchEdits = 256

// batch is the room that ApplyAll works in.
type batch struct {
	scouts []*scout
	lanes  []*lane
	order  []*scout
}

var batches = sync.Pool{New: func() any {
	b := new(batch)
	for range lanes {
		b.lanes = append(b.lanes, new(lane))
	}
	return b
}}

// ApplyAll is Apply for each edit in turn, and appends their changes. In a long document it is several
// times as fast: the edits wait for memory together (scout.go), and many are shared among cores (lane.go).
func (d *Doc) ApplyAll(edits []*Edit, changes []Change) []Change {
	for len(edits) > 0 {
		n := d.plainEdits(edits)
		if n > 1 {
			changes = d.applyPlain(edits[:n], changes)
		} else {
			changes, n = append(changes, d.Apply(edits[0])), 1
		}
		edits = edits[n:]
	}
	return changes
}

// IsLong reports whether d is too large to stay in the cache, so that ApplyAll pays.
func (d *Doc) IsLong() bool { return len(d.blocks) > d.shape.shortBlocks }

// plainEdits counts the first edits that have one short patch, which is not empty, and a base that lacks all the others.
func (d *Doc) plainEdits(edits []*Edit) (n int) {
	for d.IsLong() && n < min(len(edits), batchEdits) && d.isPlain(edits[n]) {
		n++
	}
	return n
}

func (d *Doc) isPlain(e *Edit) bool {
	if len(e.Patches) != 1 || !d.isUsable(e.Base) {
		return false
	}
	p := &e.Patches[0]
	if p.At < 0 || p.Delete < 0 {
		return false
	}
	return p.Delete+len(p.Insert) > 0 && len(p.Insert) <= d.shape.leafBytes
}

func (d *Doc) applyPlain(edits []*Edit, changes []Change) []Change {
	b := batches.Get().(*batch)
	defer batches.Put(b)
	for len(b.scouts) < len(edits) {
		b.scouts = append(b.scouts, new(scout))
	}
	scouts := b.scouts[:len(edits)]
	for i, s := range scouts {
		s.edit, s.base = edits[i], viewOf(edits[i].Base)
	}
	if len(edits) >= d.shape.abreastEdits {
		changes = b.mergeAbreast(d, scouts, changes)
	} else {
		changes = d.mergeInTurn(scouts, changes)
	}
	for _, s := range scouts {
		s.clear()
	}
	return changes
}

func (d *Doc) mergeInTurn(scouts []*scout, changes []Change) []Change {
	for len(scouts) > 0 {
		party := scouts[:min(len(scouts), partyScouts)]
		d.findBlocks(party)
		d.findLeaves(party)
		for _, s := range party {
			s.handOver(d)
			changes = append(changes, d.Apply(s.edit))
		}
		scouts = scouts[len(party):]
	}
	return changes
}
