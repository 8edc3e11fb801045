package replica

import (
	"bytes"
	"hash/crc32"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// snapshot is a donor's checkpoint and its log beyond that: a whole copy of a
// replica, but for the archive and for documents that the receiver already has.
type snapshot struct {
	epoch   view.View
	since   mesh.Vector // documents untouched since this are left out
	applied mesh.Vector
	stable  mesh.Vector
	tail    []shardlog.Run // beyond stable
	state   []byte
	docs    []savedDocument
	size    int
}

type savedDocument struct {
	name       string
	row, image []byte
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (m *snapshot) write(w *wire.Writer) {
	size := 1024 + len(m.state) + shardlog.Size(m.tail)
	for _, d := range m.docs {
		size += 16 + len(d.name) + len(d.row) + len(d.image)
	}
	*w = slices.Grow(*w, size)
	w.Byte(isSnapshot)
	start := len(*w)
	m.epoch.Write(w)
	w.Vector(m.since)
	w.Vector(m.applied)
	w.Vector(m.stable)
	shardlog.WriteRuns(w, m.tail)
	w.Bytes(m.state)
	w.Count(len(m.docs))
	for _, d := range m.docs {
		w.Text(d.name)
		w.Bytes(d.row)
		w.Bytes(d.image)
	}
	w.Fixed32(crc32.Checksum((*w)[start:], castagnoli))
}

func readSnapshot(r *wire.Reader) *snapshot {
	all := r.Rest()
	m := &snapshot{
		epoch: view.ReadView(r), since: r.Vector(), applied: r.Vector(), stable: r.Vector(),
		tail: shardlog.ReadRuns(r), state: r.Bytes(), size: len(all),
	}
	for range r.Count() {
		m.docs = append(m.docs, savedDocument{r.Text(), r.Bytes(), r.Bytes()})
	}
	if sum := crc32.Checksum(all[:len(all)-len(r.Rest())], castagnoli); r.Fixed32() != sum {
		r.Fail()
	}
	return m
}

// snapshotWanted is repeated until the snapshot comes. The nonce keeps a donor from sending it twice.
type snapshotWanted struct {
	nonce, lineage uint64
	since, applied mesh.Vector
}

func (m *snapshotWanted) write(w *wire.Writer) {
	w.Byte(isSnapshotWanted)
	w.Fixed64(m.nonce)
	w.Fixed64(m.lineage)
	w.Vector(m.since)
	w.Vector(m.applied)
}

func readSnapshotWanted(r *wire.Reader) *snapshotWanted {
	return &snapshotWanted{r.Fixed64(), r.Fixed64(), r.Vector(), r.Vector()}
}

// order is a snapshot that the next checkpoint is to provide.
type order struct {
	to    Address
	since mesh.Vector
}

func (m *snapshotWanted) deliver(r *Replica, from Address) {
	if m.nonce == r.ordered[from.Site] || r.peers.IsForeign(m.lineage) || !r.state.applied.Includes(m.applied) {
		return
	}
	r.ordered[from.Site] = m.nonce
	r.orders = slices.DeleteFunc(r.orders, func(o order) bool { return o.to == from })
	r.orders = append(r.orders, order{from, m.since})
}

// takeOrders is called as a checkpoint freezes the state. Its job calls fill once the
// checkpoint is on disk, and the replica then calls deliver.
func (r *Replica) takeOrders() (fill func() (deliver func(), err error)) {
	orders, disk, keys := r.orders, r.config.Disk, r.keys
	r.orders = nil
	head := snapshot{epoch: *r.view.Current(), applied: r.state.applied, stable: r.state.stable()}
	if len(orders) > 0 {
		through := r.logs.Held()
		if !r.view.Active() {
			through = r.logs.Committed().Join(r.view.Current().Start) // for the reason given at offered
		}
		head.tail = r.logs.Runs(head.stable, through, shardlog.Unlimited)
	}
	for _, o := range orders {
		r.sender.SendingRuns(o.to.Site, head.tail, 0)
	}
	return func() (func(), error) {
		var envelopes []Envelope
		for _, o := range orders {
			m := head
			m.since = o.since
			if err := m.readCheckpoint(disk, keys); err != nil {
				return nil, err
			}
			envelopes = append(envelopes, Envelope{To: o.to, Data: encodeMessage(&m)})
		}
		return func() {
			for _, e := range envelopes {
				r.reply(e.To, e.Data)
				r.counters.SnapshotsSent, r.counters.LastSnapshotBytes = r.counters.SnapshotsSent+1, len(e.Data)
			}
		}, nil
	}
}

func (m *snapshot) readCheckpoint(disk kv.Reader, keys keys) (err error) {
	if m.state, err = disk.Get(keys.of(tableState)); err != nil {
		return err
	}
	err = disk.Scan(keys.of(tableDocs), keys.end(tableDocs), func(key, row []byte) bool {
		if touched := wire.NewReader(row).Vector(); !m.since.Includes(touched) {
			m.docs = append(m.docs, savedDocument{name: string(key[tableBytes:]), row: bytes.Clone(row)})
		}
		return true
	})
	for i := 0; i < len(m.docs) && err == nil; i++ {
		m.docs[i].image, err = disk.Get(keys.named(tableTexts, m.docs[i].name))
	}
	return err
}
