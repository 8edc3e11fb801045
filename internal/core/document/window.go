package document

import (
	"time"

	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// window is the versions of a document that are still usable. Each member of the view promises, in its log,
// to admit no base older than some version. Below all of their promises lies the watermark,
// and the text purges what was deleted behind it.
type window struct {
	watermark  mesh.Vector
	promised   [mesh.Sites]mesh.Vector // as applied
	logged     mesh.Vector             // by this site, as logged
	candidates []candidate             // for this site's next promises, oldest first
	notedAt    mesh.Vector             // the shard's applied entries when the last candidate was noted, or later
}

// candidate is a version, and a time by which it existed.
type candidate struct {
	version mesh.Vector
	at      mesh.Instant
	wall    time.Time // by the fastest clock
}

func (w *window) anyPromise() mesh.Vector {
	return w.promised[0].Join(w.promised[1]).Join(w.promised[2])
}

// Admits reports whether an edit may have this base. It honours every site's promise, so that a site that rejoins inherits the watermark.
func (d *Document) Admits(base mesh.Vector) bool {
	return base.Includes(d.window.logged.Join(d.window.anyPromise()))
}

// Watermark is the version behind which the text may have been purged.
func (d *Document) Watermark() mesh.Vector { return d.window.watermark }

// PromiseLogged notes a promise of this site's that is in its log. It binds from that moment.
func (d *Document) PromiseLogged(version mesh.Vector) {
	d.window.logged = d.window.logged.Join(version)
}

// ApplyPromise takes in a site's promise to admit no base older than the version.
func (s *Set) ApplyPromise(d *Document, site mesh.Site, version mesh.Vector, members mesh.SiteSet, at Position) {
	w := &d.window
	w.promised[site] = w.promised[site].Join(version)
	watermark := w.promised[site]
	for member := range members.All() {
		watermark = watermark.Meet(w.promised[member])
	}
	if watermark == d.version && w.watermark != watermark {
		// The document has been idle for the whole window. Only a new image takes its deleted text out of the next load.
		d.manifest.Replay = max(d.manifest.Replay, time.Hour)
	}
	w.watermark = w.watermark.Join(watermark)
	s.touch(d, at)
}

// noteCandidate records the newest version now and then. It waits until the last candidate is stable:
// then every version that lacks any of that one, at any site, lies within this one.
func (s *Set) noteCandidate(d *Document, at Position) {
	w, tuning := &d.window, &s.tuning
	if n := len(w.candidates); n > 0 {
		last := w.candidates[n-1]
		age, edits := s.now.Instant.Sub(last.at), d.version.Sum()-last.version.Sum()
		due := edits >= tuning.CandidateEdits && age >= tuning.WindowTime/120 || s.oldByTheWall(last, s.sweepEvery())
		if !due || !at.Stable().Includes(w.notedAt) && age < s.sweepEvery() {
			return
		}
	}
	w.candidates, w.notedAt = append(w.candidates, candidate{d.version, s.now.Instant, s.now.Fastest}), at.Applied()
}

// oldByTheWall reports whether every clock within hearing, and at least two, say that a candidate has the given age.
func (s *Set) oldByTheWall(c candidate, age time.Duration) bool {
	return !s.now.Slowest.IsZero() && s.now.Slowest.Sub(c.wall) >= age
}

// expired reports whether the versions that a candidate includes need no longer be usable.
// The shortest time for which they must be is measured by this process's own monotonic clock.
func (s *Set) expired(d *Document, c candidate) bool {
	age, behind := s.now.Instant.Sub(c.at), d.version.Sum()-c.version.Sum()
	return age >= s.tuning.WindowTime && (behind >= s.tuning.WindowEdits || s.oldByTheWall(c, s.tuning.WindowLimit))
}

// Promise is a version of a document, before which this site will admit no base.
type Promise struct {
	Doc     *Document
	Version mesh.Vector
}

// DuePromises returns the promises that this site is to log now.
func (s *Set) DuePromises(at Position) (due []Promise) {
	if s.now.Instant.Sub(s.promisesAt) < s.tuning.WindowTime/120 {
		return nil
	}
	s.promisesAt = s.now.Instant
	s.sweep(at)
	for _, d := range s.open {
		// The candidate before the newest expired one may be promised: that one includes every version which the promise rules out.
		w, version := &d.window, mesh.Vector{}
		for len(w.candidates) > 1 && s.expired(d, w.candidates[1]) {
			version, w.candidates = w.candidates[0].version, w.candidates[1:]
			s.markDirty(d)
		}
		if !w.promised[s.site].Includes(version) {
			d.PromiseLogged(version)
			due = append(due, Promise{d, version})
		}
	}
	return due
}

// sweeping is the search for documents that nobody uses, and that still hold deleted text.
type sweeping struct {
	next mesh.Instant
	from string // where the next page begins
	busy bool
}

const sweepPage = 1000

func (s *Set) sweepEvery() time.Duration { return s.tuning.WindowLimit / 64 }

// lacksCandidate reports whether a document that gets no more edits would keep some of its window for ever.
// Its newest version can be promised only once it is in the last two candidates.
func (r *record) lacksCandidate(site mesh.Site) bool {
	c, n := r.window.candidates, len(r.window.candidates)
	return !r.window.promised[site].Includes(r.version) && (n < 2 || c[n-2].version != r.version)
}

// awaitsPromise reports whether a record should stay in memory, for a promise that is logged or soon will be.
func (s *Set) awaitsPromise(w *window) bool {
	return !w.anyPromise().Includes(w.logged) || len(w.candidates) > 1 && s.oldByTheWall(w.candidates[1], s.tuning.WindowLimit)
}

// sweep brings into memory, a page at a time, the records whose windows need attention. Their texts stay on the disk.
func (s *Set) sweep(at Position) {
	if s.sweeping.busy || s.now.Instant < s.sweeping.next {
		return
	}
	s.sweeping.busy = true
	clock, tables, from := &Set{site: s.site, tuning: s.tuning, now: s.now}, s.tables, s.sweeping.from
	s.startJob(job.Compute, func() job.Result {
		var names []string
		err := tables.eachRecord(from, func(name string, m *pb.Document) bool {
			r := recordFrom(m, clock.now.Instant)
			if r.lacksCandidate(clock.site) || clock.awaitsPromise(&r.window) {
				names = append(names, name)
			}
			return len(names) < sweepPage
		})
		return job.Result{Err: err, Then: func() { s.finishSweep(names, at) }}
	})
}

func (s *Set) finishSweep(names []string, at Position) {
	s.sweeping = sweeping{next: s.now.Instant.Add(s.sweepEvery())}
	if len(names) == sweepPage {
		s.sweeping = sweeping{next: s.now.Instant.Add(s.tuning.IdleAfter), from: names[sweepPage-1] + "\x00"}
	}
	for _, name := range names {
		s.Get(name)
	}
	for _, d := range s.open {
		if d.lacksCandidate(s.site) {
			s.noteCandidate(d, at)
			s.markDirty(d)
		}
	}
}

// writeTo keeps the candidates' ages. Time spent on a disk does not count towards those, which errs towards a longer window.
func (w *window) writeTo(m *pb.Document, now mesh.Instant) {
	m.Watermark = pb.Numbers(w.watermark)
	for _, promise := range w.promised {
		m.Promises = append(m.Promises, &pb.Document_Promise{Version: pb.Numbers(promise)})
	}
	for _, c := range w.candidates {
		m.Candidates = append(m.Candidates, &pb.Document_Candidate{
			Version: pb.Numbers(c.version), AgeMilliseconds: now.Sub(c.at).Milliseconds(), UnixMilliseconds: c.wall.UnixMilli(),
		})
	}
}

func windowFrom(m *pb.Document, now mesh.Instant) window {
	w := window{watermark: pb.Vector(m.GetWatermark()), notedAt: pb.Vector(m.GetTouched())}
	for site, promise := range m.GetPromises()[:min(mesh.Sites, len(m.GetPromises()))] {
		w.promised[site] = pb.Vector(promise.GetVersion())
	}
	for _, c := range m.GetCandidates() {
		age := time.Duration(c.GetAgeMilliseconds()) * time.Millisecond
		w.candidates = append(w.candidates, candidate{pb.Vector(c.GetVersion()), now.Add(-age), time.UnixMilli(c.GetUnixMilliseconds())})
	}
	return w
}
