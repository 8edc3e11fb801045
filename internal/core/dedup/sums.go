package dedup

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"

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

// Sum adds up the charges that differ only in their tokens, and in what follows the stems of their IDs.
type Sum struct {
	Charge
	Count int64
}

// stemOf is the start of an ID, which says who used it: up to its first slash, or else its last colon.
func stemOf(id string) string {
	if slash := strings.IndexByte(id, '/'); slash >= 0 {
		return id[:slash+1]
	}
	return id[:strings.LastIndexByte(id, ':')+1]
}

// Alike is what a charge has in common with the others of its Sum.
func (c Charge) Alike() Charge {
	if c.Debt == "" {
		return Charge{Doc: c.Doc, ID: stemOf(c.ID)}
	}
	id := strings.LastIndexByte(c.Debt, '\n') + 1 // The document and the owner come first.
	return Charge{Debt: c.Debt[:id] + cmp.Or(stemOf(c.Debt[id:]), c.Debt[id:]), Model: c.Model}
}

func (t Tables) summedKey() []byte { return t.Archived.Key(2) }

func (t Tables) readSummed(disk kv.Reader) (mesh.Vector, error) {
	row, err := disk.Get(t.summedKey())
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

func (t Tables) sumKey(date pool.Date, alike Charge) []byte {
	key := wire.Writer(t.Sums.Key(uint64(date)))
	for _, part := range []string{alike.Doc, alike.ID, alike.Debt, alike.Model} {
		key.Text(part)
	}
	return key
}

// sumIfDue starts to add up some blocks of a site that has enough.
func (a *Archive) sumIfDue() {
	enough := blocksPerSum * a.config.BlockRecords
	for site := range mesh.Site(mesh.Sites) {
		if a.archived[site] >= a.summed[site]+uint64(enough) {
			a.startSum(site, enough)
			return
		}
	}
}

func (a *Archive) startSum(site mesh.Site, records int) {
	a.busy, a.summedLast = true, true
	tables, summed, through := a.config.Tables, a.summed, a.archived[site]
	a.config.Start(job.Disk, func() job.Result {
		summed, err := tables.sumBlocks(summed, site, through, records)
		return job.Result{Err: err, Then: func() { a.summed, a.busy = summed, false }}
	})
}

// sumBlocks adds a site's next blocks to the sums, until it has seen so many records or has come to through. It returns how far the sums then go.
func (t Tables) sumBlocks(summed mesh.Vector, site mesh.Site, through uint64, enough int) (mesh.Vector, error) {
	type dayOf struct {
		date  pool.Date
		alike Charge
	}
	added := map[dayOf]total{}
	var damage error
	err := t.Disk.Scan(t.Blocks.Key(uint64(site), summed[site]+1), t.Blocks.Key(uint64(site), through+1), func(key, block []byte) bool {
		damage = skimBlock(block, func(r *Record) {
			if enough--; r.IsCharged() {
				of := dayOf{r.Op.Day.Date(), r.row().Alike()}
				added[of] = added[of].plus(total{r.Op.Tokens, 1})
			}
		})
		if enough <= 0 {
			through = kv.LastNumber(key)
		}
		return damage == nil && enough > 0
	})
	if err := errors.Join(err, damagedSums(damage)); err != nil {
		return summed, err
	}
	byKey := map[string]total{}
	for of, more := range added {
		byKey[string(t.sumKey(of.date, of.alike))] = more
	}
	summed[site] = through
	return summed, t.addToSums(byKey, summed)
}

func (t Tables) addToSums(byKey map[string]total, summed mesh.Vector) error {
	var batch kv.Batch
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
	var row wire.Writer
	row.Vector(summed)
	batch.Set(t.summedKey(), row)
	return t.Disk.Commit(batch)
}

// total is the value of a row of the sums.
type total struct{ tokens, count int64 }

func (t total) plus(u total) total { return total{t.tokens + u.tokens, t.count + u.count} }

func (t total) row() (w wire.Writer) {
	w.Int(t.tokens)
	w.Int(t.count)
	return w
}

func readTotal(row []byte) (total, error) {
	r := wire.NewReader(row)
	return total{r.Int(), r.Int()}, damagedSums(r.End())
}

// ErrOvertaken means that the sums have charges which were not final when the Ledger was made. Nothing was visited: ask for a new one.
var ErrOvertaken = errors.New("the sums are newer than this ledger")

// Sums visits sums that add up to the ledger's rows. Several may be Alike. Its time follows the number of spenders, and not of charges.
func (l *Ledger) Sums(visit func(Sum) error) error { return l.withGivenUp(l.eachSum, visit) }

func (l *Ledger) eachSum(visit func(Sum) error) error {
	disk := l.tables.Disk.View()
	defer disk.Close()
	summed, err := l.tables.readSummed(disk)
	if err != nil {
		return err
	}
	if !l.archived.Includes(summed) {
		return ErrOvertaken
	}
	var failure error
	day := kv.Table(l.tables.Sums.Key(uint64(l.date)))
	err = disk.Scan(day, day.End(), func(key, row []byte) bool {
		r := wire.NewReader(key[len(day):])
		t, damage := readTotal(row)
		sum := Sum{Charge{Doc: r.Text(), ID: r.Text(), Debt: r.Text(), Model: r.Text(), Tokens: t.tokens}, t.count}
		if failure = errors.Join(damage, damagedSums(r.End())); failure == nil {
			failure = visit(sum)
		}
		return failure == nil
	})
	if err := errors.Join(err, failure); err != nil {
		return err
	}
	return l.eachAfter(disk, summed, func(c Charge) error { return visit(Sum{c, 1}) })
}
