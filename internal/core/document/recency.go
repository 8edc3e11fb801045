package document

import (
	"math"
	"time"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A version is usable for days, and nearly all are last used within a minute. So the texts keep in memory only as many as there is room for,
// the most recently used first, and leave the others on the disk. The time for which one stays halves with each eighth of the share that fills.
// Steady work therefore finds a level, and a node with memory to spare moves nothing.

// recency is which of a document's versions have been used lately. It bears only on speed.
type recency struct {
	// spells are the oldest version that was the newest, or was used, from each moment to the next. The earliest is first.
	spells []candidate
	due    mesh.Vector // is for text.KeepInMemoryFrom, once no job has the text
	floor  mesh.Vector // what that was last given

	detailsUsedAt mesh.Instant // by a reader of conflicts, or a settlement
	detailsAreDue bool         // as due, for text.ShelveDetails

	// Each use of what had been let go doubles the time for which this document keeps them.
	misses   int
	missedAt mesh.Instant
}

const (
	maxMisses = 4
	// spellsInRecentTime makes a spell as long as the shortest stay, which is that of a full share.
	spellsInRecentTime = 16
)

func (r *recency) use(v mesh.Vector, now mesh.Instant) {
	n := len(r.spells)
	if n == 0 {
		return
	}
	r.spells[n-1].version, r.due = r.spells[n-1].version.Meet(v), r.due.Meet(v)
	if !v.Includes(r.floor) {
		r.floor = r.floor.Meet(v)
		r.miss(now)
	}
}

func (r *recency) useDetails(hadGone bool, now mesh.Instant) {
	if r.detailsUsedAt, r.detailsAreDue = now, false; hadGone {
		r.miss(now)
	}
}

func (r *recency) miss(now mesh.Instant) { r.misses, r.missedAt = min(r.misses+1, maxMisses), now }

// forgetBefore is for versions that have been let go, however lately they were used.
func (r *recency) forgetBefore(v mesh.Vector) {
	for i := range r.spells {
		r.spells[i].version = r.spells[i].version.Join(v)
	}
	r.floor = r.floor.Join(v)
}

// begin starts a spell, and forgets what is older than the longest stay.
func (r *recency) begin(newest mesh.Vector, now mesh.Instant, longest time.Duration) {
	if n := len(r.spells); n == 0 || r.spells[n-1].version != newest {
		r.spells = append(r.spells, candidate{newest, now})
	}
	for len(r.spells) > 1 && now.Sub(r.spells[1].at) >= longest {
		r.spells = r.spells[1:]
	}
	if now.Sub(r.missedAt) >= longest {
		r.misses = 0
	}
}

// usedSince is included in every version that has been used since a moment. It is zero if that is not known.
func (r *recency) usedSince(moment mesh.Instant) mesh.Vector {
	oldest := r.spells[len(r.spells)-1].version
	for i := len(r.spells) - 1; i >= 0; i-- {
		if oldest = oldest.Meet(r.spells[i].version); r.spells[i].at <= moment {
			return oldest
		}
	}
	return mesh.Vector{}
}

// Shelves reports whether its text, when that was last in memory, kept only recent versions there or was about to.
func (d *Document) Shelves() bool { return d.shelves }

// longestStay is that of a share which is a quarter full. With more room than that, every version stays.
func (s *Set) longestStay() time.Duration { return 4 * s.tuning.WindowTime }

// stay is how long a version is now kept in memory after its last use.
func (s *Set) stay() time.Duration {
	full := min(1, float64(s.node.Used())/float64(s.node.limit))
	return time.Duration(float64(s.tuning.RecentTime) * math.Exp2(4-8*full))
}

// stayOf is longer for a document that has had to bring back what it let go.
func (s *Set) stayOf(d *Document) time.Duration {
	return min(s.stay()<<d.recent.misses, s.longestStay())
}

func (s *Set) shelveIfDue() {
	if s.tuning.RecentTime == 0 || !s.hasTurn(&s.shelvedAt, s.tuning.RecentTime/spellsInRecentTime) {
		return
	}
	now, stay, longest := s.now.Instant, s.stay(), s.longestStay()
	for _, d := range s.open {
		r := &d.recent
		if r.spells == nil && !d.IsResident() {
			continue
		}
		r.begin(d.version, now, longest)
		if stay <= longest {
			r.due = r.usedSince(now.Add(-s.stayOf(d)))
		}
		s.shelveIfCalm(d)
		d.busyText.staysWhole = d.busyText.staysWhole && stay > longest/4
		// A list of conflicts is asked for far more often than an old version, so their details wait for a share that is half full.
		r.detailsAreDue = stay <= longest/4 && now.Sub(r.detailsUsedAt) >= s.stayOf(d) && s.format.On().Has(wire.ShelvedDetails)
		if d.text != nil && s.shelve(d) {
			d.untidy = true
			s.activate(d)
		}
	}
}

// shelve tells a text what may leave memory, and reports whether there is anything. Short memory outranks a busy text's staying whole.
func (s *Set) shelve(d *Document) bool {
	versions, details := s.shelveVersions(d), s.shelveDetails(d)
	d.busyText.staysWhole = d.busyText.staysWhole && !versions && !details
	d.text.StayWhole(d.busyText.staysWhole)
	return versions || details
}

// shelveDetails asks less of a text that has a cold history already, since its sweeps then get cheaper too.
func (s *Set) shelveDetails(d *Document) bool {
	t, isDue := d.text, d.recent.detailsAreDue
	if d.recent.detailsAreDue = false; !isDue || t.LacksDetails() {
		return false
	}
	bytes := t.DetailWeight()
	isWorth := t.HasColdHistory() && bytes >= s.worthFreeing(t)/4 ||
		bytes >= max(s.worthFreeing(t), int(s.tuning.ShelveEdits)*versionBytes) && t.Weight() <= s.node.jobs.Limit()
	if isWorth {
		t.ShelveDetails()
	}
	return isWorth
}

func (s *Set) shelveVersions(d *Document) bool {
	t, due := d.text, d.recent.due.Meet(d.text.Version())
	d.recent.due = mesh.Vector{}
	staying := t.Version().Sum() - due.Sum()
	if staying >= t.Window() || !s.isWorthShelving(t, t.Window()-staying, staying) {
		return false
	}
	t.KeepInMemoryFrom(due)
	d.recent.floor = d.recent.floor.Join(due)
	return true
}

// isWorthShelving counts versions. Letting any go takes a sweep of the whole text.
// The first cost more: from then on each edit is logged, and merged again for a snapshot. That is made from a whole copy, for which the jobs' share must have room.
func (s *Set) isWorthShelving(t *text.Doc, leaving, staying uint64) bool {
	frees := int(leaving)*versionBytes >= s.worthFreeing(t)
	return frees && (t.HasColdHistory() || leaving >= max(s.tuning.ShelveEdits, staying) && t.Weight() <= s.node.jobs.Limit())
}

// worthFreeing is the least memory that pays for a sweep or an image, each of which reads the whole text. A full share is dearer than that time.
func (s *Set) worthFreeing(t *text.Doc) int {
	if s.isFullWith(0) {
		return t.Weight() / 10
	}
	return t.Weight() / 4
}

// isFullWith reports whether the texts would have nearly all of their share with so many more bytes.
func (s *Set) isFullWith(bytes int) bool { return s.node.Used()+bytes > s.node.limit/8*7 }
