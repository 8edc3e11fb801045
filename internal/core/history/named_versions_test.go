package history

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// newParser spells a version as its place among the rig's.
func (r *rig) newParser() document.VersionParser {
	return func(_, spelt string) (document.Version, bool) {
		place, err := strconv.Atoi(spelt)
		return document.Version{Vector: r.versions[place]}, err == nil
	}
}

func (r *rig) name(version mesh.Vector) {
	var e document.Edit
	place := slices.Index(r.versions, version)
	e.Patches = []text.Patch{{Insert: fmt.Sprintf("{\"version\":\"%d\"}\n%s", place, r.textAt(version))}}
	r.docs.Apply(r.docs.Create(fmt.Sprint(r.doc.Name(), mesh.VersionSeparator, place), r), &e, nil, r)
	r.checkpoint()
}

func TestNamedVersionsOutliveTheHistoryAroundThem(t *testing.T) {
	eachSeed(t, func(r *rig) {
		var named []mesh.Vector
		for range 2 {
			old := r.age()
			for _, before := range []int{1, 20, 50, 90, 140, 190} {
				named = append(named, r.made[old-before].Version)
				r.name(r.made[old-before].Version)
			}
			r.clock.WallConfirmed = true
			r.pass(0)
			for range 2 {
				reader := r.reader()
				r.wantEntries(r.list(reader, Query{}), r.made[old:])
				for _, version := range named {
					r.wantVersions(reader, []mesh.Vector{version})
				}
				if _, err := reader.TextAt(r.made[old-70].Version); !errors.Is(err, document.ErrNotHeld) {
					r.Fatalf("an expired version gives %v", err)
				}
				r.refill()
			}
			r.restart()
		}
	})
}

func TestAVersionWhoseNameIsErasedExpiresThoughNobodyEdits(t *testing.T) {
	eachSeed(t, func(r *rig) {
		old := r.age()
		kept, erased := r.made[old-20].Version, r.made[old-90].Version
		r.name(kept)
		r.name(erased)
		r.clock.WallConfirmed = true
		r.pass(0)
		r.wantVersions(r.reader(), []mesh.Vector{erased})

		var batch kv.Batch
		tables := r.docs.Tables()
		tables.AddErasure(&batch, fmt.Sprint(r.doc.Name(), mesh.VersionSeparator, slices.Index(r.versions, erased)), mesh.Vector{}, true)
		if err := tables.Disk.Commit(batch); err != nil {
			r.Fatal(err)
		}
		r.pass(keep / searchesPerKeep)
		reader := r.reader()
		r.wantEntries(r.list(reader, Query{}), r.made[old:])
		r.wantVersions(reader, []mesh.Vector{kept})
		if _, err := reader.TextAt(erased); !errors.Is(err, document.ErrNotHeld) {
			r.Fatalf("the version whose name was erased gives %v", err)
		}
	})
}

func TestAnErasedNamesOriginGoesInMinutesWhateverTheRetention(t *testing.T) {
	for _, period := range []time.Duration{0, 10_000 * keep} {
		eachSeed(t, func(r *rig) {
			old := r.age()
			kept, erased := r.made[old-20].Version, r.made[old-90].Version
			r.name(kept)
			r.name(erased)
			r.clock.WallConfirmed = true
			r.pass(0)
			r.keeper.config.Tuning.Keep = KeepFor(period)
			r.pass(0)
			r.pass(time.Hour)

			var batch kv.Batch
			name := fmt.Sprint(r.doc.Name(), mesh.VersionSeparator, slices.Index(r.versions, erased))
			r.docs.Erase(name, r)
			r.docs.TakeErased()
			r.pass(time.Minute)
			r.docs.AddErasure(&batch, name, true)
			r.must(r.tables.Disk.Commit(batch))
			r.docs.FinishErasure(name)
			r.pass(time.Minute)
			reader := r.reader()
			r.wantEntries(r.list(reader, Query{}), r.made[old:])
			r.wantVersions(reader, []mesh.Vector{kept, r.made[old].Version})
			if _, err := reader.TextAt(erased); !errors.Is(err, document.ErrNotHeld) {
				r.Fatalf("the version whose name was erased gives %v", err)
			}
		})
	}
}
