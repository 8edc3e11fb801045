package replication

import (
	"time"

	"quillmesh.dev/quillmesh/internal/core/capacity"
	"quillmesh.dev/quillmesh/internal/core/peers"
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Sender decides what goes to the other sites, and when.
type Sender struct {
	config     *Config
	links      [mesh.Sites]link
	absentTail capacity.Part
	pacer
}

// link is what has gone to one other site.
type link struct {
	pushed  uint64         // this site's entries
	relayed uint64         // the third site's entries
	told    peers.Progress // in the last update

	bulk      mesh.Vector  // the end of the last large message
	bulkUntil mesh.Instant // until when that may be on its way

	answer       mesh.Vector  // the end of the last large answer to a fetch
	answerLeftBy mesh.Instant // by when the node's links had been given that

	lastVote uint64       // its vote on this site's entries
	voteDue  mesh.Instant // after which its next vote is overdue
}

func NewSender(config *Config) *Sender { return &Sender{config: config} }

// Next returns the update that is now due to a site, if one is. Own is this replica's progress in the given view.
// The caller sends it, and calls Sending.
//
// This site's new entries go out while its own disk is still syncing them.
// That is safe because a replica that restarts never writes in the same view again.
func (s *Sender) Next(to mesh.Site, own *peers.Progress, current *view.View) (Update, bool) {
	pushed := s.unpushed(to)
	runs := append(pushed, s.unrelayed(to, current)...)
	if !s.config.Health.Heard().Has(to) {
		return Update{}, false // It will fetch them when it is back.
	}
	if runs == nil && !s.newsIsDue(to, own) {
		return Update{}, false
	}
	u := Update{Progress: *own, Runs: runs, Awaited: pushed != nil && s.reliesOn(to)}
	link := &s.links[to]
	if link.told.View != own.View {
		u.View = current
	}
	link.told = *own
	return u, true
}

// unpushed takes those of this site's entries that are now to go to another.
func (s *Sender) unpushed(to mesh.Site) []shardlog.Run {
	site, logs, link := s.config.Site, s.config.Logs, &s.links[to]
	held := logs.Held()[site]
	// A site that is being refilled fetches its own old entries, and must not push them back.
	link.pushed = max(link.pushed, min(held, s.config.Peers.Of(to).Committed[site]))
	after := max(link.pushed, logs.Trimmed()[site])
	// They also go with a vote that cannot wait, since that costs no message.
	if after >= held || s.waits(s.reliesOn(to) || s.owesVote(to)) {
		return nil
	}
	s.expectVote(to)
	link.pushed = held
	return []shardlog.Run{logs.Run(site, after, held, shardlog.Unlimited)}
}

// unrelayed takes those of the third site's entries that are now to go to a peer.
//
// When a site hears the third one late or not at all, its partner passes on the third's entries as they come.
// Fetching would bring them too, but a round trip later each time, and meanwhile the partner's own entries,
// which depend on them, could not be applied. The partner also starts as soon as it misses the third itself:
// if that site has failed, its last entries are waiting for the other survivor's vote.
func (s *Sender) unrelayed(to mesh.Site, current *view.View) []shardlog.Run {
	site, logs, link := s.config.Site, s.config.Logs, &s.links[to]
	third, peer := mesh.Third(site, to), s.config.Peers.Of(to)

	needed := !peer.Up.Has(third) || !s.config.Health.Up().Has(third)
	inStep := peer.CaughtUp && (peer.View == current.Ballot || peer.View == current.Base)
	if !needed || !inStep || !peer.Up.Has(site) {
		link.relayed = 0
		return nil
	}
	after, held := max(link.relayed, peer.Held[third], logs.Trimmed()[third]), logs.Held()[third]
	if after >= held || s.waits(false) {
		return nil
	}
	link.relayed = held
	return []shardlog.Run{logs.Run(third, after, held, shardlog.Unlimited)}
}

// newsIsDue reports whether a site should get an update now, though there are no entries for it.
func (s *Sender) newsIsDue(to mesh.Site, own *peers.Progress) bool {
	return isNews(own, &s.links[to].told, s.config.Site) && !s.waits(s.owesVote(to))
}

// isNews reports whether a change matters to a site. The rest can wait for its next probe.
func isNews(now, told *peers.Progress, from mesh.Site) bool {
	switch {
	case now.View != told.View, now.Installed != told.Installed, now.Up != told.Up:
		return true
	case now.Pledged != told.Pledged, now.Retired != told.Retired:
		return true
	}
	// The receiver commits this site's entries on its word, and the third site's on its vote.
	return now.Voted != told.Voted || now.Committed[from] != told.Committed[from]
}

// Answer returns the update that answers a fetch. The caller sends it, and calls Sending.
// There is none if the asker lacks what is already on its way to it.
func (s *Sender) Answer(from mesh.Site, f *Fetch, own *peers.Progress, current *view.View) (Update, bool) {
	if s.lacksWhatIsOnItsWay(from, f.Have) {
		return Update{}, false
	}
	u := Update{Progress: *own, View: current, Fetched: f.Number}
	if f.View == current.Ballot {
		u.Runs = s.config.Logs.Runs(f.Have, u.Progress.Held, s.config.FetchBytes)
	} else if f.View.Less(current.Ballot) && f.Committed.Includes(u.Progress.Trimmed) {
		u.Runs = s.config.Logs.Runs(f.Committed, u.Progress.Held, s.config.FetchBytes)
	}
	return u, true
}

// lacksWhatIsOnItsWay goes by the link for an answer. On a narrow one that can take any time, and each copy would make it slower.
func (s *Sender) lacksWhatIsOnItsWay(site mesh.Site, have mesh.Vector) bool {
	link := &s.links[site]
	if s.config.Now() < link.bulkUntil && !have.Includes(link.bulk) {
		return true
	}
	return s.config.Health.Link(site).StillSending(link.answerLeftBy) && !have.Includes(link.answer)
}

// Sending records that an update of so many bytes is about to go to a site.
func (s *Sender) Sending(to mesh.Site, u *Update, size int) {
	s.SendingRuns(to, u.Runs, size)
	if u.Fetched != 0 && size >= BulkBytes {
		// After a view change, a fetch can claim only committed entries, though the rest have arrived.
		link := &s.links[to]
		link.bulk = link.bulk.Meet(s.config.Logs.Committed())
		link.answer, link.answerLeftBy = link.bulk, s.config.Now().Add(s.config.Retry)
	}
}

// SendingRuns is Sending for entries that go in any other message.
func (s *Sender) SendingRuns(to mesh.Site, runs []shardlog.Run, size int) {
	if size < BulkBytes {
		return
	}
	const pessimisticBytesPerSecond = 8 << 20
	link := &s.links[to]
	link.bulk = mesh.Vector{}
	for _, run := range runs {
		link.bulk[run.Site] = run.End()
	}
	link.bulkUntil = s.config.Now().Add(s.config.Retry + time.Duration(size)*time.Second/pessimisticBytesPerSecond)
}

// Enter is called when the replica enters another view.
func (s *Sender) Enter() {
	for site := range s.links {
		s.links[site].relayed = 0
	}
}

// Rewind has this site's entries beyond seq pushed, even if others of the same numbers were pushed before.
func (s *Sender) Rewind(seq uint64) {
	for site := range s.links {
		s.links[site].pushed = min(s.links[site].pushed, seq)
	}
}

// Skip says that this site's entries up to seq need no push.
func (s *Sender) Skip(seq uint64) {
	for site := range s.links {
		s.links[site].pushed = max(s.links[site].pushed, seq)
	}
}

// Trim frees the stable entries, but keeps a tail for any site that may ask for it.
// A site that is further behind than the tail is cheaper to serve with a snapshot.
// If memory is short it keeps far fewer, and a site that lags may then need a snapshot.
func (s *Sender) Trim(stable mesh.Vector, memoryShort bool) {
	logs := s.config.Logs
	spare := stable.Meet(logs.Written())
	for site := range mesh.Everyone.All() {
		for seq := logs.Trimmed()[site] + 1; seq <= spare[site] && !s.keepsOldest(site, seq, memoryShort); seq++ {
			logs.Trim(site, seq)
		}
	}
	s.absentTail.Set(s.config.AbsentTails, s.keptForAbsent())
}

// keptForAbsent is about how many more bytes the logs hold because a site is away.
func (s *Sender) keptForAbsent() (bytes int) {
	if s.config.Health.Heard() == s.config.others() {
		return 0
	}
	for site := range mesh.Everyone.All() {
		bytes += min(max(0, s.config.Logs.Bytes(site)-s.config.TailBytes/16), s.config.TailBytes/2)
	}
	return bytes
}

// Close gives back the Sender's part of what all the node's replicas share.
func (s *Sender) Close() { s.absentTail.Set(s.config.AbsentTails, 0) }

// keepsOldest reports whether to keep seq, the oldest entry of a site's log.
func (s *Sender) keepsOldest(site mesh.Site, seq uint64, memoryShort bool) bool {
	tail, bytes := s.config.TailBytes, s.config.Logs.Bytes(site)
	if memoryShort {
		tail /= 32
	}
	if bytes <= tail/16 {
		return true
	}
	// After a crash, a disk holds a little less than its site last reported.
	unsynced := uint64(tail >> 11)
	if memoryShort {
		unsynced = 0 // Otherwise a few large entries in every shard could keep it short for ever.
	}
	for other := range s.config.others().All() {
		peer := s.config.Peers.Of(other)
		switch {
		case peer.Committed[site] >= seq+unsynced:
			// It has the entry.
		case s.config.Health.Heard().Has(other):
			if bytes <= 32*tail {
				return true
			}
		case peer.Held[site]+unsynced >= seq-1: // It is away, but would not need a snapshot yet.
			if bytes <= tail/2 && !s.config.AbsentTails.Full() {
				return true
			}
		}
	}
	return false
}
