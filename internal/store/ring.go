package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/wire"
)

const ringFiles = 4

var segmentBytes = 8 << 20

// ring is the segment log: segment n lives in file n%ringFiles. The files are filled
// once and then overwritten, so a sync never waits for the file system's journal.
type ring struct {
	files [ringFiles]vfs.File
	salt  uint32

	writing sync.Mutex // held by the commit that writes for its whole group
	synced  uint64     // groups
	spare   wire.Writer
	err     error

	mu       sync.Mutex
	gathered wire.Writer
	group    uint64    // the one being gathered
	segments []segment // what is synced, oldest first
}

func (s *Store) ringPath(segment uint32) string {
	return filepath.Join(s.root, "log", fmt.Sprint(segment%ringFiles))
}

// appendRecords joins a group, and writes it unless another member has done so.
func (s *Store) appendRecords(batch kv.Batch) error {
	r := &s.ring
	r.mu.Lock()
	for _, op := range batch {
		r.gathered.Bytes(op.Key)
		r.gathered.Bytes(op.Value)
	}
	group := r.group
	r.mu.Unlock()

	r.writing.Lock()
	defer r.writing.Unlock()
	if group < r.synced {
		return nil
	}
	if r.err == nil {
		r.mu.Lock()
		r.gathered, r.spare = r.spare[:0], r.gathered
		r.group++
		r.mu.Unlock()
		if r.err = s.writeGroup(r.spare); r.err != nil {
			s.health.die(r.err)
		}
		r.synced++
	}
	return r.err
}

func (s *Store) writeGroup(records []byte) error {
	r := &s.ring
	if last := r.last(); len(last.frames)+2*frameHeader+len(records) > segmentBytes {
		next := segment{last.number + 1, make([]byte, 0, segmentBytes)}
		if err := errors.Join(r.writeFrame(nil), s.drainBefore(max(next.number+1, ringFiles)-ringFiles)); err != nil {
			return err
		}
		r.mu.Lock()
		r.segments = append(r.segments, next)
		r.mu.Unlock()
	}
	return r.writeFrame(records)
}

func (r *ring) writeFrame(records []byte) error {
	before := r.last()
	after, file := before.with(r.salt, records), r.files[before.number%ringFiles]
	if _, err := file.WriteAt(after.frames[len(before.frames):], int64(len(before.frames))); err != nil {
		return err
	}
	if err := file.SyncData(); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.segments[len(r.segments)-1] = after
	return nil
}

func (r *ring) last() segment {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.segments[len(r.segments)-1]
}

func (r *ring) all() []segment {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.segments)
}

// openRing moves what the last run left into Pebble, and begins a new segment.
func (s *Store) openRing() error {
	b, found, err := readBase(s.db)
	if err == nil && !found {
		err = s.createRing()
	}
	if err != nil {
		return err
	}
	r, open := &s.ring, false
	r.salt = b.salt
	for n := b.segment; n < b.segment+ringFiles; n++ {
		content, err := s.openRingFile(n)
		if err != nil {
			return err
		}
		g, sealed, hole := readSegment(content, n, b.salt)
		if hole || open && len(g.frames) > 0 || len(content) < segmentBytes {
			return fmt.Errorf("%w: %s or the segment before it has lost frames", ErrDamaged, s.ringPath(n))
		}
		r.segments, open = append(r.segments, g), open || !sealed
	}
	r.segments = append(r.segments, segment{b.segment + ringFiles, make([]byte, 0, segmentBytes)})
	return s.drainBefore(b.segment + ringFiles)
}

func (s *Store) createRing() error {
	dir := filepath.Dir(s.ringPath(0))
	err := makeDir(s.fs, dir)
	for n := uint32(0); n < ringFiles && err == nil; n++ {
		err = writeFile(s.fs, s.ringPath(n), bytes.NewReader(make([]byte, segmentBytes)))
	}
	return errors.Join(err, syncDir(s.fs, dir))
}

func (s *Store) openRingFile(n uint32) ([]byte, error) {
	file, err := s.fs.OpenReadWrite(s.ringPath(n), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	s.ring.files[n%ringFiles] = file
	return io.ReadAll(io.NewSectionReader(file, 0, 1<<32))
}

func (r *ring) close() (err error) {
	for _, file := range r.files {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
