package policy

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"log/slog"
	"runtime/debug"
	"slices"

	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Settings are too many to keep in memory whole. Once one is saved, the list keeps only its checksum, which is its key on the disk.

var settingsTable = kv.Table("n/policy-setting/")

// settingBuckets split the settings so finely that a node which lacks one of 100,000 is sent about fifty.
const (
	settingBucketBits = 11
	settingBuckets    = 1 << settingBucketBits
)

// settingSet is the checksums of the settings in a list.
type settingSet struct {
	buckets map[int][]uint64 // each in order
	sum     uint64
	count   int
}

func bucketOf(checksum uint64) int { return int(checksum >> (64 - settingBucketBits)) }

func (s *settingSet) has(checksum uint64) bool {
	_, found := slices.BinarySearch(s.buckets[bucketOf(checksum)], checksum)
	return found
}

// add reports whether the checksum is new.
func (s *settingSet) add(checksum uint64) bool {
	bucket := bucketOf(checksum)
	i, found := slices.BinarySearch(s.buckets[bucket], checksum)
	if found {
		return false
	}
	if s.buckets == nil {
		s.buckets = map[int][]uint64{}
	}
	s.buckets[bucket] = slices.Insert(s.buckets[bucket], i, checksum)
	s.sum, s.count = s.sum^checksum, s.count+1
	return true
}

func (s *settingSet) all(yield func(uint64) bool) {
	for bucket := range settingBuckets {
		for _, checksum := range s.buckets[bucket] {
			if !yield(checksum) {
				return
			}
		}
	}
}

// summary has a checksum of each bucket.
func (s *settingSet) summary() []uint64 {
	sums := make([]uint64, settingBuckets)
	for checksum := range s.all {
		sums[bucketOf(checksum)] ^= checksum
	}
	return sums
}

// readSettings follows the reading of the other records, so that each is judged as it comes.
func (l *List) readSettings() error {
	return kv.ScanOnce(l.config.Disk, settingsTable, settingsTable.End(), func(key, value []byte) bool {
		if r, err := decodeStored(kv.LastNumber(key), value); err != nil {
			slog.Error("a matter or a filing on disk is unreadable, and will be fetched again from the other nodes", "error", err)
		} else {
			l.take(r)
		}
		return true
	})
}

// returnMemory acts once many settings have been read or fetched. They leave more garbage than they keep, which a quiet node would hold for minutes.
func (l *List) returnMemory() {
	l.mu.Lock()
	isDue := l.records.settings.count-l.settingsAtReturn > fewSettings && len(l.unsavedSettings) == 0 && l.Complete()
	if isDue {
		l.settingsAtReturn = l.records.settings.count
	}
	l.mu.Unlock()
	if isDue {
		go debug.FreeOSMemory()
	}
}

var errSettingUnread = problem.New(problem.Recovering, "this node cannot read a matter or a filing from its disk: ask another, and tell the operator if this lasts")

func decodeStored(checksum uint64, value []byte) (record, error) {
	r, err := decodeRecord(value)
	if err != nil || r.setting == nil || r.checksum() != checksum {
		return record{}, fmt.Errorf("setting %x: %w", checksum, errSettingUnread)
	}
	return r, nil
}

// loadSetting reads one that is in the list. The caller does not hold the lock.
func (l *List) loadSetting(checksum uint64) (record, error) {
	l.mu.Lock()
	encoded := l.unsavedSettings[checksum]
	l.mu.Unlock()
	return l.readSetting(checksum, encoded)
}

// readSetting goes to the disk, unless it is given the bytes of an unsaved one.
func (l *List) readSetting(checksum uint64, encoded []byte) (r record, err error) {
	if encoded == nil {
		encoded, err = l.config.Disk.Get(settingsTable.Key(checksum))
	}
	r, damage := decodeStored(checksum, encoded)
	return r, cmp.Or(err, damage)
}

// applySettingsAfresh follows a change of which records are void, or of the whole list. That is so rare that it may hold the lock while it reads.
func (l *List) applySettingsAfresh() {
	if l.config.Disk == nil { // The list is only being compared with another.
		return
	}
	err := l.access.ReplaceSettings(func(yield func(access.SettingChange, error) bool) {
		for checksum := range l.records.settings.all {
			r, err := l.readSetting(checksum, l.unsavedSettings[checksum])
			if err != nil {
				yield(access.SettingChange{}, err)
				return
			}
			if r.setting.Void = l.cutoffs.void[checksum]; !yield(*r.setting, nil) {
				return
			}
		}
	})
	if l.settingsOutdated = err != nil; err != nil {
		slog.Error("cannot read the matters and filings again, and will retry", "error", err)
	}
}

// settingDigest is enough of a setting's digest to give its key.
func settingDigest(checksum uint64) (d digest) {
	binary.BigEndian.PutUint64(d[8:], checksum)
	return d
}

func (l *List) retrySettings() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.settingsOutdated {
		l.applySettingsAfresh()
	}
}

// noteSaved lets go of some settings' bytes, and tells whoever waits for one. The caller holds the lock.
func (l *List) noteSaved(checksums []uint64) {
	awaited := map[uint64]bool{}
	for d := range l.owed {
		awaited[d.checksum()] = true
	}
	for _, d := range l.offers {
		awaited[d.checksum()] = true
	}
	for _, checksum := range checksums {
		encoded := l.unsavedSettings[checksum]
		if delete(l.unsavedSettings, checksum); awaited[checksum] && encoded != nil {
			r, _ := decodeRecord(encoded) // It has been read before.
			l.confirmSaved(r)
		}
	}
	if len(checksums) > maxNews && len(l.unsavedSettings) == 0 {
		l.unsavedSettings = map[uint64][]byte{} // A map never shrinks.
	}
}
