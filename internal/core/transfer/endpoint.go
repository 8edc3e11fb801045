package transfer

import (
	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Endpoint is one replica's end of all its transfers.
type Endpoint struct {
	Puller   *Puller
	Donor    *Donor
	Payloads *Payloads
	refiller *Refiller
	early    *Refiller // for a snapshot that is not yet installed, or nil
}

// Open takes the table that lists provisional payloads, and a random number. Call Refill before anything else.
func Open(config Config, provisional kv.Table, random uint64) (*Endpoint, error) {
	e := &Endpoint{Puller: NewPuller(config, random>>1), Donor: NewDonor(config, random|1)}
	var err error
	e.Payloads, err = OpenPayloads(config, e.Puller, provisional)
	return e, err
}

// Close gives back what the Endpoint has of the node's window and memory.
func (e *Endpoint) Close() {
	e.Puller.Close()
	e.Payloads.Close()
}

// Refill starts on the gaps of documents that have just been opened, and gives up any earlier ones. See NewRefiller.
func (e *Endpoint) Refill(docs Documents, donor mesh.SiteSet, inUse []string) {
	if e.refiller != nil {
		e.refiller.Close()
	}
	e.refiller = NewRefiller(e.Puller.config, e.Puller, docs, donor, inUse)
}

// RefillEarly starts on the gaps that a snapshot would leave, before it is installed. Its chunks go ahead of others.
// The caller ends that with the function that is returned.
func (e *Endpoint) RefillEarly(docs Documents, donor mesh.SiteSet) (stop func()) {
	e.early = NewRefiller(e.Puller.config, e.Puller, docs, donor, nil)
	e.early.early = true
	return func() {
		e.early.Close()
		e.early = nil
	}
}

// ReceiveEarly takes in a reply that may be for RefillEarly. The caller has checked that it is on the snapshot's timeline.
func (e *Endpoint) ReceiveEarly(m *pb.ManifestReply) {
	if e.early != nil {
		e.early.Receive(m)
	}
}

// MayGiveUp says whether an override lets this replica give up the texts that it cannot find.
func (e *Endpoint) MayGiveUp(may bool) { e.refiller.mayGiveUp = may }

// Advance sends whatever requests are due. Call it in every cycle.
func (e *Endpoint) Advance() {
	e.refiller.Advance()
	if e.early != nil {
		e.early.Advance()
	}
	e.Puller.Advance()
}

// Busy reports whether Advance has timers to check.
func (e *Endpoint) Busy() bool { return e.Puller.Busy() || e.refiller.Busy() }

// Receive acts on a message from another site, unless it is not one of this package's.
func (e *Endpoint) Receive(message proto.Message, reply Reply) {
	switch m := message.(type) {
	case *pb.ChunkRequest:
		e.Donor.ServeChunks(m, reply)
	case *pb.ChunkReply:
		if !e.Puller.Receive(m) {
			e.Payloads.TakeLate(m)
		}
	case *pb.ManifestRequest:
		e.Donor.ServeManifest(m, reply)
	case *pb.ManifestReply:
		e.refiller.Receive(m)
	case *pb.PayloadPush:
		e.Payloads.Receive(m, reply)
	}
}
