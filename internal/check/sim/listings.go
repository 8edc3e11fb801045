package sim

import (
	"fmt"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// listingSeeds is added to a seed of any kind, so that a blank disk gets a partial snapshot however small the shard is.
const listingSeeds = 700_000_000_000_000

func listsRecords(seed uint64) bool { return seed >= listingSeeds }

// drawListing gives a seed's setup more documents in its first shard, and pages so small that they fill several.
func drawListing(seed uint64) Setup {
	setup := drawSetup(seed - listingSeeds)
	setup.Listings, setup.Tuning.PageRecords = true, 1+int(seed/2%2)
	for n, more := 0, seed%3*2; more > 0; n++ {
		if doc := fmt.Sprint("cold", n); mesh.ShardOf(doc) == mesh.ShardOf(setup.Docs[0]) {
			setup.Docs, more = append(setup.Docs[:len(setup.Docs):len(setup.Docs)], doc), more-1
		}
	}
	return setup
}

// wipe brings a site back on a blank disk at once, so that it lists the records while clients are at work.
func (w *World) wipe() {
	if s := w.sites[w.anySite()]; w.mayBreak(s.id) {
		w.tracef("%s is wiped", siteName(s.id))
		w.stop(s.id)
		s.bad, s.disk = true, newDisk()
		w.after(w.upTo(time.Second), func() { w.revive(s.id) })
	}
}
