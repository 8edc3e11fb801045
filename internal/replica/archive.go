package replica

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/klauspost/compress/s2"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/pool"
	"quillmesh.dev/quillmesh/internal/wire"
)

// archiving moves final receipts from memory to the disk, where they are the
// ledger and the memory of IDs. They are the only thing that grows with age.
type archiving struct {
	archived      mesh.Vector // the disk has the receipts of all entries up to here
	archiveBusy   bool
	archiveWanted bool
	unseen        int // others' entries applied since this site last logged anything; large ones count for more
	backfilling   errand
	mostClaims    int // since their map was made
}

// backfilled is false from the install of a snapshot until the receipts behind it have come.
func (r *Replica) backfilled() bool { return r.archived.Includes(r.state.filed) }

// noteSeen logs an empty entry when a quiet site would otherwise keep others' entries from becoming stable.
func (r *Replica) noteSeen() {
	if r.unseen > r.config.Tuning.ArchiveReceipts/4 && r.writable() {
		r.append(&entry{kind: kindNote})
	}
}

func (r *Replica) archive() {
	if r.archiveBusy || r.installing || !r.backfilled() {
		return
	}
	stable := r.state.stable()
	r.dropMirrored(stable)
	if stable.Sum() < r.archived.Sum()+uint64(r.config.Tuning.ArchiveReceipts) && !r.archiveWanted {
		return
	}
	var chunks [mesh.Sites][]*receipt
	for s, receipts := range r.state.receipts {
		chunks[s] = slices.Clone(between(receipts, r.archived[s], stable[s]))
	}
	r.archiveWanted = false
	r.fileInBackground(r.archived.Join(stable), func() ([mesh.Sites][]*receipt, error) { return chunks, nil })
}

// dropMirrored lets receipts leave the state once a second site has archived them too. Whoever installs
// a snapshot gives up its own copies of those that it leaves out, so one archive would not be enough.
func (r *Replica) dropMirrored(stable mesh.Vector) {
	var mirrored mesh.Vector
	for s := range r.health.Heard().All() {
		if p := r.peers.Of(s); p.Installed && p.View == r.view.Current().Ballot {
			mirrored = mirrored.Join(p.Archived)
		}
	}
	if through := mirrored.Meet(r.archived).Meet(stable); !r.state.filed.Includes(through) {
		r.dropFiled(through)
	}
}

// between returns the receipts in (after, through].
func between(receipts []*receipt, after, through uint64) []*receipt {
	beyond := func(seq uint64) int {
		i, _ := slices.BinarySearchFunc(receipts, seq+1, func(c *receipt, seq uint64) int { return int(int64(c.dot.Seq - seq)) })
		return i
	}
	return receipts[beyond(after):beyond(max(after, through))]
}

func (r *Replica) dropFiled(through mesh.Vector) {
	r.mostClaims = max(r.mostClaims, len(r.claims))
	for s, receipts := range r.state.receipts {
		filed := between(receipts, 0, through[s])
		for _, c := range filed {
			r.claims.remove(c)
		}
		r.state.receipts[s] = slices.Clone(receipts[len(filed):])
	}
	r.state.filed = r.state.filed.Join(through)

	// A map never shrinks, and claims pile up while a site is silent and not yet dropped.
	if chunk := r.config.Tuning.ArchiveReceipts; r.mostClaims > 2*chunk+4*len(r.claims) && len(r.claims) < chunk {
		r.claims, r.mostClaims = maps.Collect(maps.All(r.claims)), 0
	}
}

// fileInBackground extends the archive to through, with the receipts that gather returns.
func (r *Replica) fileInBackground(through mesh.Vector, gather func() ([mesh.Sites][]*receipt, error)) {
	r.archiveBusy = true
	disk, keys := r.config.Disk, r.keys
	r.out.Jobs = append(r.out.Jobs, func() Result {
		chunks, err := gather()
		if err != nil {
			return Result{err: err}
		}
		var batch kv.Batch
		for _, receipts := range chunks {
			keys.file(&batch, receipts)
		}
		batch.Set(keys.of(tableArchived), encode(func(w *wire.Writer) { w.Vector(through) }))
		return Result{disk.Commit(batch), func() {
			r.archived, r.archiveBusy, r.stirred = through, false, true
		}}
	})
}

// file adds one chunk of a site's receipts, and indexes it by day and by ID.
func (k keys) file(batch *kv.Batch, receipts []*receipt) {
	if len(receipts) == 0 {
		return
	}
	last := receipts[len(receipts)-1].dot
	chunk := encode(func(w *wire.Writer) { writeReceipts(w, receipts) })
	batch.Set(k.of(tableReceipts, uint64(last.Site), last.Seq), s2.Encode(nil, chunk))

	var dates []pool.Date
	rows := map[string]int{} // where in the batch each row of IDs is
	for _, c := range receipts {
		if c.charged() && !slices.Contains(dates, c.op.Day.Date()) {
			dates = append(dates, c.op.Day.Date())
			batch.Set(k.of(tableLedger, uint64(c.op.Day.Date()), uint64(last.Site), last.Seq), []byte{1})
		}
		key, low := k.idRow(c.claim)
		at, ok := rows[string(key)]
		if !ok {
			at = len(*batch)
			rows[string(key)] = at
			batch.Append(key, nil)
		}
		op := &(*batch)[at]
		op.Value = binary.BigEndian.AppendUint32(append(op.Value, low), c.content)
	}
}

func (c *receipt) charged() bool { return c.pays && c.op.IsCharge() && c.op.Tokens > 0 }

func decodeChunk(site mesh.Site, chunk []byte) ([]*receipt, error) {
	const largest = 1 << 28
	if size, err := s2.DecodedLen(chunk); err != nil || size > largest {
		return nil, damaged("receipts", wire.ErrMalformed)
	}
	data, err := s2.Decode(nil, chunk)
	if err != nil {
		return nil, damaged("receipts", err)
	}
	r := wire.NewReader(data)
	receipts := readReceiptList(r, site)
	if err := r.End(); err != nil {
		return nil, damaged("receipts", err)
	}
	return receipts, nil
}
