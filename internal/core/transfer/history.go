package transfer

import (
	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A gap in a history is filled by a pass, page by page, over what one other site has of it. A pass over a site that has no gap
// of its own is enough. Otherwise the passes alternate between the two sites, since either may be in the middle of a refill.
//
// Some site has the whole history unless two disks were lost. For that case, an active replica also stops once it has
// passed over one disk, then the other site's, and then the first again. It then has all that any site had during the
// middle pass. Two passes would not do: the second site could give the history to the first between them, and be wiped.
// A learner never stops in that way, because it cannot ask the node whose place it will take.

// passes is what is known of one document's passes.
type passes struct {
	donor uint64 // of the one that is under way
	whole bool   // on each of its pages so far, that donor had no gap

	finished [mesh.Sites]uint64 // the donor of each site's last complete pass
	latest   mesh.SiteSet       // the site of the very last
	nextAt   mesh.Instant
	failed   mesh.SiteSet // have not given a page's chunks, since the last scavenge
}

func (r *Refiller) copyHistory(f *refill, gap *document.Gap) {
	if p := &f.passes; p.failed != 0 && (p.failed|p.latest).Len() == mesh.Sites-1 { // Each site has failed, or is not due for a pass.
		p.failed = 0
		r.startScavenge(f.name, *gap)
	}
	if r.config.Now() >= f.passes.nextAt {
		r.ask(f, gap, r.config.Peers.Reachable()&^f.passes.latest)
	}
}

func (r *Refiller) fetchHistory(f *refill, m *pb.ManifestReply) {
	p := &f.passes
	if len(f.cursor) == 0 {
		p.donor, p.whole = m.Donor, true
	} else if m.Donor != p.donor {
		f.cursor = nil // This disk may have other segments before the cursor.
		return
	}
	p.whole = p.whole && m.Whole
	var segments []document.Segment
	var refs []chunk.Ref
	for _, listed := range m.History {
		segment := document.SegmentFrom(listed)
		segments, refs = append(segments, segment), append(refs, segment.Chunks()...)
	}
	r.sizes.historyEdits -= r.sizes.noteSegments(segments)
	f.fetch = r.puller.Fetch(idsOf(f.name, refs), f.asked, r.early, func(ok bool) {
		f.fetch = nil
		if !ok {
			f.number = r.puller.nextNumber() // as if the site had not answered
			p.failed |= f.asked & r.config.Peers.Reachable()
			return
		}
		f.cursor = m.Cursor
		last := false
		if len(m.Cursor) == 0 {
			last = r.finishPass(p, f.asked)
		}
		r.docs.HistoryArrived(f.name, segments, last)
	})
	f.fetch.history = true
}

// finishPass reports whether the gap needs no more passes.
func (r *Refiller) finishPass(p *passes, site mesh.SiteSet) (last bool) {
	again := p.finished[site.First()] == p.donor
	if p.latest != 0 {
		p.nextAt = r.config.Now().Add(r.config.Retry)
	}
	p.finished[site.First()], p.latest = p.donor, site
	return p.whole || again && r.config.Active()
}
