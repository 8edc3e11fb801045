package dedup

import (
	"cmp"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Backfill asks for the next piece of the records that a snapshot skipped. Only the ledger waits for the last.
func (a *Archive) Backfill() {
	if !a.Backfilled() && !a.busy && !a.awaits(a.backfill, a.config.BulkRetry) {
		if a.mayBeAnswering() {
			a.backfill = pending{} // That site has not failed. If it is asked again it sends no second copy, but the other would.
		}
		a.backfill = a.ask(a.backfill, &pb.ArchiveRequest{After: pb.Numbers(a.archived), Until: pb.Numbers(a.recent.evicted)})
	}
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
	a.extend(job.Disk, a.archived.Join(a.recent.evicted), func() (none [mesh.Sites][]*Record, _ error) { return none, nil })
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
	tables, hole, room := a.config.Tables, a.hole, a.config.ReplyBytes/lacking.Len()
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
		answer.Through = pb.Numbers(through)
		return job.Result{Err: failure, Then: func() { reply(answer) }}
	})
}

// readBlocks adds about room bytes of one site's blocks to a reply, and returns how far those reach.
func (t Tables) readBlocks(answer *pb.ArchiveReply, site mesh.Site, after, through uint64, room int) (uint64, error) {
	err := t.Disk.Scan(t.Blocks.Key(uint64(site), after+1), t.Blocks.Key(uint64(site), through+1), func(key, block []byte) bool {
		answer.Blocks = append(answer.Blocks, &pb.ArchiveReply_Block{Site: uint32(site), Data: slices.Clone(block)})
		room -= len(block)
		if room <= 0 {
			through = kv.LastNumber(key)
		}
		return room > 0
	})
	return through, err
}

// ReceiveBackfill takes in a reply.
func (a *Archive) ReceiveBackfill(m *pb.ArchiveReply) {
	after := pb.Vector(m.After)
	through := pb.Vector(m.Through).Meet(a.recent.evicted).Join(after)
	if a.busy || after != a.archived || through == after {
		return
	}
	a.backfill, a.hole = pending{}, cmp.Or(m.Hole, a.hole)
	// A reply takes ten times its size once it is decoded, and all of a blank node's shards get theirs at once.
	a.extend(job.Heavy, through, func() (lists [mesh.Sites][]*Record, err error) {
		for _, block := range m.Blocks {
			site := mesh.Site(block.GetSite() % mesh.Sites)
			records, err := decodeBlock(site, block.GetData())
			if err != nil {
				return lists, err
			}
			lists[site] = append(lists[site], between(records, after[site], through[site])...)
		}
		return lists, nil
	})
}
