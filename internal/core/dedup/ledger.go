package dedup

import (
	"encoding/binary"
	"errors"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Charge is one row of the ledger.
type Charge struct {
	Doc, ID     string // of the edit; both are empty for a model call that was charged without one
	Tokens      int64
	Debt, Model string // of the model call that it pays for, if any
}

// Ledger is one shard's charges of one day, as of the moment that it was asked for. It may be used on any goroutine.
type Ledger struct {
	tables  Tables
	date    pool.Date
	evicted mesh.Vector // the archive never changes below this
	recent  []Charge
}

// Ledger returns a day's charges, or nil if the archive is still being backfilled.
func (a *Archive) Ledger(day pool.Day) *Ledger {
	if !a.Backfilled() {
		return nil
	}
	l := &Ledger{tables: a.config.Tables, date: day.Date(), evicted: a.recent.evicted}
	for _, records := range a.recent.applied {
		l.recent = appendCharges(l.recent, records, l.date)
	}
	return l
}

func appendCharges(charges []Charge, records []*Record, date pool.Date) []Charge {
	for _, r := range records {
		if r.IsCharged() && r.Op.Day.Date() == date {
			charges = append(charges, r.row())
		}
	}
	return charges
}

func (r *Record) row() Charge {
	row := Charge{Tokens: r.Op.Tokens}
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
	var blocks [][]byte
	day := kv.Table(l.tables.Days.Key(uint64(l.date)))
	err := l.tables.Disk.Keys(day, day.End(), func(key []byte) bool {
		blocks = append(blocks, l.tables.Blocks.Named(day.NameOf(key)))
		return true
	})
	for i := 0; i <= len(blocks) && err == nil; i++ {
		charges := l.recent
		if i < len(blocks) {
			charges, err = l.chargesOf(blocks[i])
		}
		for k := 0; k < len(charges) && err == nil; k++ {
			err = visit(charges[k])
		}
	}
	return err
}

func (l *Ledger) chargesOf(key []byte) ([]Charge, error) {
	block, err := l.tables.Disk.Get(key)
	if block == nil {
		return nil, errors.Join(err, kv.Damaged("ledger", errors.New("a block of records is missing")))
	}
	site := mesh.Site(binary.BigEndian.Uint64(key[len(l.tables.Blocks):]) % mesh.Sites)
	records, err := decodeBlock(site, block)
	if err != nil {
		return nil, kv.Damaged("ledger", err)
	}
	return appendCharges(nil, between(records, 0, l.evicted[site]), l.date), nil
}
