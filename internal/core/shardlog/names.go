package shardlog

import (
	"math"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Ballot orders view changes, as in Paxos, and names the view that one makes. The zero ballot means none.
// Entries and votes always travel with the ballot of their view, since another view may number other entries alike.
type Ballot struct {
	Round  uint64
	Digest uint64 // differs between any two view changes of one round
}

func (b Ballot) IsZero() bool { return b.Round == 0 }

func (b Ballot) Less(c Ballot) bool {
	if b.Round != c.Round {
		return b.Round < c.Round
	}
	return b.Digest < c.Digest
}

func (b Ballot) Write(w *wire.Writer) {
	w.Uint(b.Round)
	w.Uint(b.Digest)
}

func ReadBallot(r *wire.Reader) Ballot { return Ballot{r.Uint(), r.Uint()} }

// Proto is nil for the zero ballot.
func (b Ballot) Proto() *pb.Ballot {
	if b == (Ballot{}) {
		return nil
	}
	return &pb.Ballot{Round: b.Round, Digest: b.Digest}
}

func BallotFromProto(m *pb.Ballot) Ballot { return Ballot{m.GetRound(), m.GetDigest()} }

// Dot names one entry of a shard: the site whose log it is in, and its number there.
type Dot struct {
	Site mesh.Site
	Seq  uint64
}

// Run is consecutive entries of one site's log, on their way to a disk or to another site.
type Run struct {
	Site    mesh.Site
	After   uint64 // the number of the entry before the first
	Entries [][]byte
}

// Unlimited is the limit for a run that must be complete.
const Unlimited = math.MaxInt

// End is the number of the last entry.
func (r *Run) End() uint64 { return r.After + uint64(len(r.Entries)) }

// Size is about the length of the runs' encoding.
func Size(runs []Run) int {
	size := 0
	for _, run := range runs {
		size += 16
		for _, data := range run.Entries {
			size += len(data) + 2
		}
	}
	return size
}

func WriteRuns(w *wire.Writer, runs []Run) {
	w.Count(len(runs))
	for _, run := range runs {
		w.Byte(byte(run.Site))
		w.Uint(run.After)
		w.Count(len(run.Entries))
		for _, data := range run.Entries {
			w.Bytes(data)
		}
	}
}

func ReadRuns(r *wire.Reader) []Run {
	runs := make([]Run, r.Below(mesh.Sites+1))
	for i := range runs {
		runs[i] = Run{Site: r.Site(), After: r.Below(1 << 62), Entries: make([][]byte, r.Count())}
		for j := range runs[i].Entries {
			runs[i].Entries[j] = r.Bytes()
		}
	}
	return runs
}
