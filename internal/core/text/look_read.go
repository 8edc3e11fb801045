package text

import (
	"iter"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// MayHaveValues is false if no edit has had Values. It does not depend on what has been purged.
func (r *metadata) MayHaveValues() bool { return r.hasValues }

// Runs yields the looks of a range of the text at a version, clamped to its length. They cover the range exactly,
// and neighbours differ. The document must not be edited or tidied meanwhile.
func (d *Doc) Runs(at mesh.Vector, from, to int) iter.Seq[Run] { return d.RunsAsOf(at, at, from, to) }

// RunsAsOf gives those characters the looks that they have at a later version, or would have if that has deleted them.
func (d *Doc) RunsAsOf(at, later mesh.Vector, from, to int) iter.Seq[Run] {
	return func(yield func(Run) bool) {
		d.use(at)
		q := runQuery{metadata: &d.metadata, version: versionSetOf(at), painted: later, at: max(from, 0), to: min(to, d.measureLen(at)), yield: yield}
		for q.at < q.to {
			if a, start := d.leafOf(&q.version, q.at); !q.read(d.leafAt(a), start) {
				return
			}
		}
		q.finish()
	}
}

// Runs is as for a Doc.
func (f *Frozen) Runs(at mesh.Vector, from, to int) iter.Seq[Run] {
	return f.RunsAsOf(at, at, from, to)
}

// RunsAsOf is as for a Doc.
func (f *Frozen) RunsAsOf(at, later mesh.Vector, from, to int) iter.Seq[Run] {
	return func(yield func(Run) bool) {
		f := f.holding(at)
		q := runQuery{metadata: &f.metadata, version: versionSetOf(at), painted: later, at: max(from, 0), to: to, yield: yield}
		for l, start := range f.between(&q.version, q.at, to) {
			if !q.read(l, start) {
				return
			}
		}
		q.finish()
	}
}

// runQuery's methods report whether to go on.
type runQuery struct {
	*metadata
	version versionSet
	painted mesh.Vector // the edits whose paints count
	at, to  int         // what is left of the range
	yield   func(Run) bool
	last    Run // it has not been yielded, since it may grow

	stack *stack // the last that was met
	coat  coat   // of that

	// The last look holds for the stored characters of this leaf up to here. An edited leaf has many segments in one run.
	lastEnd int
}

// read takes the leaf that holds q.at, and the leaf's offset.
func (q *runQuery) read(l *leaf, start int) bool {
	looks, char := l.looks.lists(), 0
	q.lastEnd = 0
	for s, body := range l.all() {
		n := l.dots.plainLength(&q.version, s)
		if s.needsFullCheck(n) {
			n = q.lengthAt(&q.version, l.dots, s, body)
		}
		if end := min(start+n, q.to); end > q.at {
			if !q.readStored(&looks, char+q.at-start, char+end-start) {
				return false
			}
			if q.at = end; end == q.to {
				break
			}
		}
		start, char = start+n, char+s.length()
	}
	return true
}

func (q *runQuery) readStored(looks *leafLooks, from, to int) bool {
	if to <= q.lastEnd {
		q.last.Length += to - from
		return true
	}
	q.lastEnd = min(looks.stacks.endAt(to-1), looks.folded.endAt(to-1))
	for end, s := range looks.stacks.between(from, to) {
		if s != q.stack {
			q.stack, q.coat = s, s.all().coatAt(q.painted)
		}
		for end, look := range looks.folded.between(from, end) {
			if !q.add(Run{end - from, q.coat.over(look)}) {
				return false
			}
			from = end
		}
	}
	return true
}

func (q *runQuery) add(r Run) bool {
	if r.Look == q.last.Look {
		q.last.Length += r.Length
		return true
	}
	more := q.finish()
	q.last = r
	return more
}

func (q *runQuery) finish() bool { return q.last.Length == 0 || q.yield(q.last) }
