package replica

import (
	"time"

	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/roster"
	"quillmesh.dev/quillmesh/internal/wire"
)

// meetings is this process's part in meetings. Every participant sends its
// promise to every other and works out the same epoch by itself, so a meeting
// takes one round trip, however far away the caller is. Writes go on meanwhile as drafts (draft.go).
type meetings struct {
	promises *roster.Promises // of the meeting that the card is promised to
	joined   mesh.Moment
	unopened int             // meetings joined since an epoch was last open here: each gets longer than the last
	skipped  []roster.Ballot // the last few that were promised since the last install
	refused  bool
	ownSent  mesh.Moment
	briefed  mesh.Roster    // the participants that have been sent all the promises
	clash    bool           // two contents are held under one ID: see witnessing
	carryOn  mesh.Roster    // see witnessing
	early    []earlyPromise // that came while a snapshot was being installed
	calling
	retirement
}

const maxSkipped = 16

type earlyPromise struct {
	*promise
	from Address
}

// promise joins its sender to a meeting, and invites the receiver. It also passes on the promises
// that its sender has, so that the others can finish a meeting whose caller has failed.
type promise struct{ roster.Promises }

func (p *promise) write(w *wire.Writer) {
	w.Byte(isPromise)
	p.Promises.Write(w)
}

func readPromise(r *wire.Reader) *promise { return &promise{roster.ReadPromises(r)} }

func (p *promise) deliver(r *Replica, from Address) {
	m := p.Meeting
	switch {
	case r.config.Learner || !m.Roster.Has(from.Site):
	case r.installing:
		r.early = append(r.early, earlyPromise{p, from})
	case r.promises != nil && r.promises.Meeting.Ballot == m.Ballot || !r.illChosen(m) && r.join(m):
		for s := range p.From.Without(r.config.Site).All() {
			r.promises.Add(s, p.Of[s])
		}
	case r.card.Heir && m.Ballot == r.card.Promised: // It promised before it moved, so the others may yet finish.
	default:
		r.tell(m.Roster, &refusal{m.Ballot})
		if left := r.others() &^ m.Roster &^ r.wellHeard(); left != 0 {
			r.shunned, r.shunnedAt = left, r.now() // Agree at least on whom to invite next.
		}
	}
}

// refusal lets a meeting that cannot succeed be given up early.
type refusal struct{ ballot roster.Ballot }

func (f *refusal) write(w *wire.Writer) {
	w.Byte(isRefusal)
	f.ballot.Write(w)
}

func readRefusal(r *wire.Reader) *refusal { return &refusal{shardlog.ReadBallot(r)} }

func (f *refusal) deliver(r *Replica, _ Address) {
	r.refused = r.refused || r.promises != nil && f.ballot == r.card.Promised
}

func (r *Replica) tell(sites mesh.Roster, m message) {
	data := encodeMessage(m)
	for s := range sites.Without(r.config.Site).All() {
		r.send(Address{Site: s}, data)
	}
}

// join promises, which ends this process's writing in its epoch. Its promise counts, and is sent, once it is on disk.
func (r *Replica) join(m *roster.Meeting) bool {
	if !r.card.MayPromise(r.config.Site, m) {
		return false
	}
	r.sender.Hurry()
	r.replicate() // What this site has written must be sent while it is still live: see offered.
	working := r.writable() && !r.clash
	r.card.Promise(m)
	r.startDraft(m, working)
	if r.carryOn = m.Workers(r.epoch.Ballot); !working || r.carryOn.Len() != 2 || !r.carryOn.Has(r.config.Site) {
		r.carryOn = 0
	}

	own := roster.Promise{Epoch: r.epoch.Ballot, Held: r.logs.Held(), Clash: r.clash, Votes: r.ownVotes()}
	own.Votes.CarriesOn = r.carryOn
	own.Sent = r.sender.Sent()
	promises := &roster.Promises{Meeting: m}
	r.promises, r.joined, r.refused, r.ownSent, r.wantSince = promises, r.now(), false, mesh.Moment{}, mesh.Moment{}
	r.briefed = 0
	r.unopened++
	r.skipped = append(r.skipped[max(0, len(r.skipped)-maxSkipped):], m.Ballot)
	r.saveCard(func() {
		promises.Add(r.config.Site, own)
		r.joined = r.now() // The others are not to blame for the time that this disk took.
	})
	return true
}

// inMeeting reports whether a meeting is under way that may yet succeed.
func (r *Replica) inMeeting() bool {
	unfinished := r.epoch.Ballot.Less(r.card.Promised) || r.epoch.Ballot == r.card.Promised && !r.logs.Open()
	if !unfinished || r.promises == nil {
		return false
	}
	inTime := !r.promises.From.Has(r.config.Site) || r.since(r.joined) < r.meetingTime()
	return inTime && !r.doomed() && r.defaulters()&r.fading() == 0
}

// meetingTime grows with each failure, so that even slow sites meet in the end, unless two can do without the third.
func (r *Replica) meetingTime() time.Duration {
	if partner := r.others() &^ r.defaulters(); partner.Len() == 1 &&
		roster.MayPair(r.config.Site, partner.First(), &r.card, &r.sites[partner.First()].card) {
		return r.config.Tuning.MeetingTime
	}
	return r.config.Tuning.MeetingTime * time.Duration(min(r.unopened, 8))
}

// doomed reports whether the last meeting was refused, or waits for a process that has since been replaced.
func (r *Replica) doomed() bool {
	if p := r.promises; p != nil {
		for s := range (p.Meeting.Roster & r.others() &^ p.From).All() {
			if peer := &r.sites[s]; peer.cardAsked.Instant() > r.joined.Instant() && peer.card.Process != p.Meeting.Stamps[s].Process {
				return true
			}
		}
	}
	return r.refused
}

// defaulters is the one site, if any, that the other two are waiting for.
func (r *Replica) defaulters() mesh.Roster {
	p := r.promises
	switch {
	case r.unopened == 0 || p.From.Len() != 2:
		return 0
	case r.doomed() && r.unopened == 1 && r.arbiters() != 0: // One slow round trip may have been a pause.
		return 0
	case r.doomed(): // A site that refuses is excused, unless each try costs a slow round trip.
		return p.Meeting.Roster &^ p.From & r.distant()
	}
	return p.Meeting.Roster &^ p.From
}

// bypasses reports whether a meeting under way is likely to start from an earlier epoch than this one, and to end in a later.
func (r *Replica) bypasses(epoch roster.Ballot) bool {
	if !r.inMeeting() || !epoch.Less(r.card.Promised) {
		return false
	}
	base, _ := r.promises.Start()
	return base.Less(epoch)
}

// gathered reports whether all have promised, and only the install remains.
func (r *Replica) gathered() bool {
	return r.promises != nil && r.promises.Complete() && r.epoch.Ballot.Less(r.promises.Meeting.Ballot)
}

func (r *Replica) meet() {
	if r.installing || r.config.Learner {
		return
	}
	for _, early := range r.early {
		early.deliver(r, early.from)
	}
	r.early = nil

	if r.unopened > 0 && r.live() && r.logs.Open() {
		r.unopened, r.arbitersSince = 0, mesh.Moment{}
	}
	if r.arbiters() == 0 || r.arbitersSince.IsZero() {
		r.arbitersSince = r.now()
	}

	site := r.config.Site
	if p := r.promises; r.inMeeting() && p.From.Has(site) && r.since(r.ownSent) >= r.config.Tuning.Retry {
		r.ownSent = r.now()
		r.tell(p.Meeting.Roster, &promise{*p})
	}
	r.relayPromises()
	if r.gathered() {
		if base, start := r.promises.Start(); base == r.epoch.Ballot && r.logs.Held().Includes(start) {
			next := r.promises.Next(&r.epoch)
			next.Voided = r.settleClashes(next.Start)
			r.adopt(next)
		}
	}
	r.heedOverride()
	r.retire()
	r.call()
}

// takeSeat installs the epoch just entered, if it is the one that this process is promised to.
func (r *Replica) takeSeat() {
	if r.promises == nil || r.promises.Meeting.Ballot != r.epoch.Ballot || r.card.Met == r.epoch.Ballot {
		return
	}
	r.card.Install(r.promises.Meeting)
	r.logs.ResetVote(r.epoch.Start)
	r.skipped, r.overriding = nil, mesh.Moment{}
	r.counters.Meetings++
	r.saveCard(nil)
}

// relayPromises sends a participant the third's promise, which it may not get in time to install with the others.
func (r *Replica) relayPromises() {
	p := r.promises
	if p == nil || !p.Complete() || p.From != mesh.Everyone {
		return
	}
	for s := range (r.health.Heard() &^ r.briefed).All() {
		peer, third := r.peers.Of(s), r.others().Without(s).First()
		if !peer.Up.Has(third) && peer.View.Less(p.Meeting.Ballot) {
			r.briefed = r.briefed.With(s)
			r.tell(mesh.RosterOf(s), &promise{*p})
		}
	}
}
