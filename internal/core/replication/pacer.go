package replication

import (
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// pacer tells urgent work from the rest. An acknowledgement waits only for the quickest voter, so that one
// is sent entries, syncs them and answers at once. Every other sync and message serves only to show edits
// elsewhere, and is put off to the next beat, so that it is shared by many entries.
type pacer struct {
	batching bool // this cycle does only what is urgent
	beatAt   mesh.Instant
	deferred bool        // something was put off in this cycle
	awaited  mesh.Vector // the entries whose sites wait for this one's vote
	overdue  bool        // the quickest voter has not voted when it should have
}

// So long without a new vote, when one is expected, is taken for the start of a failure.
const overdueAfter = 15 * time.Millisecond

// Pace decides whether this cycle does all its work, or only what is urgent. Work is put off only if the caller allows.
func (s *Sender) Pace(mayBatch bool) {
	s.watchVotes()
	now := s.config.Now()
	s.deferred = false
	s.batching = mayBatch && !s.overdue && now < s.beatAt
	if s.batching {
		return
	}
	// On fast links a whole beat would be a large share of the round trip.
	beat := s.config.Beat
	for site := range s.config.Health.Heard().All() {
		beat = min(beat, s.config.Health.RoundTrip(site)/8)
	}
	s.beatAt = now.Add(beat)
}

// Hurry makes all work urgent until the next Pace.
func (s *Sender) Hurry() { s.batching = false }

// Deferred reports whether work was put off in this cycle, and until when.
func (s *Sender) Deferred() (until mesh.Instant, deferred bool) { return s.beatAt, s.deferred }

// Await notes that a site's acknowledgements wait for this one's vote on its entries up to seq.
func (s *Sender) Await(site mesh.Site, seq uint64) { s.awaited[site] = seq }

// SyncIsDue reports whether entries should be written to the disk now.
func (s *Sender) SyncIsDue() bool {
	held, written := s.config.Logs.Held(), s.config.Logs.Written()
	urgent := !written.Includes(held.Meet(s.awaited))
	return held != written && !s.waits(urgent)
}

// waits reports whether some work is put off to the beat.
func (s *Sender) waits(urgent bool) bool {
	if urgent || !s.batching {
		return false
	}
	s.deferred = true
	return true
}

// watchVotes stops the batching while the quickest voter is overdue. If it has failed, the other two sites now
// wait for each other, and each learns so about when the first such entries reach it. A false alarm costs a few syncs.
func (s *Sender) watchVotes() {
	now := s.config.Now()
	s.overdue = false
	for site := range s.config.others().All() {
		link, vote := &s.links[site], s.voteOf(site)
		if vote != link.lastVote {
			link.lastVote = vote
			link.voteDue = now.Add(overdueAfter)
		}
		if vote < link.pushed && now > link.voteDue && s.isQuickest(site) {
			s.overdue = true
		}
	}
}

// voteOf is how many of this site's entries another has voted for.
func (s *Sender) voteOf(site mesh.Site) uint64 { return s.config.Logs.VoteOf(site)[s.config.Site] }

// isQuickest reports whether no other site has voted for more of this one's entries.
// If the nearest site fails or its disk slows, the third overtakes it within a round trip.
func (s *Sender) isQuickest(site mesh.Site) bool {
	third := mesh.Third(s.config.Site, site)
	return !s.config.Health.Heard().Has(third) || s.voteOf(site) >= s.voteOf(third)
}

// reliesOn reports whether acknowledgements may be waiting for a site's vote.
func (s *Sender) reliesOn(site mesh.Site) bool { return s.overdue || s.isQuickest(site) }

// expectVote notes that entries are about to go to a site. If it owes no vote yet, the next takes a round trip.
func (s *Sender) expectVote(site mesh.Site) {
	link := &s.links[site]
	if s.voteOf(site) >= link.pushed {
		link.voteDue = s.config.Now().Add(s.config.Health.RoundTrip(site) + overdueAfter)
	}
}

// owesVote reports whether a site waits for a vote that has been cast, and that it has not been told of.
func (s *Sender) owesVote(site mesh.Site) bool {
	return s.links[site].told.Voted[site] < min(s.config.Logs.Voted()[site], s.awaited[site])
}
