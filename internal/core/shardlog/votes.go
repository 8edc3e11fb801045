package shardlog

import "quillmesh.dev/quillmesh/internal/mesh"

// votes counts votes in the current view. A vote says that a site has synced a prefix of each log.
// Package view decides when this site has the right to cast one.
type votes struct {
	view, base Ballot // the current view, and the one whose logs it carries on
	start      mesh.Vector
	ofThree    bool // it has three members

	own             mesh.Vector  // in the last view that this incarnation installed, though it may since have entered a later one
	ownInBase       uint64       // on its own log, if that was the base view
	witnessesInBase mesh.SiteSet // the sites whose votes there may still be counted with that
	secondedInBase  uint64       // of its own log, by those
	backing         backing

	others    [mesh.Sites]mesh.Vector
	installed mesh.SiteSet // the other sites that have installed the view
	reported  mesh.Vector  // what is known to be committed from the others' word

	open      bool
	byTwo     mesh.Vector // have the votes of any two sites
	committed mesh.Vector // never beyond the logs
	known     mesh.Vector // to be committed, though they may not be held
}

// Report is what another site says of its votes.
type Report struct {
	View      Ballot
	Installed bool // its incarnation installed View, so that Voted is its vote there
	Open      bool
	Voted     mesh.Vector
	Committed mesh.Vector
}

// Committed is the entries that are held here and known to be committed.
func (l *Logs[E]) Committed() mesh.Vector { return l.votes.committed }

// VotedByTwo is the entries that two sites are known to have voted for. Every later view starts with them, though perhaps as no-ops.
func (l *Logs[E]) VotedByTwo() mesh.Vector { return l.votes.byTwo.Join(l.KnownCommitted()) }

// KnownCommitted also has the entries that are known to be committed in this view, and are not held.
func (l *Logs[E]) KnownCommitted() mesh.Vector { return l.votes.known.Join(l.votes.committed) }

// Voted is this site's vote.
func (l *Logs[E]) Voted() mesh.Vector { return l.votes.own }

// VoteOf is another site's vote in the current view, as far as it has been heard.
func (l *Logs[E]) VoteOf(site mesh.Site) mesh.Vector { return l.votes.others[site] }

// Open reports whether two sites are known to have installed the view, which commits the entries that it starts with.
func (l *Logs[E]) Open() bool { return l.votes.open }

// View is what the count must know of a view.
type View struct {
	Ballot, Base Ballot // its own, and that of the view whose logs it carries on
	Members      mesh.SiteSet
	Start        mesh.Vector
}

// Enter begins the count of a new view. Witnesses is as for Commit, in the view that this replica leaves.
func (l *Logs[E]) Enter(next View, witnesses mesh.SiteSet) {
	old := l.votes
	l.inbox.dropped, l.disk.backings = false, nil
	l.votes = votes{view: next.Ballot, base: next.Base, start: next.Start, ofThree: next.Members == mesh.Everyone, own: old.own, committed: old.committed}
	if next.Base == old.view {
		l.votes.ownInBase, l.votes.witnessesInBase = old.own[l.site], witnesses
		l.votes.secondedInBase = old.secondedBy(witnesses, l.site)
	}
}

// ResetVote sets this site's vote: to a view's start on installing it, or to its predecessor's after a handoff.
func (l *Logs[E]) ResetVote(voted mesh.Vector) { l.votes.own = voted }

// Vote votes for all that is durable in the given sites' logs.
func (l *Logs[E]) Vote(logs mesh.SiteSet) {
	for s := range logs.All() {
		seq := l.disk.durable[s]
		if s != l.site {
			seq = l.back(s, seq)
		}
		l.votes.own[s] = max(l.votes.own[s], seq)
	}
}

// VoteLate votes for the durable entries that one other site logged and the third has already voted for.
// Voters are the sites whose votes may be followed in this way.
func (l *Logs[E]) VoteLate(voters mesh.SiteSet) {
	v := &l.votes
	for voter := range voters.All() {
		s := mesh.Third(l.site, voter)
		v.own[s] = max(v.own[s], l.back(s, min(l.disk.durable[s], v.others[voter][s])))
	}
}

// Count takes in another site's report. Two votes commit an entry only if they were cast in the same view.
func (l *Logs[E]) Count(site mesh.Site, report Report) {
	v := &l.votes
	if report.View == v.base && report.Installed && v.witnessesInBase.Has(site) {
		// This site entered the view first, and votes from the view before are still on their way.
		v.secondedInBase = max(v.secondedInBase, min(report.Voted[l.site], v.ownInBase))
	}
	if report.View != v.view {
		return
	}
	v.reported = v.reported.Join(report.Committed)
	v.open = v.open || report.Open
	if report.Installed {
		v.others[site] = v.others[site].Join(report.Voted)
		v.installed = v.installed.With(site)
	}
}

// Commit applies the commit rule: an entry is committed once two sites have voted for it in one view.
// This site's own vote counts only if it has durably installed the current view.
//
// In a view of three, an entry's own site must be the one to count its vote, with that of one of its witnesses. The others wait
// for its word, or for each other's votes. So any two sites know between them of every commit, and can resolve an ID conflict without the third.
// The caller may Learn more of what is Seconded: see package precedence.
func (l *Logs[E]) Commit(installed bool, witnesses mesh.SiteSet) {
	v := &l.votes
	votes, voters := v.others, v.installed
	if installed {
		votes[l.site] = v.own
		voters = voters.With(l.site)
		v.reported[l.site] = max(v.reported[l.site], v.secondedInBase) // The view on its disk backs these.
	}
	v.open = v.open || voters.Len() >= 2

	a, b, c := votes[0], votes[1], votes[2]
	v.byTwo = a.Meet(b).Join(a.Meet(c)).Join(b.Meet(c))
	committed := v.byTwo
	if v.ofThree {
		byBothOthers := mesh.Vector{min(b[0], c[0]), min(a[1], c[1]), min(a[2], b[2])}
		committed = v.byTwo.Meet(v.start).Join(byBothOthers)
		v.known = v.known.Join(committed).Join(v.reported)
		counted := l.back(l.site, min(votes[l.site][l.site], v.secondedBy(witnesses, l.site)))
		committed[l.site] = max(committed[l.site], counted)
	}
	l.Learn(committed.Join(v.reported))
}

// secondedBy is how much of this site's own log has its vote, and that of one of its witnesses.
func (v *votes) secondedBy(witnesses mesh.SiteSet, site mesh.Site) (seq uint64) {
	for s := range witnesses.All() {
		seq = max(seq, min(v.own[site], v.others[s][site]))
	}
	return seq
}

// Seconded is the other sites' entries that both their own site and this one have voted for. This site must have installed the view.
// Every later view starts with them, but may make no-ops of those that have rivals.
func (l *Logs[E]) Seconded() mesh.Vector {
	v := &l.votes
	return v.own.Meet(mesh.Vector{v.others[0][0], v.others[1][1], v.others[2][2]})
}

// Learn takes in entries that are known to be committed, as far as they and their causes are held, and reports whether any was news.
// So what counts as committed here can be applied even if both other sites are lost.
func (l *Logs[E]) Learn(committed mesh.Vector) bool {
	before := l.votes.committed
	l.votes.known = l.votes.known.Join(committed)
	l.votes.committed = before.Join(committed.Meet(l.advanceClosed()))
	return l.votes.committed != before
}
