package format2

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// logs is the entries beyond a floor, as they were encoded.
type logs struct {
	floor     mesh.Vector
	committed mesh.Vector
	entries   [mesh.Sites][][]byte
}

// logged is an entry, and its op as format 2 had it.
type logged struct {
	entry entry.Entry
	op    pool.ImportedOp
}

// convertLog returns the entries that the new log does not hold.
//
// The log keeps some entries that the checkpoint has applied, in case another site lacks them. Not all of those can
// be converted, and then the log begins after them. A site that does lack them is sent a snapshot instead.
func (s *shard) convertLog(saved *checkpoint) (floor mesh.Vector, err error) {
	old := logs{floor: saved.stable(), committed: saved.applied}
	if err := s.eachRow(s.table(tableLog), func(_, row []byte) error { return old.replay(slices.Clone(row)) }); err != nil {
		return floor, err
	}
	floor = old.floor
	var kept [mesh.Sites][]*logged
	var unapplied []*logged
	for site := range mesh.Everyone.All() {
		for i, data := range old.entries[site] {
			l, err := s.decodeEntry(site, data)
			if err != nil {
				return floor, err
			}
			seq := old.floor[site] + uint64(i) + 1
			kept[site] = append(kept[site], l)
			switch {
			case seq > saved.applied[site]:
				unapplied = append(unapplied, l)
			case l.op.Action == pool.DoTake || l.isTooLarge(): // What a take gained depends on entries that are gone.
				floor[site], kept[site] = seq, nil
			}
		}
	}
	if err := s.convertUnapplied(unapplied, saved); err != nil {
		return floor, err
	}
	return floor, s.writeLog(floor, old.committed, kept)
}

func (s *shard) convertUnapplied(unapplied []*logged, saved *checkpoint) error {
	convertTakes(unapplied, &saved.account)
	for _, l := range unapplied {
		if l.isTooLarge() {
			return fmt.Errorf("its log has an edit of %s that is too large for this build: "+
				"restore this copy with version 0.1, leave that running for two minutes, and save the disk again", l.entry.Doc)
		}
		if l.entry.Doc != revocationsDoc {
			continue
		}
		// Committed or not: whoever asked for a revocation wanted it.
		for _, patch := range l.entry.Edit.Patches {
			if err := s.revocations.add(patch.Insert); err != nil {
				return err
			}
		}
	}
	return nil
}

// isTooLarge leaves room for the other edits of a segment of history, which is one chunk.
// A client's edit is far smaller, so only the copy of a huge text for a named version can be.
func (l *logged) isTooLarge() bool {
	return document.SizeOf(&l.entry.Edit.Edit).Bytes() > chunk.MaxSize*15/16
}

func (s *shard) writeLog(floor, committed mesh.Vector, kept [mesh.Sites][]*logged) error {
	record, held := shardlog.Record{From: floor, Committed: committed}, floor
	for site := range mesh.Everyone.All() {
		run := shardlog.Run{Site: site, After: floor[site]}
		for _, l := range kept[site] {
			l.entry.Op = l.op.Op()
			run.Entries = append(run.Entries, l.entry.Encode())
		}
		record.Runs, held[site] = append(record.Runs, run), run.End()
	}
	switch {
	case !held.Includes(committed):
		return kv.Damaged("log", errors.New("it ends too soon"))
	case held == mesh.Vector{}:
		return nil
	}
	return s.to.SetLog(record)
}

// replay takes the record of one write, which cut the logs to some length and then added runs of entries.
func (l *logs) replay(record []byte) error {
	return decode(record, "log", func(r *wire.Reader) {
		for site, from := range r.Vector().Join(l.floor) {
			keep := from - l.floor[site]
			if keep > uint64(len(l.entries[site])) {
				r.Fail() // A record is missing.
				return
			}
			l.entries[site] = l.entries[site][:keep]
		}
		l.committed = l.committed.Join(r.Vector())
		for range r.Below(mesh.Sites + 1) {
			site, seq := r.Site(), r.Below(1<<62)
			for range r.Count() {
				data := r.Bytes()
				seq++
				if seq > l.floor[site] {
					l.entries[site] = append(l.entries[site], data)
				}
			}
		}
	})
}

// A stub stands for a large edit: this mark, the number of the row that has its patches, and the rest of the entry.
const (
	stubMark  = 0xff
	stubBytes = 1 + 8
)

// decodeEntry puts a large edit's patches in the entry itself. Only some sites recorded it as a stub, and all must come to the same entry.
func (s *shard) decodeEntry(site mesh.Site, data []byte) (*logged, error) {
	if len(data) >= stubBytes && data[0] == stubMark {
		patches, err := s.from.Get(s.table(tablePayloads).Key(binary.BigEndian.Uint64(data[1:])))
		if err != nil {
			return nil, err
		}
		data = slices.Concat(data[stubBytes:], patches)
	}
	l := new(logged)
	return l, decode(data, "log entry", func(r *wire.Reader) { l.read(r, site) })
}

// kinds is indexed by an entry's first byte.
var kinds = []entry.Kind{entry.Note, entry.Create, entry.Edit, entry.OldestBase, entry.Begin}

func (l *logged) read(r *wire.Reader, site mesh.Site) {
	e := &l.entry
	e.Kind, e.Seen, l.op = kinds[r.Below(uint64(len(kinds)))], r.Vector(), readOp(r)
	switch e.Kind {
	case entry.Begin:
		e.View, e.Members, e.Timeline = r.Uint(), r.SiteSet(), document.Timeline(readTimeline(r))
	case entry.Create, entry.OldestBase:
		e.Doc, e.Edit.Base = r.Text(), r.Vector()
	case entry.Edit:
		e.Doc, e.Edit = r.Text(), readEdit(r, site)
	}
}

func readEdit(r *wire.Reader, site mesh.Site) (e document.Edit) {
	e.Site, e.Base, e.ID, e.Key = site, r.Vector(), r.Text(), r.Fixed64()
	for s, base := range e.Base {
		e.Seen[s] = base + r.Uint()
	}
	e.Author = text.Author{Name: r.Text(), Agent: r.Bool()}
	for range r.Count() {
		const longest = 1 << 40
		e.Patches = append(e.Patches, text.Patch{At: int(r.Below(longest)), Delete: int(r.Below(longest)), Insert: r.Text()})
	}
	return e
}
