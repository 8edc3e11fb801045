package state

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/kv/kvtest"
	"quillmesh.dev/quillmesh/internal/mesh"
)

func TestACheckpointWritesOnlyTheDayThatHasJustClosed(t *testing.T) {
	disk, table, board := kvtest.NewDisk(), kv.Table("t"), pool.NewBoard(0, 1000)
	openOnDisk := func() *Machine {
		m := open(t)
		m.shelf = shelf{disk, table, func(err error) { t.Fatal(err) }}
		return m
	}
	m, saved := openOnDisk(), []byte(nil)
	m.Account.Begin(1, mesh.SiteSetOf(0))
	reopen := func() (*Machine, error) {
		next := openOnDisk()
		return next, errors.Join(next.decode(saved), next.recallClosedDays())
	}
	for day := range pool.Day(20) {
		op, _ := m.Account.Admit(pool.Inputs{Today: day + 1, Board: board}, pool.Request{Tokens: 1, Spender: pool.SpenderOf(fmt.Sprint(day), "agent")})
		m.Account.Apply(0, op)
		var batch, again kv.Batch
		saved = m.FreezeApart(mesh.Vector{})(&batch)
		disk.Commit(batch)
		if m.FreezeApart(mesh.Vector{})(&again); len(batch) > 2 || len(again) > 0 {
			t.Fatalf("on day %d a checkpoint changes %d rows, and the next %d", day, len(batch), len(again))
		}
		if rows, _ := table.Names(disk); len(rows) != min(int(day), 7) {
			t.Fatalf("on day %d the disk has %d closed days", day, len(rows))
		}
		if next, err := reopen(); err != nil || !bytes.Equal(next.Freeze(mesh.Vector{})(), m.Freeze(mesh.Vector{})()) {
			t.Fatalf("on day %d a start finds another state: %v", day, err)
		}
	}
	var loss kv.Batch
	loss.Delete(table.Key(18))
	disk.Commit(loss)
	if _, err := reopen(); !errors.Is(err, kv.ErrDamaged) {
		t.Errorf("a start without one of its days gives %v", err)
	}
}
