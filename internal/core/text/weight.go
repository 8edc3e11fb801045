package text

import (
	"iter"
	"maps"
	"sync/atomic"
	"unsafe"
)

// weight tracks a document's heap bytes. Keeping an exact count would slow every step of a merge.
// Instead, edits add an estimate, and the document is measured again when the estimates reach an
// eighth of the last measurement, and after each sweep. The cost for each edit is thus constant.
type weight struct {
	measured  int
	estimated int         // growth since then
	pastes    map[dot]int // sizes of the long inserts whose strings leaves may still borrow

	// Runs share their looks and stacks, so weighing those means reading every run. It waits until enough of them have changed.
	looks        int // when they were last weighed
	looksChanged int // at most so many bytes have come or gone since

	details int // of settled conflicts, when last measured

	summaries  int           // the leaves' summaries, when last measured
	summarized *atomic.Int64 // those that readers have built since then
}

// Rough growth in bytes, apart from the text itself.
const (
	bytesPerEdit      = 16
	bytesPerPatch     = 64
	bytesPerFootprint = 12
	bytesPerEvent     = 12 // in the histories of a block and of the root
	bytesPerAuthor    = 56

	bytesPerPin      = 16
	bytesPerPinValue = 160 // with the entry that interns its data

	bytesPerValue      = 48 // a run, a paint or a write
	bytesPerAssignment = 64
	bytesPerRegister   = 104 // in a tree whose nodes are half full
)

// Weight is about how many heap bytes the document holds: its text, deleted or not, its segments,
// histories, authors' names, cold history, the pages that a sweep has open, and the summaries that searches have built. It does not count old leaves that only a Frozen still holds.
func (d *Doc) Weight() int {
	return d.weight.total() + d.coldHistory.weight() + d.sweep.purge.weight() + d.SearchWeight()
}

// SearchWeight is the part of Weight that searches have built, which differs from site to site.
func (d *Doc) SearchWeight() int { return d.weight.summaries + int(d.weight.summarized.Load()) }

func (w *weight) total() int { return w.measured + w.estimated }

// estimateWeight is about how much an edit adds to a document's weight.
func estimateWeight(e *Edit) int {
	n := bytesPerEdit
	for _, p := range e.Patches {
		n += bytesPerPatch + len(p.Insert)
	}
	values, bytes := e.Values.Size()
	return n + estimatePins(e) + values*bytesPerValue + bytes
}

// estimatePins counts equal data once.
func estimatePins(e *Edit) int {
	n := len(e.Unpins) * bytesPerPinValue
	if len(e.Pins) == 0 {
		return n
	}
	counted := map[string]bool{}
	for _, p := range e.Pins {
		n += bytesPerPin
		if !counted[p.Data] {
			counted[p.Data] = true
			n += bytesPerPinValue + len(p.Data)
		}
	}
	return n
}

func (w *weight) addPaste(ins dot, size int) {
	if w.pastes == nil {
		w.pastes = map[dot]int{}
	}
	w.pastes[ins] += size
}

func (d *Doc) weighIfGrown() {
	w := &d.weight
	if 8*(w.estimated+int(w.summarized.Load())) > w.measured+w.summaries {
		d.weigh()
	}
}

// weigh visits every leaf and page, but reads no segment or event.
func (d *Doc) weigh() {
	n := int(unsafe.Sizeof(*d)) + capacity(d.blocks) + d.history.weight() + d.metadata.weight() + d.authors.weight() + d.footprints.weight()
	if d.lengths != nil {
		n += int(unsafe.Sizeof(*d.lengths))
	}
	// One leaf that borrows from a paste keeps the whole string alive.
	alive := map[dot]bool{}
	d.weight.summaries, d.weight.details, d.pinKinds = 0, 0, 0
	d.weight.summarized.Store(0)
	for _, b := range d.blocks {
		n += int(unsafe.Sizeof(*b)) + capacity(b.leaves) + b.history.weight() + b.footprints.weight()
		for _, l := range b.leaves {
			n += int(unsafe.Sizeof(*l)) + l.anchors.weight()
			d.pinKinds |= l.pins.kinds
			d.weight.details += int(l.rivalBytes) + l.scene.weight()
			d.weight.summaries += l.summaries.weight()
			if l.owner == borrowed {
				alive[l.dots[fixedRefs]] = true
				n += len(l.segments) * int(unsafe.Sizeof(segment{}))
			} else {
				n += capacity(l.segments) + capacity(l.data) + capacity(l.dots)
			}
		}
	}
	maps.DeleteFunc(d.weight.pastes, func(ins dot, _ int) bool { return !alive[ins] })
	for _, size := range d.weight.pastes {
		n += size
	}
	if 8*d.weight.looksChanged > n+d.weight.looks {
		d.weight.looks, d.weight.looksChanged = weighLooks(d.leaves), 0
	}
	d.weight.measured, d.weight.estimated = n+d.weight.looks, 0
}

func (d *Doc) leaves(yield func(*leaf) bool) {
	for a := (address{}); a.block < len(d.blocks) && yield(d.leafAt(a)); {
		a = d.following(a)
	}
}

// weighLooks counts each look, stack and assignment once.
func weighLooks(leaves iter.Seq[*leaf]) (n int) {
	counted := map[any]bool{}
	count := func(pointer any, bytes int) (isNew bool) {
		if isNew = !counted[pointer]; isNew {
			counted[pointer], n = true, n+bytes
		}
		return isNew
	}
	for l := range leaves {
		for _, r := range l.looks.lists().folded {
			count(unsafe.StringData(string(r.value)), len(r.value))
		}
		for _, r := range l.looks.lists().stacks {
			if count(r.value, r.value.weight()) {
				for _, x := range r.value.all() {
					count(x.assignment, x.weight())
				}
			}
		}
	}
	return n
}

func (h *history) weight() int {
	n := capacity(h.order) + capacity(h.ranks) + capacity(h.settled) + capacity(h.zeros) + capacity(h.newest) + capacity(h.retired)
	for _, log := range h.logs {
		n += capacity(log.pages) + capacity(log.firsts)
		for i := range log.pages {
			p := &log.pages[i]
			n += capacity(p.events) + capacity(p.before) + capacity(p.exceptions)
		}
	}
	return n
}

func (r *metadata) weight() int {
	n := r.copies.weight() + r.names.weight() + r.patches.weight() + r.registers.weight
	for site := range r.records {
		n += r.records[site].weight()
	}
	return n
}

func (s *pagedArray[T]) weight() int {
	n := capacity(s.pages)
	for _, p := range s.pages {
		n += capacity(p.items)
	}
	return n
}

func (a *authors) weight() int {
	return capacity(a.index.slots) + capacity(a.chars) + capacity(a.free) + a.nameBytes
}

// capacity is the size in bytes of the array behind s.
func capacity[T any](s []T) int {
	var item T
	return cap(s) * int(unsafe.Sizeof(item))
}
