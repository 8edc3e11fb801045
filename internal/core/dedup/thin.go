package dedup

import (
	"errors"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A thinning makes the batch that takes what has expired out of some consecutive blocks.
type thinning struct {
	tables    Tables
	keep      Retention
	site      mesh.Site
	blockSize int
	keptFrom  pool.Date         // the charges of earlier dates go
	unusable  map[string]uint64 // what Tables.Unusable has said

	batch      kv.Batch
	rows       rowChanges
	ledgerFrom pool.Date // is after the date of every charge that went

	// Of the records that are left:
	hasUsableBase, hasCharge bool
	lastCharged              pool.Date
}

func newThinning(t Tables, keep Retention, site mesh.Site, blockSize int) *thinning {
	th := &thinning{tables: t, keep: keep, site: site, blockSize: blockSize, unusable: map[string]uint64{}, rows: rowChanges{}}
	if keep.Ledger != 0 {
		th.keptFrom = pool.DateAt(keep.Earliest.Add(-keep.Ledger), keep.Period)
	}
	return th
}

// A storedBlock is one that is on the disk, unless it has changed.
type storedBlock struct {
	block
	changed bool
}

// thinBlocks takes about a full block's worth of those in (after, through], and returns how far it came.
// It joins what is left of them, with the neighbours that have been thinned before. Those end no later than thinned.
func (th *thinning) thinBlocks(after, through, thinned uint64) (uint64, error) {
	blocks, err := th.read(after+1, through, th.blockSize)
	if len(blocks) == 0 || err != nil {
		return through, err
	}
	reached := blocks[len(blocks)-1].last
	before, err := th.read(after, after, 1)
	if err != nil {
		return 0, err
	} else if len(before) > 0 && th.mayJoin(before[0].block) {
		blocks = append(before, blocks...)
	}
	for _, b := range blocks {
		if err := th.thin(b); err != nil {
			return 0, err
		}
	}
	if !th.hasUsableBase && !th.hasCharge && reached < thinned { // Records that may yet expire must stay in their span.
		next, err := th.read(reached+1, thinned, 1)
		if err != nil {
			return 0, err
		}
		blocks = append(blocks, next...)
	}
	th.write(blocks)
	return reached, th.rows.addTo(&th.batch, th.tables)
}

func (th *thinning) write(blocks []*storedBlock) {
	for i, b := range blocks {
		switch key := th.tables.blockKey(b.block); {
		case i+1 < len(blocks) && th.mayJoin(b.block) && th.mayJoin(blocks[i+1].block):
			b.join(blocks[i+1].block)
			*blocks[i+1] = storedBlock{b.block, true}
			th.batch.Delete(key)
		case b.size() == 0:
			th.batch.Delete(key)
		case b.changed:
			th.batch.Set(key, b.encode())
		}
	}
}

// mayJoin is false of a block with charges, since the index of days has its key.
func (th *thinning) mayJoin(b block) bool {
	return b.size() < th.blockSize && !slices.ContainsFunc(b.records, (*Record).lastsAsLedger)
}

// read gives the first blocks that end in [from, through], until it has enough records.
func (th *thinning) read(from, through uint64, enough int) (blocks []*storedBlock, _ error) {
	var damage error
	table := kv.Table(th.tables.Blocks.Key(uint64(th.site)))
	err := th.tables.Disk.Scan(table.Key(from), table.Key(through+1), func(key, data []byte) bool {
		b := new(storedBlock)
		b.block, damage = decodeBlock(th.site, kv.LastNumber(key), data)
		blocks, enough = append(blocks, b), enough-b.size()
		return damage == nil && enough > 0
	})
	return blocks, errors.Join(err, damagedArchive(damage))
}

func (th *thinning) thin(b *storedBlock) error {
	for _, r := range b.records {
		if date := r.Op.Day.Date(); r.lastsAsLedger() && date < th.keptFrom {
			r.Op, b.changed, th.ledgerFrom = pool.Op{}, true, max(th.ledgerFrom, date+1)
		} else if r.lastsAsLedger() {
			th.hasCharge, th.lastCharged = true, max(th.lastCharged, date)
		}
		if err := th.forgetIfUnusable(b, r); err != nil {
			return err
		}
	}
	b.records = slices.DeleteFunc(b.records, func(r *Record) bool { return !r.holdsID() && !r.lastsAsLedger() })
	return nil
}

func (th *thinning) forgetIfUnusable(b *storedBlock, r *Record) (err error) {
	key, low := rowOf(r.Key)
	// Beside its row of the ledger a counted ID's content costs little, and it tells a writer that has begun to count again.
	if r.Number == 0 || key.counted && r.IsCharged() {
		return nil
	}
	if _, asked := th.unusable[r.Doc]; !asked {
		if th.unusable[r.Doc], err = th.tables.Unusable(r.Doc); err != nil {
			return err
		}
	}
	if r.Number > th.unusable[r.Doc] {
		th.hasUsableBase = true
		return nil
	}
	change := th.rows.of(th.tables, key)
	change.forgotten = appendID(change.forgotten, low, r)
	if key.counted {
		change.used = change.used.with(low)
		b.use(key, numbers{}.with(low))
	}
	r.Number, r.Content, r.forgotten, b.changed = 0, 0, true, true
	return nil
}
