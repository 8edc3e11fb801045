package revocation

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"slices"

	"quillmesh.dev/quillmesh/internal/front/auth"
)

type digest [sha256.Size]byte

// record is a revocation as it is stored and sent. Its bytes are passed on unchanged,
// so a field that a later build adds survives a trip through this one.
type record struct {
	revocation auth.Revocation
	encoded    []byte
	digest     digest
}

func encodeRecord(revocation auth.Revocation) (record, error) {
	encoded, err := json.Marshal(revocation)
	if err != nil {
		return record{}, err
	}
	return decodeRecord(encoded)
}

func decodeRecord(encoded []byte) (record, error) {
	r := record{encoded: slices.Clone(encoded), digest: sha256.Sum256(encoded)}
	err := json.Unmarshal(encoded, &r.revocation)
	return r, err
}

// buckets split the set, so that two nodes that differ by a record exchange only a part of it.
const buckets = 32

// summary holds a checksum of each bucket.
type summary [buckets]uint64

type set struct {
	buckets [buckets]map[digest]record
	summary summary
}

// add reports whether the record is new.
func (s *set) add(r record) bool {
	i := r.digest[0] % buckets
	if _, known := s.buckets[i][r.digest]; known {
		return false
	}
	if s.buckets[i] == nil {
		s.buckets[i] = map[digest]record{}
	}
	s.buckets[i][r.digest] = r
	s.summary[i] ^= binary.BigEndian.Uint64(r.digest[8:])
	return true
}

// differingFrom returns every record that a set with the other summary may lack.
func (s *set) differingFrom(other summary) (records []record) {
	for i, bucket := range &s.buckets {
		if s.summary[i] == other[i] {
			continue
		}
		for _, r := range bucket {
			records = append(records, r)
		}
	}
	return records
}

func (s *set) revocations() (all []auth.Revocation) {
	for _, bucket := range &s.buckets {
		for _, r := range bucket {
			all = append(all, r.revocation)
		}
	}
	return all
}
