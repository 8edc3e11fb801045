package document

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Past is a document's whole history at one moment, saved or not. One goroutine at a time may use it, and that may be a job's.
type Past struct {
	Tables  Tables
	Name    string
	Version mesh.Vector
	Weight  int // of the text as it is now
	// Stopped, if it is set, ends a replay with the error that it gives. See text.Doc.Unless.
	Stopped func() error

	node      *Resources
	watermark mesh.Vector
	forks     forks
	manifest  Manifest
	// The recent segments come first. Most replays need no others, so those are listed only when one does.
	segments []openSegment
	listed   bool
}

// Image is a text with its usable versions, from which a replay may start.
type Image struct {
	Version mesh.Vector
	Store   chunk.Store
	Chunks  []chunk.Ref
}

// ErrNotHeld means that the history does not lead to a version. That part has expired, or was lost.
var ErrNotHeld = errors.New("the history does not reach that version")

// ErrTooHeavy means that a text of the history does not fit in this node's memory.
var ErrTooHeavy = errors.New("replaying it takes more memory than this node has beside its texts and connections: raise --memory")

// Past returns nil while some of the document's history has yet to be copied from another site.
func (s *Set) Past(d *Document) *Past {
	if d.gap != nil || s.gaps.has(d.name) {
		return nil
	}
	return s.pastOf(d)
}

func (s *Set) pastOf(d *Document) *Past {
	return &Past{
		Tables: s.tables, Name: d.name, Version: d.version, Weight: d.weight, node: s.node,
		watermark: d.Watermark(), forks: slices.Clone(d.forks), manifest: d.manifest, segments: slices.Concat(onDisk(d.manifest.Tail), d.unsaved),
	}
}

// Tables is for jobs.
func (s *Set) Tables() Tables { return s.tables }

func onDisk(segments []Segment) []openSegment {
	return mapped(segments, func(s Segment) openSegment { return openSegment{Segment: s} })
}

// noteGrowth counts a large edit as much as many small ones. A named version is a single edit, and nobody reads its history.
// A short history is reported if its text shelves versions, since those are cheap to index only until then.
func (s *Set) noteGrowth(d *Document, e *Edit) {
	edits := d.version.Sum()
	hasGrown := edits%max(s.tuning.GrowthEdits, 1) == 0
	if hasGrown {
		s.notePace(d)
	}
	manySmall, oneLarge := hasGrown && (edits >= s.tuning.ShortEdits || d.shelves), e.Payload != nil && edits > 1
	if (manySmall || oneLarge) && ownerOf(d.name) == d.name && !slices.Contains(s.grown, d.name) {
		s.grown = append(s.grown, d.name)
	}
}

// TakeGrown returns the documents whose histories have gained many edits since they were last reported.
func (s *Set) TakeGrown() (names []string) {
	names, s.grown = s.grown, nil
	return names
}

// VersionAt adds the timeline to a state that the document has been through.
func (p *Past) VersionAt(v mesh.Vector) Version { return p.forks.versionOf(v) }

func (p *Past) listAll() error {
	if p.listed {
		return nil
	}
	saved, err := p.Tables.oldestSegments(p.Name, math.MaxInt)
	p.segments, p.listed = append(p.segments, onDisk(saved)...), err == nil
	return err
}

// images lists the document's own, oldest first. The first is the empty text.
func (p *Past) images() []Image {
	images := []Image{{}}
	for _, s := range p.segments {
		if s.Origin {
			images = append(images, Image{s.To, p.Tables.Chunks(), s.Chunks()})
		}
	}
	return append(images, Image{p.manifest.ImageVersion, p.Tables.Chunks(), p.manifest.Image})
}

// TextAt makes a text whose newest version is the given one, which must include all that its edits had seen.
// It starts from the latest image that leads there: one of the document's own, or of the others. The text has no conflicts.
func (p *Past) TextAt(version mesh.Vector, others []Image) (*text.Doc, error) {
	return p.textAt(version, others, (*text.Doc).IgnoreConflicts)
}

// TextWithConflictsAt takes more time and memory. An image that was itself made by TextAt lacks the conflicts that had arisen by then.
func (p *Past) TextWithConflictsAt(version mesh.Vector, others []Image) (*text.Doc, error) {
	return p.textAt(version, others, (*text.Doc).HeedConflicts)
}

func (p *Past) textAt(version mesh.Vector, others []Image, prepare func(*text.Doc)) (*text.Doc, error) {
	if err := p.listAll(); err != nil {
		return nil, err
	}
	images := slices.DeleteFunc(append(p.images(), others...), func(i Image) bool { return !version.Includes(i.Version) })
	slices.SortStableFunc(images, func(a, b Image) int { return cmp.Compare(b.Version.Sum(), a.Version.Sum()) })
	failure := ErrNotHeld
	for _, image := range images {
		t, err := p.replayFrom(image, version, prepare)
		if !errors.Is(err, chunk.ErrMissing) { // A newer image may just have taken this one's place.
			return t, err
		} else if errors.Is(err, chunk.ErrDamaged) {
			failure = err
		}
	}
	return nil, failure
}

func (p *Past) replayFrom(image Image, version mesh.Vector, prepare func(*text.Doc)) (t *text.Doc, err error) {
	t, err = decodeImage(image.Store, p.Name, image.Chunks, p.Stopped)
	if err != nil {
		return nil, err
	}
	prepare(t)
	return t, p.replayTo(t, version)
}

func (p *Past) replayTo(t *text.Doc, version mesh.Vector) error {
	l := load{chunks: p.Tables.Chunks(), name: p.Name, target: version, stopped: p.Stopped}
	err := p.eachSegment(t, version, func(from mesh.Vector, raw []byte) error { return l.replay(t, from, raw) })
	if err == ErrNotHeld || errors.Is(err, chunk.ErrDamaged) {
		return p.replayEachEdit(t, version)
	}
	return err
}

// replayEachEdit is for when no whole segment leads further. Of those that were copied from two sites, each may begin after edits that only the other holds.
func (p *Past) replayEachEdit(t *text.Doc, version mesh.Vector) error {
	for order, tidyWeight := p.InOrder(t.Version(), version), t.Weight(); t.Version() != version; {
		e, err := order.Next()
		if err != nil {
			return err
		}
		t.Settle(order.Watermark())
		if err := t.Unless(p.Stopped, func() { t.Apply(&e.Edit) }); err != nil {
			return err
		}
		if tidyWeight, err = p.PurgeIfDue(t, tidyWeight); err != nil {
			return err
		}
	}
	return nil
}

// AfterHole is for a version from which the history leads no further. It makes the earliest later text from which it may.
func (p *Past) AfterHole(version mesh.Vector) (*text.Doc, error) {
	if err := p.listAll(); err != nil {
		return nil, err
	}
	for _, image := range p.images() {
		if version.Includes(image.Version) || p.isDeadEnd(image.Version) {
			continue
		}
		t, err := p.TextAt(version.Join(image.Version), nil)
		if !errors.Is(err, ErrNotHeld) {
			return t, err
		}
	}
	return nil, ErrNotHeld
}

// isDeadEnd reports whether the history goes on only from a later origin, as it does after that of a named version.
func (p *Past) isDeadEnd(version mesh.Vector) bool {
	isLater := func(s openSegment) bool { return s.Origin && s.To != version && s.To.Includes(version) }
	return !p.goesOnFrom(version) && slices.ContainsFunc(p.segments, isLater)
}

func (p *Past) goesOnFrom(version mesh.Vector) bool {
	return slices.ContainsFunc(p.segments, func(s openSegment) bool { return !s.Origin && version.Includes(s.From) && !version.Includes(s.To) })
}

// PurgeIfDue is for a text that is being replayed, and that weighed so much after its last purge. It returns that weight anew.
// Purging would take longer than the merging, so it waits until the text has doubled, or has no more room.
func (p *Past) PurgeIfDue(t *text.Doc, tidyWeight int) (int, error) {
	maxWeight := p.node.maxReplay(p.Weight)
	if t.Weight() <= min(2*tidyWeight, maxWeight) {
		return tidyWeight, nil
	}
	if Tidy(t); t.Weight() > maxWeight {
		return 0, ErrTooHeavy
	}
	return t.Weight(), nil
}

// eachSegment visits segments that take a text nearer to a version, until it is there.
func (p *Past) eachSegment(t *text.Doc, target mesh.Vector, visit func(from mesh.Vector, raw []byte) error) error {
	for tidyWeight := t.Weight(); t.Version() != target; {
		before := t.Version()
		s, err := p.openSegment(func(s openSegment) bool {
			return before.Includes(s.From.Meet(target)) && !before.Includes(s.To.Meet(target))
		})
		if err = cmp.Or(errorOf(p.Stopped), err); err != nil {
			return err
		}
		if before.Includes(s.From) {
			t.Settle(s.Watermark)
		}
		if err := visit(s.From, s.edits); err != nil {
			return err
		} else if t.Version() == before {
			return ErrNotHeld // The segment is malformed.
		}
		if tidyWeight, err = p.PurgeIfDue(t, tidyWeight); err != nil {
			return err
		}
	}
	return nil
}

// openSegment reads the edits of the first segment that is wanted. It passes over a damaged one if another will do.
// One that has gone since it was listed has been replaced by another site's, and is no hole.
func (p *Past) openSegment(wanted func(openSegment) bool) (openSegment, error) {
	s, err := p.openListed(wanted)
	if errors.Is(err, chunk.ErrMissing) && !errors.Is(err, chunk.ErrDamaged) {
		p.listed = false
		return p.openListed(wanted)
	}
	return s, err
}

func (p *Past) openListed(wanted func(openSegment) bool) (openSegment, error) {
	failure := ErrNotHeld
	for i := 0; ; i++ {
		if i == len(p.segments) {
			if err := p.listAll(); err != nil || i == len(p.segments) {
				return openSegment{}, cmp.Or(err, failure)
			}
		}
		s := p.segments[i]
		if s.Origin || !wanted(s) {
			continue
		}
		var err error
		if s.edits, err = p.rawEdits(s); !errors.Is(err, chunk.ErrMissing) {
			return s, err
		} else if !errors.Is(failure, chunk.ErrDamaged) {
			failure = err
		}
	}
}

func (p *Past) rawEdits(s openSegment) ([]byte, error) {
	if s.edits != nil {
		return s.edits, nil
	}
	return p.Tables.Chunks().GetRaw(chunk.ID{Doc: p.Name, Ref: s.Chunk})
}

// RecentEdits gives the edits with an ID, of any kind, among which are all that the history holds and whose bases are still usable.
// One may be there twice, and a large one has no body.
func (p *Past) RecentEdits(id string) ([]*Edit, error) { return p.EditsSince(p.watermark, id) }

// EditsSince is RecentEdits for all the edits that a version lacks.
func (p *Past) EditsSince(version mesh.Vector, id string) ([]*Edit, error) {
	found, lacking, err := p.searchListed(version, id)
	if lacking { // See openSegment.
		p.listed = false
		found, _, err = p.searchListed(version, id)
	}
	return found, err
}

// searchListed also reports whether a segment has gone.
func (p *Past) searchListed(version mesh.Vector, id string) (found []*Edit, lacking bool, err error) {
	if err := p.listAll(); err != nil {
		return nil, false, err
	}
	for _, s := range p.segments {
		if s.Origin || version.Includes(s.To) {
			continue
		}
		raw, err := p.rawEdits(s)
		if err = cmp.Or(errorOf(p.Stopped), holeIfMissing(err)); err == ErrNotHeld {
			lacking = true
		} else if err != nil {
			return nil, false, err
		}
		if !bytes.Contains(raw, []byte(id)) {
			continue
		}
		for _, e := range editsOf(wire.NewReader(raw), s.From) {
			if e.ID == id {
				found = append(found, e)
			}
		}
	}
	return found, lacking, nil
}

// HeldSince is the earliest version from which the history has every edit. That is the empty one unless some were lost, or have expired.
func (p *Past) HeldSince() (since mesh.Vector, err error) {
	if err := p.listAll(); err != nil {
		return since, err
	}
	since = p.Version
	segments := slices.DeleteFunc(slices.Clone(p.segments), func(s openSegment) bool { return s.Origin })
	for site := range since {
		slices.SortFunc(segments, func(a, b openSegment) int { return cmp.Compare(b.To[site], a.To[site]) })
		for _, s := range segments {
			if s.To[site] >= since[site] {
				since[site] = min(since[site], s.From[site])
			}
		}
	}
	return since, nil
}

// Contain runs some work on a text. It returns a panic of the merge engine as an error that is about one document alone.
func Contain(work func() error) (err error) {
	if failure := safely(func() { err = work() }); failure != nil {
		return failure
	}
	return err
}

// Tidy does all the purging that is due.
func Tidy(t *text.Doc) {
	for t.Tidy() {
	}
}
