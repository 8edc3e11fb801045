package replica

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A log is in order, so all that follows a large entry would wait while it is hashed, copied, sent
// and synced. Instead a large edit's patches go ahead, in jobs, to every site's memory and disk.
// The edit is logged once they are there, and is then pushed and recorded as a stub (stub.go).
//
// A payload is not an entry: it claims no ID, costs no tokens and gets no vote. An entry is always
// whole in the log, and wherever its payload is missing it is fetched and recorded like any other.

// payload is the patches of one large edit.
type payload struct {
	name    uint64 // among the sites
	row     uint64 // on this disk. It is never used twice, so that no deletion can overtake a write.
	size    int    // of the encoded patches
	began   mesh.Moment
	writing bool
	stored  bool
	record  uint64 // the last write that refers to the row

	// These are let go after a few seconds.
	buffer  []byte // headroom, then the encoded patches
	entry   []byte // made in the buffer
	patches []text.Patch
	again   func() // delivers the stub that came first

	// At the edit's own site.
	message        []byte
	sentTo, keptBy mesh.Roster
}

type payloads []*payload

// headroom takes the rest of an entry, so that making one copies no patches.
const headroom = 1 << 10

var errTravelling = problem.New(problem.Overloaded, "this large edit took too long to reach the other sites: send the same request again")

func (p *payload) body() []byte { return p.buffer[headroom:] }

func (ps payloads) find(is func(*payload) bool) *payload {
	if i := slices.IndexFunc(ps, is); i >= 0 {
		return ps[i]
	}
	return nil
}

func (ps payloads) named(name uint64) *payload {
	return ps.find(func(p *payload) bool { return p.name == name })
}

// prepare hashes and encodes a large edit in a job, and reports whether the edit is one.
func (r *Replica) prepare(c *call, edit *Edit, base mesh.Vector) bool {
	size := patchesSize(edit.Patches)
	if size < r.config.Tuning.PayloadBytes {
		return false
	}
	p, own := &payload{name: r.random()}, seal{secret: r.seal.secret}
	c.payload = p
	r.out.Jobs = append(r.out.Jobs, func() Result {
		buffer := make(wire.Writer, headroom, headroom+size)
		writePatches(&buffer, edit.Patches)
		key, message := own.keyOfEncoded(edit, base, buffer[headroom:]), encodeMessage(&ahead{p.name, buffer[headroom:]})
		return Result{then: func() {
			c.key, p.buffer, p.size, p.message, r.stirred = key, buffer, len(buffer)-headroom, message, true
		}}
	})
	return true
}

// sendAhead starts the payload of an edit that could be logged now, and reports whether it did.
func (r *Replica) sendAhead(p *payload) bool {
	if p == nil || p.message == nil {
		return false
	}
	for s := range r.health.Heard().All() {
		r.send(Address{Site: s}, p.message)
	}
	p.message, p.sentTo, p.began, r.payloads = nil, r.health.Heard(), r.now(), append(r.payloads, p)
	r.store(p, p.body(), func() {}, func() { r.stirred = true })
	return true
}

// travelling reports whether an edit should still wait for its payload.
func (r *Replica) travelling(c *call) bool {
	p := c.payload
	if p == nil || p.began.IsZero() {
		return p != nil && p.message == nil
	}
	arrived := p.stored && p.sentTo&r.health.Heard()&^p.keptBy == 0
	return !arrived && r.since(p.began) < r.config.Tuning.PayloadWait
}

// store does some work and writes a payload to the disk, in a job, and afterwards calls then.
func (r *Replica) store(p *payload, body []byte, work, then func()) {
	p.row, p.writing = r.random(), true
	var batch kv.Batch
	batch.Set(r.keys.of(tablePayloads, p.row), body)
	disk := r.config.Disk
	r.out.Jobs = append(r.out.Jobs, func() Result {
		work()
		return Result{disk.Commit(batch), func() {
			p.writing, p.stored = false, true
			then()
		}}
	})
}

// ahead carries a payload to another site.
type ahead struct {
	name uint64
	body []byte
}

func (m *ahead) write(w *wire.Writer) {
	w.Byte(isAhead)
	w.Fixed64(m.name)
	w.Bytes(m.body)
}

func readAhead(r *wire.Reader) *ahead { return &ahead{r.Fixed64(), r.Bytes()} }

func (m *ahead) deliver(r *Replica, from Address) {
	p := r.expect(m.name)
	if p == nil || p.row != 0 {
		return
	}
	p.size, p.began = len(m.body), r.now()
	var buffer []byte
	var patches []text.Patch
	rd := wire.NewReader(m.body)
	r.store(p, m.body, func() { buffer, patches = withHeadroom(m.body), readPatches(rd) }, func() {
		if rd.End() != nil {
			return // as good as lost
		}
		again := p.again
		p.buffer, p.patches, p.began, p.again = buffer, patches, r.now(), nil
		if r.send(from, encodeMessage(&kept{m.name})); again != nil {
			again()
		}
	})
}

func withHeadroom(body []byte) []byte {
	return wire.Append(make([]byte, headroom, headroom+len(body)), body)
}

// maxWaitingBytes is twice what three sites' rations let in at once.
// To refuse a payload stalls its site's log here for seconds, until the entry is fetched.
const maxWaitingBytes = 512 << 20

// expect returns the place for another site's payload, or nil if too many still wait for their entries.
func (r *Replica) expect(name uint64) *payload {
	if p := r.payloads.named(name); p != nil {
		return p
	}
	waiting := 0
	for _, p := range r.payloads {
		if p.entry == nil && p.record == 0 {
			waiting += headroom + p.size
		}
	}
	if waiting > maxWaitingBytes {
		return nil
	}
	p := &payload{name: name, began: r.now()}
	r.payloads = append(r.payloads, p)
	return p
}

// kept says that a payload is on its sender's disk.
type kept struct{ name uint64 }

func (m *kept) write(w *wire.Writer) {
	w.Byte(isKept)
	w.Fixed64(m.name)
}

func readKept(r *wire.Reader) *kept { return &kept{r.Fixed64()} }

func (m *kept) deliver(r *Replica, from Address) {
	if p := r.payloads.named(m.name); p != nil {
		p.keptBy, r.stirred = p.keptBy.With(from.Site), true
	}
}

// expirePayloads frees the memory of those whose edits have had their time, and the rows that no record refers to.
func (r *Replica) expirePayloads() {
	var batch kv.Batch
	r.payloads = slices.DeleteFunc(r.payloads, func(p *payload) bool {
		if p.writing || r.since(p.began) < r.config.Tuning.Patience {
			return false
		}
		if p.record != 0 && p.buffer != nil {
			r.logBytes += p.size // Only now, so that the checkpoint comes after the watchers have had it.
		}
		p.buffer, p.entry, p.patches, p.again = nil, nil, nil, nil
		if p.stored && p.record == 0 {
			r.dropRow(&batch, p)
		}
		return p.record == 0
	})
	if disk := r.config.Disk; batch != nil {
		r.out.Jobs = append(r.out.Jobs, func() Result { return Result{err: disk.Commit(batch)} })
	}
}

// dropPayloads deletes the rows that only the records up to n refer to, in the batch that deletes those.
func (r *Replica) dropPayloads(batch *kv.Batch, n uint64) {
	r.payloads = slices.DeleteFunc(r.payloads, func(p *payload) bool {
		spent := p.record != 0 && p.record <= n
		if spent {
			r.dropRow(batch, p)
		}
		return spent
	})
}

func (r *Replica) dropRow(batch *kv.Batch, p *payload) {
	key := r.keys.of(tablePayloads, p.row)
	batch.DeleteRange(key, kv.After(key))
}

func (r *Replica) loadPayloads() error {
	return r.config.Disk.Scan(r.keys.of(tablePayloads), r.keys.end(tablePayloads), func(key, body []byte) bool {
		r.payloads = append(r.payloads, &payload{row: lastNumber(key), size: len(body), stored: true, buffer: withHeadroom(body)})
		return true
	})
}
