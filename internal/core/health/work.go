package health

import (
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// Probation is how close two outages must be to make a site or a node unsteady, and how long it then stays so.
const Probation = 15 * time.Second

// Record grades a site or a node by the work that it does. One in a crash loop, behind a narrow link or mostly paused
// answers now and then, so silence says little of it. Retiring, takeover and the choice of the deciding site read this instead.
//
// Its law: a sign of life forgives only as much time as it lasts, unless it lasts for a whole silence.
type Record struct {
	silence time.Duration

	process  uint64 // the last that worked
	workedAt mesh.Moment
	resumed  mesh.Instant  // when the last gap in its work ended
	arrears  time.Duration // as they were at workedAt

	outageAt mesh.Moment   // when the last outage ended
	counted  time.Duration // the part of the arrears that outages account for
	relapsed bool          // the last outage came within Probation of the one before
	outages  int           // since it last worked for a whole silence
}

// NewRecord is for one that should be seen at work many times in each silence.
func NewRecord(silence time.Duration) Record { return Record{silence: silence} }

// SetSilence changes the limit by which it is judged from now on.
func (r *Record) SetSilence(silence time.Duration) { r.silence = silence }

// Worked records that one of its processes was seen doing its share. The times must not go back.
// An outage ends here if the process is a new one, or if the arrears have grown by another silence.
func (r *Record) Worked(process uint64, now mesh.Instant) {
	if r.workedAt.IsZero() {
		r.process, r.workedAt, r.resumed = process, mesh.At(now), now
	}
	restarted := process != r.process
	gap := now.Since(r.workedAt)
	switch {
	case r.inGap(now):
		r.arrears, r.resumed = r.arrears+gap, now
	case now.Sub(r.resumed) >= r.silence:
		r.arrears, r.outages = 0, 0
	default:
		r.arrears = max(0, r.arrears-gap)
	}
	r.process, r.workedAt, r.counted = process, mesh.At(now), min(r.counted, r.arrears)
	switch {
	case restarted || gap >= r.silence:
		r.counted = r.arrears
	case r.arrears-r.counted >= r.silence:
		r.counted += r.silence
	default:
		return
	}
	r.relapsed, r.outages = now.Since(r.outageAt) < Probation, r.outages+1
	r.outageAt, r.resumed = mesh.At(now), now
}

// inGap reports whether its next sign of work is overdue.
func (r *Record) inGap(now mesh.Instant) bool {
	return now.Since(r.workedAt) >= r.silence/overdueShare
}

// Arrears is the time that it has lost in gaps, less the time that it has worked between them. For a dead one, that is its silence.
func (r *Record) Arrears(now mesh.Instant) time.Duration { return r.arrears + now.Since(r.workedAt) }

// Unsteady reports whether it has lately had two outages in a row. It should then be given no work that another can do.
func (r *Record) Unsteady(now mesh.Instant) bool {
	return r.relapsed && now.Since(r.outageAt) < Probation
}

// Faltering reports whether it is unsteady, and has not worked for a whole silence since. Its work should then be taken from it.
func (r *Record) Faltering(now mesh.Instant) bool { return r.Unsteady(now) && r.outages > 0 }

// Missed reports whether it is of no more use than one that has been silent for a whole silence.
func (r *Record) Missed(now mesh.Instant) bool {
	return r.Faltering(now) || r.inGap(now) && (r.Unsteady(now) || r.Arrears(now) >= r.silence)
}

// Flapping reports whether it has come back twice, and each time failed again before it had worked for a whole silence.
func (r *Record) Flapping(now mesh.Instant) bool {
	return r.outages > 2 || r.outages == 2 && r.inGap(now)
}

// Arrears is that of a site's Record.
func (d *Detector) Arrears(s mesh.Site) time.Duration { return d.sites[s].work.Arrears(d.now) }

// Unsteady is that of a site's Record.
func (d *Detector) Unsteady(s mesh.Site) bool { return d.sites[s].work.Unsteady(d.now) }

// Overdue reports whether a site that was last seen at work at some moment should have been again by now.
func (d *Detector) Overdue(seen mesh.Moment) bool { return d.now.Since(seen) >= d.silence/overdueShare }

// Working is the sites that are heard, and not missed.
func (d *Detector) Working() (sites mesh.SiteSet) {
	for s := range d.heard.All() {
		if !d.sites[s].work.Missed(d.now) {
			sites = sites.With(s)
		}
	}
	return sites
}

// Flapping is the sites whose answers come and go. It judges those that are not members too, which have no work to show.
func (d *Detector) Flapping() (sites mesh.SiteSet) {
	for s := range mesh.Everyone.All() {
		if d.sites[s].answers.Flapping(d.now) {
			sites = sites.With(s)
		}
	}
	return sites
}

// Dependable reports whether a site is Up, and can be expected to stay so.
func (d *Detector) Dependable(s mesh.Site) bool {
	return d.up.Has(s) && d.Arrears(s) < d.silence && !d.Unsteady(s)
}
