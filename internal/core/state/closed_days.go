package state

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// FreezeApart is Freeze for this replica's own disk, where each closed day of the pool's draws has a row in a table.
// The function adds the rows that have changed to a batch, which must be committed together with what it returns.
func (m *Machine) FreezeApart(floor mesh.Vector, table kv.Table) (encode func(*kv.Batch) []byte) {
	writeAccount, closed := m.Account.FreezeApart()
	before := m.closedDays
	m.closedDays = nil
	for _, c := range closed {
		m.closedDays = append(m.closedDays, uint64(c.Day))
	}
	kept, encodeRest := m.closedDays, m.freeze(floor, writeAccount, m.closedDays)
	return func(batch *kv.Batch) []byte {
		for _, day := range before {
			if !slices.Contains(kept, day) {
				batch.Delete(table.Key(day))
			}
		}
		for _, c := range closed {
			if c.Encode != nil {
				batch.Set(table.Key(uint64(c.Day)), c.Encode())
			}
		}
		return encodeRest()
	}
}

func (m *Machine) recallClosedDays(disk kv.Reader, table kv.Table) error {
	for _, day := range m.closedDays {
		row, err := disk.Get(table.Key(day))
		if err != nil {
			return err
		}
		if err := m.Account.RecallClosedDay(pool.Day(day), row); err != nil { // A row that is missing is malformed too.
			return kv.Damaged("closed day", err)
		}
	}
	return nil
}
