package text

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"weak"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// coldHistory keeps a document's old versions in compact form, until one of them is needed.
//
// A short text with a long window is nearly all history, and nearly all edits and reads use only the
// newest part of it. A cold history is an encoded snapshot of the whole document, and a log of the edits since.
// Together they can reproduce every usable version, so the document's leaves and histories may be purged
// far past its true watermark. Doc.watermark is then only the oldest version that is in memory.
//
// A Doc that needs an older version decodes the snapshot, replays the log and takes the result's place.
// A Frozen does the same apart from its Doc, and readers share that work. Snapshots are made while a Frozen is being encoded, which
// is off the editing goroutine already, and Tidy picks them up. From then on the snapshot and the log may be only on the disk (shelf.go).
//
// A document that is mostly history gets one by itself, and lets go of versions as it counts edits. Any other does at its owner's word: see KeepInMemoryFrom.
type coldHistory struct {
	watermark mesh.Vector // the document's true watermark
	snapshot  snapshot
	log       editLog
	pinKinds  PinKinds // has those of every version from the true watermark to Doc.watermark

	// Edits are counted off in periods, to tell which versions are recent.
	periodStart, previousStart mesh.Vector
	used                       mesh.Vector // included in periodStart, and in every version used since
	needed                     mesh.Vector // the same for previousStart

	shelvesDetails bool // see ShelveDetails

	// An old version is one from before previousStart. These are kept for ReleaseOldVersions.
	usedOld  bool // one has been used since the last call
	holdsOld bool // one was used before that, and has not been released

	next     *atomic.Pointer[rewritten]
	decoding weak.Pointer[Decoding] // the latest that was begun for a reader
}

// A Decoding brings the old versions back for readers, apart from the Doc. It lasts while one of them has it.
// A read does it if nobody has, however long that takes. So a reader with a deadline has it done beforehand.
type Decoding struct {
	version    mesh.Vector // the newest that it has
	weight     int
	restored   func() *Frozen
	begun      atomic.Bool
	done       chan struct{}
	unreadable atomic.Bool

	mu       sync.Mutex
	admitted bool
}

func newDecoding(f *Frozen) *Decoding {
	a, restored := f.coldHistory, f.restored
	s := &Decoding{version: f.version, weight: f.weight + a.weight() + a.wholeWeight(), done: make(chan struct{})}
	s.restored = sync.OnceValue(func() *Frozen {
		defer close(s.done)
		defer func() {
			if p := recover(); p != nil {
				err, _ := p.(error)
				s.unreadable.Store(errors.Is(err, ErrUnreadable))
				panic(p)
			}
		}()
		return restored()
	})
	return s
}

// Admit reports whether room has been found for it, by this reader or another.
// The weight is that of the result, and of the document, which it keeps in memory too.
func (s *Decoding) Admit(findRoom func(weight int) bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.admitted = s.admitted || findRoom(s.weight)
	return s.admitted
}

// Run does the work, unless another caller has begun it. If it panics, so does every read that needs it.
func (s *Decoding) Run() {
	if !s.begun.Swap(true) {
		s.restored()
	}
}

// Done is closed when reads no longer wait for it.
func (s *Decoding) Done() <-chan struct{} { return s.done }

// IsUnreadable reports whether it has failed because the disk did not give the cold history. A later one may succeed.
func (s *Decoding) IsUnreadable() bool { return s.unreadable.Load() }

func (s *Decoding) isDone() bool {
	select {
	case <-s.done:
		return true
	default:
		return false
	}
}

// Decoding is what a Frozen from FreezeBetween needs for its two versions, or nil if neither is cold.
func (f *Frozen) Decoding() *Decoding { return f.decoding }

// FreezeBetween is FreezeFor for a reader of two versions, of which one or both may be cold. Readers that come together share one decoding.
// It returns nil if one is under way that lacks a version, since a queue of them would have no end. The Doc must then decode them itself.
func (d *Doc) FreezeBetween(since, at mesh.Vector) *Frozen {
	if !d.IsCold(since.Meet(at)) {
		return d.FreezeFor(at)
	}
	shared := d.coldHistory.decoding.Value()
	serves := shared != nil && shared.version.Includes(since.Join(at)) && !shared.IsUnreadable()
	if shared != nil && !serves && !shared.isDone() {
		return nil
	}
	f := d.FreezeFor(at)
	if !serves {
		shared = newDecoding(f)
		d.coldHistory.decoding = weak.Make(shared)
	}
	f.decoding, f.restored = shared, shared.restored
	return f
}

// snapshot is a document with all its usable versions.
type snapshot struct {
	image              blob // nil until the first is made
	version, watermark mesh.Vector
	weight             int // when it is decoded
}

// rewritten is what an image has of a cold history. It replaces the snapshot, and the start of the log.
type rewritten struct {
	snapshot    snapshot
	log, covers editLog
}

// coldLimits say which documents get a cold history.
type coldLimits struct {
	minWindow    uint64 // in edits
	charsPerEdit int    // the most text for each edit in the window; a longer text is not mostly history
	// These two bound the time and memory that it takes to bring old versions back.
	maxWeight, maxLogWeight int
}

// IsCold reports whether a usable version is held only in compact form. Passing it to Len, Slice, Fits or
// Apply first decodes the document's history, which takes about 2 µs for each edit in the window.
// FreezeFor leaves that work to the reader of the Frozen.
func (d *Doc) IsCold(v mesh.Vector) bool {
	return d.coldHistory != nil && d.isUsable(v) && !v.Includes(d.watermark)
}

// use must be called before the histories are asked about a version.
func (d *Doc) use(v mesh.Vector) {
	a := d.coldHistory
	if a == nil {
		return
	}
	if !a.usedOld && !v.Includes(a.previousStart) {
		a.usedOld = true
	}
	if v.Includes(a.used) && v.Includes(a.needed) && v.Includes(d.watermark) {
		return
	}
	a.used, a.needed = a.used.Meet(v), a.needed.Meet(v)
	if d.IsCold(v) {
		d.restoreAll()
	}
}

// ReleaseOldVersions has Tidy free the old versions, if some were in use and none has been used since the last call.
// It reports whether that is so. Call it now and then: periods are counted in edits, and last long once those are few.
func (d *Doc) ReleaseOldVersions() bool {
	a := d.coldHistory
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

// isWhole is for a document with a cold history, and reports whether all of that is in memory too.
func (d *Doc) isWhole() bool { return d.watermark == d.coldHistory.watermark && !d.lacksDetails }

// restoreAll brings every usable version, and all details, back into memory. The cold history stays, for when they are unused again.
func (d *Doc) restoreAll() {
	a := d.coldHistory
	if d.isWhole() {
		return
	}
	volumes := d.patches.volumes // Earlier readers may still need them.
	*d = *a.restore(d.version, d.limits, d.stopped)
	d.patches.volumes = volumes
	d.whole, d.part, d.sweep.purge = layout{}, layout{}, nil
	d.coldHistory, d.longestWindow = a, d.Window()
}

// ErrWrongHistory is the cause of a panic. A cold history is not decoded until it is needed, so one that was wrong before
// its image got a checksum shows only then, in a call that has no error to return. The document must be made again from its edits.
var ErrWrongHistory = errors.New("text: the cold history is wrong")

// restore returns the document, at the given newest version, with every usable version in memory.
func (a *coldHistory) restore(version mesh.Vector, limits *limits, stopped func() error) *Doc {
	d, err := decode(bytes.NewReader(a.snapshot.image.bytes()), limits)
	if err == nil && limits.ignoresConflicts {
		d.IgnoreConflicts()
	}
	if err == nil {
		d.stopped = stopped
		err = a.log.replay(d)
	}
	if err != nil || d.version != version {
		panic(fmt.Errorf("%w: it does not lead to version %v: %v", ErrWrongHistory, version, err))
	}
	d.Settle(a.watermark)
	return d
}

// logColdEdit logs an edit that is about to be applied. If that would make
// the cold history too slow to restore, the document does without one for now.
func (d *Doc) logColdEdit(e *Edit) {
	switch {
	case d.coldHistory == nil:
	case d.OutgrowsColdHistory(estimateWeight(e)):
		d.restoreAll()
		d.coldHistory = nil
	default:
		d.coldHistory.log.append(e, d.version)
	}
}

// OutgrowsColdHistory reports whether edits of some weight would make the document decode its old versions, whatever their bases.
func (d *Doc) OutgrowsColdHistory(weight int) bool {
	a, limits := d.coldHistory, &d.limits.coldHistory
	return a != nil && (a.log.weight+weight > limits.maxLogWeight || a.wholeWeight()+weight > limits.maxWeight)
}

// KeepInMemoryFrom says that the versions which lack any of v are unlikely to be used. They stay usable.
// Tidy lets them go from memory once an image has them: see AwaitsImage.
func (d *Doc) KeepInMemoryFrom(v mesh.Vector) {
	if v = v.Meet(d.version); d.watermark.Includes(v) {
		return
	}
	if d.staysWhole = false; d.coldHistory == nil {
		d.startColdHistory(d.watermark)
	}
	if a := d.coldHistory; a != nil {
		a.periodStart, a.previousStart, a.used, a.needed = a.periodStart.Join(v), a.previousStart.Join(v), a.used.Join(v), a.needed.Join(v)
	}
}

// InMemoryFrom is the oldest version that is not cold.
func (d *Doc) InMemoryFrom() mesh.Vector { return d.watermark }

// HasColdHistory reports whether old versions are being kept in compact form, though they may be in memory too.
func (d *Doc) HasColdHistory() bool { return d.coldHistory != nil }

// ColdWeight is about how much more the document would weigh with every usable version and all details in memory.
func (d *Doc) ColdWeight() int {
	if d.coldHistory == nil {
		return 0
	}
	return max(0, d.coldHistory.wholeWeight()-d.Weight())
}

// AwaitsImage reports whether WriteToShelf would free more than so many bytes, or must soon make a snapshot.
func (d *Doc) AwaitsImage(worthFreeing int) bool {
	a := d.coldHistory
	switch {
	case a == nil || a.next.Load() != nil:
		return false
	case a.snapshot.image == nil:
		return a.isOfUse()
	}
	return a.snapshot.image.heldBytes()+a.log.packed.heldBytes()+capacity(a.log.data) > worthFreeing || a.hasLongLog(d.limits, overdue)
}

// SnapshotWeight is about the memory that the next image takes to write, if it is due to have a new snapshot. That is made from a copy
// with every usable version. It also reports whether the image may be written without one.
func (d *Doc) SnapshotWeight() (weight int, canWait bool) {
	a := d.coldHistory
	if a == nil {
		return 0, true
	}
	if a.adoptLastImage(); d.isWhole() || !a.needsSnapshot(d.version, d.limits, due) {
		return 0, true
	}
	return a.wholeWeight(), !a.needsSnapshot(d.version, d.limits, overdue)
}

// maintainColdHistory starts or ends the cold history, and lets the versions that it holds go from memory if they are not in use.
func (d *Doc) maintainColdHistory() {
	a, isMostlyHistory := d.coldHistory, d.IsMostlyHistory()
	if d.staysWhole && (a == nil || d.isWhole()) {
		d.coldHistory = nil
		return
	}
	if a == nil {
		if isMostlyHistory {
			d.startColdHistory(d.version)
		}
		return
	}
	if d.isWhole() && !a.shelvesDetails && !isMostlyHistory && a.watermark.Includes(a.previousStart) {
		d.coldHistory = nil
		return
	}
	a.adoptLastImage()
	period := max(d.limits.coldHistory.minWindow/2, (d.version.Sum()-a.watermark.Sum())/16)
	if isMostlyHistory && d.version.Sum()-a.periodStart.Sum() >= period {
		a.previousStart, a.needed = a.periodStart, a.used
		a.periodStart, a.used = d.version, d.version
	}
	if a.snapshot.image == nil {
		return
	}
	if d.raiseWatermark(a.needed); a.shelvesDetails && !d.lacksDetails && d.sweep.purge == nil {
		d.dropDetails()
	}
}

// adoptLastImage must come before the next image is begun, or that would not know which chunks the document goes on to use.
func (a *coldHistory) adoptLastImage() {
	if next := a.next.Load(); next != nil {
		a.snapshot, a.log, a.next = next.snapshot, a.log.replacing(next.covers, next.log), new(atomic.Pointer[rewritten])
	}
}

// StayWhole keeps a document from getting a cold history by itself, and ends one that has let nothing go yet. KeepInMemoryFrom and ShelveDetails undo it.
// Each edit of a document that has one is merged a second time, for a snapshot.
func (d *Doc) StayWhole(stays bool) { d.staysWhole = stays }

// IsMostlyHistory is true of a short text with a long window.
func (d *Doc) IsMostlyHistory() bool {
	window, limits := d.version.Sum()-d.Watermark().Sum(), &d.limits.coldHistory
	return window >= limits.minWindow && uint64(d.history.newestSum) <= window*uint64(limits.charsPerEdit)
}

func (d *Doc) startColdHistory(periodStart mesh.Vector) {
	limits := &d.limits.coldHistory
	if d.weight.total()+limits.maxLogWeight > limits.maxWeight {
		return
	}
	d.coldHistory = &coldHistory{
		watermark:   d.watermark,
		snapshot:    snapshot{weight: d.weight.total()},
		periodStart: periodStart, previousStart: periodStart, used: periodStart, needed: d.watermark,
		next: new(atomic.Pointer[rewritten]),
	}
}

// isOfUse is false until something may go from memory. A snapshot would only add to the weight.
func (a *coldHistory) isOfUse() bool {
	return a.snapshot.image != nil || a.shelvesDetails || !a.watermark.Includes(a.needed)
}

// wholeWeight is about that of the document with every usable version in memory.
func (a *coldHistory) wholeWeight() int { return a.snapshot.weight + a.log.weight }

// raiseWatermark lets the versions that lack any of h go from memory.
func (d *Doc) raiseWatermark(h mesh.Vector) {
	if d.watermark.Includes(h) {
		return
	}
	h = h.Join(d.watermark)
	if d.coldHistory != nil {
		d.coldHistory.pinKinds |= d.pinKinds
	}
	d.watermark = h
}

func (a *coldHistory) weight() int {
	if a == nil {
		return 0
	}
	n := a.snapshot.image.weight() + a.log.packed.weight() + capacity(a.log.data)
	if next := a.next.Load(); next != nil && next.snapshot.version != a.snapshot.version {
		n += next.snapshot.image.weight()
	}
	return n
}

// holding returns f, or if v is cold, the same document with every usable version in memory.
func (f *Frozen) holding(v mesh.Vector) *Frozen {
	if f.coldHistory == nil || v.Includes(f.watermark) {
		return f
	}
	return f.restored()
}

// restore is called at most once for a Frozen, through restored.
func (f *Frozen) restore() *Frozen {
	codecSlots <- struct{}{}
	defer func() { <-codecSlots }()
	d := f.coldHistory.restore(f.version, f.limits, nil)
	for d.sweepStep() {
	}
	return d.Freeze()
}

// forEncoding returns the same document with an up-to-date snapshot, and only
// recent versions outside it, so that decoding it takes little time and memory.
func (f *Frozen) forEncoding(w *columnWriter, u urgency) *Frozen {
	if f.coldHistory == nil {
		return f
	}
	a, recent := *f.coldHistory, *f
	if !a.isOfUse() {
		recent.coldHistory = nil
		return &recent
	}
	if a.needsSnapshot(f.version, f.limits, u) {
		a.snapshot, a.log = f.takeSnapshot(), editLog{}
	}
	a.log = a.log.pack(w)
	if dropsDetails := a.shelvesDetails && !f.lacksDetails; dropsDetails || !f.watermark.Includes(a.previousStart) {
		a.pinKinds |= f.pinKinds
		recent = *f.purgedTo(f.watermark.Join(a.previousStart), dropsDetails)
	}
	recent.coldHistory = &a
	return &recent
}

// urgency is how far a snapshot may be put off. Documents that began together fall due together, and must take turns.
type urgency uint64

const (
	due urgency = iota
	overdue
)

// needsSnapshot bounds the log, and how long deleted text outlives the watermark in the snapshot.
func (a *coldHistory) needsSnapshot(version mesh.Vector, limits *limits, u urgency) bool {
	expired, window := a.watermark.Sum()-a.snapshot.watermark.Sum(), version.Sum()-a.watermark.Sum()
	return a.snapshot.image == nil || a.hasLongLog(limits, u) || expired > window*uint64(1+u)/8
}

func (a *coldHistory) hasLongLog(limits *limits, u urgency) bool {
	return a.log.weight > limits.coldHistory.maxLogWeight*int(2+u)/4 || a.log.size() > maxPacked
}

func (f *Frozen) takeSnapshot() snapshot {
	f.coldHistory.snapshot.image.hold()
	f.coldHistory.log.packed.hold()
	whole := *f.holding(f.coldHistory.watermark).withDetails()
	whole.coldHistory = nil
	var image bytes.Buffer
	whole.WriteTo(&image) // which cannot fail
	return snapshot{blobOf(bytes.Clone(image.Bytes())), whole.version, whole.watermark, whole.weight}
}

// purgedTo returns a copy of f, without its cold history, that has a later watermark and has been swept.
func (f *Frozen) purgedTo(watermark mesh.Vector, dropsDetails bool) *Frozen {
	later := *f
	later.watermark, later.coldHistory = watermark, nil
	d := later.Thaw()
	chars := make([]int32, f.names.count)
	for l := range f.leaves() {
		for s := range l.all() {
			if s.length() > 0 {
				chars[f.authorOf(l.dots[s.ins])-1] += int32(s.length())
			}
		}
	}
	if d.restoreAuthors(chars); dropsDetails {
		d.dropDetails()
	}
	for d.sweepStep() {
	}
	return d.Freeze()
}
