package dedup

import (
	"cmp"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Backfill asks for the next piece of the records that a snapshot skipped. Only the ledger waits for the last.
func (a *Archive) Backfill() (hasAsked bool) {
	if hasAsked = !a.Backfilled() && !a.busy && !a.awaits(a.backfill, a.config.BulkRetry); hasAsked {
		if a.mayBeAnswering() {
			a.backfill = pending{} // That site has not failed. If it is asked again it sends no second copy, but the other would.
		}
		a.backfill = a.ask(a.backfill, &pb.ArchiveRequest{After: pb.Numbers(a.archived), Until: pb.Numbers(a.recent.evicted)})
	}
	return hasAsked
}

func (a *Archive) mayBeAnswering() bool {
	return a.backfill.site != 0 && a.config.Peers.Link(a.backfill.site.First()).ArrivingAt > a.backfill.at
}

// Missing counts the entries whose records are still to be copied.
func (a *Archive) Missing() int {
	return int(a.recent.evicted.Join(a.archived).Sum() - a.archived.Sum())
}

// GiveUp ends a backfill that no site can serve, after an override.
func (a *Archive) GiveUp(overridden mesh.Vector, timeline uint32) {
	if !a.Lacking() || !a.stranded(overridden) {
		return
	}
	a.hole = timeline
	a.extend(job.Disk, a.archived.Join(a.recent.evicted), func() ([]block, error) { return nil, nil })
}

// stranded reports whether all the missing records are among the entries that an override began with, and no site within reach has one of them.
func (a *Archive) stranded(overridden mesh.Vector) bool {
	missing := a.recent.evicted
	if a.busy || !overridden.Includes(missing) {
		return false
	}
	for site := range a.config.Peers.Reachable().All() {
		if !a.archived.Includes(a.config.Peers.Archived(site).Meet(missing)) {
			return false
		}
	}
	return true
}

// Hole is the timeline on which records were given up, or 0. An ID from before it may be in use though Lookup does not know it.
func (a *Archive) Hole() uint32 { return a.hole }

// ServeBackfill answers another site's request.
func (a *Archive) ServeBackfill(m *pb.ArchiveRequest, reply func(proto.Message)) {
	after, until, through := pb.Vector(m.After), pb.Vector(m.Until), a.archived
	if after.Includes(through.Meet(until)) {
		a.wanted = true
		return
	}
	var lacking mesh.SiteSet // whose records the reply will have
	for site := range mesh.Everyone.All() {
		if min(through[site], until[site]) > after[site] {
			lacking = lacking.With(site)
		}
	}
	tables, archived, hole, room := a.config.Tables, a.archived, a.hole, a.config.ReplyBytes/lacking.Len()
	a.config.Start(job.Quick, func() job.Result {
		answer := &pb.ArchiveReply{After: m.After, Hole: hole}
		var failure error
		for site := range mesh.Everyone.All() {
			if !lacking.Has(site) {
				through[site] = after[site]
				continue
			}
			var err error
			through[site], err = tables.readBlocks(answer, site, after[site], through[site], room)
			failure = errors.Join(failure, err)
		}
		expired, err := tables.readExpiry(tables.Disk) // after the blocks, so that it speaks for all of them
		if failure = errors.Join(failure, err); !archived.Includes(expired.queued) {
			return job.Result{Err: failure} // Some records may have been joined to a block beyond those that were read.
		}
		answer.Through, answer.Thinned, answer.LedgerFrom = pb.Numbers(through), pb.Numbers(expired.thinned), int64(expired.ledgerFrom)
		return job.Result{Err: failure, Then: func() { reply(answer) }}
	})
}

// readBlocks adds about room bytes of one site's blocks to a reply, and returns how far those reach.
func (t Tables) readBlocks(answer *pb.ArchiveReply, site mesh.Site, after, through uint64, room int) (uint64, error) {
	err := t.Disk.Scan(t.Blocks.Key(uint64(site), after+1), t.Blocks.Key(uint64(site), through+1), func(key, block []byte) bool {
		answer.Blocks = append(answer.Blocks, &pb.ArchiveReply_Block{Site: uint32(site), Data: slices.Clone(block), Last: kv.LastNumber(key)})
		room -= len(block)
		if room <= 0 {
			through = kv.LastNumber(key)
		}
		return room > 0
	})
	return through, err
}

// ReceiveBackfill takes in a reply, unless it may have the ID of an edit that is not applied here.
func (a *Archive) ReceiveBackfill(m *pb.ArchiveReply, applied mesh.Vector) {
	after, thinned := pb.Vector(m.After), pb.Vector(m.Thinned)
	through := pb.Vector(m.Through).Meet(a.recent.evicted).Join(after)
	if a.busy || after != a.archived || through == after || !applied.Includes(thinned) {
		return
	}
	a.backfill, a.hole = pending{}, cmp.Or(m.Hole, a.hole)
	a.expiry.thinned, a.expiry.ledgerFrom = a.expiry.thinned.Join(thinned), max(a.expiry.ledgerFrom, pool.Date(m.LedgerFrom))
	// A reply takes ten times its size once it is decoded, and all of a blank node's shards get theirs at once.
	a.extend(job.Heavy, through, func() ([]block, error) { return blocksIn(m, after, through) })
}

// joinedRecords is about the most in a block that is made of a reply's. Small ones cost more to index, and large ones take long to thin.
const joinedRecords = 8192

// blocksIn gives what a reply has of the entries in (after, through].
func blocksIn(m *pb.ArchiveReply, after, through mesh.Vector) (blocks []block, _ error) {
	for _, sent := range m.Blocks {
		site := mesh.Site(sent.GetSite() % mesh.Sites)
		last := min(sent.GetLast(), through[site])
		if last <= after[site] {
			continue
		}
		b, err := decodeBlock(site, last, sent.GetData())
		if err != nil {
			return nil, err
		}
		b.records, after[site] = between(b.records, after[site], last), last
		if n := len(blocks); n > 0 && blocks[n-1].site == site && blocks[n-1].size() < joinedRecords {
			blocks[n-1].join(b)
		} else {
			blocks = append(blocks, b)
		}
	}
	return blocks, nil
}
