package text

import (
	"cmp"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// RivalBase is where one of a conflict's rivals began, in the version that it was written on.
type RivalBase struct {
	Version mesh.Vector
	At      int
}

// RivalBases gives those of a conflict of a version that are still usable, the latest first.
func (f *Frozen) RivalBases(at mesh.Vector, c Conflict) (bases []RivalBase) {
	r := f.withDetails().newConflictReader(at)
	r.set.gather(&r.extentAt(c.From).members, &r.at, r.details)
	for i := range r.set.latest {
		if x := r.set.latest[i].excerpt(); x.base.Includes(f.Watermark()) {
			bases = append(bases, RivalBase{x.base, x.at})
		}
	}
	slices.SortStableFunc(bases, func(a, b RivalBase) int { return cmp.Compare(b.Version.Sum(), a.Version.Sum()) })
	return bases
}
