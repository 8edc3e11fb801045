// Package seal keeps the proof that a node's disk is current, in memory that outlives the process and not the machine's boot.
//
// A seal has the store's last commit, and each replica's view.Seal. It is a small mapped file, so keeping it takes no system call.
// It proves nothing if it is a copy, if its process still runs, or if the machine has rebooted or had its clock set since that began.
package seal

import (
	"math/rand/v2"
	"sync/atomic"

	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// version changes whenever page does, other than by growing, or the form of a view.Seal. The header keeps its form up to Dir, so that any build can sweep a seal.
const version = 2

// page is the file's content.
type page struct {
	header
	synced atomic.Uint64 // the number of the store's last durable commit
	shards [mesh.Shards]slot

	// An earlier build leaves these alone.
	worked [mesh.Shards]atomic.Bool // the shard has installed a view on this disk
	left   [mesh.Shards]position    // where the last disk on which it had done so was left for another
}

// position is a store's last commit.
type position struct {
	run    kv.Run
	commit uint64
}

func (p position) before(q position) bool {
	if p.run.Lineage != q.run.Lineage {
		return p.run.Lineage < q.run.Lineage
	}
	return p.run.Number < q.run.Number || p.commit < q.commit
}

// header is written only as a process starts.
type header struct {
	Version uint64
	Origin  origin
	Run     kv.Run
	Dir     [4096]byte // the data directory, and then zeros

	FirstLineage uint64 // each run on another disk takes the next number
	Begun        uint64 // the number of the last run, even if it was killed as it began
}

// origin tells the file from a copy, and the machine from an earlier state of itself.
type origin struct {
	Inode    uint64
	Changed  int64 // the file's ctime, which no program can set
	BootID   [40]byte
	BootedAt int64 // the wall clock less the monotonic one, which moves only when the clock is set or the machine is suspended
}

// slot has two places, so that a process can be killed while it writes one.
type slot struct {
	valid  atomic.Uint64 // 1 or 2 for a place, or 0 for neither
	places [2][view.SealBytes]byte
}

// Store is a *store.Store.
type Store interface {
	Found() (by kv.Run, commit uint64)
	BeginRun(run kv.Run, synced func(commit uint64)) error
}

// Verdict is what a seal says of a disk.
type Verdict int

const (
	Unknown Verdict = iota
	Current         // it has all that the seal's process synced
	Old             // it is an earlier copy of that process's disk, or of the last that worked, or another has worked since
	PutBack         // the node has run on it, and since then only on disks that did no work
)

// Seal is one data directory's. Shard and Close may be called on nil, which keeps nothing.
type Seal struct {
	page    *page
	path    string
	release func() error
	taken   [mesh.Shards]bool
}

// Judge takes the run that made a store's last commit, and that commit's number. Shards differ only in whether they are Old or PutBack.
func (s *Seal) Judge(shard mesh.Shard, run kv.Run, commit uint64) Verdict {
	found := position{run, commit}
	if s.hasLeft(run) {
		if left := s.page.left[shard]; s.page.worked[shard].Load() || s.hasLeft(left.run) && found.before(left) {
			return Old
		}
		return PutBack
	}
	if run.Lineage == 0 || run.Lineage != s.page.Run.Lineage || run.Number > s.page.Begun {
		return Unknown
	}
	if found.before(s.position()) {
		return Old
	}
	return Current
}

func (s *Seal) position() position { return position{s.page.Run, s.page.synced.Load()} }

// hasLeft reports whether a run was on a disk that this seal followed before its present one.
func (s *Seal) hasLeft(run kv.Run) bool {
	return s.page.FirstLineage <= run.Lineage && run.Lineage < s.page.Run.Lineage
}

// Follow makes this the seal of a store on which nothing else is being committed.
// The replicas' seals stay only if the store was Current as it was opened.
// A process that is killed here leaves such a store Current, with or without the new run's first commit.
func (s *Seal) Follow(disk Store) error {
	last, commit := disk.Found()
	next := kv.Run{Lineage: last.Lineage, Number: s.page.Begun + 1}
	if s.Judge(0, last, commit) != Current {
		next = s.beginLineage()
	}
	s.sweep(last.Lineage)
	s.page.Begun = next.Number
	if err := disk.BeginRun(next, s.noteSynced); err != nil {
		return err
	}
	s.page.Run = next
	return nil
}

// beginLineage leaves the last disk, and returns the first run on another.
// A copy that only waited does not move the place that later copies are held against, so it is old again if it is put back again.
func (s *Seal) beginLineage() kv.Run {
	for shard, left := range s.page.left {
		if s.page.worked[shard].Swap(false) || !s.hasLeft(left.run) {
			s.page.left[shard] = s.position()
		}
	}
	next := kv.Run{Lineage: s.page.Run.Lineage + 1}
	if s.page.Run.Lineage == 0 {
		next.Lineage += rand.Uint64() / 2
		s.page.FirstLineage = next.Lineage
	}
	for shard := range s.page.shards {
		s.page.shards[shard].valid.Store(0)
	}
	s.page.Run = kv.Run{}
	s.page.synced.Store(0)
	return next
}

// noteSynced may be called for overlapping commits in any order.
func (s *Seal) noteSynced(commit uint64) {
	for last := s.page.synced.Load(); last < commit && !s.page.synced.CompareAndSwap(last, commit); {
		last = s.page.synced.Load()
	}
}

// Shard returns the Found and the Keep of a replica.Sealing. Only a shard's first replica in this process finds anything.
// It is for one goroutine, and the shard's last replica must have stopped.
func (s *Seal) Shard(shard mesh.Shard) (found view.Seal, keep func(*view.Seal)) {
	if s == nil {
		return found, nil
	}
	slot := &s.page.shards[shard]
	if !s.taken[shard] {
		found = s.Last(shard)
	}
	s.taken[shard] = true
	return found, func(seal *view.Seal) {
		if seal != nil && !seal.Installed.IsZero() && !s.page.worked[shard].Load() {
			s.page.worked[shard].Store(true)
		}
		slot.keep(seal)
	}
}

// Last is what a shard's replica last kept. Before Follow, that may be from another disk than the one that is here now.
func (s *Seal) Last(shard mesh.Shard) view.Seal {
	slot := &s.page.shards[shard]
	if valid := slot.valid.Load(); valid != 0 {
		return view.ReadSeal(wire.NewReader(slot.places[valid-1][:]))
	}
	return view.Seal{}
}

func (s *slot) keep(seal *view.Seal) {
	if seal == nil {
		s.valid.Store(0)
		return
	}
	free := s.valid.Load() % 2
	w := wire.Writer(s.places[free][:0])
	seal.Write(&w)
	s.valid.Store(free + 1)
}

// Close lets another process have the seal. Nothing may use it, or its store, any more.
func (s *Seal) Close() error {
	if s == nil {
		return nil
	}
	return s.release()
}
