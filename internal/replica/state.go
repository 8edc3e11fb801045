package replica

import (
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/pool"
	"quillmesh.dev/quillmesh/internal/wire"
)

// state is what the applied entries add up to, apart from the documents.
type state struct {
	applied mesh.Vector
	epoch   uint64 // the Number of the newest epoch begun
	roster  mesh.Roster
	branch  view.Timeline
	seen    [mesh.Sites]mesh.Vector // what every later entry of each site will have seen
	account *pool.Account

	// Each site's receipts beyond filed, in order. The earlier ones are in two sites' archives.
	filed    mesh.Vector
	receipts [mesh.Sites][]*receipt
}

func (r *Replica) blankState() state {
	return state{account: pool.NewAccount(r.config.Shard, r.config.Site, r.config.Limit)}
}

// begin starts an epoch at the first of its begin entries, when the applied entries are exactly
// its starting state. A site that joins writes nothing before it has applied that. The others may have drafts.
func (s *state) begin(e *entry) {
	if e.epoch <= s.epoch {
		return
	}
	for site := range (e.roster &^ s.roster).All() {
		s.seen[site] = s.applied
	}
	s.epoch, s.roster, s.branch = e.epoch, e.roster, e.branch
	s.account.Begin(e.epoch, e.roster)
}

// stable is the applied entries to which no entry still to come is concurrent.
// No further copy of such an edit can turn up, so its receipt is final.
//
// Only stable entries may leave the log. A replica that has applied something
// that this one has not has then applied all that left, and can be sent a tail.
// Any other can be sent a snapshot. Without this, two could each lack what the other threw away.
func (s *state) stable() mesh.Vector {
	stable := s.applied
	for site := range s.roster.All() {
		seen := s.seen[site]
		seen[site] = s.applied[site]
		stable = stable.Meet(seen)
	}
	return stable
}

// freeze returns a function that encodes the state as it is now, and may run on any goroutine.
func (s *state) freeze() func() []byte {
	w := new(wire.Writer)
	w.Vector(s.applied)
	w.Uint(s.epoch)
	w.Byte(byte(s.roster))
	s.branch.Write(w)
	w.Vector(s.filed)
	for site := range mesh.Sites {
		w.Vector(s.seen[site])
		writeReceipts(w, s.receipts[site])
	}
	writeAccount := s.account.Freeze()
	return func() []byte {
		writeAccount(w)
		return *w
	}
}

func (s *state) read(r *wire.Reader) {
	s.applied, s.epoch, s.roster, s.branch, s.filed = r.Vector(), r.Uint(), r.Roster(), view.ReadTimeline(r), r.Vector()
	for site := range mesh.Everyone.All() {
		s.seen[site], s.receipts[site] = r.Vector(), readReceiptList(r, site)
	}
	if s.account.Decode(r) != nil {
		r.Fail()
	}
}
