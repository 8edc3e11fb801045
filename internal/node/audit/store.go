package audit

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"

	"quillmesh.dev/quillmesh/internal/kv"
)

var (
	byTime      = kv.Table("n/audit/t") // time, stream, number: the record
	byStream    = kv.Table("n/audit/s") // stream, number: its time
	headTable   = kv.Table("n/audit/h") // stream: how many of its records are here
	credentials = kv.Table("n/audit/c") // name, ID: the credential
)

// store is the log on disk. It has each stream from its start, with no gaps.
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
	if err != nil {
		return nil, fmt.Errorf("reading the audit log: %w", err)
	}
	return s, nil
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
			at := uint64(r.Time.UnixNano())
			batch.Set(byTime.Key(at, run.Stream, head), encoded)
			batch.Set(byStream.Key(run.Stream, head), number(at))
			if c := r.Credential; c != nil {
				described, _ := json.Marshal(c)
				batch.Set(credentialKey(c.Name, c.ID), described)
			}
			head++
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
