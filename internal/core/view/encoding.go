package view

import (
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// This file converts the package's types to and from their protobuf records. A record may share memory with the value that it was made from.

// decoder converts records, and rejects values that make no sense.
type decoder struct{ pb.Checker }

func ballotOf(m *pb.Ballot) Ballot { return shardlog.BallotFromProto(m) }

func disksOf(numbers []uint64) (disks Disks) {
	copy(disks[:], numbers)
	return disks
}

func secretOf(numbers []uint64) (secret Secret) {
	copy(secret[:], numbers)
	return secret
}

func registrationsProto(registrations [mesh.Sites]Registration) []*pb.Registration {
	list := make([]*pb.Registration, mesh.Sites)
	for s, r := range registrations {
		list[s] = &pb.Registration{Incarnation: r.Incarnation, Disk: r.Disk, Since: r.Since.Proto()}
	}
	return list
}

func registrationsOf(list []*pb.Registration) (registrations [mesh.Sites]Registration) {
	for s, m := range pb.BySite(list) {
		registrations[s] = Registration{m.GetIncarnation(), m.GetDisk(), ballotOf(m.GetSince())}
	}
	return registrations
}

func (l Location) proto() []uint32 {
	if l == (Location{}) {
		return nil
	}
	return []uint32{l.Machine, l.Address, l.Path, l.Inode}
}

func locationOf(numbers []uint32) Location {
	var parts [4]uint32
	copy(parts[:], numbers)
	return Location{parts[0], parts[1], parts[2], parts[3]}
}

func sightingsProto(sightings [mesh.Sites]Sighting) (list []*pb.HardState_Sighting) {
	if sightings == [mesh.Sites]Sighting{} {
		return nil
	}
	for _, s := range sightings {
		list = append(list, &pb.HardState_Sighting{Location: s.proto(), View: s.View.Proto()})
	}
	return list
}

func sightingsOf(list []*pb.HardState_Sighting) (sightings [mesh.Sites]Sighting) {
	for s, m := range pb.BySite(list) {
		sightings[s] = Sighting{locationOf(m.GetLocation()), ballotOf(m.GetView())}
	}
	return sightings
}

func (v Voters) proto() *pb.Voters { return &pb.Voters{Sites: uint32(v.Sites), Since: v.Since.Proto()} }

func (d *decoder) voters(m *pb.Voters) Voters {
	return Voters{d.SiteSet(m.GetSites()), ballotOf(m.GetSince())}
}

func (h *HardState) Proto() *pb.HardState {
	return &pb.HardState{
		Disk: h.Disk, Whole: h.Whole, Restored: h.Restored, DiskInstalled: h.DiskInstalled.Proto(), Promised: h.Promised.Proto(), Pledge: uint32(h.Pledge),
		Registrations: registrationsProto(h.Registrations), Voters: h.Voters.proto(), Old: h.Old, Rejoined: h.Rejoined.Proto(), Owed: h.Owed.proto(),
		StandsIn: h.StandsIn, Sightings: sightingsProto(h.Sightings), Forgotten: h.Forgotten.proto(), HeardErased: h.HeardErased,
	}
}

func (o *Owed) proto() *pb.HardState_Owed {
	if o.View.IsZero() {
		return nil
	}
	return &pb.HardState_Owed{View: o.View.Proto(), Timeline: uint32(o.Timeline), Held: pb.Numbers(o.Held)}
}

func owedOf(m *pb.HardState_Owed) Owed {
	return Owed{ballotOf(m.GetView()), Timeline(m.GetTimeline()), pb.Vector(m.GetHeld())}
}

func (d *decoder) hardState(m *pb.HardState) HardState {
	return HardState{
		Disk: m.GetDisk(), Whole: m.GetWhole(), Restored: m.GetRestored(), DiskInstalled: ballotOf(m.GetDiskInstalled()), Promised: ballotOf(m.GetPromised()),
		Pledge: d.SiteSet(m.GetPledge()), Registrations: registrationsOf(m.GetRegistrations()), Voters: d.voters(m.GetVoters()),
		Old: m.GetOld(), Rejoined: ballotOf(m.GetRejoined()), Owed: owedOf(m.GetOwed()), StandsIn: m.GetStandsIn(),
		Sightings: sightingsOf(m.GetSightings()), Forgotten: owedOf(m.GetForgotten()), HeardErased: m.GetHeardErased(),
	}
}

func HardStateFromProto(m *pb.HardState) (HardState, error) {
	var d decoder
	h := d.hardState(m)
	return h, d.Err()
}

func (s *State) Proto() *pb.ViewState {
	return &pb.ViewState{
		HardState: s.HardState.Proto(), Incarnation: s.Incarnation, StartedMilliseconds: s.StartedMS, View: s.View.Proto(), Disks: s.Disks[:],
		Installed: s.Installed.Proto(), Successor: s.Successor, MayFound: s.MayFound, Timeline: uint32(s.Timeline),
		Restart: restartProto(s.Found), LastHeard: s.LastHeard.proto(), Resumed: s.Resumed, Location: s.Location.proto(),
		Latest: &pb.Latest{Round: s.Latest.Round, Timeline: uint32(s.Latest.Timeline)}, BranchOf: uint32(s.BranchOf),
	}
}

func restartProto(found mesh.Vector) *pb.ViewState_Restart {
	if found == (mesh.Vector{}) {
		return nil
	}
	return &pb.ViewState_Restart{Found: pb.Numbers(found)}
}

func (l *LastHeard) proto() *pb.ViewState_LastHeard {
	if l.Members == 0 {
		return nil
	}
	m := &pb.ViewState_LastHeard{Members: uint32(l.Members)}
	for _, vote := range l.Votes {
		m.Votes = append(m.Votes, &pb.ViewState_LastHeard_Vote{Entries: pb.Numbers(vote)})
	}
	return m
}

func (d *decoder) lastHeard(m *pb.ViewState_LastHeard) LastHeard {
	l := LastHeard{Members: d.SiteSet(m.GetMembers())}
	for s, vote := range pb.BySite(m.GetVotes()) {
		l.Votes[s] = pb.Vector(vote.GetEntries())
	}
	return l
}

func (d *decoder) state(m *pb.ViewState) State {
	return State{
		HardState: d.hardState(m.GetHardState()), Incarnation: m.GetIncarnation(), StartedMS: m.GetStartedMilliseconds(), View: ballotOf(m.GetView()),
		Disks: disksOf(m.GetDisks()), Installed: ballotOf(m.GetInstalled()), Successor: m.GetSuccessor(), MayFound: m.GetMayFound(),
		Timeline: Timeline(m.GetTimeline()), LastHeard: d.lastHeard(m.GetLastHeard()),
		Found: pb.Vector(m.GetRestart().GetFound()), Resumed: m.GetResumed(), Location: locationOf(m.GetLocation()),
		Latest: Latest{m.GetLatest().GetRound(), Timeline(m.GetLatest().GetTimeline())}, BranchOf: Timeline(m.GetBranchOf()),
	}
}

func StateFromProto(m *pb.ViewState) (State, error) {
	var d decoder
	s := d.state(m)
	return s, d.Err()
}

func leapsProto(leaps []Leap) (list []*pb.View_Leap) {
	for _, leap := range leaps {
		list = append(list, &pb.View_Leap{From: leap.From.Proto(), To: leap.To.Proto()})
	}
	return list
}

func leapsOf(list []*pb.View_Leap) (leaps []Leap) {
	for _, m := range list {
		leaps = append(leaps, Leap{ballotOf(m.GetFrom()), ballotOf(m.GetTo())})
	}
	return leaps
}

// Proto shares no memory with the view.
func (v View) Proto() *pb.View {
	m := &pb.View{
		Ballot: v.Ballot.Proto(), Number: v.Number, Members: uint32(v.Members), Base: v.Base.Proto(), Start: pb.Numbers(v.Start),
		Secret: v.Secret[:], Timeline: uint32(v.Timeline), Disks: v.Disks[:], Override: v.Override.Proto(), OverrideStart: pb.Numbers(v.OverrideStart),
		AllBack: v.AllBack, Leaps: leapsProto(v.Leaps),
	}
	for _, dot := range v.NoOps {
		m.NoOps = append(m.NoOps, &pb.View_NoOp{Site: uint32(dot.Site), Seq: dot.Seq})
	}
	for _, fork := range v.Forks {
		m.Forks = append(m.Forks, &pb.View_Fork{From: uint32(fork.From), Base: fork.Base.Proto(), Kept: pb.Numbers(fork.Kept), IsBranch: fork.IsBranch})
	}
	return m
}

func (d *decoder) view(m *pb.View) View {
	v := View{
		Ballot: ballotOf(m.GetBallot()), Number: m.GetNumber(), Members: d.SiteSet(m.GetMembers()), Base: ballotOf(m.GetBase()),
		Start: pb.Vector(m.GetStart()), Secret: secretOf(m.GetSecret()), Timeline: Timeline(m.GetTimeline()), Disks: disksOf(m.GetDisks()),
		Override: ballotOf(m.GetOverride()), OverrideStart: pb.Vector(m.GetOverrideStart()), AllBack: m.GetAllBack(),
		Leaps: leapsOf(m.GetLeaps()),
	}
	for _, noOp := range m.GetNoOps() {
		v.NoOps = append(v.NoOps, shardlog.Dot{Site: d.Site(noOp.GetSite()), Seq: noOp.GetSeq()})
	}
	for _, fork := range m.GetForks() {
		v.Forks = append(v.Forks, Fork{Timeline(fork.GetFrom()), ballotOf(fork.GetBase()), pb.Vector(fork.GetKept()), fork.GetIsBranch()})
	}
	return v
}

func FromProto(m *pb.View) (View, error) {
	var d decoder
	v := d.view(m)
	return v, d.Err()
}

func (p *Proposal) proto() *pb.Proposal {
	m := &pb.Proposal{
		Ballot: p.Ballot.Proto(), Members: uint32(p.Members), Registrations: registrationsProto(p.Registrations), Voters: p.Voters.proto(),
		Founding: p.Founding, Secret: p.Secret[:], Override: p.Override,
	}
	for _, f := range p.Fingerprints {
		m.Fingerprints = append(m.Fingerprints, &pb.Proposal_Fingerprint{
			Incarnation: f.Incarnation, Promised: f.Promised.Proto(), Installed: f.Installed.Proto(), Voters: f.Voters.Proto(),
			Pledge: uint32(f.Pledge), MovedTo: f.MovedTo,
		})
	}
	return m
}

func (d *decoder) proposal(m *pb.Proposal) *Proposal {
	p := &Proposal{
		Ballot: ballotOf(m.GetBallot()), Members: d.SiteSet(m.GetMembers()), Registrations: registrationsOf(m.GetRegistrations()),
		Voters: d.voters(m.GetVoters()), Founding: m.GetFounding(), Secret: secretOf(m.GetSecret()), Override: m.GetOverride(),
	}
	for s, f := range pb.BySite(m.GetFingerprints()) {
		p.Fingerprints[s] = Fingerprint{
			Incarnation: f.GetIncarnation(), Promised: ballotOf(f.GetPromised()), Installed: ballotOf(f.GetInstalled()),
			Voters: ballotOf(f.GetVoters()), Pledge: d.SiteSet(f.GetPledge()), MovedTo: f.GetMovedTo(),
		}
	}
	if p.Members.Len() < 2 {
		d.Fail()
	}
	return p
}

func (v *Votes) proto() *pb.Votes {
	m := &pb.Votes{View: v.View.Proto(), Voted: pb.Numbers(v.Voted), Counted: v.Counted, Continues: uint32(v.Continues)}
	for _, ballot := range v.Skipped {
		m.Skipped = append(m.Skipped, &pb.Ballot{Round: ballot.Round, Digest: ballot.Digest})
	}
	return m
}

func (d *decoder) votes(m *pb.Votes) Votes {
	v := Votes{View: ballotOf(m.GetView()), Voted: pb.Vector(m.GetVoted()), Counted: m.GetCounted(), Continues: d.SiteSet(m.GetContinues())}
	for _, ballot := range m.GetSkipped() {
		v.Skipped = append(v.Skipped, ballotOf(ballot))
	}
	return v
}

func (p *Promises) Write(w *wire.Writer) {
	m := &pb.Promises{Proposal: p.Proposal.proto()}
	for s := range p.From.All() {
		promise := &p.Of[s]
		m.Promises = append(m.Promises, &pb.Promises_Promise{
			Site: uint32(s), View: promise.View.Proto(), Held: pb.Numbers(promise.Held),
			Votes: promise.Votes.proto(), Known: pb.Numbers(promise.Known),
			Backs: promise.Backs, AllBacked: promise.AllBacked, Backed: pb.Numbers(promise.Backed),
			TellsResumed: promise.TellsResumed, Resumed: promise.Resumed, Leaps: leapsProto(promise.Leaps),
			Replaces: promise.Replaces,
		})
	}
	pb.Write(w, m)
}

func ReadPromises(r *wire.Reader) Promises {
	var m pb.Promises
	pb.Read(r, &m)
	var d decoder
	p := Promises{Proposal: d.proposal(m.Proposal)}
	for _, promise := range m.Promises {
		p.add(d.Site(promise.GetSite()), Promise{
			View: ballotOf(promise.GetView()), Held: pb.Vector(promise.GetHeld()),
			Votes: d.votes(promise.GetVotes()), Known: pb.Vector(promise.GetKnown()),
			Backs: promise.GetBacks(), AllBacked: promise.GetAllBacked(), Backed: pb.Vector(promise.GetBacked()),
			TellsResumed: promise.GetTellsResumed(), Resumed: promise.GetResumed(), Leaps: leapsOf(promise.GetLeaps()),
			Replaces: promise.GetReplaces(),
		})
	}
	if d.Err() != nil || p.From&^p.Proposal.Members != 0 {
		r.Fail()
	}
	return p
}

func (h *Handoff) Write(w *wire.Writer) {
	pb.Write(w, &pb.Handoff{
		Votes: h.Votes.proto(), State: h.State.Proto(), Serial: h.Serial, Decided: h.Decided,
		View: h.View.Proto(), Held: pb.Numbers(h.Held), Committed: pb.Numbers(h.Committed),
	})
	shardlog.WriteRuns(w, h.Runs)
}

func ReadHandoff(r *wire.Reader) Handoff {
	var m pb.Handoff
	pb.Read(r, &m)
	var d decoder
	h := Handoff{
		Votes: d.votes(m.Votes), State: d.state(m.State), Serial: m.Serial, Decided: m.Decided,
		View: d.view(m.View), Held: pb.Vector(m.Held), Committed: pb.Vector(m.Committed), Runs: shardlog.ReadRuns(r),
	}
	if d.Err() != nil {
		r.Fail()
	}
	return h
}
