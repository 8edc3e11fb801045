package dedup

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// The sums are always those of the archive's blocks up to a vector, which is written in the same batch.
// Blocks hold only final records, and never change. So the sums are exact however the blocks came here:
// from the log, from a backfill, or in a store that was written before there were sums.

// blocksPerSum is how many full blocks are added up at a time. A writer's row is rewritten once for all of them, and a reader goes through that many at most.
const blocksPerSum = 4

// Sum adds up the charges that differ only in their tokens and times, and in what follows the stems of their IDs.
type Sum struct {
	Charge
	Count int64
	Worth pool.Money // A sum has no Rates.
}

func (c Charge) alone() Sum { return Sum{c, 1, c.Money()} }

// stemOf is the start of an ID, which says who used it: up to its first slash, or else its last colon.
func stemOf(id string) string {
	if slash := strings.IndexByte(id, '/'); slash >= 0 {
		return id[:slash+1]
	}
	return id[:strings.LastIndexByte(id, ':')+1]
}

// Alike is what a charge has in common with the others of its Sum.
func (c Charge) Alike() Charge {
	billed := pool.Details{Matter: c.Matter, For: c.For}
	if c.Debt == "" {
		return Charge{Doc: c.Doc, ID: stemOf(c.ID), Details: billed}
	}
	id := strings.LastIndexByte(c.Debt, '\n') + 1 // The document and the owner come first.
	return Charge{Debt: c.Debt[:id] + cmp.Or(stemOf(c.Debt[id:]), c.Debt[id:]), Model: c.Model, Details: billed}
}

// InAnyDocument leaves out the document of a charge, and its matter.
func (c Charge) InAnyDocument() Charge {
	c.Doc, c.Matter, c.Debt = "", "", c.Debt[max(0, strings.IndexByte(c.Debt, '\n')):]
	return c
}

// A level is one table of sums. Each has its own vector, since an earlier build keeps only the first.
type level int

const (
	byDocument level = iota
	bySpender
	levels
)

func (t Tables) sumsOf(l level) kv.Table {
	if l == byDocument {
		return t.Sums
	}
	return t.Archived.Key(6)
}

func (t Tables) summedKey(l level) []byte { return t.Archived.Key([levels]uint64{2, 5}[l]) }

func (t Tables) readSummed(disk kv.Reader) (summed [levels]mesh.Vector, err error) {
	for l := level(0); l < levels && err == nil; l++ {
		summed[l], err = readVector(disk, t.summedKey(l))
	}
	return summed, err
}

func readVector(disk kv.Reader, key []byte) (mesh.Vector, error) {
	row, err := disk.Get(key)
	if row == nil {
		return mesh.Vector{}, err
	}
	r := wire.NewReader(row)
	return r.Vector(), damagedSums(r.End())
}

func damagedSums(err error) error {
	if err != nil {
		return kv.Damaged("sums of the ledger", err)
	}
	return nil
}

func (t Tables) sumKey(l level, date pool.Date, alike Charge) []byte {
	if l == bySpender {
		alike = alike.InAnyDocument()
	}
	key := wire.Writer(t.sumsOf(l).Key(uint64(date)))
	for _, part := range []string{alike.Doc, alike.ID, alike.Debt, alike.Model} {
		key.Text(part)
	}
	if alike.Details != (pool.Details{}) { // since format 13
		key.Text(alike.Matter)
		key.Text(alike.For)
	}
	return key
}

// catchUpEvery spaces out the jobs of a level that is behind the other, which may have years of blocks to go through.
const catchUpEvery = 2 * time.Second

// sumIfDue starts to add up some blocks of a site that has enough, or else some that one level has and the other lacks.
func (a *Archive) sumIfDue() {
	enough := blocksPerSum * a.config.BlockRecords
	for site := range mesh.Site(mesh.Sites) {
		if after := a.summed[byDocument][site]; a.archived[site] >= after+uint64(enough) {
			a.startSum(site, after, enough)
			return
		}
	}
	for site := range mesh.Site(mesh.Sites) {
		one, other := a.summed[byDocument][site], a.summed[bySpender][site]
		if one != other && a.config.Now() >= a.catchUpAt {
			a.catchUpAt = a.config.Now().Add(catchUpEvery)
			a.startSum(site, min(one, other), enough)
			return
		}
	}
}

func (a *Archive) startSum(site mesh.Site, after uint64, records int) {
	a.busy, a.summedLast = true, true
	tables, summed, through := a.config.Tables, a.summed, a.archived[site]
	if ahead := max(summed[byDocument][site], summed[bySpender][site]); ahead > after {
		through = ahead
	}
	a.config.Start(job.Disk, func() job.Result {
		err := tables.sumBlocks(&summed, site, after, through, records)
		return job.Result{Err: err, Then: func() { a.summed, a.busy = summed, false }}
	})
}

// sumBlocks adds a site's next blocks to the levels that end just before them, until it has seen so many records or has come to through.
func (t Tables) sumBlocks(summed *[levels]mesh.Vector, site mesh.Site, after, through uint64, enough int) error {
	type dayOf struct {
		date  pool.Date
		alike Charge
	}
	added := map[dayOf]total{}
	var damage error
	err := t.Disk.Scan(t.Blocks.Key(uint64(site), after+1), t.Blocks.Key(uint64(site), through+1), func(key, block []byte) bool {
		damage = skimBlock(block, func(r *Record) {
			if enough--; r.IsCharged() {
				row := r.row()
				of := dayOf{r.Op.Day.Date(), row.Alike()}
				added[of] = added[of].plus(total{row.Tokens, 1, row.Counts, row.Money()})
			}
		})
		if enough <= 0 {
			through = kv.LastNumber(key)
		}
		return damage == nil && enough > 0
	})
	if err := errors.Join(err, damagedSums(damage)); err != nil {
		return err
	}
	var batch kv.Batch
	byKey := map[string]total{}
	for l := range levels {
		if summed[l][site] != after {
			continue
		}
		for of, more := range added {
			key := string(t.sumKey(l, of.date, of.alike))
			byKey[key] = byKey[key].plus(more)
		}
		summed[l][site] = through
		var row wire.Writer
		row.Vector(summed[l])
		batch.Set(t.summedKey(l), row)
	}
	return t.addToSums(batch, byKey)
}

func (t Tables) addToSums(batch kv.Batch, byKey map[string]total) error {
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		var before total
		row, err := t.Disk.Get([]byte(key))
		if row != nil {
			before, err = readTotal(row)
		}
		if err != nil {
			return err
		}
		batch.Set([]byte(key), before.plus(byKey[key]).row())
	}
	return t.Disk.Commit(batch)
}

// total is the value of a row of the sums.
type total struct {
	tokens, charges int64
	counts          pool.Counts
	money           pool.Money
}

func (t total) plus(u total) total {
	return total{t.tokens + u.tokens, t.charges + u.charges, t.counts.Plus(u.counts), t.money.Plus(u.money)}
}

func (t total) row() (w wire.Writer) {
	w.Int(t.tokens)
	w.Int(t.charges)
	if c := t.counts; c != (pool.Counts{}) { // since format 13
		for _, count := range []int64{c.Input, c.CacheRead, c.CacheWrite, c.Output} {
			w.Int(count)
		}
	}
	if t.money != (pool.Money{}) { // It then has counts too.
		w.Int(t.money.Cost)
		w.Int(t.money.Priced)
	}
	return w
}

func readTotal(row []byte) (total, error) {
	r := wire.NewReader(row)
	t := total{tokens: r.Int(), charges: r.Int()}
	if len(r.Rest()) > 0 {
		t.counts = pool.Counts{Input: r.Int(), CacheRead: r.Int(), CacheWrite: r.Int(), Output: r.Int()}
	}
	if len(r.Rest()) > 0 {
		t.money = pool.Money{Cost: r.Int(), Priced: r.Int()}
	}
	return t, damagedSums(r.End())
}
