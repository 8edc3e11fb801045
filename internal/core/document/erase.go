package document

import (
	"errors"
	"maps"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// An erased document leaves only a tombstone, which keeps its name from being used again.
// A tombstone also covers the document's companions: every name that continues it with a '~'.
// Package erasure takes the rest off the disk, and reports here when it has.

// erasures knows which tombstones may still have something behind them on this disk.
type erasures struct {
	any     bool                   // the shard has a tombstone
	pending map[string]mesh.Vector // by name: the shard's applied entries when it was erased
	fresh   []string               // those that TakeErased has not reported

	originsChecked bool // since a named version was last erased
}

func (s *Set) loadErasures() error {
	t := s.tables
	s.erasures.pending = map[string]mesh.Vector{}
	err := t.Disk.Keys(t.Tombstones, t.Tombstones.End(), func([]byte) bool {
		s.erasures.any = true
		return false
	})
	return errors.Join(err, t.eachTombstone(t.Erasing, s.bury))
}

// eachTombstone visits the rows of Tombstones or of Erasing.
func (t Tables) eachTombstone(table kv.Table, visit func(name string, touched mesh.Vector)) error {
	var malformed error
	err := t.Disk.Scan(table, table.End(), func(key, row []byte) bool {
		var m pb.Tombstone
		malformed = proto.Unmarshal(row, &m)
		if malformed == nil {
			visit(table.NameOf(key), pb.Vector(m.Touched))
		}
		return malformed == nil
	})
	if malformed != nil {
		return kv.Damaged("tombstone", malformed)
	}
	return err
}

// putTombstone also notes that the document has yet to be taken off this disk.
func (t Tables) putTombstone(batch *kv.Batch, name string, m *pb.Tombstone) {
	batch.Set(t.Tombstones.Named(name), pb.Encode(m))
	batch.Set(t.Erasing.Named(name), pb.Encode(m))
}

// HasTombstone reports whether the disk says that a document is erased.
func (t Tables) HasTombstone(name string) (bool, error) {
	row, err := t.Disk.Get(t.Tombstones.Named(name))
	if owner := ownerOf(name); row == nil && err == nil && owner != name {
		return t.HasTombstone(owner)
	}
	return row != nil, err
}

// Lacks reports whether a chunk is not on the disk, though its document has not been erased.
func (t Tables) Lacks(id chunk.ID) (bool, error) {
	has, err := t.Chunks().Has(id)
	if has || err != nil {
		return false, err
	}
	erased, err := t.HasTombstone(id.Doc)
	return !erased, err
}

// Covers reports whether erasing one name erases another.
func Covers(erased, name string) bool { return name == erased || ownerOf(name) == erased }

// Erased reports whether a document is known here to be erased. Get then returns nil for it.
func (s *Set) Erased(name string) bool {
	if !s.erasures.any || s.byName[name] != nil {
		return false
	}
	if s.isBeingErased(name) {
		return true
	}
	erased, err := s.tables.HasTombstone(name)
	if err != nil {
		s.fail(err)
	}
	return erased
}

func (s *Set) isBeingErased(name string) bool {
	_, itself := s.erasures.pending[name]
	_, owner := s.erasures.pending[ownerOf(name)]
	return itself || owner
}

// HasErasures reports whether any of the shard's documents has ever been erased.
func (s *Set) HasErasures() bool { return s.erasures.any }

// Blank stands in for an erased document, where only its name matters. It belongs to no Set.
func Blank(name string) *Document { return &Document{name: name, erased: true} }

// CountCovered counts the documents that erasing a name would end.
func (s *Set) CountCovered(name string) int {
	companions, err := s.List(name+"~", "", math.MaxInt, func(companion string) bool { return Covers(name, companion) })
	if err != nil {
		s.fail(err)
	}
	if s.Get(name) == nil {
		return len(companions)
	}
	return len(companions) + 1
}

// Erase ends a document and its companions, whether or not they exist here. It may be repeated.
// The Listener hears of their queued edits as skipped.
func (s *Set) Erase(name string, at Position) {
	s.bury(strings.Clone(name), at.Applied())
	for _, d := range s.open {
		if Covers(name, d.name) {
			d.erased = true
			s.dropEarlier(d)
			s.node.release(d)
			s.skipQueue(d)
			delete(s.byName, d.name)
			s.node.records.Add(-recordBytes)
		}
	}
	for stored := range s.stored {
		if Covers(name, stored) {
			s.forgetStored(stored)
		}
	}
	isErased := func(d *Document) bool { return d.erased }
	s.open, s.active, s.dirty = slices.DeleteFunc(s.open, isErased), slices.DeleteFunc(s.active, isErased), slices.DeleteFunc(s.dirty, isErased)
	s.listener.Available()
}

func (s *Set) bury(name string, touched mesh.Vector) {
	e := &s.erasures
	e.any, e.pending[name], e.fresh = true, touched, append(e.fresh, name)
	e.originsChecked = e.originsChecked && !strings.Contains(name, mesh.VersionSeparator)
	for _, lacking := range slices.AppendSeq(slices.Collect(maps.Keys(s.gaps.text)), maps.Keys(s.gaps.givenUp)) {
		if Covers(name, lacking) {
			s.gaps.noteSaved(lacking, nil)
		}
	}
}

// TakeErased returns the names that have been erased since the last call, or that the disk had not finished with.
func (s *Set) TakeErased() (names []string) {
	names, s.erasures.fresh = s.erasures.fresh, nil
	return names
}

// AddErasure adds to a batch the tombstone of a name that TakeErased gave, and the removal of all that it covers.
// Unless that is final, the disk remembers that it is to be done again.
func (s *Set) AddErasure(batch *kv.Batch, name string, final bool) {
	s.tables.AddErasure(batch, name, s.erasures.pending[name], final)
}

// AddErasure is the same for a disk, whether or not a Set is open on it.
func (t Tables) AddErasure(batch *kv.Batch, name string, touched mesh.Vector, final bool) {
	t.putTombstone(batch, name, &pb.Tombstone{Touched: pb.Numbers(touched)})
	for _, table := range t.byDocument() {
		batch.DeleteRange(table.Named(name), table.Within(name).End())
		companions := table.Named(name + "~")
		batch.DeleteRange(companions, kv.After(companions))
	}
	if final {
		batch.Delete(t.Erasing.Named(name))
	}
}

// FinishErasure says that a final batch is on the disk. A name that has been erased again meanwhile stays pending.
func (s *Set) FinishErasure(name string) {
	if !slices.Contains(s.erasures.fresh, name) {
		delete(s.erasures.pending, name)
	}
}
