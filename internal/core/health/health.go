// Package health is a replica's one failure detector. It grades the other two sites by their answers to probes, and by the work that those show.
// Replication, catch-up and view changes all read these grades, and keep no notion of a slow site of their own.
//
// A wrong grade can cost time, but can never lose an edit. Its one other effect is on an ID conflict:
// a view change that takes a working site for Down keeps both contents, as if that site were lost.
package health

import (
	"cmp"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// Grade is how well a site seems to work, as seen from this one.
type Grade uint8

const (
	// Down means that the site has not answered for a whole silence, or that its process is known to have ended.
	Down Grade = iota
	// Slow means that it is heard, but that waiting for it would be noticed:
	// its last answer is overdue, its round trip is long, or its disk is slow.
	Slow
	// Up means that its entries and promises come here about as fast as any other way could bring them.
	Up
)

// The limits of Up, as shares of the silence. With the standard 1.2 s they are 240, 400 and 300 ms.
const (
	overdueShare   = 5 // since the last answer; probes go out every 100 ms
	roundTripShare = 3
	slowDiskShare  = 4 // for one save of the hard state
)

// Answer is what the answer to a probe says about health. That it came shows that both directions of the link work.
type Answer struct {
	SentAt mesh.Instant // of the probe
	Saving bool         // the site is waiting for its disk to sync its hard state
	Up     mesh.SiteSet // the sites that it grades Up
	Works  bool         // it is a member, has installed its view, and has caught up

	Incarnation uint64
}

// Detector grades the other sites. Its caller probes each of them several times a second.
type Detector struct {
	silence time.Duration // stretched
	stretch Stretch
	hush    hush
	now     mesh.Instant
	sites   [mesh.Sites]site
	links   [mesh.Sites]Link
	ignored mesh.SiteSet
	ended   mesh.SiteSet

	heard, up mesh.SiteSet // always follow from the rest
}

type site struct {
	answered      mesh.Moment
	sentAt        mesh.Instant // of the newest probe that was answered
	roundTrip     time.Duration
	savingSince   mesh.Moment
	up            mesh.SiteSet
	answers, work Record
	pace          Pace
}

// New returns a detector that grades a site Down once it has not answered for the given time.
func New(silence time.Duration) *Detector {
	d := &Detector{silence: silence}
	for s := range d.sites {
		d.sites[s].answers, d.sites[s].work = NewRecord(silence), NewRecord(silence)
		d.sites[s].pace = NewPace(silence)
	}
	return d
}

// SetTime is called first in each of the replica's cycles.
func (d *Detector) SetTime(now mesh.Instant) {
	d.now = now
	d.regrade()
}

// Stalled says that the replica's cycle begins so long after it was due.
func (d *Detector) Stalled(by time.Duration) { d.hush.stalled += max(by, 0) }

// Answered records the answer to a probe.
func (d *Detector) Answered(s mesh.Site, answer Answer) {
	site := &d.sites[s]
	overtaken := !site.answered.IsZero() && answer.SentAt < site.sentAt
	site.answered = mesh.At(d.now)
	// After a slow spell, old answers trickle in among the new. They show that the site lives, and no more.
	if !overtaken {
		site.sentAt, site.roundTrip, site.up = answer.SentAt, d.now.Sub(answer.SentAt), answer.Up
		if !answer.Saving {
			site.savingSince = mesh.Moment{}
		} else if site.savingSince.IsZero() {
			site.savingSince = mesh.At(d.now)
		}
	}
	if d.hush.end(d.now, site.pace.silence) {
		for s := range d.sites {
			d.sites[s].pace.Skip()
		}
	}
	site.pace.Answered(d.now)
	d.restretch()
	site.answers.Worked(0, d.now) // Whichever process it was: one that was replaced may answer in turn with the new.
	if answer.Works {
		site.work.Worked(answer.Incarnation, d.now)
	}
	d.ended = d.ended.Without(s)
	d.regrade()
}

// restretch goes by the best of the sites that have ever answered.
func (d *Detector) restretch() {
	least := Stretch(maxStretch)
	for s := range d.sites {
		if site := &d.sites[s]; !site.answered.IsZero() {
			least = min(least, site.pace.Stretch())
		}
	}
	if least == d.stretch {
		return
	}
	d.stretch, d.silence = least, least.Of(d.sites[0].pace.silence)
	for s := range d.sites {
		d.sites[s].answers.SetSilence(d.silence)
		d.sites[s].work.SetSilence(d.silence)
	}
}

// Stretched lengthens a limit on how long another site may take, by as much as the grades' own limits are.
func (d *Detector) Stretched(limit time.Duration) time.Duration { return d.stretch.Of(limit) }

// ReportEnded takes in a report that a site's process has ended. It is Down until it next answers.
func (d *Detector) ReportEnded(s mesh.Site) {
	d.ended = d.ended.With(s)
	d.regrade()
}

// Ignore has exactly these sites graded Down whatever they answer, because they belong to another cluster.
func (d *Detector) Ignore(sites mesh.SiteSet) {
	if sites != d.ignored {
		d.ignored = sites
		d.regrade()
	}
}

// Grade grades one of the other sites.
func (d *Detector) Grade(s mesh.Site) Grade {
	site := &d.sites[s]
	quiet := d.now.Since(site.answered)
	switch {
	case quiet >= d.silence && !d.awaitsLongerRoute(s) || d.ended.Has(s) || d.ignored.Has(s):
		return Down
	case quiet >= d.silence/overdueShare || site.roundTrip >= d.silence/roundTripShare || d.HasSlowDisk(s):
		return Slow
	}
	return Up
}

// HasSlowDisk reports whether a site has said for a while that it is saving.
func (d *Detector) HasSlowDisk(s mesh.Site) bool {
	since := d.sites[s].savingSince
	return !since.IsZero() && d.now.Since(since) >= d.silence/slowDiskShare
}

func (d *Detector) regrade() {
	var heard, up mesh.SiteSet
	for s := range mesh.Everyone.All() {
		grade := d.Grade(s)
		if grade != Down {
			heard = heard.With(s)
		}
		if grade == Up {
			up = up.With(s)
		}
	}
	d.heard, d.up = heard, up
}

// Heard is the sites that are not Down.
func (d *Detector) Heard() mesh.SiteSet { return d.heard }

// Up is the sites that are Up.
func (d *Detector) Up() mesh.SiteSet { return d.up }

// UpAnywhere is the sites that are Up here, and those that are Up at a site that is. That may include this site itself.
// If one is Up only there, it is only the link that fails, and the site in between relays what it sends.
func (d *Detector) UpAnywhere() mesh.SiteSet {
	sites := d.up
	for s := range d.up.All() {
		sites |= d.sites[s].up
	}
	return sites &^ d.ignored &^ d.ended
}

// Ended reports whether a site's process is said to have ended, and nothing has answered there since.
func (d *Detector) Ended(s mesh.Site) bool { return d.ended.Has(s) }

// LastAnswer is when a site last answered a probe.
func (d *Detector) LastAnswer(s mesh.Site) mesh.Moment { return d.sites[s].answered }

// RoundTrip is how long a site's last answer took.
func (d *Detector) RoundTrip(s mesh.Site) time.Duration { return d.sites[s].roundTrip }

// Best narrows some sites to those that are Up, if any is.
func (d *Detector) Best(sites mesh.SiteSet) mesh.SiteSet { return cmp.Or(sites&d.up, sites) }

// Nearest picks the site with the shortest round trip. It avoids those that just failed to help, if there is another.
func (d *Detector) Nearest(sites, failed mesh.SiteSet) mesh.Site {
	sites = cmp.Or(sites&^failed, sites)
	best := sites.First()
	for s := range sites.All() {
		if d.sites[s].roundTrip < d.sites[best].roundTrip {
			best = s
		}
	}
	return best
}
