package transfer

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// If both other sites have damage in some part of a history, no pass over either can finish. A scavenge takes each segment that it can get from both.
// That may be enough to make a lost text again. It closes a history's gap only if it got every edit of that.
// Nothing is asked twice: whatever still lacks something starts another scavenge.

type scavenge struct {
	name string
	gap  document.Gap // the document's, at the start. The scavenge ends if that changes.
	part document.Gap // what it asks for

	sources []*source
	got     []document.Segment
}

// source is a scavenge's pass over one site.
type source struct {
	site    mesh.Site
	number  uint64 // of the request for a page, until it is answered
	askedAt mesh.Instant
	cursor  []byte // of the next page
	fetches []*Fetch
}

func (r *Refiller) startScavenge(name string, part document.Gap) {
	gap, _ := r.docs.GapOf(name)
	if gap == nil || slices.ContainsFunc(r.scavenges, func(s *scavenge) bool { return s.name == name }) {
		return
	}
	s := &scavenge{name: name, gap: *gap, part: part}
	for site := range r.config.Peers.Reachable().All() {
		from := &source{site: site}
		s.sources = append(s.sources, from)
		r.askForPage(s, from)
	}
	r.scavenges = append(r.scavenges, s)
}

func (r *Refiller) askForPage(s *scavenge, from *source) {
	from.number, from.askedAt = r.puller.nextNumber(), r.config.Now()
	r.config.Peers.Send(from.site, &pb.ManifestRequest{
		Number: from.number, Document: s.name, After: pb.Numbers(s.part.After), Through: pb.Numbers(s.part.Through), History: true, Cursor: from.cursor,
	})
}

// fetchPage does nothing unless the reply is to one of the scavenge's requests.
func (r *Refiller) fetchPage(s *scavenge, m *pb.ManifestReply) {
	i := slices.IndexFunc(s.sources, func(from *source) bool { return from.number == m.Number })
	if i < 0 || m.Number == 0 {
		return
	}
	from := s.sources[i]
	from.number, from.cursor, from.fetches = 0, m.Cursor, nil
	for _, listed := range m.History {
		segment := document.SegmentFrom(listed)
		from.fetches = append(from.fetches, r.puller.Fetch(idsOf(s.name, segment.Chunks()), mesh.SiteSetOf(from.site), false, func(ok bool) {
			if ok {
				s.got = append(s.got, segment)
				r.docs.HistoryArrived(s.name, []document.Segment{segment}, false)
			}
		}))
	}
}

// stepScavenge reports whether a scavenge has ended.
func (r *Refiller) stepScavenge(s *scavenge) (ended bool) {
	if gap, _ := r.docs.GapOf(s.name); gap == nil || *gap != s.gap {
		s.cancel()
		return true
	}
	s.sources = slices.DeleteFunc(s.sources, func(from *source) bool { return r.stepSource(s, from) })
	if len(s.sources) > 0 {
		return false
	}
	if !s.gap.Text && fill(s.got, s.gap) {
		if f := r.find(s.name, true); f != nil { // Its pass must not close a later gap.
			f.fetch.Cancel()
			r.running = slices.DeleteFunc(r.running, func(other *refill) bool { return other == f })
		}
		r.docs.HistoryArrived(s.name, nil, true)
	}
	return true
}

func (r *Refiller) stepSource(s *scavenge, from *source) (ended bool) {
	switch {
	case from.number != 0:
		return r.config.Now().Sub(from.askedAt) >= r.config.Retry
	case slices.ContainsFunc(from.fetches, func(f *Fetch) bool { return !f.ended() }):
		return false
	case len(from.cursor) > 0:
		r.askForPage(s, from)
		return false
	}
	return true
}

func (s *scavenge) cancel() {
	for _, from := range s.sources {
		for _, f := range from.fetches {
			f.Cancel()
		}
	}
}

// fill reports whether some segments hold every edit of a gap.
func fill(segments []document.Segment, gap document.Gap) bool {
	for reached := gap.After; !reached.Includes(gap.Through); {
		before := reached
		for _, s := range segments {
			for site := range mesh.Everyone.All() {
				if !s.Origin && s.From[site] <= reached[site] {
					reached[site] = max(reached[site], s.To[site])
				}
			}
		}
		if reached == before {
			return false
		}
	}
	return true
}
