package replica

import (
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/wire"
)

// persistence numbers the writes, and knows what waits for each.
type persistence struct {
	lastWrite uint64
	unsynced  []write

	viewChanged bool
}

type write struct {
	n    uint64
	then []func()
}

func encode(write func(*wire.Writer)) []byte {
	var w wire.Writer
	write(&w)
	return w
}

// persist writes whatever changed, in one atomic batch.
func (r *Replica) persist() {
	if !r.view.Unsaved() && !r.viewChanged && !r.sender.SyncIsDue() {
		return
	}
	r.lastWrite++
	var batch kv.Batch
	if r.logs.Held() != r.logs.Written() || r.viewChanged {
		rec := r.logs.Write(r.lastWrite)
		r.stubRecord(rec.Runs)
		data := rec.Encode()
		batch.Set(r.keys.of(tableLog, r.lastWrite), data)
		r.logBytes += len(data)
	}
	if r.viewChanged {
		batch.Set(r.keys.of(tableEpoch), encode(r.view.Current().Write))
	}
	if r.view.Unsaved() {
		hard := r.view.Save(r.lastWrite)
		batch.Set(r.keys.of(tableCard), encode(hard.Write))
	}
	r.unsynced = append(r.unsynced, write{n: r.lastWrite})
	r.viewChanged = false
	r.out.Write = Write{r.lastWrite, batch}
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
	r.logs.Synced(n)
	r.view.Synced(n)
	for len(r.unsynced) > 0 && r.unsynced[0].n <= n {
		w := r.unsynced[0]
		r.unsynced = r.unsynced[1:]
		for _, then := range w.then {
			then()
		}
	}
}
