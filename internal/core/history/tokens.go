package history

import (
	"maps"
	"slices"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/wire"
)

// costs remembers what each waiting suggestion cost when it was recorded, for the entry of its verdict. Deciding is free.
// Each block notes the costs that it replaced, so that it can be taken out again.
type costs struct {
	rows    rows
	changed map[string]int64 // by one job. Zero deletes a row.
}

// swap records a cost on behalf of a block, and gives the one before.
func (c *costs) swap(b *block, id string, tokens int64) (before int64, err error) {
	before, recent := c.changed[id]
	if !recent {
		var row []byte
		row, err = c.rows.disk.Get(c.rows.of(tokensRows).Named(id))
		before = wire.NewReader(row).Int()
	}
	if before != tokens {
		c.changed[id] = tokens
		b.costs.Text(id)
		b.costs.Int(before)
	}
	return before, err
}

// rewind undoes the blocks from a position on. It must come before any swap.
func (c *costs) rewind(position uint64) error {
	table := c.rows.of(costsRows)
	return c.rows.disk.Scan(table.Key(position), table.End(), func(_, row []byte) bool {
		for r := wire.NewReader(row); len(r.Rest()) > 0; {
			id, before := r.Text(), r.Int()
			if _, known := c.changed[id]; !known {
				c.changed[id] = before
			}
		}
		return true
	})
}

func (c *costs) addTo(batch *kv.Batch) {
	for _, id := range slices.Sorted(maps.Keys(c.changed)) {
		key := c.rows.of(tokensRows).Named(id)
		if c.changed[id] == 0 {
			batch.Delete(key)
			continue
		}
		var row wire.Writer
		row.Int(c.changed[id])
		batch.Set(key, row)
	}
}
