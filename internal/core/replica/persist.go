package replica

import (
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// persistence numbers the writes, and knows what waits for each.
type persistence struct {
	lastWrite uint64
	unsynced  []write

	viewChanged    bool
	savedCommitted mesh.Vector // the entries that the disk knows to be committed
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
	backs := r.logs.BackingIsDue() && !r.installing()
	if !r.view.Unsaved() && !r.viewChanged && !backs && !r.sender.SyncIsDue() {
		return
	}
	r.lastWrite++
	var batch kv.Batch
	w := write{n: r.lastWrite}
	if r.logs.Held() != r.logs.Written() || r.viewChanged {
		rec := r.logs.Write(r.lastWrite)
		data := rec.Encode()
		batch.Set(r.tables.Log.Key(r.lastWrite), data)
		r.checkpoints.Logged(len(data))
		w.then = append(w.then, func() { r.savedCommitted = rec.Committed })
	}
	if r.view.MayBack() {
		r.logs.Back()
	}
	if r.logs.BackingIsDue() {
		batch.Set(r.tables.backing, r.logs.WriteBacking(r.lastWrite))
	}
	if r.viewChanged {
		batch.Set(r.tables.View, pb.Encode(r.view.Current().Proto()))
	}
	if r.view.Unsaved() {
		hard := r.view.Save(r.lastWrite)
		batch.Set(r.tables.hardState, pb.Encode(hard.Proto()))
	}
	r.unsynced = append(r.unsynced, w)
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
