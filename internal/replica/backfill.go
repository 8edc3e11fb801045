package replica

import (
	"errors"
	"slices"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// backfill fetches the receipts that a snapshot skipped, a piece of each log at a time.
// Until it is done, whatever needs the archive waits.
func (r *Replica) backfill() {
	// The ledger is in no hurry, and should not take bandwidth from the catch-up proper.
	if r.backfilled() || r.archiveBusy || r.installing || r.health.Heard() == 0 || !r.fetcher.CaughtUp() ||
		r.pending(r.backfilling, r.config.Tuning.BulkRetry/2) {
		return
	}
	donors := r.health.Heard()
	for s := range r.health.Heard().All() {
		if other := r.others().Without(s).First(); !r.peers.Of(s).Sound && r.peers.Of(other).Sound && r.health.Heard().Has(other) {
			donors = donors.Without(s) // it may be backfilling too
		}
	}
	donor := r.health.Nearest(donors, r.backfilling.donor)
	r.backfilling = errand{mesh.RosterOf(donor), r.now()}
	r.send(Address{Site: donor}, encodeMessage(&receiptsWanted{r.peers.ClusterID(), r.archived, r.state.filed}))
}

type receiptsWanted struct {
	lineage      uint64
	after, until mesh.Vector
}

func (m *receiptsWanted) write(w *wire.Writer) {
	w.Byte(isReceiptsWanted)
	m.writeFields(w)
}

func (m *receiptsWanted) writeFields(w *wire.Writer) {
	w.Fixed64(m.lineage)
	w.Vector(m.after)
	w.Vector(m.until)
}

func readReceiptsWanted(r *wire.Reader) *receiptsWanted {
	return &receiptsWanted{r.Fixed64(), r.Vector(), r.Vector()}
}

func (m *receiptsWanted) deliver(r *Replica, from Address) {
	if m.lineage != r.peers.ClusterID() {
		return
	}
	reply := &receipts{receiptsWanted: *m, through: r.archived}
	if m.after.Includes(reply.through.Meet(m.until)) {
		r.archiveWanted = true
		return
	}
	disk, keys, room := r.config.Disk, r.keys, r.config.Tuning.FetchBytes/4
	r.out.Jobs = append(r.out.Jobs, func() Result {
		var err error
		for s := range mesh.Everyone.All() {
			err = errors.Join(err, reply.gather(disk, keys, s, room))
		}
		data := encodeMessage(reply)
		return Result{err, func() { r.reply(from, data) }}
	})
}

// receipts holds all the receipts in (after, through], and perhaps some earlier ones.
type receipts struct {
	receiptsWanted
	through mesh.Vector
	chunks  [mesh.Sites][][]byte
}

// gather reads about room bytes of one site's chunks, and lowers through if that is not all.
func (m *receipts) gather(disk kv.Reader, keys keys, site mesh.Site, room int) error {
	if min(m.through[site], m.until[site]) <= m.after[site] {
		m.through[site] = m.after[site]
		return nil
	}
	from, to := keys.of(tableReceipts, uint64(site), m.after[site]+1), keys.of(tableReceipts, uint64(site), m.through[site]+1)
	return disk.Scan(from, to, func(key, chunk []byte) bool {
		m.chunks[site] = append(m.chunks[site], slices.Clone(chunk))
		if room -= len(chunk); room <= 0 {
			m.through[site] = lastNumber(key)
		}
		return room > 0
	})
}

func (m *receipts) write(w *wire.Writer) {
	w.Byte(isReceipts)
	m.writeFields(w)
	w.Vector(m.through)
	for _, chunks := range m.chunks {
		w.Count(len(chunks))
		for _, chunk := range chunks {
			w.Bytes(chunk)
		}
	}
}

func readReceipts(r *wire.Reader) *receipts {
	m := &receipts{receiptsWanted: *readReceiptsWanted(r), through: r.Vector()}
	for s := range m.chunks {
		for range r.Count() {
			m.chunks[s] = append(m.chunks[s], r.Bytes())
		}
	}
	return m
}

func (m *receipts) deliver(r *Replica, _ Address) {
	through := m.through.Meet(r.state.filed).Join(m.after)
	if m.lineage != r.peers.ClusterID() || r.archiveBusy || r.installing || m.after != r.archived || through == m.after {
		return
	}
	r.backfilling = errand{}
	r.fileInBackground(through, func() (lists [mesh.Sites][]*receipt, err error) {
		for s := range mesh.Everyone.All() {
			for _, chunk := range m.chunks[s] {
				receipts, err := decodeChunk(s, chunk)
				if err != nil {
					return lists, err
				}
				lists[s] = append(lists[s], between(receipts, m.after[s], through[s])...)
			}
		}
		return lists, nil
	})
}
