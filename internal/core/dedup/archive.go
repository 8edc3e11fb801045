package dedup

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/health"
	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Tables is where one shard's archive is on a disk.
type Tables struct {
	Disk     kv.Disk
	Archived kv.Table // how far the archive goes, and its sums and its expiry; a row of spares; the queue of blocks to be thinned
	Blocks   kv.Table // by site and last entry: a compressed block of records
	Days     kv.Table // by day, site and last entry: that block has charges of that day
	IDs      kv.Table // by document, writer and block of numbers: the IDs' contents
	Sums     kv.Table // by day and spender: what its charges add up to

	// Unusable says that no site will again admit a base of the document that has fewer edits than this. Jobs call it.
	Unusable func(doc string) (edits uint64, err error)
}

// Peers is the other sites' replicas of the shard.
type Peers interface {
	// Reachable is the sites that answer.
	Reachable() mesh.SiteSet
	// Nearest picks one of the sites. It avoids those in failed, if it can.
	Nearest(sites, failed mesh.SiteSet) mesh.Site
	// Archived is how far a site has last said that its archive goes.
	Archived(site mesh.Site) mesh.Vector
	// Link describes the way to a site.
	Link(mesh.Site) health.Link
	// Send may lose the message.
	Send(to mesh.Site, m proto.Message)
}

// Config is what an Archive is opened with.
type Config struct {
	Shard  mesh.Shard
	Tables Tables
	Peers  Peers
	Start  job.Starter
	Now    func() mesh.Instant
	// Changed is called when a Lookup or a Ledger that could not be answered is worth trying again.
	Changed func()

	BlockRecords int           // how many final records are gathered before they are written
	ReplyBytes   int           // about the most in one reply of a backfill
	Retry        time.Duration // of a small request that has had no answer
	BulkRetry    time.Duration // of a large one
}

// Archive moves final records from memory to the disk, and looks IDs up there.
type Archive struct {
	config     Config
	recent     *Recent
	archived   mesh.Vector  // the disk has the records of all entries up to here
	hole       uint32       // the timeline on which some of those were given up, or 0
	extendedAt mesh.Instant // when Advance last extended that
	busy       bool         // a job is extending that
	wanted     bool         // another site needs it to go further

	summed     [levels]mesh.Vector // the sums have the charges of all entries up to here
	summedLast bool                // the last job was for those
	catchUpAt  mesh.Instant        // of a level that is behind
	spares     mesh.Vector         // how far those go, if the disk has any

	expiry   expiry
	nextLook mesh.Instant // for blocks that are due
	looking  bool         // the last job may have left some

	backfill pending
	lookups  lookups
}

// pending is a request to a peer that has not been answered.
type pending struct {
	site mesh.SiteSet
	at   mesh.Instant
}

// OpenArchive reads how far the archive goes.
func OpenArchive(config Config, recent *Recent) (*Archive, error) {
	_, spares, err := config.Tables.readSpares()
	if err != nil {
		return nil, err
	}
	a := &Archive{config: config, recent: recent, spares: spares}
	if a.summed, err = config.Tables.readSummed(config.Tables.Disk); err != nil {
		return nil, err
	}
	if a.expiry, err = config.Tables.readExpiry(config.Tables.Disk); err != nil {
		return nil, err
	}
	row, err := config.Tables.Disk.Get(config.Tables.Archived)
	if row == nil {
		return a, err
	}
	r := wire.NewReader(row)
	a.archived = r.Vector()
	if len(r.Rest()) > 0 {
		a.hole = r.Fixed32()
	}
	if err := r.End(); err != nil {
		return nil, kv.Damaged("archive", err)
	}
	return a, nil
}

// Archived is the entries whose records are on this disk.
func (a *Archive) Archived() mesh.Vector { return a.archived }

// Backfilled is false from the install of a snapshot until the records behind it have been copied.
func (a *Archive) Backfilled() bool { return a.archived.Includes(a.recent.evicted) }

// Busy reports whether a job is writing to the archive.
func (a *Archive) Busy() bool { return a.busy }

// Advance archives the records of stable entries, when there are enough. It lets records leave memory once
// a second site has archived them too, which it has up to mirrored: whoever installs a snapshot gives
// up its own copies of the records that the snapshot leaves out, so one archive would not be enough.
func (a *Archive) Advance(stable, mirrored mesh.Vector) {
	if a.busy || !a.Backfilled() {
		return
	}
	if through := mirrored.Meet(a.archived).Meet(stable); !a.recent.evicted.Includes(through) {
		a.recent.drop(through, a.lookups.note)
	}
	// Blocks and sums take turns, so that neither falls behind for good.
	blockIsDue := stable.Sum() >= a.archived.Sum()+a.blockSize() || a.wanted
	if !blockIsDue || !a.summedLast {
		a.sumIfDue()
	}
	if !blockIsDue || a.busy {
		return
	}
	blocks := blocksOf(a.recent.applied, a.archived, stable)
	a.wanted, a.summedLast, a.extendedAt = false, false, a.config.Now()
	a.extend(job.Disk, a.archived.Join(stable), func() ([]block, error) { return blocks, nil })
}

// blockSize is how many entries make a block. A shard that would be slow to fill one writes
// smaller ones, or a node with many such shards would keep a full block of each in memory.
func (a *Archive) blockSize() uint64 {
	const slowToFill = 2 * time.Second
	if a.config.Now().Sub(a.extendedAt) >= slowToFill {
		return uint64(a.config.BlockRecords+15) / 16
	}
	return uint64(a.config.BlockRecords)
}

// extend takes the archive to through, with the blocks that gather returns in a job.
func (a *Archive) extend(class job.Class, through mesh.Vector, gather func() ([]block, error)) {
	a.busy = true
	tables, hole, expired := a.config.Tables, a.hole, a.expiry
	passesSpares := through.Includes(a.spares) && !a.archived.Includes(a.spares)
	a.config.Start(class, func() job.Result {
		blocks, err := gather()
		if err != nil {
			return job.Result{Then: func() { a.busy = false }} // A peer's bad reply is as good as lost.
		}
		var batch kv.Batch
		if err := tables.addBlocks(&batch, blocks); err != nil {
			return job.Result{Err: err}
		}
		if expired != (expiry{}) { // A backfill may have brought news of it.
			tables.setExpiry(&batch, expired)
		}
		tables.setArchived(&batch, through, hole)
		if passesSpares {
			batch.Delete(tables.sparesKey())
		}
		return job.Result{Err: tables.Disk.Commit(batch), Then: func() {
			a.archived, a.busy = through, false
			a.config.Changed()
		}}
	})
}

func (t Tables) setArchived(batch *kv.Batch, through mesh.Vector, hole uint32) {
	var row wire.Writer
	row.Vector(through)
	if hole != 0 {
		row.Fixed32(hole)
	}
	batch.Set(t.Archived, row)
}

// addBlocks also puts the IDs whose records have gone into their rows.
func (t Tables) addBlocks(batch *kv.Batch, blocks []block) error {
	rows := rowChanges{}
	for _, b := range blocks {
		for row, ids := range b.used {
			change := rows.of(t, row)
			change.used = change.used.join(ids)
		}
	}
	if err := rows.addTo(batch, t); err != nil {
		return err
	}
	for _, b := range blocks {
		t.addBlock(batch, b)
	}
	return nil
}

// blocksOf makes a block of each site's records in (after, through], if it has any.
func blocksOf(lists [mesh.Sites][]*Record, after, through mesh.Vector) (blocks []block) {
	for site := range mesh.Everyone.All() {
		if records := between(lists[site], after[site], through[site]); len(records) > 0 {
			blocks = append(blocks, blockOf(slices.Clone(records)))
		}
	}
	return blocks
}

// blockOf takes some records of one site, in order.
func blockOf(records []*Record) block {
	last := records[len(records)-1]
	return block{site: last.Site, last: last.Seq, records: records}
}

// addBlock adds a block, and indexes its records by day and by ID.
func (t Tables) addBlock(batch *kv.Batch, b block) {
	batch.Set(t.blockKey(b), b.encode())

	var dates []pool.Date
	places := map[rowKey]int{} // where in the batch each row of IDs is
	for _, r := range b.records {
		if r.Op.Overrun() > 0 {
			batch.Set(t.overrunsOn(r.Op.Day.Date(), b.site).Key(b.last), []byte{1})
		}
		if r.IsCharged() && !slices.Contains(dates, r.Op.Day.Date()) {
			dates = append(dates, r.Op.Day.Date())
			batch.Set(t.Days.Key(uint64(r.Op.Day.Date()), uint64(b.site), b.last), []byte{1})
		}
		if !r.holdsID() {
			continue
		}
		key, low := rowOf(r.Key)
		place, ok := places[key]
		if !ok {
			place = len(*batch)
			places[key] = place
			batch.Append(t.idKey(key), nil)
		}
		(*batch)[place].Value = appendID((*batch)[place].Value, low, r)
	}
}

// donors is the sites within reach whose archives go far enough, or else all of them, since one may be about to.
func (a *Archive) donors() mesh.SiteSet {
	reachable := a.config.Peers.Reachable()
	var able mesh.SiteSet
	for site := range reachable.All() {
		if a.config.Peers.Archived(site).Includes(a.recent.evicted) {
			able = able.With(site)
		}
	}
	if able == 0 {
		return reachable
	}
	return able
}

func (a *Archive) awaits(p pending, patience time.Duration) bool {
	return p.site&a.config.Peers.Reachable() != 0 && a.config.Now().Sub(p.at) < patience
}

// ask sends a request to a donor, and to another than the last if that did not answer.
func (a *Archive) ask(last pending, m proto.Message) pending {
	donors := a.donors()
	if donors == 0 {
		return pending{}
	}
	site := a.config.Peers.Nearest(donors, last.site)
	a.config.Peers.Send(site, m)
	return pending{mesh.SiteSetOf(site), a.config.Now()}
}
