package format2

import (
	"encoding/binary"
	"errors"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/entry"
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

// convertLog returns the entries that the new log does not hold.
//
// It keeps every entry that is not stable, even if the checkpoint has applied it. Another site may lack that entry,
// and may not take a snapshot instead, if it has applied some that this one lacks.
func (s *shard) convertLog(saved *checkpoint) (floor mesh.Vector, err error) {
	old := logs{floor: saved.stable(), committed: saved.applied}
	if err := s.eachRow(s.table(tableLog), func(_, row []byte) error { return old.replay(slices.Clone(row)) }); err != nil {
		return floor, err
	}
	record, held := shardlog.Record{From: old.floor, Committed: old.committed}, old.floor
	for site := range mesh.Everyone.All() {
		run := shardlog.Run{Site: site, After: old.floor[site]}
		for _, data := range old.entries[site] {
			e, err := s.convertEntry(site, data, saved.applied[site] > run.End())
			if err != nil {
				return floor, err
			}
			run.Entries = append(run.Entries, e.Encode())
		}
		record.Runs, held[site] = append(record.Runs, run), run.End()
	}
	switch {
	case !held.Includes(old.committed):
		return floor, kv.Damaged("log", errors.New("it ends too soon"))
	case held == mesh.Vector{}:
		return floor, nil
	}
	return old.floor, s.to.SetLog(record)
}

// largestInLog is the most bytes that an entry's patches keep in the log. A client's edit is smaller, so only the copy of a text for a named version has more.
const largestInLog = 20 << 20

func (s *shard) convertEntry(site mesh.Site, data []byte, applied bool) (*entry.Entry, error) {
	e, err := s.decodeEntry(site, data)
	if err != nil {
		return nil, err
	}
	if e.Doc == revocationsDoc && !applied {
		// Committed or not: whoever asked for a revocation wanted it.
		for _, patch := range e.Edit.Patches {
			if err := s.revocations.add(patch.Insert); err != nil {
				return nil, err
			}
		}
	}
	if document.SizeOf(&e.Edit.Edit).Bytes() > largestInLog {
		return e, s.to.MoveToPayload(e.Doc, &e.Edit)
	}
	return e, nil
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
	stubPrefix = 0xff
	stubBytes  = 1 + 8
)

// decodeEntry puts a large edit's patches in the entry itself. Only some sites recorded it as a stub, and all must come to the same entry.
func (s *shard) decodeEntry(site mesh.Site, data []byte) (*entry.Entry, error) {
	if len(data) >= stubBytes && data[0] == stubPrefix {
		patches, err := s.from.Get(s.table(tablePayloads).Key(binary.BigEndian.Uint64(data[1:])))
		if err != nil {
			return nil, err
		}
		data = slices.Concat(data[stubBytes:], patches)
	}
	e := new(entry.Entry)
	return e, decode(data, "log entry", func(r *wire.Reader) { readEntry(r, site, e) })
}

// kinds is indexed by an entry's first byte.
var kinds = []entry.Kind{entry.Note, entry.Create, entry.Edit, entry.OldestBase, entry.Begin}

func readEntry(r *wire.Reader, site mesh.Site, e *entry.Entry) {
	e.Kind, e.Seen = kinds[r.Below(uint64(len(kinds)))], r.Vector()
	op := readOp(r)
	switch e.Kind {
	case entry.Begin:
		e.View, e.Members, e.Timeline = r.Uint(), r.SiteSet(), document.Timeline(readTimeline(r))
	case entry.Create, entry.OldestBase:
		e.Doc, e.Edit.Base = r.Text(), r.Vector()
	case entry.Edit:
		e.Doc, e.Edit = r.Text(), readEdit(r, site)
	}
	e.Op = opOfEdit(op, e.Doc, e.Edit.ID)
}

func readEdit(r *wire.Reader, site mesh.Site) (e document.Edit) {
	e.Site, e.Base, e.ID, e.Key = site, r.Vector(), r.Text(), r.Fixed64()
	for s, base := range e.Base {
		e.Seen[s] = base + r.Uint()
	}
	e.Author, e.Converted = text.Author{Name: r.Text(), Agent: r.Bool()}, true
	for range r.Count() {
		const longest = 1 << 40
		e.Patches = append(e.Patches, text.Patch{At: int(r.Below(longest)), Delete: int(r.Below(longest)), Insert: r.Text()})
	}
	return e
}
