package view

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// View is what a view change decided.
// Two replicas in the same view hold prefixes of the same three logs, each at least as long as Start.
type View struct {
	Ballot   Ballot
	Number   uint64 // counts the views that this one descends from
	Members  mesh.SiteSet
	Base     Ballot // the view whose logs it carries on
	Start    mesh.Vector
	NoOps    []shardlog.Dot // entries of Base that lost an ID conflict, and are no-ops from this view on
	Secret   Secret
	Timeline Timeline
	Forks    []Fork // the latest, oldest first
	Leaps    []Leap // the latest of this history
	Disks    Disks
	AllBack  bool // it has three members, and each Backs
	// The last override may have cut committed entries. A disk from before it
	// that holds more than OverrideStart belongs to a history that was given up.
	Override      Ballot
	OverrideStart mesh.Vector
}

// Promise is one participant's account of its logs, at the moment that it stopped writing in its view.
type Promise struct {
	View  Ballot
	Held  mesh.Vector
	Known mesh.Vector // to have two votes, whether or not it holds them
	Votes Votes       // its own or, if it has never installed a view, those that its predecessor handed over

	Backs     bool        // its disk backs an entry before it votes for it or counts it, which release 0.3 does not
	AllBacked bool        // View.AllBack, which that release drops
	Backed    mesh.Vector // in View

	Resumed      bool // on a seal, since it last installed a view
	TellsResumed bool // its build reads and sets Resumed, which those before 0.4 do not

	Replaces bool // another process or disk of its site, with no attesters. It is set only once every build knows of branches.

	Leaps []Leap // since it last installed a view, as far as this process knows
}

// Votes is what a site has voted for, as far as one of its incarnations knows.
type Votes struct {
	View      Ballot
	Voted     mesh.Vector
	Counted   uint64       // how much of its own log it knows to be committed
	Continues mesh.SiteSet // the logs in which it may yet vote for more
	Skipped   []Ballot     // promised since, and not installed: no other incarnation of the site can have, so it has no vote there
}

func (v *Votes) cover(view Ballot, dot shardlog.Dot) bool {
	return v.View == view && dot.Seq <= v.Voted[dot.Site]
}

// Promises is a proposal and the promises that have been gathered for it. As a message it invites the receiver,
// gives the sender's promise, and passes on the others', so that a view change can finish though its proposer has failed.
type Promises struct {
	Proposal *Proposal
	From     mesh.SiteSet
	Of       [mesh.Sites]Promise
}

func (p *Promises) add(site mesh.Site, promise Promise) {
	p.From, p.Of[site] = p.From.With(site), promise
}

func (p *Promises) complete() bool { return p.From == p.Proposal.Members }

// start takes the longest logs among the participants with the highest view (rule 8).
func (p *Promises) start() (base Ballot, start mesh.Vector) {
	for s := range p.From.All() {
		promise := &p.Of[s]
		switch {
		case base.Less(promise.View):
			base, start = promise.View, promise.Held
		case base == promise.View:
			start = start.Join(promise.Held)
		}
	}
	return base, start
}

// provesLoss reports whether a participant that has kept running can tell that a view with the given start would lack
// committed entries (rule 10). That takes two bad disks. If all have restarted, it is a restore, which is meant to go back.
func (p *Promises) provesLoss(start mesh.Vector) bool {
	base, needed := p.start()
	running := p.From &^ p.Proposal.comingFrom(Ballot{})
	for s := range running.All() {
		if p.Of[s].View == base {
			needed = needed.Join(p.Of[s].Known)
		}
	}
	return running != 0 && !start.Includes(needed)
}

// next is the view that follows base, but for its NoOps.
func (p *Promises) next(base *View, start mesh.Vector) View {
	proposal, next := p.Proposal, *base
	next.Ballot, next.Number, next.Members, next.NoOps = proposal.Ballot, base.Number+1, proposal.Members, nil
	next.Base, next.Start, next.AllBack = base.Ballot, start, p.allBack()
	if base.Ballot.IsZero() {
		next.Secret = proposal.Secret
	}
	for s := range proposal.Members.All() {
		next.Disks[s] = proposal.Registrations[s].Disk
		next.Leaps = withLeaps(next.Leaps, p.Of[s].Leaps...)
	}
	if mayWindBack := proposal.beginsTimeline() || p.mayForgetAView(); mayWindBack || p.replacesAVoter() {
		next.forkFrom(base, Timeline(proposal.digest()), !mayWindBack)
	}
	if proposal.Override {
		next.Override, next.OverrideStart = proposal.Ballot, next.Start
	}
	return next
}

func (p *Promises) allBack() bool {
	return !slices.ContainsFunc(p.Of[:], func(promise Promise) bool { return !promise.Backs })
}

// backed is the entries of base that any disk backs. IsAll says that no other can have been shown out of its turn among its rivals.
func (p *Promises) backed(base *View) (entries mesh.Vector, isAll bool) {
	entries = base.Start
	for _, promise := range p.Of {
		if promise.View == base.Ballot {
			entries, isAll = entries.Join(promise.Backed), isAll || promise.AllBacked
		}
	}
	return entries, isAll && p.allBack()
}

// mayBeCommitted reports whether any site can have taken an entry of base for committed.
// If not, nobody has shown it, and the view change is free to make it a no-op.
// Rivals are the entries with another content under its ID: whoever logged or voted for one did not vote for this first.
func (p *Promises) mayBeCommitted(base *View, dot shardlog.Dot, rivals []Copy) bool {
	for s := range base.Members.Without(dot.Site).All() {
		if p.Of[s].Votes.cover(base.Ballot, dot) {
			return true // It may be a late vote, which even the site that logged a rival casts.
		}
		choseRival := slices.ContainsFunc(rivals, func(rival Copy) bool {
			return rival.Dot.Site == s || rival.Dot.Seq <= base.Start[rival.Dot.Site] || p.Of[s].Votes.cover(base.Ballot, rival.Dot)
		})
		if !choseRival && p.voteMayCount(s, base, dot) {
			return true
		}
	}
	return dot.Seq <= base.Start[dot.Site]
}

// voteMayCount is for a site whose promise, if there is one, shows no vote for the entry.
func (p *Promises) voteMayCount(site mesh.Site, base *View, dot shardlog.Dot) bool {
	if votes := &p.Of[site].Votes; p.tellsVotes(site, base.Ballot) {
		return votes.View == base.Ballot && votes.Continues.Has(dot.Site)
	}
	if base.Members == mesh.Everyone && p.tellsVotes(dot.Site, base.Ballot) && p.tellsVotes(mesh.Third(site, dot.Site), base.Ballot) {
		// Without the third site's vote, only the entry's own site can have counted this one's. It has stopped doing that.
		own := &p.Of[dot.Site].Votes
		return own.View == base.Ballot && dot.Seq <= own.Counted
	}
	return true
}

// unaccountedFor finds a member of a view of three whose votes the promises do not tell.
// If there are two, whatever either may have shown counts as committed anyway.
func (p *Promises) unaccountedFor(base *View) (site mesh.Site, found bool) {
	for s := range base.Members.All() {
		if !p.tellsVotes(s, base.Ballot) {
			return s, base.Members == mesh.Everyone
		}
	}
	return 0, false
}

// tellsVotes reports whether a site's promise accounts for all that any of its incarnations did in a view.
func (p *Promises) tellsVotes(site mesh.Site, view Ballot) bool {
	votes := &p.Of[site].Votes
	return p.remembers(site) || votes.View == view || slices.Contains(votes.Skipped, view)
}

// remembers is false for a site that is absent, or whose incarnation has installed no view since it was registered.
func (p *Promises) remembers(site mesh.Site) bool {
	return p.From.Has(site) && !p.Proposal.Fingerprints[site].Installed.Less(p.Proposal.Registrations[site].Since)
}
