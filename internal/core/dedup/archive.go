package dedup

import (
	"slices"
	"time"
	"unsafe"

	"github.com/klauspost/compress/s2"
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
	Archived kv.Table // how far the archive goes, and a row of spares
	Blocks   kv.Table // by site and last entry: a compressed block of records
	Days     kv.Table // by day, site and last entry: that block has charges of that day
	IDs      kv.Table // by document, writer and block of numbers: the IDs' contents
	Sums     kv.Table // by day and spender: what its charges add up to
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

	summed     mesh.Vector // the sums have the charges of all entries up to here
	summedLast bool        // the last job was for those
	spares     mesh.Vector // how far those go, if the disk has any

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
	var blocks [mesh.Sites][]*Record
	for site, records := range a.recent.applied {
		blocks[site] = slices.Clone(between(records, a.archived[site], stable[site]))
	}
	a.wanted, a.summedLast, a.extendedAt = false, false, a.config.Now()
	a.extend(job.Disk, a.archived.Join(stable), func() ([mesh.Sites][]*Record, error) { return blocks, nil })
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

// extend takes the archive to through, with the records that gather returns in a job.
func (a *Archive) extend(class job.Class, through mesh.Vector, gather func() ([mesh.Sites][]*Record, error)) {
	a.busy = true
	tables, hole := a.config.Tables, a.hole
	passesSpares := through.Includes(a.spares) && !a.archived.Includes(a.spares)
	a.config.Start(class, func() job.Result {
		blocks, err := gather()
		if err != nil {
			return job.Result{Then: func() { a.busy = false }} // A peer's bad reply is as good as lost.
		}
		var batch kv.Batch
		for _, records := range blocks {
			tables.addBlock(&batch, records)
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

// addBlock adds some of one site's records, and indexes them by day and by ID.
func (t Tables) addBlock(batch *kv.Batch, records []*Record) {
	if len(records) == 0 {
		return
	}
	last := records[len(records)-1]
	var block wire.Writer
	writeRecords(&block, records)
	batch.Set(t.Blocks.Key(uint64(last.Site), last.Seq), s2.Encode(nil, block))

	var dates []pool.Date
	places := map[rowKey]int{} // where in the batch each row of IDs is
	for _, r := range records {
		if r.IsCharged() && !slices.Contains(dates, r.Op.Day.Date()) {
			dates = append(dates, r.Op.Day.Date())
			batch.Set(t.Days.Key(uint64(r.Op.Day.Date()), uint64(last.Site), last.Seq), []byte{1})
		}
		if !r.isEdit() {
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

func uncompress(block []byte) ([]byte, error) {
	const largest = 1 << 28
	if size, err := s2.DecodedLen(block); err != nil || size > largest {
		return nil, wire.ErrMalformed
	}
	return s2.Decode(nil, block)
}

// skimBlock is decodeBlock with no allocation for each record, since every edit's passes through here. Visit must not keep the record.
func skimBlock(block []byte, visit func(*Record)) error {
	data, err := uncompress(block)
	if err != nil {
		return err
	}
	rd := wire.NewReader(data)
	inPlace := func() string {
		b := rd.Bytes() // Nothing writes to data again.
		return unsafe.String(unsafe.SliceData(b), len(b))
	}
	var r Record
	for range rd.Count() {
		if r.readNext(rd, inPlace); rd.Err() == nil {
			visit(&r)
		}
	}
	return rd.End()
}

func decodeBlock(site mesh.Site, block []byte) ([]*Record, error) {
	data, err := uncompress(block)
	if err != nil {
		return nil, err
	}
	r := wire.NewReader(data)
	records := readRecords(r, site)
	return records, r.End()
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
