package document

import (
	"sync/atomic"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// A Set that needs room chooses among all the node's texts, by what their own Sets have shown of them. An evicted text
// stops counting at once, and its Set is woken to drop it. If work on the text has begun meanwhile, it stays and counts again,
// which evicts others. So the memory is over its limit for one step of that Set at most, and no Set waits for another.

// use is what other Sets may read of a document.
type use struct {
	usedAt   atomic.Int64
	mayLeave atomic.Bool
}

func (u *use) last() mesh.Instant { return mesh.Instant(u.usedAt.Load()) }

// evictions are the texts that a Set is to drop. The lock of the node's room guards the list.
type evictions struct {
	docs []*Document
	any  atomic.Bool
}

func (d *Document) mayLeave() bool { return d.text != nil && !d.imaging && len(d.queue) == 0 }

// showUse is called once a document has been used, or work on its text has begun or ended.
func (d *Document) showUse() {
	d.use.usedAt.Store(int64(d.usedAt))
	d.use.mayLeave.Store(d.mayLeave())
}

// evict needs the lock of the node's room.
func (r *Resources) evict(d *Document) {
	r.uncount(d)
	e := &d.set.evictions
	if e.docs = append(e.docs, d); !e.any.Swap(true) {
		r.Wake(d.set.shard)
	}
}

// takeEvicted leaves out the texts that have been counted again since they were evicted.
func (r *Resources) takeEvicted(e *evictions) (docs []*Document) {
	r.roomMu.Lock()
	defer r.roomMu.Unlock()
	for _, d := range e.docs {
		if _, counts := r.residents[d]; !counts {
			docs = append(docs, d)
		}
	}
	e.docs = nil
	e.any.Store(false)
	return docs
}

// dropEvicted must be called only where no caller has a text in hand.
func (s *Set) dropEvicted() {
	if !s.evictions.any.Load() {
		return
	}
	for _, d := range s.node.takeEvicted(&s.evictions) {
		if d.mayLeave() {
			s.node.release(d)
		} else if d.IsResident() && !d.erased {
			s.node.hold(d, d.weight, s.now.Instant)
		}
	}
}
