package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/wire"
)

// The ring's records lie over Pebble's. A batch that goes to Pebble stays atomic by carrying
// a cut: "the ring's records in this range, before this position, are gone".

// isRecord knows the keys of a replica's log: 's', the shard in two bytes, and 'l'.
var isRecord = func(key []byte) bool { return len(key) > 3 && key[0] == 's' && key[3] == 'l' }

// mayHoldRecords is false only for a range within one other table.
func mayHoldRecords(from, to []byte) bool {
	return min(len(from), len(to)) < 4 || !bytes.Equal(from[:4], to[:4]) || isRecord(from)
}

func onlyRecords(batch kv.Batch) bool {
	size := 0
	for _, op := range batch {
		if size += len(op.Value); op.Verb != kv.Set || !isRecord(op.Key) || size > largeValue {
			return false
		}
	}
	return len(batch) > 0
}

func justAfter(key []byte) []byte { return append(slices.Clip(key), 0) }

type cut struct {
	before   position
	from, to []byte
}

func cutsAt(p position) []byte { return binary.BigEndian.AppendUint64([]byte{cutSpace}, uint64(p)) }

func (c cut) key() []byte {
	w := wire.Writer(cutsAt(c.before))
	w.Bytes(c.from)
	w.Bytes(c.to)
	return w
}

func within(key, from, to []byte) bool {
	return string(from) <= string(key) && string(key) < string(to)
}

// readCuts returns those that touch a range; a nil end is no bound.
func readCuts(r pebble.Reader, from, to []byte) (cuts []cut, err error) {
	it, err := r.NewIter(&pebble.IterOptions{LowerBound: []byte{cutSpace}, UpperBound: []byte{cutSpace + 1}})
	if err != nil {
		return nil, err
	}
	for it.First(); it.Valid(); it.Next() {
		rd := wire.NewReader(bytes.Clone(it.Key()[9:]))
		c := cut{position(binary.BigEndian.Uint64(it.Key()[1:])), rd.Bytes(), rd.Bytes()}
		if string(c.to) > string(from) && (to == nil || string(c.from) < string(to)) {
			cuts = append(cuts, c)
		}
	}
	return cuts, it.Close()
}

// base names the oldest segment that still counts.
type base struct{ segment, salt uint32 }

func readBase(r pebble.Reader) (b base, found bool, err error) {
	value, closer, err := r.Get([]byte{baseSpace})
	if errors.Is(err, pebble.ErrNotFound) {
		return base{1, rand.Uint32()}, false, nil
	} else if err != nil {
		return b, false, err
	}
	defer closer.Close()
	rd := wire.NewReader(value)
	return base{rd.Fixed32(), rd.Fixed32()}, true, rd.End()
}

// liveRecords returns the newest record of each key in a range, in order, unless it was cut.
func liveRecords(r pebble.Reader, segments []segment, from, to []byte) (records kv.Batch, err error) {
	b, _, baseErr := readBase(r)
	cuts, err := readCuts(r, from, to)
	if err = errors.Join(baseErr, err); err != nil {
		return nil, err
	}
	for _, g := range segments {
		if g.number < b.segment {
			continue
		}
		g.each(func(at position, key, value []byte) {
			gone := func(c cut) bool { return at < c.before && within(key, c.from, c.to) }
			if (to == nil || within(key, from, to)) && !slices.ContainsFunc(cuts, gone) {
				records.Set(key, value)
			}
		})
	}
	slices.Reverse(records)
	slices.SortStableFunc(records, func(a, b kv.Op) int { return bytes.Compare(a.Key, b.Key) })
	return slices.CompactFunc(records, func(a, b kv.Op) bool { return bytes.Equal(a.Key, b.Key) }), nil
}

// drainBefore frees the older segments. What a quiet shard still needs of them moves to Pebble.
func (s *Store) drainBefore(number uint32) (err error) {
	if s.ring.all()[0].number >= number {
		return nil
	}
	defer s.health.catch(&err)
	s.cutting.Lock()
	defer s.cutting.Unlock()
	old := slices.DeleteFunc(s.ring.all(), func(g segment) bool { return g.number >= number })
	records, err := liveRecords(s.db, old, nil, nil)
	if err != nil || len(old) == 0 {
		return err
	}
	b, value := s.db.NewBatch(), wire.Writer{}
	value.Fixed32(number)
	value.Fixed32(s.ring.salt)
	b.Set([]byte{baseSpace}, value, nil)
	b.DeleteRange(cutsAt(0), cutsAt(startOf(number)), nil)
	for _, op := range records {
		value = value[:0]
		part{inline: op.Value}.write(&value)
		b.Set(dataKey(op.Key), value, nil)
	}
	if err := b.Commit(pebble.Sync); err != nil {
		return err
	}
	s.files.committed(records, nil)
	s.ring.mu.Lock()
	defer s.ring.mu.Unlock()
	s.ring.segments = slices.Delete(s.ring.segments, 0, len(old))
	return b.Close()
}

func (v *view) Get(key []byte) (value []byte, err error) {
	if !isRecord(key) {
		return v.store.get(v.snapshot, key)
	}
	err = v.Scan(key, justAfter(key), func(_, found []byte) bool {
		value = append([]byte{}, found...)
		return false
	})
	return value, err
}

// Scan merges the ring's records with Pebble's keys.
func (v *view) Scan(from, to []byte, visit func(key, value []byte) bool) (err error) {
	var records kv.Batch
	if string(from) < string(to) && mayHoldRecords(from, to) {
		if records, err = liveRecords(v.snapshot, v.segments, from, to); err != nil {
			return v.store.health.judge(err)
		}
	}
	more := true
	err = v.store.scan(v.snapshot, from, to, func(key, value []byte) bool {
		hidden := false
		for ; more && len(records) > 0 && string(records[0].Key) <= string(key); records = records[1:] {
			more, hidden = visit(records[0].Key, records[0].Value), bytes.Equal(records[0].Key, key)
		}
		more = more && (hidden || visit(key, value))
		return more
	})
	for ; err == nil && more && len(records) > 0; records = records[1:] {
		more = visit(records[0].Key, records[0].Value)
	}
	return err
}
