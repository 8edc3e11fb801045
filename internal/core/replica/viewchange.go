package replica

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/dedup"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// promise carries view.Promises between the participants of a view change.
type promise struct{ view.Promises }

func (p *promise) write(w *wire.Writer) {
	w.Byte(isPromise)
	p.Write(w)
}

func (p *promise) deliver(r *Replica, from Address) {
	if r.installing() && !r.view.Learner() {
		r.early = append(r.early, earlyPromise{p, from})
		return
	}
	if r.view.ShouldPromise(from.Site, p.Proposal) {
		r.promise(p.Proposal)
	}
	r.view.Receive(from.Site, &p.Promises)
}

// earlyPromise came while a snapshot was being installed, when the logs and the hard state may not change.
type earlyPromise struct {
	*promise
	from Address
}

// refusal says that its sender will not promise a ballot.
type refusal struct{ ballot view.Ballot }

func (f *refusal) write(w *wire.Writer) {
	w.Byte(isRefusal)
	pb.Write(w, &pb.Refusal{Ballot: f.ballot.Proto()})
}

func readRefusal(r *wire.Reader) *refusal {
	var m pb.Refusal
	pb.Read(r, &m)
	return &refusal{shardlog.BallotFromProto(m.Ballot)}
}

func (f *refusal) deliver(r *Replica, _ Address) { r.view.Refused(f.ballot) }

// changeView takes whichever steps of a view change are due.
func (r *Replica) changeView() {
	if r.installing() || r.view.Learner() {
		return
	}
	for _, early := range r.early {
		early.deliver(r, early.from)
	}
	r.early = nil

	r.view.Advance()
	if next, decided := r.view.Decided(); decided {
		next.NoOps = r.resolveIDConflicts(next.Start)
		r.adopt(next)
	}
	if r.view.OverridePending() {
		if why, _ := r.unwritable(); why != nil {
			r.view.HeedOverride()
		}
	}
	r.view.AdvanceRetirement()
	if proposal := r.view.Propose(r.fetcher.CaughtUp()); proposal != nil {
		r.promise(proposal)
	}
}

// promise ends this site's writing in its view. If it was working, it goes on with speculative entries.
func (r *Replica) promise(p *view.Proposal) {
	// The new view starts with all of this site's entries, so the others need them now.
	r.sender.Hurry()
	r.replicate()
	working := r.writable() && !r.view.Conflict()
	r.view.Promise(p, working)
	r.startSpeculation(p, working)
}

// resolveIDConflicts picks the edits that become no-ops in a view that starts with the given entries,
// so that an ID keeps one content.
func (r *Replica) resolveIDConflicts(start mesh.Vector) []shardlog.Dot {
	var candidates []view.Candidate
	for s := range mesh.Everyone.All() {
		for _, slot := range r.unapplied(s) {
			mine := slot.Entry.Record
			if mine == nil || mine.Seq > start[s] {
				continue
			}
			var copies []view.Copy
			for other := range r.state.Records.Copies(mine.Key) {
				copies = append(copies, copyOf(other))
			}
			candidates = append(candidates, view.Candidate{Copy: copyOf(mine), Copies: copies, Stamps: slot.Entry.Stamps})
		}
	}
	losers := r.view.NoOps(candidates)
	noOps := slices.Clone(losers)
	for _, loser := range losers {
		// Votes cover a prefix, so what follows a loser in its log is not committed either.
		next := shardlog.Dot{Site: loser.Site, Seq: loser.Seq + 1}
		if next.Seq <= start[next.Site] && r.logs.At(next.Site, next.Seq).Entry.Decides(r.logs.At(loser.Site, loser.Seq).Entry) {
			noOps = append(noOps, next)
		}
	}
	return noOps
}

func copyOf(record *dedup.Record) view.Copy {
	return view.Copy{Dot: shardlog.Dot{Site: record.Site, Seq: record.Seq}, Content: record.Content, Applied: record.Applied()}
}

// commit casts the votes that the view allows, and counts them with the other sites'.
func (r *Replica) commit() {
	r.logs.Vote(r.view.MayVote())
	r.logs.VoteLate(r.view.MayVoteAfter())
	r.logs.Commit(r.view.Installed(), r.view.Witnesses())
	r.commitUnrivalled()
}

// Retire drops and retires a site that does no work now, if there is one. Condition says when it is done.
func (r *Replica) Retire() { r.view.Retire() }

// DropSilent drops a site that is silent now, or falls so in a moment, without waiting for DropAfter. What only it has logged is then never committed.
func (r *Replica) DropSilent() { r.inputs = append(r.inputs, r.view.DropSilent) }

// ProcessEnded reports that another site's process has ended. That site is retired at once,
// which costs nothing unless it comes back with its seal just as another is lost. A wrong report can cost time, but never an edit.
func (r *Replica) ProcessEnded(site mesh.Site) {
	r.inputs = append(r.inputs, func() { r.health.ReportEnded(site) })
}

// Override is an operator's word that a site is gone for good: the other two form a view though the rules forbid it,
// and edits that only the missing disks held are lost.
func (r *Replica) Override(gone mesh.Site) {
	r.inputs = append(r.inputs, func() { r.view.Override(gone) })
}
