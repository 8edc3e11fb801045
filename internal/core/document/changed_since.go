package document

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/change"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A snapshot has the records that have changed since its receiver's checkpoint. If many are of documents that the receiver has never had,
// as after an import, it leaves those out, and the receiver lists them afterwards as a blank disk would. See listing.go.
//
// The law: a record is left out only if none of the entries that make its document is among those that the receiver has reached.

// NoteBirth is for an entry that would have made the document, had it come first. An earlier build may have made it, or dropped that fact.
// A later entry must then not pass for the first. Such a build also copies a record's births and adds none, so they begin only once it cannot run.
func (s *Set) NoteBirth(d *Document, site mesh.Site, isNew bool, at Position) {
	if d.born[site] == 0 && (isNew && s.format.On().Has(wire.Events) || d.born != mesh.Vector{}) {
		d.born[site] = at.Applied()[site]
	}
}

func isBornAfter(m *pb.Document, entries mesh.Vector) bool {
	born := pb.Vector(m.GetBorn())
	for site, seq := range born {
		if seq != 0 && seq <= entries[site] {
			return false
		}
	}
	return born != mesh.Vector{}
}

// Missed asks what a snapshot must hold.
type Missed struct {
	Since mesh.Vector
	// Indexed says that the index of changes tells of every entry beyond Since. Otherwise all the records are read.
	Indexed bool
	InUse   map[string]bool
	// The documents that were born after Reached are left out if they are at least ManyNew, unless that is 0. The Busiest never are.
	Reached mesh.Vector
	ManyNew int
	Busiest []string
}

// ChangedSince reads saved records and tombstones for a snapshot, and says about how many it has left out. It is for a job.
func (t Tables) ChangedSince(q Missed) (docs []*pb.NamedDocument, leftOut int, err error) {
	kept, fresh := map[string]*pb.Document{}, map[string]*pb.Document{}
	each := t.eachRecordSince
	if !q.Indexed {
		each = func(_ mesh.Vector, visit func(string, *pb.Document) bool) error { return t.eachRecord("", visit) }
	}
	err = each(q.Since, func(name string, m *pb.Document) bool {
		switch {
		case q.Since.Includes(pb.Vector(m.Touched)):
		case q.ManyNew == 0 || !isBornAfter(m, q.Reached) || slices.Contains(q.Busiest, name):
			kept[name] = m
		case leftOut > 0:
			leftOut++
		default:
			if fresh[name] = m; len(fresh) >= q.ManyNew {
				leftOut, fresh = len(fresh), nil
			}
		}
		return true
	})
	maps.Copy(kept, fresh)
	for _, name := range slices.Sorted(maps.Keys(kept)) {
		docs = append(docs, &pb.NamedDocument{Name: name, Document: kept[name], InUse: q.InUse[name]})
	}
	err = errors.Join(err, t.eachTombstone(t.Tombstones, func(name string, buried tombstone) {
		if !q.Since.Includes(buried.touched) {
			docs = append(docs, &pb.NamedDocument{Name: name, Tombstone: buried.proto()})
		}
	}))
	return docs, leftOut, err
}

// eachRecordSince visits the records that the index of changes leads to, and their companions. It may visit one again.
func (t Tables) eachRecordSince(since mesh.Vector, visit func(name string, m *pb.Document) bool) (err error) {
	const remembered = 4096     // A document's rows are mostly near each other.
	silent := map[string]bool{} // by name: its companions have been visited too
	follow := func(_, row []byte) bool {
		if len(row) == 0 {
			return true
		}
		name, isSilent := string(row[1:]), change.Kinds(row[0]).Has(change.Silent)
		wasSilent, visited := silent[name]
		if len(silent) == remembered {
			clear(silent)
		}
		silent[name] = wasSilent || isSilent
		if !visited {
			var m *pb.Document
			if m, err = t.Record(name); m != nil {
				visit(name, m)
			}
		}
		if isSilent && !wasSilent && err == nil {
			err = t.eachRecord(name+"~", func(companion string, m *pb.Document) bool {
				return strings.HasPrefix(companion, name+"~") && visit(companion, m)
			})
		}
		return err == nil
	}
	for site := range mesh.Everyone.All() {
		if scanErr := t.Disk.Scan(t.changeKey(site, since[site]+1), t.changeKey(site, math.MaxUint64), follow); scanErr != nil || err != nil {
			return cmp.Or(err, scanErr)
		}
	}
	return nil
}
