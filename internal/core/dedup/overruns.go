package dedup

import (
	"cmp"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A ledger adds up to what was spent, which never passes the limit. So what model calls cost beyond that is a list of its own.

// overrunsOn indexes the blocks that have any. It lies behind the sites in the index of days, where release 0.3 lets it expire, and does not read it.
func (t Tables) overrunsOn(date pool.Date, site mesh.Site) kv.Table {
	return t.Days.Key(uint64(date), mesh.Sites+uint64(site))
}

func (l *Ledger) appendOverrun(rows []Charge, r *Record) []Charge {
	if r.Op.Overrun() == 0 || r.Op.Day.Date() != l.date {
		return rows
	}
	debt, model := r.Op.Debt()
	row := Charge{Tokens: r.Op.Overrun(), Debt: debt, Model: model, Details: pool.DetailsIn(r.Op.Extension)}
	row.Counts = row.Counts.Between(r.Op.Tokens, r.Op.Tokens+row.Tokens)
	return append(rows, row)
}

// EachOverrun is Each for the day's overruns. A last row with no call has those that release 0.3 kept no record of, or that an override gave up.
func (l *Ledger) EachOverrun(visit func(Charge) error) error {
	left := l.overrun
	visitAll := func(rows []Charge) (err error) {
		for i := 0; i < len(rows) && err == nil; i++ {
			left, err = left-rows[i].Tokens, visit(rows[i])
		}
		return err
	}
	for site := range mesh.Everyone.All() {
		blocks, err := indexedBlocks(l.tables.Disk, l.tables.overrunsOn(l.date, site), 0)
		for i := 0; i < len(blocks) && err == nil; i++ {
			var rows []Charge
			if rows, err = l.archivedOverruns(site, blocks[i]); err == nil {
				err = visitAll(rows)
			}
		}
		if err = cmp.Or(l.checkKept(l.tables.Disk), err); err != nil {
			return err
		}
	}
	if err := visitAll(l.recentOverruns); err != nil || left <= 0 {
		return err
	}
	return visit(Charge{Tokens: left})
}

// archivedOverruns gives none for a block that release 0.3 has thinned away.
func (l *Ledger) archivedOverruns(site mesh.Site, last uint64) (rows []Charge, _ error) {
	records, err := l.tables.readBlock(l.tables.Disk, site, last)
	if err == errMissingBlock {
		return nil, nil
	}
	for _, r := range between(records, 0, l.evicted[site]) {
		rows = l.appendOverrun(rows, r)
	}
	return rows, err
}
