package history

import (
	"bytes"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/text"
)

func TestLanesMakeTheSameIndex(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		var indexes [2][]byte
		var jobs [2]int
		for i, isAmple := range []bool{false, true} {
			r := newRig(t, seed)
			r.window, r.node.Spare.IsAmple = 1<<30, isAmple
			r.node.Spare.Begin() // so that the index falls behind
			r.editSteadily(400)
			if seed%2 == 1 { // This one closes the lanes.
				now, long := r.text.Version(), text.Patch{Insert: strings.Repeat("x", smallEdit)}
				r.apply(document.Edit{UnixMS: r.clock.Wall.UnixMilli(), Edit: text.Edit{ID: "long", Base: now, Seen: now, Key: 1, Patches: []text.Patch{long}}})
			}
			r.editSteadily(100)
			r.keeper.config.Start = func(class job.Class, run func() job.Result) {
				jobs[i]++
				r.start(class, run)
			}
			r.reader()
			for _, letter := range blockRows {
				indexes[i] = append(indexes[i], r.bytesOf(rowsOf(r.docs.Past(r.doc), r.tables.Disk).of(letter))...)
			}
		}
		if len(indexes[0]) == 0 || !bytes.Equal(indexes[0], indexes[1]) {
			t.Errorf("seed %d: the indexes differ", seed)
		}
		if jobs[1] >= jobs[0]/2 {
			t.Errorf("seed %d: it took %d jobs with lanes, and %d without", seed, jobs[1], jobs[0])
		}
	}
}
