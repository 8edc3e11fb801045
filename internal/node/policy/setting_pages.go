package policy

import (
	"log/slog"
	"maps"
	"slices"

	"github.com/klauspost/compress/zstd"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A comparison names a list's settings by one checksum. If that differs, and the list's latest steps do not show why,
// the asker is told that the answer is partial, and asks again with a checksum for each bucket. It is then sent those
// that differ, a page at a time, and a part from each peer if they are many. A partial answer brings records, and is no word on whether a list is whole.

const (
	// fewSettings are sent by every peer that is asked. More are divided among them.
	fewSettings = 4000
	// settingsPerPage is some 16 MB, before it is compressed to a third of that.
	settingsPerPage = 64_000
)

// settingsQuery is what a comparison says of the asker's settings.
type settingsQuery struct {
	sum         uint64
	buckets     []uint64 // or none
	whole       bool     // all are wanted, in one answer
	part, parts uint32
}

// settingsQueryFor gives the buckets only when they are likely to be needed, since they take 16 kB.
// The caller holds the lock.
func (l *List) settingsQueryFor(peer string, place, peers int) settingsQuery {
	if l.wanted != nil {
		return settingsQuery{whole: true}
	}
	moved, wasPartial := l.partsMoved[peer]
	q := settingsQuery{sum: l.records.settings.sum, part: uint32((place + moved) % peers), parts: uint32(peers)}
	if q.sum != 0 && (wasPartial || !l.Complete()) {
		q.buckets = l.records.settings.summary()
	}
	return q
}

// notePartial gives a peer the next part once it has nothing more of its own, in case another peer sends none.
func (l *List) notePartial(peer string, a answer) {
	moved := l.partsMoved[peer]
	if !a.hasPage {
		moved++
	}
	l.partsMoved[peer] = moved
}

// takePage reads a few settings at a time, since they take five times their bytes until the list has them.
func (l *List) takePage(a answer, page [][]byte) error {
	const atOnce = 2000
	a.isPartial = true
	for some := range slices.Chunk(page, atOnce) {
		records, err := l.readAll(some)
		if err != nil {
			return err
		}
		l.mu.Lock()
		l.takeFrom(a, records)
		l.mu.Unlock()
	}
	return nil
}

// wantsWhole reports whether an answer may have to replace the list, in one step.
func (l *List) wantsWhole() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.wanted != nil
}

// differingFrom gives the checksums for one page, in order.
func (s *settingSet) differingFrom(q settingsQuery) (page []uint64, isPartial bool) {
	switch {
	case q.sum == s.sum || s.count == 0:
		return nil, false
	case q.sum == 0:
		q.buckets = make([]uint64, settingBuckets)
	case len(q.buckets) != settingBuckets:
		return nil, true
	}
	var differing []int
	count := 0
	for bucket, sum := range s.summary() {
		if sum != q.buckets[bucket] {
			differing, count = append(differing, bucket), count+len(s.buckets[bucket])
		}
	}
	sendsAll := q.whole || count <= fewSettings
	for _, bucket := range differing {
		if sendsAll || uint32(bucket)%max(q.parts, 1) == q.part && len(page) < settingsPerPage {
			page = append(page, s.buckets[bucket]...)
		}
	}
	return page, len(page) < count
}

// readPage gives the settings' bytes, each after its length. A bucket's lie together on the disk.
func (l *List) readPage(page []uint64) (all wire.Writer, _ error) {
	l.mu.Lock()
	unsaved := maps.Clone(l.unsavedSettings)
	l.mu.Unlock()
	left := len(page)
	add := func(checksum uint64, encoded []byte) {
		if _, isWanted := slices.BinarySearch(page, checksum); isWanted {
			all.Bytes(encoded)
			left--
		}
	}
	for checksum, encoded := range unsaved {
		add(checksum, encoded)
	}
	for first, next := 0, 0; first < len(page); first = next {
		for next < len(page) && bucketOf(page[next]) == bucketOf(page[first]) {
			next++
		}
		err := l.config.Disk.Scan(settingsTable.Key(page[first]), append(settingsTable.Key(page[next-1]), 0), func(key, value []byte) bool {
			if checksum := kv.LastNumber(key); unsaved[checksum] == nil {
				add(checksum, value)
			}
			return true
		})
		if err != nil {
			return all, err
		}
	}
	if left > 0 {
		return all, errSettingUnread
	}
	return all, nil
}

// sendWithSettings completes an answer from the disk. Only one is made for each peer at a time.
func (l *List) sendWithSettings(to string, answer *pb.PolicyMessage_Difference, page []uint64) {
	all, err := l.readPage(page)
	if err != nil {
		slog.Error("cannot send some matters or filings to another node", "error", err)
		answer.Partial = true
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
