package view

import (
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

func writeRegistrations(w *wire.Writer, registrations []Registration, voters Voters) {
	for _, registration := range registrations {
		w.Uint(registration.Incarnation)
		w.Uint(registration.Disk)
		registration.Since.Write(w)
	}
	w.Byte(byte(voters.Sites))
	voters.Since.Write(w)
}

func readRegistrations(r *wire.Reader, registrations []Registration) Voters {
	for s := range registrations {
		registrations[s] = Registration{r.Uint(), r.Uint(), shardlog.ReadBallot(r)}
	}
	return Voters{r.Roster(), shardlog.ReadBallot(r)}
}

func (d Disks) write(w *wire.Writer) {
	for _, disk := range d {
		w.Fixed64(disk)
	}
}

func readDisks(r *wire.Reader) Disks { return Disks{r.Fixed64(), r.Fixed64(), r.Fixed64()} }

func (h *HardState) Write(w *wire.Writer) {
	w.Uint(h.Disk)
	w.Bool(h.Whole)
	h.DiskInstalled.Write(w)
	h.Promised.Write(w)
	w.Byte(byte(h.Pledge))
	writeRegistrations(w, h.Registrations[:], h.Voters)
}

func ReadHardState(r *wire.Reader) HardState {
	h := HardState{Disk: r.Uint(), Whole: r.Bool(), DiskInstalled: shardlog.ReadBallot(r), Promised: shardlog.ReadBallot(r), Pledge: r.Roster()}
	h.Voters = readRegistrations(r, h.Registrations[:])
	return h
}

func (s *State) Write(w *wire.Writer) {
	s.HardState.Write(w)
	w.Uint(s.Incarnation)
	w.Uint(s.BornMS)
	s.View.Write(w)
	s.Disks.write(w)
	s.Installed.Write(w)
	w.Bool(s.Successor)
	w.Bool(s.MayFound)
}

func ReadState(r *wire.Reader) State {
	return State{ReadHardState(r), r.Uint(), r.Uint(), shardlog.ReadBallot(r), readDisks(r), shardlog.ReadBallot(r), r.Bool(), r.Bool()}
}

func (s Secret) write(w *wire.Writer) {
	w.Fixed64(s[0])
	w.Fixed64(s[1])
}

func readSecret(r *wire.Reader) Secret { return Secret{r.Fixed64(), r.Fixed64()} }

func (t Timeline) Write(w *wire.Writer) { w.Uint(uint64(t)) }

func ReadTimeline(r *wire.Reader) Timeline { return Timeline(r.Below(1 << 32)) }

func (p *Proposal) write(w *wire.Writer) {
	p.Ballot.Write(w)
	w.Byte(byte(p.Members))
	for _, f := range p.Fingerprints {
		w.Uint(f.Incarnation)
		f.Promised.Write(w)
		f.Installed.Write(w)
		f.Voters.Write(w)
		w.Byte(byte(f.Pledge))
		w.Uint(f.MovedTo)
	}
	writeRegistrations(w, p.Registrations[:], p.Voters)
	w.Bool(p.Founding)
	p.Secret.write(w)
	w.Bool(p.Override)
}

func readProposal(r *wire.Reader) *Proposal {
	p := &Proposal{Ballot: shardlog.ReadBallot(r), Members: r.Roster()}
	for s := range p.Fingerprints {
		p.Fingerprints[s] = Fingerprint{r.Uint(), shardlog.ReadBallot(r), shardlog.ReadBallot(r), shardlog.ReadBallot(r), r.Roster(), r.Uint()}
	}
	p.Voters = readRegistrations(r, p.Registrations[:])
	p.Founding, p.Secret, p.Override = r.Bool(), readSecret(r), r.Bool()
	if p.Members.Len() < 2 {
		r.Fail()
	}
	return p
}

func (v *Votes) Write(w *wire.Writer) {
	v.View.Write(w)
	w.Vector(v.Voted)
	w.Byte(byte(v.Continues))
	w.Count(len(v.Skipped))
	for _, ballot := range v.Skipped {
		ballot.Write(w)
	}
}

func ReadVotes(r *wire.Reader) Votes {
	v := Votes{View: shardlog.ReadBallot(r), Voted: r.Vector(), Continues: r.Roster()}
	for range r.Count() {
		v.Skipped = append(v.Skipped, shardlog.ReadBallot(r))
	}
	return v
}

func (p *Promises) Write(w *wire.Writer) {
	p.Proposal.write(w)
	w.Byte(byte(p.From))
	for s := range p.From.All() {
		promise := &p.Of[s]
		promise.View.Write(w)
		w.Vector(promise.Held)
		w.Bool(promise.Conflict)
		promise.Votes.Write(w)
		for _, sent := range promise.Sent {
			w.Vector(sent)
		}
	}
}

func ReadPromises(r *wire.Reader) Promises {
	p := Promises{Proposal: readProposal(r), From: r.Roster()}
	for s := range p.From.All() {
		p.Of[s] = Promise{shardlog.ReadBallot(r), r.Vector(), r.Bool(), ReadVotes(r), [...]mesh.Vector{r.Vector(), r.Vector(), r.Vector()}}
	}
	if p.From&^p.Proposal.Members != 0 {
		r.Fail()
	}
	return p
}

func (v *View) Write(w *wire.Writer) {
	v.Ballot.Write(w)
	w.Uint(v.Number)
	w.Byte(byte(v.Members))
	v.Base.Write(w)
	w.Vector(v.Start)
	v.Secret.write(w)
	v.Timeline.Write(w)
	v.Disks.write(w)
	v.Override.Write(w)
	w.Vector(v.OverrideStart)
	w.Count(len(v.NoOps))
	for _, dot := range v.NoOps {
		w.Byte(byte(dot.Site))
		w.Uint(dot.Seq)
	}
}

func ReadView(r *wire.Reader) View {
	v := View{
		Ballot: shardlog.ReadBallot(r), Number: r.Uint(), Members: r.Roster(), Base: shardlog.ReadBallot(r), Start: r.Vector(),
		Secret: readSecret(r), Timeline: ReadTimeline(r), Disks: readDisks(r), Override: shardlog.ReadBallot(r), OverrideStart: r.Vector(),
	}
	for range r.Count() {
		v.NoOps = append(v.NoOps, shardlog.Dot{Site: r.Site(), Seq: r.Uint()})
	}
	return v
}

func (h *Handoff) Write(w *wire.Writer) {
	h.Votes.Write(w)
	h.State.Write(w)
	w.Uint(h.Serial)
	for _, sent := range h.Sent {
		w.Vector(sent)
	}
	h.View.Write(w)
	w.Vector(h.Held)
	w.Vector(h.Committed)
	shardlog.WriteRuns(w, h.Runs)
}

func ReadHandoff(r *wire.Reader) Handoff {
	return Handoff{
		Votes: ReadVotes(r), State: ReadState(r), Serial: r.Uint(), Sent: [...]mesh.Vector{r.Vector(), r.Vector(), r.Vector()},
		View: ReadView(r), Held: r.Vector(), Committed: r.Vector(), Runs: shardlog.ReadRuns(r),
	}
}
