package audit

import (
	"bytes"
	"crypto/sha256"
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
	headTable   = kv.Table(Prefix + "h")  // stream: its first record that is not here
	credentials = kv.Table(Prefix + "c")  // name, ID, rights: the credential

	salvagedKey = []byte(Prefix + "d") // is there for as long as store.salvaged holds
)

// store is the log on disk. It has each stream from its start to its head. After damage it may also have some records beyond that.
type store struct {
	disk     kv.Disk
	held     map[uint64]spans // by stream
	salvaged bool             // it was found with records alone, and has not heard every site since
}

func openStore(disk kv.Disk) (*store, error) {
	s := &store{disk: disk, held: map[uint64]spans{}}
	err := disk.Scan(headTable, headTable.End(), func(key, value []byte) bool {
		s.held[kv.LastNumber(key)] = spans{}.with(span{0, binary.BigEndian.Uint64(value)})
		return true
	})
	if err == nil && len(s.held) == 0 {
		err = s.reindex()
	} else if err == nil {
		err = s.findBeyondHeads()
	}
	if err == nil {
		var mark []byte
		mark, err = disk.Get(salvagedKey)
		s.salvaged = len(mark) > 0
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
				s.held[stream] = nil
				s.index(&batch, r, stream, kv.LastNumber(key))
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
	if err := s.findBeyondHeads(); err != nil {
		return err
	}
	var batch kv.Batch
	for stream, held := range s.held {
		batch.Set(headTable.Key(stream), number(held.head()))
	}
	if len(batch) == 0 {
		return nil
	}
	batch.Set(salvagedKey, []byte{1})
	return s.disk.Commit(batch)
}

// forgetSalvage is for when every site has sent all that it has.
func (s *store) forgetSalvage() error {
	if !s.salvaged {
		return nil
	}
	var batch kv.Batch
	batch.Delete(salvagedKey)
	err := s.disk.Commit(batch)
	s.salvaged = err != nil
	return err
}

func (s *store) index(batch *kv.Batch, r Record, stream, n uint64) {
	batch.Set(byStream.Key(stream, n), number(uint64(r.Time.UnixNano())))
	if c := r.Credential; c != nil {
		described, _ := json.Marshal(c)
		batch.Set(c.key(), described)
		s.forgetShortKey(batch, c)
	}
}

func (s *store) findBeyondHeads() error {
	for stream, held := range s.held {
		err := s.disk.Scan(byStream.Key(stream, held.head()), byStream.Key(stream, math.MaxUint64), func(key, _ []byte) bool {
			if n, last := kv.LastNumber(key), len(held)-1; last >= 0 && held[last].end == n {
				held[last].end++
			} else {
				held = append(held, span{n, n + 1})
			}
			return true
		})
		if err != nil {
			return err
		}
		s.held[stream] = held
	}
	return nil
}

func (s *store) head(stream uint64) uint64 { return s.held[stream].head() }

// isDoubtful reports whether this disk, or one that it has copied, shows signs of having lost records.
func (s *store) isDoubtful() bool {
	for _, held := range s.held {
		if len(held.behindGap()) > 0 {
			return true
		}
	}
	return s.salvaged
}

func number(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

// key tells apart the credentials of one login. Those share an ID, and have other rights if the holder's groups changed between them.
func (c *Credential) key() []byte {
	rights, _ := json.Marshal([][]string{{c.Role}, c.Docs, c.Reads, c.Groups})
	hash := sha256.Sum256(rights)
	return credentials.Within(c.Name).Named(c.ID + string(hash[:8]))
}

// forgetShortKey deletes the row in which release 0.3 listed the same credential, by its ID alone.
func (s *store) forgetShortKey(batch *kv.Batch, c *Credential) {
	var old Credential
	key := credentials.Within(c.Name).Named(c.ID)
	if row, err := s.disk.Get(key); err == nil && json.Unmarshal(row, &old) == nil && bytes.Equal(old.key(), c.key()) {
		batch.Delete(key)
	}
}

// append saves those of the records that are not here yet.
func (s *store) append(runs ...*Message_Run) error {
	var batch kv.Batch
	grown := map[uint64]spans{}
	for _, run := range runs {
		held, isGrown := grown[run.Stream]
		if !isGrown {
			held = s.held[run.Stream]
		}
		for _, part := range held.missing(span{run.First, run.First + uint64(len(run.Records))}) {
			for n := part.first; n < part.end; n++ {
				encoded := run.Records[n-run.First]
				var r Record
				if err := json.Unmarshal(encoded, &r); err != nil {
					return err
				}
				batch.Set(byTime.Key(uint64(r.Time.UnixNano()), run.Stream, n), encoded)
				s.index(&batch, r, run.Stream, n)
			}
			held = held.with(part)
			grown[run.Stream] = held
		}
	}
	for stream, held := range grown {
		batch.Set(headTable.Key(stream), number(held.head()))
	}
	if len(batch) == 0 {
		return nil
	}
	if err := s.disk.Commit(batch); err != nil {
		return err
	}
	maps.Copy(s.held, grown)
	return nil
}

// maxAnswer is the bytes of records at which an answer to another node ends.
const maxAnswer = 128 << 10

// describe says which records are here.
func (s *store) describe() *Message_Ask {
	ask := &Message_Ask{Heads: map[uint64]uint64{}}
	for stream, held := range s.held {
		ask.Heads[stream] = held.head()
		for _, part := range held.behindGap() {
			ask.BehindGaps = append(ask.BehindGaps, &Message_Span{Stream: stream, First: part.first, End: part.end})
		}
	}
	return ask
}

// lackedBy returns the first records that are here, and not at the node that asks.
func (s *store) lackedBy(ask *Message_Ask) (*Message_Records, error) {
	theirs := map[uint64]spans{}
	for _, part := range ask.BehindGaps {
		theirs[part.Stream] = theirs[part.Stream].with(span{part.First, part.End})
	}
	answer, size := &Message_Records{}, 0
	for stream, held := range s.held {
		had := theirs[stream].with(span{0, ask.Heads[stream]})
		for _, whole := range held {
			for _, part := range had.missing(whole) {
				run := &Message_Run{Stream: stream, First: part.first}
				answer.Runs = append(answer.Runs, run)
				for n := part.first; n < part.end; n++ {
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
	for _, held := range s.held {
		for _, part := range held {
			records += part.end - part.first
		}
	}
	return records
}
