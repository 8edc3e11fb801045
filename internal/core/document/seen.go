package document

import (
	"cmp"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/change"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// visits has how much of a document each person has seen, sorted by name. A place is the join of all that were ever given,
// so it never goes back, and sites agree in whichever order they apply them.
type visits []visit

type visit struct {
	name    string // folded
	version mesh.Vector
}

// maxVisits keeps a record small. Beyond it, whoever is furthest behind is forgotten, and so finds the document unseen.
const maxVisits = 1000

func (all visits) find(name string) (i int, found bool) {
	return slices.BinarySearchFunc(all, change.Fold(name), func(v visit, name string) int { return cmp.Compare(v.name, name) })
}

// SeenBy is somebody's place, if they have one.
func (r *record) SeenBy(name string) (version mesh.Vector, found bool) {
	if i, found := r.visits.find(name); found {
		return r.visits[i].version, true
	}
	return version, false
}

// NoteSeen applies an entry that moves somebody's place. The document must have that version.
func (s *Set) NoteSeen(d *Document, name string, version mesh.Vector, at Position) {
	if _, found := d.visits.find(name); !found && len(d.visits) >= maxVisits {
		last, _ := d.visits.find(slices.MinFunc(d.visits, func(a, b visit) int { return cmp.Compare(a.version.Sum(), b.version.Sum()) }).name)
		d.visits = slices.Delete(d.visits, last, last+1)
	}
	i, found := d.visits.find(name)
	if !found {
		d.visits = slices.Insert(d.visits, i, visit{name: strings.Clone(change.Fold(name))})
	}
	d.visits[i].version = d.visits[i].version.Join(version)
	s.touch(d, at)
}

func (v visit) proto() *pb.Document_Visit {
	return &pb.Document_Visit{Name: []byte(v.name), Version: pb.Numbers(v.version)}
}

func visitFrom(m *pb.Document_Visit) visit {
	return visit{string(m.GetName()), pb.Vector(m.GetVersion())}
}
