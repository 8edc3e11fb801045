package replica

import (
	"encoding/binary"
	"errors"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/pool"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Charge is one row of the ledger.
type Charge struct {
	Doc, ID string
	Tokens  int64
}

// Charges is one shard's ledger for one day, as of the moment that it was asked for.
// It may be used on any goroutine.
type Charges struct {
	disk   kv.Reader
	keys   keys
	date   pool.Date
	filed  mesh.Vector // the archive never changes below this
	recent []Charge
}

func (l *Ledger) try(r *Replica, c *call) *problem.Error {
	if !r.backfilled() {
		return errBackfilling
	}
	charges := &Charges{disk: r.config.Disk, keys: r.keys, date: l.Day.Date(), filed: r.state.filed}
	for _, receipts := range r.state.receipts {
		for _, receipt := range receipts {
			if receipt.charged() && receipt.op.Day.Date() == charges.date {
				charges.recent = append(charges.recent, receipt.row())
			}
		}
	}
	return r.answer(c, Answer{Charges: charges})
}

func (c *receipt) row() Charge { return Charge{c.doc, c.id, c.op.Tokens} }

// Each visits every row, and stops at the first error.
func (c *Charges) Each(visit func(Charge) error) error {
	var chunks [][]byte
	day := c.keys.of(tableLedger, uint64(c.date))
	err := c.disk.Scan(day, kv.After(day), func(key, _ []byte) bool {
		chunks = append(chunks, append(c.keys.of(tableReceipts), key[len(day):]...))
		return true
	})
	for i := 0; i < len(chunks) && err == nil; i++ {
		err = c.eachOf(chunks[i], visit)
	}
	for i := 0; i < len(c.recent) && err == nil; i++ {
		err = visit(c.recent[i])
	}
	return err
}

func (c *Charges) eachOf(key []byte, visit func(Charge) error) error {
	chunk, err := c.disk.Get(key)
	if chunk == nil {
		return errors.Join(err, damaged("ledger", errors.New("a chunk of receipts is missing")))
	}
	site := mesh.Site(binary.BigEndian.Uint64(key[tableBytes:]) % mesh.Sites)
	receipts, err := decodeChunk(site, chunk)
	for _, receipt := range between(receipts, 0, c.filed[site]) {
		if err == nil && receipt.charged() && receipt.op.Day.Date() == c.date {
			err = visit(receipt.row())
		}
	}
	return err
}
