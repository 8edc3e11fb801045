package document

import (
	"cmp"
	"maps"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/doclist"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/kv"
)

// ListIndex is the index of the saved records' names, titles and times.
func (t Tables) ListIndex() doclist.Index {
	return doclist.Index{Disk: t.Disk, Table: t.List, Records: t.eachEntry}
}

func (t Tables) eachEntry(disk kv.Reader, from string, visit func(doclist.Entry) bool) error {
	var malformed error
	err := disk.Scan(t.Records.Named(from), t.Records.End(), func(key, row []byte) bool {
		var m *pb.Document
		name := t.Records.NameOf(key)
		m, malformed = decodeFields(name, row, titlesField, changedField)
		return malformed == nil && visit(entryOf(name, m))
	})
	return cmp.Or(malformed, err)
}

func entryOf(name string, saved *pb.Document) doclist.Entry {
	r := record{titles: mapped(saved.GetTitles(), titleFrom), changedMS: saved.GetChangedUnixMilliseconds()}
	return r.entry(name)
}

func (r *record) entry(name string) doclist.Entry {
	summary := r.summary(name)
	return doclist.Entry{Name: name, Title: summary.Title, ChangedMS: summary.ChangedMS}
}

// Searchable is the shard's documents as they are now, or later. It reads nothing from the disk.
func (s *Set) Searchable() *doclist.Shard {
	shard := &doclist.Shard{Index: s.tables.ListIndex(), Erased: slices.Collect(maps.Keys(s.erasures.pending))}
	s.eachUnsaved(func(d *Document) { shard.Unsaved = append(shard.Unsaved, d.entry(d.name)) })
	return shard
}

// eachUnsaved visits the documents whose records may be newer than the disk's.
func (s *Set) eachUnsaved(visit func(*Document)) {
	for _, d := range s.dirty {
		visit(d)
	}
	for _, d := range s.beingSaved {
		if !d.isDirty && !d.erased {
			visit(d)
		}
	}
}

// tidying says which checkpoints tidy the index. A round begins with the first after a start,
// and then whenever enough documents have been saved. Those that stay in use count only once, so they cost no rounds.
type tidying struct {
	doclist.Progress
	hasBegun   bool
	newlySaved int // since the last round began
}

func (s *Set) listSizes() doclist.Sizes { return cmp.Or(s.tuning.List, doclist.UsualSizes) }

func (s *Set) loadTidying() (err error) {
	s.tidying.Unfinished, err = s.tables.ListIndex().LacksVolumes(s.listSizes())
	return err
}

func (s *Set) tidyingIsDue() bool {
	return s.tidying.Unfinished || s.tidying.newlySaved >= s.listSizes().Least
}

// WantsTidying reports whether the index waits for a checkpoint of its own, and it is this shard's turn. A refill has checkpoints enough.
func (s *Set) WantsTidying() bool {
	return s.tidyingIsDue() && s.Gaps() == 0 && s.node.tidier.Load() == nil
}

// Tidy has the checkpoint take a step of building or tidying the index, if one is due. It is called before AddTo.
// A node's shards take turns, since after an upgrade they all have their volumes to build.
func (sv *Saving) Tidy() {
	s := sv.set
	t := &s.tidying
	if t.hasBegun && !s.tidyingIsDue() || !s.node.tidier.CompareAndSwap(nil, s) {
		return
	}
	if !t.Unfinished {
		*t = tidying{}
	}
	t.hasBegun, sv.tidied = true, new(t.Progress)
}

func (s *Set) endTidying() { s.node.tidier.CompareAndSwap(s, nil) }

// updateList comes before the checkpoint's records.
func (sv *Saving) updateList(batch *kv.Batch) (*doclist.Update, error) {
	list, err := sv.set.tables.ListIndex().Update(batch, sv.erased)
	if err == nil && sv.tidied != nil {
		*sv.tidied, err = list.Tidy(*sv.tidied, sv.set.listSizes())
	}
	if err != nil {
		return nil, err
	}
	return list, list.Erase()
}

// EraseFromList is for a disk on which no Set is open.
func (t Tables) EraseFromList(batch *kv.Batch, names []string) error {
	list, err := t.ListIndex().Update(batch, names)
	if err != nil {
		return err
	}
	return list.Erase()
}
