package transfer

import (
	"cmp"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Donor answers other sites' requests from what is on this disk.
type Donor struct {
	config     Config
	id         uint64
	lentUntil  mesh.Instant
	saveWanted bool
	// The requests whose replies are being read, or are large and so are still on their way, by number.
	// They are kept in two generations, so that old ones are forgotten.
	young, old map[uint64]*serving
}

type serving struct {
	attempt uint32
	reading bool
}

// maxServing is the size of a generation: more than one replica asks for at once.
const maxServing = 256

// lendFor is how long old images stay after a sign that some site may be copying one.
const lendFor = 30 * time.Second

// historyPage is the most segments in one reply.
const historyPage = 512

// NewDonor takes a random number, by which its answers are told from those of another run or another disk.
func NewDonor(config Config, id uint64) *Donor { return &Donor{config: config, id: id} }

// Lend notes that another site is being told of this disk's chunks.
func (d *Donor) Lend() { d.lentUntil = d.config.Now().Add(lendFor) }

// Lending reports whether old images should be kept for now.
func (d *Donor) Lending() bool { return d.config.Now() < d.lentUntil }

// WantsSave reports whether a site has asked for more than the checkpoint holds.
func (d *Donor) WantsSave() bool { return d.saveWanted }

// Saving says that a checkpoint has begun.
func (d *Donor) Saving() { d.saveWanted = false }

// begin returns nil if a request only repeats one whose reply is sure to come.
func (d *Donor) begin(m *pb.ChunkRequest) *serving {
	if last := cmp.Or(d.young[m.Number], d.old[m.Number]); last != nil && (last.reading || last.attempt >= m.Attempt) {
		return nil
	}
	if d.young == nil || len(d.young) >= maxServing {
		d.young, d.old = map[uint64]*serving{}, d.young
	}
	d.young[m.Number] = &serving{attempt: m.Attempt, reading: true}
	return d.young[m.Number]
}

// end forgets a request whose reply is small, since that is lost if its connection breaks.
func (d *Donor) end(s *serving, answer *pb.ChunkReply) {
	s.reading = false
	if proto.Size(answer) < d.config.BulkBytes {
		delete(d.young, answer.Number)
		delete(d.old, answer.Number)
	}
}

// ServeChunks replies with the chunks that this disk has, and with no data for the others.
func (d *Donor) ServeChunks(m *pb.ChunkRequest, reply Reply) {
	d.Lend()
	s := d.begin(m)
	if s == nil {
		return
	}
	chunks := d.config.Tables.Chunks()
	d.config.Start(job.Quick, func() job.Result {
		answer := &pb.ChunkReply{Number: m.Number}
		for _, wanted := range m.Chunks {
			id := chunk.IDFrom(wanted)
			data, err := chunks.Get(id)
			served := id.Proto(data)
			if errors.Is(err, chunk.ErrMissing) {
				served.Erased, err = d.config.Tables.HasTombstone(id.Doc)
			}
			if err != nil {
				return job.Result{Err: err}
			}
			answer.Chunks = append(answer.Chunks, served)
		}
		return job.Result{Then: func() {
			d.end(s, answer)
			reply(answer)
		}}
	})
}

// ServeManifest replies with a document's manifest or a page of its history, once the checkpoint reaches as far as the asker needs.
func (d *Donor) ServeManifest(m *pb.ManifestRequest, reply Reply) {
	d.Lend()
	tables := d.config.Tables
	d.config.Start(job.Quick, func() job.Result {
		answer, err := describe(tables, m)
		return job.Result{Err: err, Then: func() {
			if answer == nil {
				d.saveWanted = true // The asker will ask again.
			} else {
				answer.Donor = d.id
				reply(answer)
			}
		}}
	})
}

func describe(tables document.Tables, m *pb.ManifestRequest) (*pb.ManifestReply, error) {
	after, through := pb.Vector(m.After), pb.Vector(m.Through)
	record, err := tables.Record(m.Document)
	if record == nil && m.History && err == nil {
		var erased bool
		erased, err = tables.HasTombstone(m.Document)
		if erased { // The asker may be unable to hear of that until it has installed its snapshot.
			return &pb.ManifestReply{Number: m.Number, Whole: true}, err
		}
	}
	if record == nil || !pb.Vector(record.Version).Includes(through) {
		return nil, err
	}
	answer := &pb.ManifestReply{Number: m.Number, Whole: record.Gap == nil}
	if !m.History {
		if !record.Gap.GetText() {
			answer.Manifest = record.Manifest
		}
		return answer, nil
	}
	page, next, err := tables.History(m.Document, after, through, m.Cursor, historyPage)
	for _, segment := range page {
		answer.History = append(answer.History, segment.Proto())
	}
	answer.Cursor = next
	return answer, err
}
