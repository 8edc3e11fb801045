package replica

import (
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// persistence tracks how much of the logs is on disk.
type persistence struct {
	lastWrite uint64
	written   mesh.Vector // handed to the disk
	durable   mesh.Vector // and synced
	unsynced  []write

	cardChanged, epochChanged bool
	afterNextWrite            []func()

	records []logEnd // on disk, or on their way
}

// logEnd is where the logs end after write n.
type logEnd struct {
	n    uint64
	held mesh.Vector
}

type write struct {
	logEnd
	then []func()
}

// record is what one write does to the logs: it cuts them to from, and adds the runs.
// One record for a whole batch, not a row for each entry, is the group commit.
type record struct {
	from      mesh.Vector
	committed mesh.Vector
	runs      []run
}

func (rec *record) encode() []byte {
	w := make(wire.Writer, 0, 64+runsSize(rec.runs))
	w.Vector(rec.from)
	w.Vector(rec.committed)
	writeRuns(&w, rec.runs)
	return w
}

func decodeRecord(data []byte) (record, error) {
	r := wire.NewReader(data)
	rec := record{r.Vector(), r.Vector(), readRuns(r)}
	return rec, r.End()
}

func encode(write func(*wire.Writer)) []byte {
	var w wire.Writer
	write(&w)
	return w
}

// persist writes whatever changed, in one atomic batch.
func (r *Replica) persist() {
	held := r.logs.held()
	if !r.cardChanged && !r.epochChanged && (held == r.written || r.waits(!r.written.Includes(held.Meet(r.awaited)))) {
		return
	}
	r.lastWrite++
	var batch kv.Batch
	if held != r.written || r.epochChanged {
		rec := record{r.written, r.committed, r.logs.runs(r.written, held, unlimited)}
		r.stubRecord(rec.runs)
		data := rec.encode()
		batch.Set(r.keys.of(tableLog, r.lastWrite), data)
		r.records = append(r.records, logEnd{r.lastWrite, held})
		r.logBytes += len(data)
	}
	if r.epochChanged {
		batch.Set(r.keys.of(tableEpoch), encode(r.epoch.Write))
	}
	if r.cardChanged {
		batch.Set(r.keys.of(tableCard), encode(r.card.Record.Write))
	}
	r.unsynced = append(r.unsynced, write{logEnd{r.lastWrite, held}, r.afterNextWrite})
	r.written, r.cardChanged, r.epochChanged, r.afterNextWrite = held, false, false, nil
	r.out.Write = Write{r.lastWrite, batch}
}

// saveCard writes the card, and calls then once that and all before it is on disk.
func (r *Replica) saveCard(then func()) {
	card := r.card
	r.cardChanged, r.cardChangedAt = true, r.now()
	r.afterNextWrite = append(r.afterNextWrite, func() {
		r.syncedCard = card
		if then != nil {
			then()
		}
	})
}

// onceSynced calls then when the writes so far are on disk. Call it only after persist.
func (r *Replica) onceSynced(then func()) {
	if len(r.unsynced) == 0 {
		then()
		return
	}
	last := &r.unsynced[len(r.unsynced)-1]
	last.then = append(last.then, then)
}

func (r *Replica) synced(n uint64) {
	for len(r.unsynced) > 0 && r.unsynced[0].n <= n {
		w := r.unsynced[0]
		r.unsynced = r.unsynced[1:]
		r.durable = r.durable.Join(w.held)
		for _, then := range w.then {
			then()
		}
	}
}

// forgetBeyond notes that the logs were cut: what the disk holds past keep no longer counts.
func (p *persistence) forgetBeyond(keep mesh.Vector) {
	p.written, p.durable = p.written.Meet(keep), p.durable.Meet(keep)
	for i := range p.unsynced {
		p.unsynced[i].held = p.unsynced[i].held.Meet(keep)
	}
}
