package health

import "quillmesh.dev/quillmesh/internal/mesh"

// Link is what a node's connections to one site have lately done. It tells a request that was lost from one whose answer is slow.
// A reset is over too soon to change a grade, but loses the small messages that were on their way. Large ones outlast it.
type Link struct {
	ReplacedAt mesh.Instant // when small messages last began to take another connection
	ArrivingAt mesh.Instant // when a piece of a large message last came
	// AnswersFrom is when the first answer can come, after messages have left a relay for a link that lags.
	AnswersFrom mesh.Instant
	// ArrivingBytes is the size of that whole message, and ArrivingSubject what it answers, or 0 if its sender has not said.
	ArrivingBytes   int
	ArrivingSubject uint64
	// SendingSince is when the oldest large message that is still on its way to the site was sent, or 0 if there is none.
	// Only those for edits and votes count.
	SendingSince mesh.Instant
}

// StillSending reports whether a large message that was sent before some moment has yet to reach the site.
func (l Link) StillSending(before mesh.Instant) bool {
	return l.SendingSince != 0 && l.SendingSince < before
}

// ReplacedSince reports whether a small message that was sent at some moment, or its answer, may have been lost with its connection.
func (l Link) ReplacedSince(sentAt mesh.Instant) bool { return l.ReplacedAt > sentAt }

// awaitsLongerRoute reports whether a site's silence may only be the gap between the last answer by a relay, and the first by its own link.
func (d *Detector) awaitsLongerRoute(s mesh.Site) bool {
	from := d.links[s].AnswersFrom
	return from != 0 && d.now < from.Add(d.silence/2) && d.heard.Has(s)
}

// SetLinks is called with SetTime.
func (d *Detector) SetLinks(links [mesh.Sites]Link) { d.links = links }

// Link describes the way to one of the other sites.
func (d *Detector) Link(s mesh.Site) Link { return d.links[s] }
