package text

import (
	"bytes"
	"fmt"
	"sync/atomic"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// archive keeps a document's old versions in compact form, until one of them is needed.
//
// A short text with a long window is nearly all history, and nearly all edits and reads use only the
// newest part of it. An archive is an encoded snapshot of the whole document, and a log of the edits since.
// Together they can reproduce every usable version, so the document's leaves and histories may be purged
// far past its true horizon. Doc.horizon is then only the oldest version that is in memory.
//
// A Doc that needs an older version decodes the snapshot, replays the log and takes the result's place.
// A Frozen does the same for itself alone. Snapshots are made while a Frozen is being encoded, which
// is off the editing goroutine already, and Tidy picks them up.
type archive struct {
	horizon  mesh.Vector // the document's true horizon
	snapshot snapshot
	log      editLog
	marks    []overlapMark // of the text at Doc.horizon, whose edits have lost their records

	// Edits are counted off in periods, to tell which versions are recent.
	periodStart, previousStart mesh.Vector
	used                       mesh.Vector // included in periodStart, and in every version used since
	needed                     mesh.Vector // the same for previousStart

	// An old version is one from before previousStart. These are kept for ReleaseOldVersions.
	usedOld  bool // one has been used since the last call
	holdsOld bool // one was used before that, and has not been released

	next *atomic.Pointer[nextSnapshot]
}

// snapshot is a document with all its usable versions.
type snapshot struct {
	image            []byte // nil until the first is made
	version, horizon mesh.Vector
	weight           int // when it is decoded
}

// nextSnapshot replaces an archive's snapshot, and the start of its log.
type nextSnapshot struct {
	snapshot
	covers editLog
}

// archiveLimits say which documents get an archive.
type archiveLimits struct {
	minWindow    uint64 // in edits
	charsPerEdit int    // the most text for each edit in the window; a longer text is not mostly history
	// These two bound the time and memory that it takes to bring old versions back.
	maxWeight, maxLogWeight int
}

// IsArchived reports whether a usable version is held only in compact form. Passing it to Len, Slice, Fits or
// Apply first decodes the document's history, which takes about 2 µs for each edit in the window.
// FreezeFor leaves that work to the reader of the Frozen.
func (d *Doc) IsArchived(v mesh.Vector) bool {
	return d.archive != nil && d.isUsable(v) && !v.Includes(d.horizon)
}

// use must be called before the histories are asked about a version.
func (d *Doc) use(v mesh.Vector) {
	a := d.archive
	if a == nil {
		return
	}
	if !a.usedOld && !v.Includes(a.previousStart) {
		a.usedOld = true
	}
	if v.Includes(a.used) && v.Includes(a.needed) && v.Includes(d.horizon) {
		return
	}
	a.used, a.needed = a.used.Meet(v), a.needed.Meet(v)
	if d.IsArchived(v) {
		d.unarchive()
	}
}

// ReleaseOldVersions has Tidy free the old versions, if some were in use and none has been used since the last call.
// It reports whether that is so. Call it now and then: periods are counted in edits, and last long once those are few.
func (d *Doc) ReleaseOldVersions() bool {
	a := d.archive
	if a == nil {
		return false
	}
	release := a.holdsOld && !a.usedOld
	a.holdsOld, a.usedOld = a.usedOld, false
	if release {
		a.needed, a.used = a.previousStart, a.periodStart
	}
	return release
}

// unarchive brings every usable version back into memory. The archive stays, for when they are unused again.
func (d *Doc) unarchive() {
	a := d.archive
	if d.horizon == a.horizon {
		return
	}
	*d = *a.restore(d.version, d.limits)
	d.whole, d.part = layout{}, layout{}
	d.archive, a.marks = a, nil
}

// restore returns the document, at the given newest version, with every usable version in memory.
func (a *archive) restore(version mesh.Vector, limits *limits) *Doc {
	d, err := decode(bytes.NewReader(a.snapshot.image), limits)
	if err == nil {
		err = a.log.replay(d)
	}
	if err != nil || d.version != version {
		// Both were written by this package, and have been in memory or under a checksum ever since.
		panic(fmt.Sprintf("text: the archive does not lead to version %v: %v", version, err))
	}
	d.Settle(a.horizon)
	return d
}

// archiveEdit logs an edit that is about to be applied. If that would make
// the archive too slow to restore, the document does without one for now.
func (d *Doc) archiveEdit(e *Edit) {
	a, limits := d.archive, &d.limits.archive
	if a == nil {
		return
	}
	logWeight := a.log.weight + estimateWeight(e)
	if logWeight > limits.maxLogWeight || a.snapshot.weight+logWeight > limits.maxWeight {
		d.unarchive()
		d.archive = nil
		return
	}
	a.log.append(e, d.version)
}

// tendArchive starts or ends the archive, and lets the versions that it holds go from memory if they are not in use.
func (d *Doc) tendArchive() {
	if d.archive == nil {
		d.startArchive()
		return
	}
	a := d.archive
	if d.horizon == a.horizon && !d.isMostlyHistory() {
		d.archive = nil
		return
	}
	if next := a.next.Load(); next != nil {
		a.snapshot, a.log, a.next = next.snapshot, a.log.after(next.covers), new(atomic.Pointer[nextSnapshot])
	}
	period := max(d.limits.archive.minWindow/2, (d.version.Sum()-a.horizon.Sum())/16)
	if d.version.Sum()-a.periodStart.Sum() >= period {
		a.previousStart, a.needed = a.periodStart, a.used
		a.periodStart, a.used = d.version, d.version
	}
	if a.snapshot.image != nil && d.isMostlyHistory() {
		d.raiseHorizon(a.needed)
	}
}

func (d *Doc) isMostlyHistory() bool {
	window, limits := d.version.Sum()-d.Horizon().Sum(), &d.limits.archive
	return window >= limits.minWindow && uint64(d.history.newestSum) <= window*uint64(limits.charsPerEdit)
}

func (d *Doc) startArchive() {
	limits := &d.limits.archive
	if !d.isMostlyHistory() || d.weight.total()+limits.maxLogWeight > limits.maxWeight {
		return
	}
	d.archive = &archive{
		horizon:     d.horizon,
		snapshot:    snapshot{weight: d.weight.total()},
		periodStart: d.version, previousStart: d.version, used: d.version, needed: d.horizon,
		next: new(atomic.Pointer[nextSnapshot]),
	}
}

// raiseHorizon lets the versions that lack any of h go from memory.
func (d *Doc) raiseHorizon(h mesh.Vector) {
	if d.horizon.Includes(h) {
		return
	}
	h = h.Join(d.horizon)
	if d.archive != nil {
		f := d.Freeze()
		d.archive.marks = f.marksAt(h)
		f.Release()
	}
	d.horizon = h
}

func (a *archive) weight() int {
	if a == nil {
		return 0
	}
	n := capacity(a.snapshot.image) + capacity(a.log.data) + capacity(a.marks)
	if next := a.next.Load(); next != nil {
		n += capacity(next.image)
	}
	return n
}

// size is about the length of an archive's encoding.
func (a *archive) size() int {
	if a == nil {
		return 0
	}
	return len(a.snapshot.image) + len(a.log.data)/2
}

// holding returns f, or if v is archived, the same document with every usable version in memory.
func (f *Frozen) holding(v mesh.Vector) *Frozen {
	if f.archive == nil || v.Includes(f.horizon) {
		return f
	}
	return f.restored()
}

// restore is called at most once for a Frozen, through restored.
func (f *Frozen) restore() *Frozen {
	codecSlots <- struct{}{}
	defer func() { <-codecSlots }()
	d := f.archive.restore(f.version, f.limits)
	for d.sweepStep() {
	}
	return d.Freeze()
}

// forEncoding returns the same document with an up-to-date snapshot, and only
// recent versions outside it, so that decoding it takes little time and memory.
func (f *Frozen) forEncoding() *Frozen {
	if f.archive == nil {
		return f
	}
	a := *f.archive
	if f.needsSnapshot() {
		a.snapshot, a.log = f.takeSnapshot(), editLog{}
		a.next.Store(&nextSnapshot{a.snapshot, f.archive.log})
	}
	recent := *f
	if !f.horizon.Includes(a.previousStart) {
		horizon := f.horizon.Join(a.previousStart)
		a.marks = f.marksAt(horizon)
		recent = *f.purgedTo(horizon)
	}
	recent.archive = &a
	return &recent
}

// needsSnapshot bounds the log, and how long deleted text outlives the horizon in the snapshot.
func (f *Frozen) needsSnapshot() bool {
	a := f.archive
	if a.snapshot.image == nil || a.log.weight > f.limits.archive.maxLogWeight/2 {
		return true
	}
	share := (f.version.Sum() - a.horizon.Sum()) / 8
	logged := f.version.Sum() - a.snapshot.version.Sum()
	expired := a.horizon.Sum() - a.snapshot.horizon.Sum()
	return logged > share || expired > share
}

func (f *Frozen) takeSnapshot() snapshot {
	whole := *f.holding(f.archive.horizon)
	whole.archive = nil
	var image bytes.Buffer
	whole.WriteTo(&image) // which cannot fail
	return snapshot{bytes.Clone(image.Bytes()), whole.version, whole.horizon, whole.weight}
}

// purgedTo returns a copy of f, without its archive, that has a later horizon and has been swept.
func (f *Frozen) purgedTo(horizon mesh.Vector) *Frozen {
	d := &Doc{version: f.version, horizon: horizon, metadata: f.metadata.frozen(), sweep: f.sweep, limits: f.limits}
	d.weight.summarized = new(atomic.Int64)
	// The copy owns none of f's leaves and pages, so it clones those that it changes.
	d.generations = generations{now: f.lease.generation + 1, shared: f.lease.generation}
	var leaves []*leaf
	chars := make([]int, f.names.count)
	for l := range f.leaves() {
		leaves = append(leaves, l)
		for s := range l.all() {
			if s.length() > 0 {
				chars[f.authorOf(l.dots[s.ins])-1] += s.length()
			}
		}
	}
	d.restoreAuthors(chars)
	d.buildTree(leaves)
	d.sweep.next = d.carry(address{0, f.sweptLeaves()})
	for d.sweepStep() {
	}
	return d.Freeze()
}

// encode writes all of the archive but its snapshot's image.
func (a *archive) encode(out *columnWriter) []byte {
	w := &out.columns[0]
	for _, v := range []mesh.Vector{a.horizon, a.periodStart, a.snapshot.version, a.snapshot.horizon} {
		w.Vector(v)
	}
	w.Count(a.snapshot.weight)
	w.Count(a.log.weight)
	writeMarks(&out.columns[1], a.marks)
	out.columns[2] = append(out.columns[2], a.log.data...)
	return out.pack(0, archiveColumns)
}

const archiveColumns = 3

// decodeArchive reads the rest of an archive, and keeps the snapshot's image as it is.
func (d *Doc) decodeArchive(image []byte, p part) error {
	r := p[0]
	a := &archive{horizon: r.Vector(), periodStart: r.Vector(), next: new(atomic.Pointer[nextSnapshot])}
	a.snapshot = snapshot{image, r.Vector(), r.Vector(), int(r.Below(1 << 31))}
	a.log = editLog{bytes.Clone(p[2].Rest()), int(r.Below(1 << 31))}
	a.marks = readMarks(p[1])
	a.previousStart, a.used, a.needed = d.horizon, d.horizon, d.horizon
	if !d.horizon.Includes(a.horizon) || !d.version.Includes(a.periodStart) {
		return wire.ErrMalformed
	}
	d.archive = a
	return p[:2].end()
}
