package transfer

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Payloads moves the patches of large edits.
//
// A log is in order, so all that follows a large entry would wait while it is sent and synced. Instead the patches go ahead,
// as a chunk, to every site's disk, and the entry only names that chunk. A replica takes such an entry into its log only once
// it has the chunk, so a vote for the entry is also a vote for its patches.
//
// A payload whose edit is never committed must be deleted again. So a pushed payload is listed as provisional,
// until a checkpoint adds its edit to the history or finds that nothing refers to it.
type Payloads struct {
	config      Config
	puller      *Puller
	provisional kv.Table
	known       []*payload
	unwritten   int // bytes, of the node's share for pushes
}

type payload struct {
	id          chunk.ID
	since       mesh.Instant
	saved       bool // on this disk
	busy        bool // it is being written or deleted
	fetch       *Fetch
	provisional bool
	savedAt     mesh.SiteSet // the other sites that have said so
	retryAt     mesh.Instant // of a fetch, after every site has failed to give it
}

// OpenPayloads reads the list of provisional payloads.
func OpenPayloads(config Config, puller *Puller, provisional kv.Table) (*Payloads, error) {
	ps := &Payloads{config: config, puller: puller, provisional: provisional}
	err := EachProvisional(config.Tables.Disk, provisional, func(id chunk.ID) {
		ps.known = append(ps.known, &payload{id: id, saved: true, provisional: true})
	})
	return ps, err
}

// EachProvisional visits the payloads that a disk lists as provisional.
func EachProvisional(disk kv.Disk, provisional kv.Table, visit func(chunk.ID)) error {
	return disk.Scan(provisional, provisional.End(), func(_, row []byte) bool {
		if m := new(pb.Chunk); proto.Unmarshal(row, m) == nil {
			visit(chunk.IDFrom(m))
		}
		return true
	})
}

func (ps *Payloads) find(id chunk.ID) *payload {
	if i := slices.IndexFunc(ps.known, func(p *payload) bool { return p.id == id }); i >= 0 {
		return ps.known[i]
	}
	return nil
}

func (ps *Payloads) findOrAdd(id chunk.ID) *payload {
	p := ps.find(id)
	if p == nil {
		p = &payload{id: id}
		ps.known = append(ps.known, p)
	}
	p.since = ps.config.Now()
	return p
}

func (ps *Payloads) key(id chunk.ID) []byte {
	return append(ps.provisional.Within(id.Doc), id.Hash[:]...)
}

// Push writes one of this site's payloads, and sends it to the sites within reach. It calls changed when it is on this disk.
func (ps *Payloads) Push(id chunk.ID, data []byte, changed func()) {
	ps.config.Peers.Broadcast(&pb.PayloadPush{Chunk: id.Proto(data)})
	ps.save(ps.findOrAdd(id), data, changed)
}

// Receive takes in a payload that another site has pushed, unless there is no room for it. Then it is fetched once its entry arrives.
func (ps *Payloads) Receive(m *pb.PayloadPush, reply Reply) {
	if ps.config.Pushes.Full() || !ps.config.Disk.HasRoomToFollow(len(m.Chunk.GetData())) {
		return
	}
	id := chunk.IDFrom(m.Chunk)
	ps.Take(id, m.Chunk.GetData(), func() { reply(&pb.PayloadSaved{Document: id.Doc, Ref: id.Ref.Proto()}) })
}

// Take writes another replica's payload, and then calls saved, unless it is here already or its document is erased.
func (ps *Payloads) Take(id chunk.ID, data []byte, saved func()) {
	if ps.config.Erasures.Erased(id.Doc) {
		return
	}
	if p := ps.findOrAdd(id); !p.saved && !p.busy {
		ps.save(p, data, saved)
	}
}

// TakeLate keeps the payloads that are still required from a reply whose request was given up. On a narrow line every request is.
func (ps *Payloads) TakeLate(m *pb.ChunkReply) {
	for _, c := range m.Chunks {
		if id := chunk.IDFrom(c); ps.find(id) != nil && len(c.GetData()) == id.Size && ps.config.Disk.HasRoomToFollow(id.Size) {
			ps.Take(id, c.GetData(), func() {})
		}
	}
}

// Subject is the same for two requests if the reply to one will do for the other, so that only one need be on its way.
func Subject(m *pb.ChunkRequest) uint64 {
	if len(m.Chunks) != 1 || !m.Payload {
		return m.Number
	}
	return SubjectOf(chunk.IDFrom(m.Chunks[0]))
}

// SubjectOf is the Subject of a request for a payload, and so of its push.
func SubjectOf(id chunk.ID) uint64 {
	return binary.BigEndian.Uint64(id.Hash[:]) ^ uint64(crc32.ChecksumIEEE([]byte(id.Doc)))
}

func (ps *Payloads) save(p *payload, data []byte, then func()) {
	id, chunks, key := p.id, ps.config.Tables.Chunks(), ps.key(p.id)
	p.fetch.Cancel()
	p.busy, p.fetch = true, nil
	ps.config.Disk.Spend(len(data))
	ps.count(len(data))
	ps.config.Start(job.Disk, func() job.Result {
		if !id.Names(data) {
			return job.Result{Then: func() { // It is as good as lost.
				ps.count(-len(data))
				p.busy = false
			}}
		}
		var batch kv.Batch
		chunks.Put(&batch, id, data)
		batch.Set(key, pb.Encode(id.Proto(nil)))
		return job.Result{Err: chunks.Disk.Commit(batch), Then: func() {
			ps.count(-len(data))
			p.saved, p.provisional, p.busy = true, true, false
			ps.config.Expect(id)
			then()
		}}
	})
}

func (ps *Payloads) count(bytes int) {
	ps.unwritten += bytes
	ps.config.Pushes.Add(bytes)
}

// Close gives back the memory of the payloads that are being written, whose jobs may now never run.
func (ps *Payloads) Close() { ps.count(-ps.unwritten) }

// Doubt treats a chunk as a provisional payload, so that a checkpoint deletes it unless something refers to it.
func (ps *Payloads) Doubt(id chunk.ID) {
	if ps.find(id) == nil {
		ps.findOrAdd(id).provisional = true
	}
}

// NoteSaved takes in another site's word that it has a pushed payload.
func (ps *Payloads) NoteSaved(from mesh.Site, m *pb.PayloadSaved) {
	if p := ps.find(chunk.ID{Doc: m.Document, Ref: chunk.RefFrom(m.Ref)}); p != nil {
		p.savedAt = p.savedAt.With(from)
	}
}

// Saved reports whether a payload is known to be on this disk, and on which other sites'.
func (ps *Payloads) Saved(id chunk.ID) (here bool, elsewhere mesh.SiteSet) {
	if p := ps.find(id); p != nil {
		return p.saved, p.savedAt
	}
	return false, 0
}

// Require reports whether a payload is on this disk. If it is not, it is fetched, from the preferred site if that answers.
func (ps *Payloads) Require(id chunk.ID, preferred mesh.Site) bool {
	p := ps.findOrAdd(id)
	if !p.saved && !p.busy && p.fetch == nil && ps.config.Now() >= p.retryAt {
		ps.fetch(p, mesh.SiteSetOf(preferred), 0)
	}
	return p.saved
}

func (ps *Payloads) fetch(p *payload, preferred, failed mesh.SiteSet) {
	var from mesh.SiteSet
	if untried := ps.config.Peers.Reachable() &^ failed; untried != 0 {
		from = mesh.SiteSetOf(ps.config.Peers.Nearest(untried, untried&^preferred))
	}
	p.fetch = ps.puller.Fetch([]chunk.ID{p.id}, from, true, func(ok bool) {
		switch {
		case ok:
			p.saved, p.fetch = true, nil
		case from != 0:
			ps.fetch(p, preferred, failed|from)
		default:
			p.fetch, p.retryAt = nil, ps.config.Now().Add(ps.config.Retry)
		}
	})
	p.fetch.holdsUpLog = true
}

// Cleanup is the payloads' part of one checkpoint.
type Cleanup struct {
	payloads         *Payloads
	kept, unreferred []*payload
}

// BeginCleanup picks the payloads that the checkpoint adds to the history, and those older than age for which unused is true.
// That must be so only if no entry that is still to be applied here refers to the payload, and no history is missing.
func (ps *Payloads) BeginCleanup(saving *document.Saving, age time.Duration, unused func(chunk.ID) bool) *Cleanup {
	c := &Cleanup{payloads: ps}
	saving.Payloads(func(id chunk.ID) {
		if p := ps.find(id); p != nil && !p.busy {
			p.busy, c.kept = true, append(c.kept, p)
		}
	})
	for _, p := range ps.known {
		if !p.busy && p.fetch == nil && ps.config.Now().Sub(p.since) >= age && unused(p.id) {
			p.busy, p.saved, c.unreferred = true, false, append(c.unreferred, p)
		}
	}
	return c
}

// Overdue reports whether a provisional payload is older than age, so that a checkpoint should look at it.
func (ps *Payloads) Overdue(age time.Duration) bool {
	return slices.ContainsFunc(ps.known, func(p *payload) bool { return p.provisional && ps.config.Now().Sub(p.since) >= age })
}

// AddTo adds the deletions to the checkpoint's batch. It is for a job.
func (c *Cleanup) AddTo(batch *kv.Batch) error {
	tables := c.payloads.config.Tables
	for _, p := range slices.Concat(c.kept, c.unreferred) {
		batch.Delete(c.payloads.key(p.id))
	}
	for _, p := range c.unreferred {
		// A snapshot may have applied its edit, or it may have been pushed a second time.
		inHistory, err := tables.HistoryHasPayload(p.id)
		if err != nil {
			return err
		} else if !inHistory {
			tables.Chunks().Delete(batch, p.id)
		}
	}
	return nil
}

// Finish is called once the batch is on the disk.
func (c *Cleanup) Finish() {
	done := slices.Concat(c.kept, c.unreferred)
	c.payloads.known = slices.DeleteFunc(c.payloads.known, func(p *payload) bool { return slices.Contains(done, p) })
}
