package replica

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A stub stands for an entry whose payload went ahead: in a push, where it gives the payload's name,
// and in a record, where it gives its row. After that number comes the entry's head, which is all
// but its patches. No log ever holds a stub.
const (
	stubMark  = 0xff // no entry's kind
	stubBytes = 1 + 8
)

func (p *payload) head() []byte { return p.entry[:len(p.entry)-p.size] }

func (p *payload) stub(number uint64) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{stubMark}, number), p.head()...)
}

func readStub(data []byte) (number uint64, head []byte, ok bool) {
	if len(data) < stubBytes || data[0] != stubMark {
		return 0, nil, false
	}
	return binary.BigEndian.Uint64(data[1:]), data[stubBytes:], true
}

// join makes an entry. Only the first, and that is nearly always the only one, is made in place.
func (p *payload) join(head []byte) []byte {
	if p.entry == nil && len(head) <= headroom {
		p.entry = p.buffer[headroom-len(head):]
		copy(p.entry, head)
	}
	if p.entry != nil && bytes.Equal(p.head(), head) {
		return p.entry
	}
	return slices.Concat(head, p.body())
}

// of returns the payload in which an entry was made, if there is one.
func (ps payloads) of(data []byte) *payload {
	return ps.find(func(p *payload) bool { return len(data) > 0 && len(p.entry) == len(data) && &p.entry[0] == &data[0] })
}

// encodeOwn is encode, but spares a large edit its copy.
func encodeOwn(e *entry) []byte {
	if c := e.call; c != nil && c.payload != nil && c.payload.buffer != nil {
		return c.payload.join(e.encodeHead(0))
	}
	return e.encode()
}

// decode is decodeEntry, but does not read again the patches that a job has read.
func (ps payloads) decode(site mesh.Site, data []byte) (*entry, error) {
	p := ps.of(data)
	if p == nil || p.patches == nil {
		return decodeEntry(site, data)
	}
	const noPatches = 0
	e, err := decodeEntry(site, append(slices.Clip(p.head()), noPatches))
	e.edit.Patches = p.patches
	return e, err
}

// each visits the entries of some runs that were made in payloads.
func (ps payloads) each(runs []shardlog.Run, visit func(p *payload, data *[]byte)) {
	for i := 0; i < len(runs) && len(ps) > 0; i++ {
		for k, data := range runs[i].Entries {
			if p := ps.of(data); p != nil {
				visit(p, &runs[i].Entries[k])
			}
		}
	}
}

// stubPush shortens what is about to be pushed to a site.
func (r *Replica) stubPush(to mesh.Site, runs []shardlog.Run) {
	r.payloads.each(runs, func(p *payload, data *[]byte) {
		if !p.sentTo.Has(to) {
			return
		}
		if *data = p.stub(p.name); !p.keptBy.Has(to) {
			r.sender.SendingRuns(to, runs, p.size) // so that a fetch does not send it a second time
		}
	})
}

// unstubPush makes a pushed run whole. If a payload is not here yet, it returns only
// the entries before its stub, and has the update delivered again when it comes.
func (r *Replica) unstubPush(entries [][]byte, u *update, from Address) [][]byte {
	for i, data := range entries {
		name, head, ok := readStub(data)
		if !ok {
			continue
		}
		p := r.expect(name)
		if p != nil && p.buffer != nil {
			entries[i] = p.join(head)
			continue
		}
		if p != nil {
			p.again = func() { u.deliver(r, from) }
		}
		return entries[:i:i]
	}
	return entries
}

// stubRecord shortens the record of the write that is being made.
func (r *Replica) stubRecord(runs []shardlog.Run) {
	r.payloads.each(runs, func(p *payload, data *[]byte) {
		if p.stored {
			*data, p.record = p.stub(p.row), r.lastWrite
		}
	})
}

// unstubRecord makes record n whole.
func (r *Replica) unstubRecord(n uint64, runs []shardlog.Run) error {
	for _, run := range runs {
		for i, data := range run.Entries {
			row, head, ok := readStub(data)
			if !ok {
				continue
			}
			p := r.payloads.find(func(p *payload) bool { return p.row == row && p.buffer != nil })
			if p == nil {
				return errors.New("a large edit's patches are missing")
			}
			run.Entries[i], p.record = p.join(head), n
		}
	}
	return nil
}
