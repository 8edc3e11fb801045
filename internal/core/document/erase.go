package document

import (
	"errors"
	"maps"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// An erased document leaves only a tombstone, which keeps its name from being used again.
// A tombstone also covers the document's companions: every name that continues it with a '~'.
// Package erasure takes the rest off the disk, and reports here when it has.

// erasures knows which tombstones may still have something behind them on this disk.
type erasures struct {
	any     bool                 // the shard has a tombstone
	pending map[string]tombstone // by name
	fresh   []string             // those that TakeErased has not reported

	originsChecked bool // since a named version was last erased
}

type tombstone struct {
	touched mesh.Vector // the shard's applied entries when it was erased
	// erasedAt is the positions of the entries that erase it. A site that erases sooner, at a redacted edit, must not give that
	// edit's position: a follower may have passed it at another site.
	erasedAt mesh.Vector
}

func (t tombstone) join(other tombstone) tombstone {
	return tombstone{t.touched.Join(other.touched), t.erasedAt.Join(other.erasedAt)}
}

func (t tombstone) proto() *pb.Tombstone {
	return &pb.Tombstone{Touched: pb.Numbers(t.touched), ErasedAt: pb.Numbers(t.erasedAt)}
}

func tombstoneFrom(m *pb.Tombstone) tombstone {
	return tombstone{pb.Vector(m.GetTouched()), pb.Vector(m.GetErasedAt())}
}

// tombstone reads the one that is saved under this very name.
func (t Tables) tombstone(name string) (saved tombstone, found bool, err error) {
	row, err := t.Disk.Get(t.Tombstones.Named(name))
	if row == nil {
		return saved, false, err
	}
	var m pb.Tombstone
	if err := proto.Unmarshal(row, &m); err != nil {
		return saved, true, kv.Damaged("tombstone", err)
	}
	return tombstoneFrom(&m), true, nil
}

func (s *Set) loadErasures() error {
	t := s.tables
	s.erasures.pending = map[string]tombstone{}
	err := t.Disk.Keys(t.Tombstones, t.Tombstones.End(), func([]byte) bool {
		s.erasures.any = true
		return false
	})
	return errors.Join(err, t.eachTombstone(t.Erasing, s.bury))
}

// eachTombstone visits the rows of Tombstones or of Erasing.
func (t Tables) eachTombstone(table kv.Table, visit func(name string, t tombstone)) error {
	var malformed error
	err := t.Disk.Scan(table, table.End(), func(key, row []byte) bool {
		var m pb.Tombstone
		malformed = proto.Unmarshal(row, &m)
		if malformed == nil {
			visit(table.NameOf(key), tombstoneFrom(&m))
		}
		return malformed == nil
	})
	if malformed != nil {
		return kv.Damaged("tombstone", malformed)
	}
	return err
}

// putTombstone also notes that the document has yet to be taken off this disk.
func (t Tables) putTombstone(batch *kv.Batch, name string, buried tombstone) {
	row := pb.Encode(buried.proto())
	batch.Set(t.Tombstones.Named(name), row)
	batch.Set(t.Erasing.Named(name), row)
	t.moveRows(batch, name, nil, buried.rows(name))
}

// HasTombstone reports whether the disk says that a document is erased.
func (t Tables) HasTombstone(name string) (bool, error) {
	row, err := t.Disk.Get(t.Tombstones.Named(name))
	if owner := ownerOf(name); row == nil && err == nil && owner != name {
		return t.HasTombstone(owner)
	}
	return row != nil, err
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
	s.bury(strings.Clone(name), tombstone{touched: at.Applied()})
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

// NoteErasure follows Erase, and is given the positions of the entries that erase the name, if any is known.
func (s *Set) NoteErasure(name string, erasedAt mesh.Vector) {
	s.erasures.pending[name] = s.erasures.pending[name].join(tombstone{erasedAt: erasedAt})
}

func (s *Set) bury(name string, t tombstone) {
	e := &s.erasures
	e.any, e.pending[name], e.fresh = true, t.join(e.pending[name]), append(e.fresh, name)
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
	if err := s.tables.addErasure(batch, name, s.erasures.pending[name], final); err != nil {
		s.fail(err)
	}
}

// AddErasure is the same for a disk, whether or not a Set is open on it.
func (t Tables) AddErasure(batch *kv.Batch, name string, touched mesh.Vector, final bool) error {
	return t.addErasure(batch, name, tombstone{touched: touched}, final)
}

func (t Tables) addErasure(batch *kv.Batch, name string, buried tombstone, final bool) error {
	saved, _, err := t.tombstone(name)
	buried.erasedAt = buried.erasedAt.Join(saved.erasedAt)
	t.dropRows(batch, name)
	t.moveRows(batch, name, saved.rows(name), nil)
	t.putTombstone(batch, name, buried)
	for _, table := range t.byDocument() {
		batch.DeleteRange(table.Named(name), table.Within(name).End())
		companions := table.Named(name + "~")
		batch.DeleteRange(companions, kv.After(companions))
	}
	if final {
		batch.Delete(t.Erasing.Named(name))
	}
	return err
}

// FinishErasure says that a final batch is on the disk. A name that has been erased again meanwhile stays pending.
func (s *Set) FinishErasure(name string) {
	if !slices.Contains(s.erasures.fresh, name) {
		delete(s.erasures.pending, name)
	}
}
