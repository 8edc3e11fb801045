package state

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// FreezeApart is Freeze for this replica's own disk, where each closed day of the pool's draws has a row in a table.
// The function adds the rows that have changed to a batch, which must be committed together with what it returns, before the next call.
func (m *Machine) FreezeApart(floor mesh.Vector) (encode func(*kv.Batch) []byte) {
	m.Account.ShelveClosedDays(m.shelf)
	writeAccount, closed := m.Account.FreezeApart()
	before, table := m.closedDays, m.shelf.table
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

// shelf is a pool.Shelf. The store checks each row's sum, and recallClosedDays its form.
type shelf struct {
	disk  kv.Reader
	table kv.Table
	fail  func(error)
}

func (s shelf) Read(day pool.Day) []byte {
	row, err := s.disk.Get(s.table.Key(uint64(day)))
	if err == nil && row == nil {
		err = kv.Damaged("closed day", wire.ErrMalformed)
	}
	if err != nil {
		s.fail(err)
	}
	return row
}

// recallClosedDays has one in memory at a time.
func (m *Machine) recallClosedDays() error {
	for _, day := range m.closedDays {
		row, err := m.shelf.disk.Get(m.shelf.table.Key(day))
		if err != nil {
			return err
		}
		if err := m.Account.RecallClosedDay(pool.Day(day), row); err != nil { // A row that is missing is malformed too.
			return kv.Damaged("closed day", err)
		}
		m.Account.ShelveClosedDays(m.shelf)
	}
	return nil
}
