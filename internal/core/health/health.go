// Package health is a replica's failure detector. It grades the other two sites by their answers to probes.
//
// Only progress depends on a grade. A wrong one can cost time, but can never lose an edit.
package health

import (
	"cmp"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// Detector grades the other sites. Its caller probes each of them several times a second.
type Detector struct {
	silence time.Duration
	now     mesh.Instant
	sites   [mesh.Sites]site
	heard   mesh.Roster
}

type site struct {
	answered  mesh.Moment
	roundTrip time.Duration
	ended     bool
}

// New returns a detector that grades a site Down once it has not answered for the given time.
func New(silence time.Duration) *Detector { return &Detector{silence: silence} }

// SetTime is called before any other method in each of the replica's turns.
func (d *Detector) SetTime(now mesh.Instant) { d.now = now }

// Answered records the answer to a probe, which shows that both directions of the link work.
func (d *Detector) Answered(s mesh.Site, sentAt mesh.Instant) {
	d.sites[s] = site{answered: mesh.At(d.now), roundTrip: d.now.Sub(sentAt)}
}

// ReportEnded grades a site Down at once, because its process is said to have ended. Its next answer undoes that.
func (d *Detector) ReportEnded(s mesh.Site) { d.sites[s].ended = true }

// Ended reports whether a site's process is said to have ended, and nothing has answered there since.
func (d *Detector) Ended(s mesh.Site) bool { return d.sites[s].ended }

// Update works out who is heard. The ignored sites are not, whatever they answer.
func (d *Detector) Update(ignored mesh.Roster) {
	d.heard = 0
	for s := range (mesh.Everyone &^ ignored).All() {
		if d.now.Since(d.sites[s].answered) < d.silence && !d.sites[s].ended {
			d.heard = d.heard.With(s)
		}
	}
}

// Heard is the sites that are not Down.
func (d *Detector) Heard() mesh.Roster { return d.heard }

// Prompt is the sites whose answers are not even late.
func (d *Detector) Prompt() (sites mesh.Roster) {
	for s := range d.heard.All() {
		if d.now.Since(d.sites[s].answered) < d.silence/3 {
			sites = sites.With(s)
		}
	}
	return sites
}

// Up is the sites whose entries come here as fast as any other way could bring them.
func (d *Detector) Up() (sites mesh.Roster) {
	for s := range d.heard.All() {
		if d.now.Since(d.sites[s].answered) < d.silence/5 && d.sites[s].roundTrip < d.silence/3 {
			sites = sites.With(s)
		}
	}
	return sites
}

// LastAnswer is when a site last answered a probe.
func (d *Detector) LastAnswer(s mesh.Site) mesh.Moment { return d.sites[s].answered }

// RoundTrip is how long a site's last answer took.
func (d *Detector) RoundTrip(s mesh.Site) time.Duration { return d.sites[s].roundTrip }

// Best narrows some sites to those with the best grade among them.
func (d *Detector) Best(sites mesh.Roster) mesh.Roster {
	return cmp.Or(sites&d.Up(), sites&d.Prompt(), sites)
}

// Nearest picks the site with the shortest round trip. It avoids those that just failed to help, if there is another.
func (d *Detector) Nearest(sites, failed mesh.Roster) mesh.Site {
	sites = cmp.Or(sites&^failed, sites)
	best := sites.First()
	for s := range sites.All() {
		if d.sites[s].roundTrip < d.sites[best].roundTrip {
			best = s
		}
	}
	return best
}
