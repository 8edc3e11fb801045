package capacity

import (
	"cmp"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Stock is something that stays taken when a node restarts: one shard's places for documents, or the disk's bytes. Its number is on the disk.
type Stock byte

const DiskBytes = Stock(mesh.Shards)

func PlacesIn(shard mesh.Shard) Stock { return Stock(shard) }

// Usage is what each name has lately taken of each Stock at one node. It is safe for concurrent use, and its zero value is ready.
type Usage struct {
	mu      sync.Mutex
	tallies [DiskBytes + 1]Tally
	unsaved [DiskBytes + 1]bool
	fadedAt [DiskBytes + 1]mesh.Instant
}

func (u *Usage) Add(stock Stock, name string, amount int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.tallies[stock].Add(name, amount)
	u.unsaved[stock] = true
}

func (u *Usage) Of(stock Stock, name string) int64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.tallies[stock].Of(name)
}

const halfLife = time.Hour

// Fade halves a stock's counts for each halfLife that has passed, so that a name is not heavy for having lived long.
// Gone is how much has been taken of the last room, which is kept for light names. No count fades below that, so waiting gains a name only a part of it.
func (u *Usage) Fade(stock Stock, gone int64, now mesh.Instant) {
	u.mu.Lock()
	defer u.mu.Unlock()
	since := cmp.Or(u.fadedAt[stock], now)
	halvings := now.Sub(since) / halfLife
	u.fadedAt[stock] = since.Add(halvings * halfLife)
	if halvings <= 0 {
		return
	}
	for name, used := range u.tallies[stock].used {
		if *used = max(*used>>halvings, min(*used, gone)); *used == 0 {
			delete(u.tallies[stock].used, name)
		}
		u.unsaved[stock] = true
	}
}

// keyOf is among the node's own records.
func keyOf(stock Stock) []byte { return append([]byte("n/usage/"), byte(stock)) }

// Save writes the tallies that have changed. Only one goroutine may call it.
func (u *Usage) Save(disk kv.Disk) error {
	batch, stocks := u.takeUnsaved()
	if len(stocks) == 0 {
		return nil
	}
	err := disk.Commit(batch)
	if err != nil {
		u.mu.Lock()
		defer u.mu.Unlock()
		for _, stock := range stocks {
			u.unsaved[stock] = true
		}
	}
	return err
}

func (u *Usage) takeUnsaved() (batch kv.Batch, stocks []Stock) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for stock := range DiskBytes + 1 {
		if !u.unsaved[stock] {
			continue
		}
		var w wire.Writer
		w.Count(len(u.tallies[stock].used))
		for name, used := range u.tallies[stock].used {
			w.Text(name)
			w.Int(*used)
		}
		batch.Set(keyOf(stock), w)
		u.unsaved[stock], stocks = false, append(stocks, stock)
	}
	return batch, stocks
}

// Load replaces the tallies with what Save wrote.
func (u *Usage) Load(disk kv.Disk) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	for stock := range DiskBytes + 1 {
		record, err := disk.Get(keyOf(stock))
		if err != nil {
			return err
		}
		u.tallies[stock] = Tally{}
		r := wire.NewReader(record)
		for range r.Count() {
			u.tallies[stock].Add(r.Text(), r.Int())
		}
	}
	return nil
}
