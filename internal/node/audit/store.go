package audit

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"

	"quillmesh.dev/quillmesh/internal/kv"
)

// Prefix begins the log's keys, and RecordsPrefix those of the records themselves. Open can start on any of the latter, with no other rows.
const (
	Prefix        = "n/audit/"
	RecordsPrefix = Prefix + "t"
)

var (
	byTime      = kv.Table(RecordsPrefix) // time, stream, number: the record
	byStream    = kv.Table(Prefix + "s")  // stream, number: its time
	headTable   = kv.Table(Prefix + "h")  // stream: how many of its records are here
	credentials = kv.Table(Prefix + "c")  // name, ID: the credential
)

// store is the log on disk. It has each stream from its start to its head. After damage it may also have some records beyond that.
type store struct {
	disk  kv.Disk
	heads map[uint64]uint64
}

func openStore(disk kv.Disk) (*store, error) {
	s := &store{disk: disk, heads: map[uint64]uint64{}}
	err := disk.Scan(headTable, headTable.End(), func(key, value []byte) bool {
		s.heads[kv.LastNumber(key)] = binary.BigEndian.Uint64(value)
		return true
	})
	if err == nil && len(s.heads) == 0 {
		err = s.reindex()
	}
	if err != nil {
		return nil, fmt.Errorf("reading the audit log: %w", err)
	}
	return s, nil
}

// reindexRows are written at a time.
const reindexRows = 10_000

// reindex makes the other rows for records that were salvaged without them. The heads come last, so it starts again after a crash.
func (s *store) reindex() error {
	for from := []byte(byTime); from != nil; {
		var batch kv.Batch
		var next []byte
		err := s.disk.Scan(from, byTime.End(), func(key, value []byte) bool {
			if len(batch) >= reindexRows {
				next = slices.Clone(key)
				return false
			}
			var r Record
			if json.Unmarshal(value, &r) == nil {
				stream := kv.LastNumber(key[:len(key)-8])
				s.heads[stream] = 0
				index(&batch, r, stream, kv.LastNumber(key))
			}
			return true
		})
		if err == nil && len(batch) > 0 {
			err = s.disk.Commit(batch)
		}
		if err != nil {
			return err
		}
		from = next
	}
	var batch kv.Batch
	for stream := range s.heads {
		head, err := s.firstMissing(stream, 0)
		if err != nil {
			return err
		}
		s.heads[stream] = head
		batch.Set(headTable.Key(stream), number(head))
	}
	if len(batch) == 0 {
		return nil
	}
	return s.disk.Commit(batch)
}

func index(batch *kv.Batch, r Record, stream, n uint64) {
	batch.Set(byStream.Key(stream, n), number(uint64(r.Time.UnixNano())))
	if c := r.Credential; c != nil {
		described, _ := json.Marshal(c)
		batch.Set(credentialKey(c.Name, c.ID), described)
	}
}

// firstMissing is the first record of a stream, from some number on, that is not here.
func (s *store) firstMissing(stream, n uint64) (uint64, error) {
	err := s.disk.Scan(byStream.Key(stream, n), byStream.Key(stream, math.MaxUint64), func(key, _ []byte) bool {
		if kv.LastNumber(key) != n {
			return false
		}
		n++
		return true
	})
	return n, err
}

func number(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

func credentialKey(name, id string) []byte { return credentials.Within(name).Named(id) }

// append saves the records that come next in their streams, and ignores the others.
func (s *store) append(runs ...*Message_Run) error {
	var batch kv.Batch
	heads := map[uint64]uint64{}
	for _, run := range runs {
		head := s.heads[run.Stream]
		if head < run.First || head >= run.First+uint64(len(run.Records)) {
			continue
		}
		for _, encoded := range run.Records[head-run.First:] {
			var r Record
			if err := json.Unmarshal(encoded, &r); err != nil {
				return err
			}
			batch.Set(byTime.Key(uint64(r.Time.UnixNano()), run.Stream, head), encoded)
			index(&batch, r, run.Stream, head)
			head++
		}
		head, err := s.firstMissing(run.Stream, head)
		if err != nil {
			return err
		}
		heads[run.Stream] = head
		batch.Set(headTable.Key(run.Stream), number(head))
	}
	if len(batch) == 0 {
		return nil
	}
	if err := s.disk.Commit(batch); err != nil {
		return err
	}
	maps.Copy(s.heads, heads)
	return nil
}

// maxAnswer is the bytes of records at which an answer to another node ends.
const maxAnswer = 128 << 10

// beyond returns the first records that a node with the given heads lacks.
func (s *store) beyond(theirs map[uint64]uint64) (*Message_Records, error) {
	answer, size := &Message_Records{}, 0
	for stream, head := range s.heads {
		if theirs[stream] >= head {
			continue
		}
		run := &Message_Run{Stream: stream, First: theirs[stream]}
		answer.Runs = append(answer.Runs, run)
		for n := run.First; n < head; n++ {
			if size >= maxAnswer {
				answer.More = true
				return answer, nil
			}
			encoded, err := s.record(stream, n)
			if err != nil {
				return nil, err
			}
			run.Records = append(run.Records, encoded)
			size += len(encoded)
		}
	}
	return answer, nil
}

func (s *store) record(stream, n uint64) ([]byte, error) {
	at, err := s.disk.Get(byStream.Key(stream, n))
	if err != nil {
		return nil, err
	}
	if len(at) != 8 {
		return nil, fmt.Errorf("record %d of stream %x is missing", n, stream)
	}
	return s.disk.Get(byTime.Key(binary.BigEndian.Uint64(at), stream, n))
}

// count is the number of records on this disk.
func (s *store) count() (records uint64) {
	for _, head := range s.heads {
		records += head
	}
	return records
}
