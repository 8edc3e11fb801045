package policy

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/auth"
)

type digest [sha256.Size]byte

// content is a revocation, unless it has one of the other fields.
type content struct {
	auth.Revocation
	Fence
	By        string         `json:"by,omitempty"` // whose bound a revocation or a cutoff counts against
	Maker     *maker         `json:"maker,omitempty"`
	Change    *access.Change `json:"change,omitempty"`
	Cutoff    *cutoff        `json:"cutoff,omitempty"`
	Proposal  *proposal      `json:"proposal,omitempty"`
	Withdraws []byte         `json:"withdraws,omitempty"` // the digest of a proposal
	Restore   string         `json:"restore,omitempty"`   // the ID of a restore of the whole cluster
	Confirms  []string       `json:"confirms,omitempty"`  // such IDs
	Extension []byte         `json:"extension,omitempty"` // as in a Request
}

// shutsOut reports whether it takes a right from someone who did not ask for that, as those who sign out do.
func (c content) shutsOut() bool {
	if c.Change != nil {
		isShare := c.Change.Doc != ""
		return c.Change.Lifts == isShare
	}
	return c.revokes() && c.Until.IsZero()
}

func (c content) revokes() bool { return c.ID != "" || c.Name != "" }

// record is a content as it is stored and sent. Its bytes are passed on unchanged,
// so a field that a later build adds survives a trip through this one.
type record struct {
	revocation *auth.Revocation      // or nil
	proposal   *proposal             // or nil
	maker      *maker                // or nil
	cutoff     *cutoff               // or nil
	setting    *access.SettingChange // or nil
	by         string
	doc        string // that a share is about. All other records are about "", which stands for every one.
	shutsOut   bool
	lifts      bool
	subject    Subject // or the zero one
	fence      Fence
	restore    string
	confirms   []string
	encoded    []byte
	digest     digest
}

func encodeRecord(c content) (record, error) {
	encoded, err := json.Marshal(c)
	if err != nil {
		return record{}, err
	}
	return decodeRecord(encoded)
}

func decodeRecord(encoded []byte) (record, error) {
	r := record{encoded: slices.Clone(encoded), digest: sha256.Sum256(encoded)}
	if isSetting(encoded) {
		return decodeSetting(r)
	}
	var c content
	err := json.Unmarshal(encoded, &c)
	if c.revokes() {
		r.revocation, r.subject = &c.Revocation, NameSubject(c.Name)
	}
	if c.Change != nil {
		r.doc, r.lifts, r.subject = c.Change.Doc, c.Change.Lifts, RuleSubject(c.Change.Doc, c.Change.ID)
	}
	r.proposal, r.by, r.shutsOut, r.fence = c.Proposal, c.By, c.shutsOut(), c.Fence
	r.restore, r.confirms, r.maker, r.cutoff = c.Restore, c.Confirms, c.Maker, c.Cutoff
	if c.Maker == nil && c.Change != nil && !r.shutsOut { // Only its date says which restores it followed.
		r.maker = &maker{Restore: amongRestores(c.Change.At)}
	}
	return r, err
}

// change is decoded when it is needed, which is once, so that the set does not keep it twice.
func (r record) change() *access.Change {
	if r.setting != nil {
		return nil
	}
	var c content
	json.Unmarshal(r.encoded, &c) // decodeRecord has checked it.
	return c.Change
}

// spent reports whether the record revokes a credential that has expired anyway, by the same clock.
func (r record) spent() bool {
	return r.revocation != nil && !r.revocation.Until.IsZero() && time.Now().After(r.revocation.Until)
}

// buckets split the set, so that two nodes that differ by a record exchange only a part of it.
const buckets = 32

// summary holds a checksum of each bucket.
type summary [buckets]uint64

// stamp takes the checksum of the list's settings, which a summary leaves out.
func (s *summary) stamp(all uint64) Stamp {
	for _, checksum := range s {
		all ^= checksum
	}
	return Stamp(all >> (64 - StampBits))
}

type set struct {
	buckets  [buckets]map[digest]record
	summary  summary
	settings settingSet // which only add, has and stamp take account of
}

func (s *set) stamp() Stamp { return s.summary.stamp(s.settings.sum) }

// add reports whether the record is new.
func (s *set) add(r record) bool {
	if r.setting != nil {
		return s.settings.add(r.checksum())
	}
	i := r.digest[0] % buckets
	if _, known := s.buckets[i][r.digest]; known {
		return false
	}
	if s.buckets[i] == nil {
		s.buckets[i] = map[digest]record{}
	}
	s.buckets[i][r.digest] = r
	s.summary[i] ^= r.checksum()
	return true
}

func (s *set) find(d digest) (r record, found bool) {
	r, found = s.buckets[d[0]%buckets][d]
	return r, found
}

func (s *set) has(r record) bool {
	if r.setting != nil {
		return s.settings.has(r.checksum())
	}
	_, found := s.find(r.digest)
	return found
}

// removeSpent returns what it removed.
func (s *set) removeSpent() (removed []record) {
	for i, bucket := range &s.buckets {
		for _, r := range bucket {
			if r.spent() {
				delete(bucket, r.digest)
				s.summary[i] ^= r.checksum()
				removed = append(removed, r)
			}
		}
	}
	return removed
}

func (d digest) checksum() uint64 { return binary.BigEndian.Uint64(d[8:]) }
func (r record) checksum() uint64 { return r.digest.checksum() }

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

func (s *set) countDifferingFrom(other summary) (count int) {
	for i, bucket := range &s.buckets {
		if s.summary[i] != other[i] {
			count += len(bucket)
		}
	}
	return count
}

func (s *set) all(yield func(record) bool) {
	for _, bucket := range &s.buckets {
		for _, r := range bucket {
			if !yield(r) {
				return
			}
		}
	}
}
