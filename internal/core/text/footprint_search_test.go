//go:build unix

package text

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// processorTime does not pass while a busy machine keeps the test waiting.
func processorTime() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used)
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

// Edits that lag by 20,000 others are merged twice. The second time, one of those others has a base that has since been purged.
func TestAPatchOnAPurgedBaseSlowsOtherEditsLittle(t *testing.T) {
	const length, others, late = 3_000_000, 20_000, 1000
	merge := func(hasOldPatch bool) time.Duration {
		r, random := newRivalry(strings.Repeat("word ", length/5)), rand.New(rand.NewPCG(1, 1))
		first := r.Version()
		rewrite := func(author string, base mesh.Vector, at int) {
			r.edit(author, base, Patch{At: at, Delete: 4, Insert: "text"}, nil)
		}
		for range others { // These fill the pages of the log that lie before the late edits' base.
			rewrite("ann", r.Version(), 10*random.IntN(length/10))
		}
		watermark := r.Version()
		for range others {
			rewrite("ann", r.Version(), 10*random.IntN(length/10))
		}
		base, places := r.Version(), random.Perm(length/10 - 1)[:others]
		for _, place := range places {
			rewrite("bob", r.Version(), 10*place)
		}
		if hasOldPatch {
			rewrite("cat", first, 5)
		}
		r.Settle(watermark)
		tidyAll(r.Doc)
		began := processorTime()
		for i, place := range places[:late] {
			seen, author := base.Join(mesh.Vector{1: uint64(i)}), fmt.Sprint("bot", i)
			r.Apply(&Edit{Site: 1, Base: base, Seen: seen, Key: 1<<32 + uint64(i), ID: author, Author: Author{Name: author}, Patches: []Patch{{At: 10*place + 4, Insert: "s"}}})
		}
		return processorTime() - began
	}
	if usual, slowed := merge(false), merge(true); slowed > 10*usual {
		t.Errorf("%d edits take %v, and %v beside a patch on a purged base", late, usual, slowed)
	}
}

// At a site that is catching up, every page of the log has some patch on a purged base, and every leaf has many footprints.
func TestPatchesOnPurgedBasesAllThroughTheLogSlowOtherEditsLittle(t *testing.T) {
	const length, others, late = 3_000_000, 100_000, 2000
	merge := func(hasOldPatches bool) time.Duration {
		r, random := newRivalry(strings.Repeat("word ", length/5)), rand.New(rand.NewPCG(1, 1))
		first, places := r.Version(), random.Perm(length/20-1)
		for _, place := range places[:others] {
			r.edit("ann", r.Version(), Patch{At: 20*place + 10, Delete: 4, Insert: "text"}, nil)
		}
		base := r.Version()
		for i, place := range places[:others] {
			r.edit("bob", r.Version(), Patch{At: 20 * place, Delete: 4, Insert: "text"}, nil)
			if hasOldPatches && i%200 == 0 {
				r.edit("cat", first, Patch{At: 20*places[others+i/200] + 5, Delete: 4, Insert: "text"}, nil)
			}
		}
		r.Settle(base)
		tidyAll(r.Doc)
		began := processorTime()
		for i, place := range places[:late] {
			seen, author := base.Join(mesh.Vector{1: uint64(i)}), fmt.Sprint("bot", i)
			r.Apply(&Edit{Site: 1, Base: base, Seen: seen, Key: 1<<32 + uint64(i), ID: author, Author: Author{Name: author}, Patches: []Patch{{At: 20*place + 4, Insert: "s"}}})
		}
		return processorTime() - began
	}
	if usual, slowed := merge(false), merge(true); slowed > 10*usual {
		t.Errorf("%d edits take %v, and %v beside patches on purged bases", late, usual, slowed)
	}
}

// A busy clause is like this paste: none of its characters is as old as the oldest base in use.
func TestEditsAreNotSlowInAStretchThatIsNewerThanSomeBase(t *testing.T) {
	const length, others, late = 1_000_000, 20_000, 500
	merge := func(hasOldPatch bool) time.Duration {
		r, places := newRivalry("Clause "), rand.New(rand.NewPCG(1, 1)).Perm(length/10-1)
		r.edit("ann", firstVersion, Patch{At: 5, Insert: strings.Repeat("word ", length/5)}, nil)
		for _, place := range places[:others] {
			r.edit("ann", r.Version(), Patch{At: 10*place + 15, Delete: 4, Insert: "text"}, nil)
		}
		base := r.Version()
		for _, place := range places[:others] {
			r.edit("bob", r.Version(), Patch{At: 10*place + 10, Delete: 4, Insert: "text"}, nil)
		}
		if hasOldPatch {
			r.edit("cat", firstVersion, Patch{At: 1, Insert: "x"}, nil)
		}
		began := processorTime()
		for i, place := range places[:late] {
			seen, author := base.Join(mesh.Vector{1: uint64(i)}), fmt.Sprint("bot", i)
			r.Apply(&Edit{Site: 1, Base: base, Seen: seen, Key: 1<<32 + uint64(i), ID: author, Author: Author{Name: author}, Patches: []Patch{{At: 10*place + 14, Insert: "s"}}})
		}
		return processorTime() - began
	}
	if usual, slowed := merge(false), merge(true); slowed > 10*usual {
		t.Errorf("%d edits take %v, and %v beside a patch on a base from before the paste", late, usual, slowed)
	}
}
