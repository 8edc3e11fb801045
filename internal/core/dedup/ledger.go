package dedup

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Charge is one row of the ledger.
type Charge struct {
	Doc, ID      string // of the edit; both are empty for a model call that was charged without one
	Tokens       int64
	Debt, Model  string // of the model call that it pays for, if any
	pool.Details        // whose Counts add up to at most Tokens
}

// Ledger is one shard's charges of one day, as of the moment that it was asked for. It may be used on any goroutine.
type Ledger struct {
	tables   Tables
	date     pool.Date
	evicted  mesh.Vector // the archive never changes below this
	archived mesh.Vector // the records are final up to here
	recent   []recentCharge
	dates    []pool.Date // of the recent charges of any day
	spent    int64       // zero unless an override has given up records

	overrun        int64
	recentOverruns []Charge
}

// recentCharge is a charge, and its entry.
type recentCharge struct {
	Charge
	site mesh.Site
	seq  uint64
}

// ErrExpired means that a day's ledger expired before it had all been read. What was visited may be only a part.
var ErrExpired = errors.New("the ledger has expired")

// Expired reports whether a day's ledger may have lost rows to age.
func (a *Archive) Expired(day pool.Day) bool { return day.Date() < a.expiry.ledgerFrom }

// Ledger returns a day's charges, or nil if the archive is still being backfilled.
// The totals are the shard's for that day. If records were given up, a last row with no ID has their tokens.
func (a *Archive) Ledger(day pool.Day, totals pool.Totals) *Ledger {
	if !a.Backfilled() {
		return nil
	}
	l := &Ledger{tables: a.config.Tables, date: day.Date(), evicted: a.recent.evicted, archived: a.archived, overrun: totals.Overrun}
	if a.hole != 0 {
		l.spent = totals.Spent
	}
	for _, records := range a.recent.applied {
		for _, r := range records {
			if r.IsCharged() && !slices.Contains(l.dates, r.Op.Day.Date()) {
				l.dates = append(l.dates, r.Op.Day.Date())
			}
			l.recentOverruns = l.appendOverrun(l.recentOverruns, r)
			if l.has(r) {
				l.recent = append(l.recent, recentCharge{r.row(), r.Site, r.Seq})
			}
		}
	}
	return l
}

func (l *Ledger) has(r *Record) bool { return r.IsCharged() && r.Op.Day.Date() == l.date }

func (r *Record) row() Charge {
	row := Charge{Tokens: r.Op.Tokens, Details: pool.DetailsIn(r.Op.Extension)}
	row.Counts = row.Counts.Between(0, row.Tokens)
	if r.pays {
		row.Doc, row.ID = r.Doc, r.ID
	}
	if r.Op.PaysDebt() {
		row.Debt, row.Model = r.Op.Debt()
	}
	return row
}

// Each visits every row, and stops at the first error.
func (l *Ledger) Each(visit func(Charge) error) error {
	rows := func(visit func(Sum) error) error {
		return l.eachAfter(l.tables.Disk, mesh.Vector{}, func(c Charge) error { return visit(c.alone()) })
	}
	return l.withGivenUp(rows, func(s Sum) error { return visit(s.Charge) })
}

// withGivenUp visits what each does, and then what was spent beyond that.
func (l *Ledger) withGivenUp(each func(func(Sum) error) error, visit func(Sum) error) error {
	left := l.spent
	err := each(func(s Sum) error {
		left -= s.Tokens
		return visit(s)
	})
	if err != nil || left <= 0 {
		return err
	}
	return visit(Charge{Tokens: left}.alone())
}

func (l *Ledger) eachAfter(disk kv.Reader, after mesh.Vector, visit func(Charge) error) error {
	for site := range mesh.Everyone.All() {
		if err := l.eachArchived(disk, site, after[site], visit); err != nil {
			return cmp.Or(l.checkKept(disk), err)
		}
	}
	if err := l.checkKept(disk); err != nil {
		return err
	}
	for _, c := range l.recent {
		if c.seq <= after[c.site] {
			continue
		}
		if err := visit(c.Charge); err != nil {
			return err
		}
	}
	return nil
}

// Dates lists all the dates on which the shard has charges, some perhaps twice. The ledgers before keptFrom have expired.
func (l *Ledger) Dates() (dates []pool.Date, keptFrom pool.Date, err error) {
	days, disk := l.tables.Days, l.tables.Disk
	for from := []byte(days); from != nil && err == nil; {
		var next []byte
		err = disk.Keys(from, days.End(), func(key []byte) bool {
			date := binary.BigEndian.Uint64(key[len(days):])
			dates, next = append(dates, pool.Date(date)), days.Key(date+1)
			return false
		})
		from = next
	}
	expired, expiryErr := l.tables.readExpiry(disk)
	return append(dates, l.dates...), expired.ledgerFrom, errors.Join(err, expiryErr)
}

// checkKept speaks for all that has been read from the disk before it.
func (l *Ledger) checkKept(disk kv.Reader) error {
	expired, err := l.tables.readExpiry(disk)
	if err == nil && l.date < expired.ledgerFrom {
		return ErrExpired
	}
	return err
}

// eachArchived must be given the end of a block, or 0.
func (l *Ledger) eachArchived(disk kv.Reader, site mesh.Site, after uint64, visit func(Charge) error) error {
	blocks, err := indexedBlocks(disk, l.tables.Days.Key(uint64(l.date), uint64(site)), after)
	for i := 0; i < len(blocks) && err == nil; i++ {
		var records []*Record
		records, err = l.tables.readBlock(disk, site, blocks[i])
		for _, r := range between(records, 0, l.evicted[site]) {
			if err == nil && l.has(r) {
				err = visit(r.row())
			}
		}
	}
	return err
}

func indexedBlocks(disk kv.Reader, index kv.Table, after uint64) (blocks []uint64, _ error) {
	err := disk.Keys(index.Key(after+1), index.End(), func(key []byte) bool {
		blocks = append(blocks, kv.LastNumber(key))
		return true
	})
	return blocks, err
}

var errMissingBlock = kv.Damaged("ledger", errors.New("a block of records is missing"))

func (t Tables) readBlock(disk kv.Reader, site mesh.Site, last uint64) ([]*Record, error) {
	block, err := disk.Get(t.Blocks.Key(uint64(site), last))
	if block == nil {
		return nil, cmp.Or(err, errMissingBlock)
	}
	b, err := decodeBlock(site, last, block)
	if err != nil {
		return nil, kv.Damaged("ledger", err)
	}
	return b.records, nil
}
