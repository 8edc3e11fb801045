package placement

import (
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

const (
	// Loads are told in units of so many entries a second, and shardUnits of them count as one more shard.
	loadUnit   = 500
	shardUnits = 5
	maxUnits   = 1000
	// A load rises once riseAfter readings in a row say so, and falls only after fallAfter at under half.
	readEvery = time.Second
	riseAfter = 6
	fallAfter = 300
)

// Load is how busy a shard is. All sites apply the same entries, so any of its hosts may say.
type Load struct {
	Generation uint64
	Units      int
}

func (l Load) beats(m Load) bool {
	return l.Generation > m.Generation || l.Generation == m.Generation && l.Units > m.Units
}

func (t *Table) weight(shard mesh.Shard) int { return 1 + t.Loads[shard].Units/shardUnits }

func (t *Table) busy() (busy Set) {
	for shard := range All.Each() {
		if t.weight(shard) > 1 {
			busy = busy.With(shard)
		}
	}
	return busy
}

func (t *Table) unitsByHost(site mesh.Site) map[string]int {
	units := map[string]int{}
	for shard := range All.Each() {
		units[t.Host(site, shard)] += t.Loads[shard].Units
	}
	return units
}

// Meter measures one shard's load. It is slow to change its mind, since a change may move shards.
// Start a new one whenever the replica cannot take edits: catching up is no load.
type Meter struct {
	at      mesh.Instant
	applied uint64
	rates   []float64 // the latest readings, in units
}

// Read takes the count of entries that the replica has applied, and corrects the table if that is due.
func (m *Meter) Read(t *Table, shard mesh.Shard, now mesh.Instant, applied uint64) {
	first := m.at == 0
	if !first && now.Sub(m.at) < readEvery {
		return
	}
	rate := float64(applied-min(applied, m.applied)) / now.Sub(m.at).Seconds() / loadUnit
	m.at, m.applied = now, applied
	if first {
		return
	}
	m.rates = append(m.rates[max(0, len(m.rates)+1-fallAfter):], min(rate, maxUnits))
	load := &t.Loads[shard]
	least, most := slices.Min(m.rates[max(0, len(m.rates)-riseAfter):]), slices.Max(m.rates)
	switch {
	case len(m.rates) >= riseAfter && int(least) > load.Units:
		*load = Load{load.Generation + 1, int(least)}
	case len(m.rates) == fallAfter && 2*most < float64(load.Units):
		*load = Load{load.Generation + 1, int(most)}
	}
}

// Rate is the entries a second that the shard has kept up lately.
func (m *Meter) Rate() float64 {
	if len(m.rates) < 2 {
		return 0
	}
	return loadUnit * slices.Min(m.rates[len(m.rates)-2:])
}
