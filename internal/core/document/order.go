package document

import (
	"errors"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Order gives a document's edits in the one order that every site agrees on, whichever it applied them in.
// Of the edits that need no others first, the one with the earliest stamp is next, and of those the one of the first site.
// So the order of a version's edits among themselves stays the same, whatever other edits are added.
type Order struct {
	past            *Past
	version, target mesh.Vector
	watermark       mesh.Vector
	sites           [mesh.Sites]siteReader
}

// siteReader reads one site's edits. Its next may lie many segments away from another's.
type siteReader struct {
	segment Segment
	reader  *segmentReader
	next    *Edit
}

// segmentReader is shared by the sites whose next edits are in one segment, so that each edit is decoded once.
type segmentReader struct {
	rest    *wire.Reader
	read    mesh.Vector         // where that has come to
	waiting [mesh.Sites][]*Edit // the last that were read
}

// take gives the edit that follows a version at a site, or nil if the segment is malformed.
func (r *segmentReader) take(site mesh.Site, version mesh.Vector) *Edit {
	var unwanted *Edit // A read often begins thousands of edits into a segment.
	for r.read[site] <= version[site] {
		e := unwanted
		if e == nil {
			e = new(Edit)
		}
		if e.readFromSegment(r.rest); r.rest.Err() != nil {
			return nil
		}
		unwanted = e
		if r.read[e.Site]++; r.read[e.Site] > version[e.Site] {
			r.waiting[e.Site], unwanted = append(r.waiting[e.Site], e), nil
		}
	}
	waiting := r.waiting[site]
	waiting = waiting[len(waiting)-int(r.read[site]-version[site]):]
	e := waiting[0]
	waiting[0], r.waiting[site] = nil, waiting[1:] // It may be given a large body.
	return e
}

// InOrder gives the edits that lead from one version to another.
func (p *Past) InOrder(from, to mesh.Vector) *Order {
	return &Order{past: p, version: from, target: to}
}

// Needs has the edits that must come before this one, apart from its own site's.
func (e *Edit) Needs() mesh.Vector {
	needs := e.Seen.Join(e.Base)
	needs[e.Site] = 0
	return needs
}

// Watermark is included in the base of every edit that is still to come.
func (o *Order) Watermark() mesh.Vector { return o.watermark }

// Next gives an edit with its body. There must be one left. The error is ErrNotHeld at a hole in the history.
func (o *Order) Next() (*Edit, error) {
	e, err := o.nextWithoutBody()
	if err != nil {
		return nil, err
	}
	return e, o.past.ReadBody(e)
}

func (o *Order) nextWithoutBody() (*Edit, error) {
	e, err := o.choose()
	if err != nil {
		return nil, err
	}
	if s := &o.sites[e.Site].segment; o.version.Includes(s.From) {
		o.watermark = o.watermark.Join(s.Watermark)
	}
	o.sites[e.Site].next = nil
	o.version[e.Site]++
	return e, nil
}

func (o *Order) choose() (first *Edit, err error) {
	atHole := false
	for site := range mesh.Everyone.All() {
		if _, err := o.Peek(site); errors.Is(err, ErrNotHeld) {
			atHole = true
		} else if err != nil {
			return nil, err
		}
	}
	for _, s := range o.sites {
		beyondHole := atHole && !o.version.Includes(s.segment.From.Meet(o.target))
		if s.next != nil && !beyondHole && o.version.Includes(s.next.Needs()) && (first == nil || s.next.UnixMS < first.UnixMS) {
			first = s.next
		}
	}
	if first == nil {
		return nil, ErrNotHeld
	}
	return first, nil
}

// SkipTo goes on from a later version, which must have every edit that has been peeked at.
func (o *Order) SkipTo(version mesh.Vector) {
	o.version = version
	for site := range o.sites {
		o.sites[site].next = nil
	}
}

// Peek gives a site's next edit, perhaps without its body, or nil if it has no more.
func (o *Order) Peek(site mesh.Site) (*Edit, error) {
	s, wanted := &o.sites[site], o.version[site]+1
	if s.next != nil || wanted > o.target[site] {
		return s.next, nil
	}
	if wanted > s.segment.To[site] {
		opened, err := o.past.segmentWith(site, wanted)
		if err != nil {
			return nil, holeIfMissing(err)
		}
		*s = siteReader{segment: opened.Segment, reader: o.readerOf(opened)}
	}
	if s.next = s.reader.take(site, o.version); s.next == nil {
		return nil, ErrNotHeld
	}
	return s.next, nil
}

func (o *Order) readerOf(opened openSegment) *segmentReader {
	for _, other := range o.sites {
		if other.reader != nil && other.segment.From == opened.From && other.segment.To == opened.To {
			return other.reader
		}
	}
	return &segmentReader{rest: wire.NewReader(opened.edits), read: opened.From}
}

func (p *Past) segmentWith(site mesh.Site, number uint64) (openSegment, error) {
	return p.openSegment(func(s openSegment) bool { return s.From[site] < number && number <= s.To[site] })
}

func holeIfMissing(err error) error {
	if errors.Is(err, chunk.ErrMissing) && !errors.Is(err, chunk.ErrDamaged) { // Damage is mended, so it leaves no hole.
		return ErrNotHeld
	}
	return err
}
