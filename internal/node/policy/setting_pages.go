package policy

import (
	"log/slog"
	"math/rand/v2"

	"github.com/klauspost/compress/zstd"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A comparison names a list's settings by one checksum. If that differs, and the list's latest steps do not show why,
// the asker is told that the answer is partial, and asks again with a checksum for each bucket. It is then sent those
// that differ, a page at a time. A partial answer brings records, and is no word on whether a list is whole.

// settingsPerPage is some 4 MB, before it is compressed to a quarter of that.
const settingsPerPage = 16_000

// settingsQuery is what a comparison says of the asker's settings.
type settingsQuery struct {
	sum     uint64
	buckets []uint64 // or none
	whole   bool     // all are wanted, in one answer
}

// settingsQueryFor gives the buckets only when they are likely to be needed, since they take 16 kB. The caller holds the lock.
func (l *List) settingsQueryFor(peer string) settingsQuery {
	if l.wanted != nil {
		return settingsQuery{whole: true}
	}
	q := settingsQuery{sum: l.records.settings.sum}
	if q.sum != 0 && (l.answeredInPart[peer] || !l.Complete()) {
		q.buckets = l.records.settings.summary()
	}
	return q
}

// differingFrom gives the checksums for one page. Each begins at a random bucket, so that several peers send different ones.
func (s *settingSet) differingFrom(q settingsQuery) (page []uint64, isPartial bool) {
	switch {
	case q.sum == s.sum || s.count == 0:
		return nil, false
	case q.sum == 0:
		q.buckets = make([]uint64, settingBuckets)
	case len(q.buckets) != settingBuckets:
		return nil, true
	}
	own, first := s.summary(), rand.N(settingBuckets)
	for i := range settingBuckets {
		if bucket := (first + i) % settingBuckets; own[bucket] != q.buckets[bucket] {
			if len(page) >= settingsPerPage && !q.whole && len(s.buckets[bucket]) > 0 {
				return page, true
			}
			page = append(page, s.buckets[bucket]...)
		}
	}
	return page, false
}

// sendWithSettings completes an answer from the disk. Only one is made for each peer at a time.
func (l *List) sendWithSettings(to string, answer *pb.PolicyMessage_Difference, page []uint64) {
	var all wire.Writer
	for _, checksum := range page {
		r, err := l.loadSetting(checksum)
		if err != nil {
			slog.Error("cannot send a matter or a filing to another node", "error", err)
			answer.Partial = true
			break
		}
		all.Bytes(r.encoded)
	}
	packer, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1)) // Only a bad option fails.
	answer.Settings = packer.EncodeAll(all, nil)
	l.config.Send(to, differenceMessage(answer))
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.readingFor, to)
}

func unpackSettings(packed []byte) (encoded [][]byte, err error) {
	if len(packed) == 0 {
		return nil, nil
	}
	unpacker, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(1<<30)) // Only a bad option fails.
	defer unpacker.Close()
	all, err := unpacker.DecodeAll(packed, nil)
	if err != nil {
		return nil, err
	}
	r := wire.NewReader(all)
	for r.Err() == nil && len(r.Rest()) > 0 {
		encoded = append(encoded, r.Bytes())
	}
	return encoded, r.Err()
}
