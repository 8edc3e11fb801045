package replica

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// backfill fetches the receipts that a snapshot skipped, a piece at a time.
// Until it is done, whatever needs the archive waits.
func (r *Replica) backfill() {
	// The ledger is in no hurry, and should not take bandwidth from the catch-up proper.
	if r.backfilled() || r.archiveBusy || r.installing || r.hears == 0 || !r.caughtUp ||
		r.pending(r.backfilling, r.config.Tuning.BulkRetry/2) {
		return
	}
	site := mesh.Site(0)
	for r.archived[site] >= r.state.filed[site] {
		site++
	}
	donors := r.hears
	for s := range r.hears.All() {
		if other := r.others().Without(s).First(); !r.peers[s].Sound && r.peers[other].Sound && r.hears.Has(other) {
			donors = donors.Without(s) // it may be backfilling too
		}
	}
	donor := r.nearest(donors, r.backfilling.donor)
	r.backfilling = errand{mesh.RosterOf(donor), r.now()}
	r.send(Address{Site: donor}, encodeMessage(&receiptsWanted{r.lineage, site, r.archived[site]}))
}

type receiptsWanted struct {
	lineage uint64
	site    mesh.Site
	after   uint64
}

func (m *receiptsWanted) write(w *wire.Writer) {
	w.Byte(isReceiptsWanted)
	m.writeFields(w)
}

func (m *receiptsWanted) writeFields(w *wire.Writer) {
	w.Fixed64(m.lineage)
	w.Byte(byte(m.site))
	w.Uint(m.after)
}

func readReceiptsWanted(r *wire.Reader) *receiptsWanted {
	return &receiptsWanted{r.Fixed64(), r.Site(), r.Uint()}
}

func (m *receiptsWanted) deliver(r *Replica, from Address) {
	if m.lineage != r.lineage {
		return
	}
	reply := &receipts{receiptsWanted: *m, through: r.archived[m.site]}
	if reply.through <= m.after {
		r.archiveWanted = true
		return
	}
	disk, keys, room := r.config.Disk, r.keys, r.config.Tuning.FetchBytes/4
	r.out.Jobs = append(r.out.Jobs, func() Result {
		site := uint64(m.site)
		err := disk.Scan(keys.of(tableReceipts, site, m.after+1), keys.of(tableReceipts, site, reply.through+1), func(key, chunk []byte) bool {
			reply.chunks = append(reply.chunks, slices.Clone(chunk))
			if room -= len(chunk); room <= 0 {
				reply.through = lastNumber(key)
			}
			return room > 0
		})
		data := encodeMessage(reply)
		return Result{err, func() { r.send(from, data) }}
	})
}

// receipts holds all of a site's receipts in (after, through], and perhaps some earlier ones.
type receipts struct {
	receiptsWanted
	through uint64
	chunks  [][]byte
}

func (m *receipts) write(w *wire.Writer) {
	w.Byte(isReceipts)
	m.writeFields(w)
	w.Uint(m.through)
	w.Count(len(m.chunks))
	for _, chunk := range m.chunks {
		w.Bytes(chunk)
	}
}

func readReceipts(r *wire.Reader) *receipts {
	m := &receipts{*readReceiptsWanted(r), r.Uint(), make([][]byte, r.Count())}
	for i := range m.chunks {
		m.chunks[i] = r.Bytes()
	}
	return m
}

func (m *receipts) deliver(r *Replica, _ Address) {
	through := r.archived
	through[m.site] = min(m.through, r.state.filed[m.site])
	if m.lineage != r.lineage || r.archiveBusy || r.installing || m.after != r.archived[m.site] || through[m.site] <= m.after {
		return
	}
	r.backfilling = errand{}
	r.fileInBackground(through, func() (chunks [mesh.Sites][]*receipt, err error) {
		for _, chunk := range m.chunks {
			receipts, err := decodeChunk(m.site, chunk)
			if err != nil {
				return chunks, err
			}
			chunks[m.site] = append(chunks[m.site], between(receipts, m.after, through[m.site])...)
		}
		return chunks, nil
	}, func() {})
}
