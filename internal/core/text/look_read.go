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
		q := runQuery{metadata: &d.metadata, version: versionSetOf(at), coats: coats{painted: later}, at: max(from, 0), to: min(to, d.measureLen(at)), yield: yield}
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
		q := runQuery{metadata: &f.metadata, version: versionSetOf(at), coats: coats{painted: later}, at: max(from, 0), to: to, yield: yield}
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
	coats   coats
	at, to  int // what is left of the range
	yield   func(Run) bool
	last    Run // it has not been yielded, since it may grow
}

// read takes the leaf that holds q.at, and the leaf's offset.
func (q *runQuery) read(l *leaf, start int) bool {
	folded, stacks := runCursor[Look]{rest: l.looks.lists().folded}, runCursor[*stack]{rest: l.looks.lists().stacks}
	runEnd := 0 // The last look holds for the stored characters up to here. An edited leaf has many segments in one run.
	offset, char := 0, 0
	for i := range l.segments {
		s := &l.segments[i]
		n := l.dots.plainLength(&q.version, s)
		if s.needsFullCheck(n) {
			n = q.lengthAt(&q.version, l.dots, s, l.data[offset:])
		}
		for end := min(start+n, q.to); q.at < end; {
			from := char + q.at - start
			if from >= runEnd {
				paints, paintsEnd := stacks.advanceTo(from)
				look, lookEnd := folded.advanceTo(from)
				if runEnd = min(paintsEnd, lookEnd); !q.begin(q.coats.of(paints).over(look)) {
					return false
				}
			}
			length := min(end-q.at, runEnd-from)
			q.last.Length, q.at = q.last.Length+length, q.at+length
		}
		if q.at == q.to {
			break
		}
		start, offset, char = start+n, offset+int(s.size), char+s.length()
	}
	return true
}

// begin has the last run take further characters, which have a look.
func (q *runQuery) begin(look Look) bool {
	if look == q.last.Look {
		return true
	}
	more := q.finish()
	q.last = Run{Look: look}
	return more
}

func (q *runQuery) finish() bool { return q.last.Length == 0 || q.yield(q.last) }
