package roster

import (
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

func writeSeats(w *wire.Writer, seats []Seat, voters Voters) {
	for _, seat := range seats {
		w.Uint(seat.Process)
		w.Uint(seat.Disk)
		seat.Since.Write(w)
	}
	w.Byte(byte(voters.Sites))
	voters.Since.Write(w)
}

func readSeats(r *wire.Reader, seats []Seat) Voters {
	for s := range seats {
		seats[s] = Seat{r.Uint(), r.Uint(), shardlog.ReadBallot(r)}
	}
	return Voters{r.Roster(), shardlog.ReadBallot(r)}
}

func (d Disks) write(w *wire.Writer) {
	for _, disk := range d {
		w.Fixed64(disk)
	}
}

func readDisks(r *wire.Reader) Disks { return Disks{r.Fixed64(), r.Fixed64(), r.Fixed64()} }

func (c *Record) Write(w *wire.Writer) {
	w.Uint(c.Disk)
	w.Bool(c.Whole)
	c.Installed.Write(w)
	c.Promised.Write(w)
	w.Byte(byte(c.Pledge))
	writeSeats(w, c.Seats[:], c.Voters)
}

func ReadRecord(r *wire.Reader) Record {
	c := Record{Disk: r.Uint(), Whole: r.Bool(), Installed: shardlog.ReadBallot(r), Promised: shardlog.ReadBallot(r), Pledge: r.Roster()}
	c.Voters = readSeats(r, c.Seats[:])
	return c
}

func (c *Card) Write(w *wire.Writer) {
	c.Record.Write(w)
	w.Uint(c.Process)
	w.Uint(c.BornMS)
	c.Epoch.Write(w)
	c.Disks.write(w)
	c.Met.Write(w)
	w.Bool(c.Heir)
	w.Bool(c.MayFound)
}

func ReadCard(r *wire.Reader) Card {
	return Card{ReadRecord(r), r.Uint(), r.Uint(), shardlog.ReadBallot(r), readDisks(r), shardlog.ReadBallot(r), r.Bool(), r.Bool()}
}

func (s Secret) write(w *wire.Writer) {
	w.Fixed64(s[0])
	w.Fixed64(s[1])
}

func readSecret(r *wire.Reader) Secret { return Secret{r.Fixed64(), r.Fixed64()} }

func (b Branch) Write(w *wire.Writer) { w.Uint(uint64(b)) }

func ReadBranch(r *wire.Reader) Branch { return Branch(r.Below(1 << 32)) }

func (m *Meeting) write(w *wire.Writer) {
	m.Ballot.Write(w)
	w.Byte(byte(m.Roster))
	for _, stamp := range m.Stamps {
		w.Uint(stamp.Process)
		stamp.Promised.Write(w)
		stamp.Met.Write(w)
		stamp.Voters.Write(w)
		w.Byte(byte(stamp.Pledge))
		w.Uint(stamp.MovedTo)
	}
	writeSeats(w, m.Seats[:], m.Voters)
	w.Bool(m.Founding)
	m.Secret.write(w)
	w.Bool(m.Forced)
}

func readMeeting(r *wire.Reader) *Meeting {
	m := &Meeting{Ballot: shardlog.ReadBallot(r), Roster: r.Roster()}
	for s := range m.Stamps {
		m.Stamps[s] = Stamp{r.Uint(), shardlog.ReadBallot(r), shardlog.ReadBallot(r), shardlog.ReadBallot(r), r.Roster(), r.Uint()}
	}
	m.Voters = readSeats(r, m.Seats[:])
	m.Founding, m.Secret, m.Forced = r.Bool(), readSecret(r), r.Bool()
	if m.Roster.Len() < 2 {
		r.Fail()
	}
	return m
}

func (v *Votes) Write(w *wire.Writer) {
	v.Met.Write(w)
	w.Vector(v.Witnessed)
	w.Byte(byte(v.CarriesOn))
	w.Count(len(v.Skipped))
	for _, ballot := range v.Skipped {
		ballot.Write(w)
	}
}

func ReadVotes(r *wire.Reader) Votes {
	v := Votes{Met: shardlog.ReadBallot(r), Witnessed: r.Vector(), CarriesOn: r.Roster()}
	for range r.Count() {
		v.Skipped = append(v.Skipped, shardlog.ReadBallot(r))
	}
	return v
}

func (p *Promises) Write(w *wire.Writer) {
	p.Meeting.write(w)
	w.Byte(byte(p.From))
	for s := range p.From.All() {
		promise := &p.Of[s]
		promise.Epoch.Write(w)
		w.Vector(promise.Held)
		w.Bool(promise.Clash)
		promise.Votes.Write(w)
		for _, sent := range promise.Sent {
			w.Vector(sent)
		}
	}
}

func ReadPromises(r *wire.Reader) Promises {
	p := Promises{Meeting: readMeeting(r), From: r.Roster()}
	for s := range p.From.All() {
		p.Of[s] = Promise{shardlog.ReadBallot(r), r.Vector(), r.Bool(), ReadVotes(r), [...]mesh.Vector{r.Vector(), r.Vector(), r.Vector()}}
	}
	if p.From&^p.Meeting.Roster != 0 {
		r.Fail()
	}
	return p
}

func (e *Epoch) Write(w *wire.Writer) {
	e.Ballot.Write(w)
	w.Uint(e.Number)
	w.Byte(byte(e.Roster))
	e.Base.Write(w)
	w.Vector(e.Start)
	e.Secret.write(w)
	e.Branch.Write(w)
	e.Disks.write(w)
	e.Forced.Write(w)
	w.Vector(e.ForcedStart)
	w.Count(len(e.Voided))
	for _, dot := range e.Voided {
		w.Byte(byte(dot.Site))
		w.Uint(dot.Seq)
	}
}

func ReadEpoch(r *wire.Reader) Epoch {
	e := Epoch{
		Ballot: shardlog.ReadBallot(r), Number: r.Uint(), Roster: r.Roster(), Base: shardlog.ReadBallot(r), Start: r.Vector(),
		Secret: readSecret(r), Branch: ReadBranch(r), Disks: readDisks(r), Forced: shardlog.ReadBallot(r), ForcedStart: r.Vector(),
	}
	for range r.Count() {
		e.Voided = append(e.Voided, Dot{Site: r.Site(), Seq: r.Uint()})
	}
	return e
}
