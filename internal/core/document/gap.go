package document

import (
	"maps"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A snapshot brings records and no chunks, so each document that it changes has a Gap.
// Package transfer fills the gaps, the text first and then the history, and reports here what has arrived.

// gaps knows which of the saved records have gaps.
type gaps struct {
	text    map[string]bool // by name: the text is missing, and not only history
	givenUp map[string]bool // the texts that nothing waits for, which are not among the above
	missing int             // how many in text are true
	unsaved int             // steps of filling that no checkpoint has taken up yet
	found   []string        // gaps that TakeGaps has not reported
	wanted  []string        // texts that requests are waiting for, likewise

	askAgain bool // for those that were given up
}

func (g *gaps) load(tables Tables) error {
	g.text, g.givenUp, g.askAgain = map[string]bool{}, map[string]bool{}, true
	return tables.Disk.Scan(tables.Gaps, tables.Gaps.End(), func(key, row []byte) bool {
		name := tables.Gaps.NameOf(key)
		g.noteSaved(name, &pb.Document_Gap{Text: slices.Contains(row, textMissing), GivenUp: slices.Contains(row, textGivenUp)})
		if !g.givenUp[name] {
			g.found = append(g.found, name)
		}
		return true
	})
}

func (g *gaps) has(name string) bool {
	_, has := g.text[name]
	return has || g.givenUp[name]
}

func (g *gaps) noteSaved(name string, gap *pb.Document_Gap) {
	if g.text[name] {
		g.missing--
	}
	delete(g.text, name)
	delete(g.givenUp, name)
	if gap.GetGivenUp() {
		g.givenUp[name] = true
	} else if gap != nil {
		g.text[name] = gap.Text
	}
	if g.text[name] {
		g.missing++
	}
}

func (g *gaps) want(name string) {
	if !slices.Contains(g.wanted, name) {
		g.wanted = append(g.wanted, name)
	}
}

// worthSaving is true for the last steps, which make the replica complete, and otherwise now and then.
func (g *gaps) worthSaving() bool {
	return g.unsaved > 0 && (g.unsaved >= min(len(g.text), 256) || g.missing > 0 && g.unsaved >= g.missing)
}

// HasAllTexts reports whether every document could be loaded from this disk, also after a restart. Like Gaps, it leaves out those that were given up.
func (s *Set) HasAllTexts() bool { return s.gaps.missing == 0 && s.listing == nil }

// Gaps counts the documents of which this disk lacks the text or some history. All that are still to be listed count as one.
func (s *Set) Gaps() int {
	if s.listing != nil {
		return len(s.gaps.text) + 1
	}
	return len(s.gaps.text)
}

// TakeGaps returns the documents that were found to have gaps since the last call, and those whose texts are wanted now.
func (s *Set) TakeGaps() (found, wanted []string) {
	found, wanted = s.gaps.found, s.gaps.wanted
	s.gaps.found, s.gaps.wanted = nil, nil
	return found, wanted
}

// Hurry has a text that a snapshot has changed copied and loaded, as one that a client waits for.
// It leaves any other alone, since a snapshot may be about to replace it.
func (s *Set) Hurry(name string) {
	if !s.HasGap(name) {
		return
	}
	if d := s.Get(name); d != nil && !d.IsResident() {
		d.wanted = true
		s.activate(d)
	}
}

// HasGap reports whether a snapshot has left a document without its text, or some of its history.
func (s *Set) HasGap(name string) bool { return s.Knows(name) && s.gaps.has(name) }

// AwaitsCopy reports whether another site would answer for a document before its text has been copied.
func (s *Set) AwaitsCopy(d *Document) bool {
	return d.lacksText() && !d.TextGivenUp() && !s.hasEarlier(d) || s.IsSuperseded(d)
}

// GapOf returns what a document lacks, or nil, and its manifest.
func (s *Set) GapOf(name string) (*Gap, Manifest) {
	if d := s.Get(name); d != nil {
		return d.gap, d.manifest
	}
	return nil, Manifest{}
}

// earlier is a text from before a snapshot.
type earlier struct {
	text       *text.Doc // if it was in memory then
	standIn    *Document // otherwise this takes turns in memory, as the holder of the stored text
	freshAt    mesh.Instant
	isOutdated bool // so it has neither: see OutdateEarlier
}

// Inherit closes the Set that was in use before a snapshot, and keeps those of its texts that this one cannot load yet.
// If the site is cut off before it has copied them, it can then still serve what it served before.
func (s *Set) Inherit(old *Set) {
	for _, name := range slices.Sorted(maps.Keys(old.erasures.pending)) {
		s.bury(name, old.erasures.pending[name])
	}
	stored := old.takeStored()
	for _, name := range slices.Sorted(maps.Keys(stored)) {
		if s.gaps.text[name] {
			s.keepStored(name, stored[name])
		}
	}
	for _, was := range old.open {
		kept := was.earlier
		if was.text != nil {
			kept = &earlier{text: was.text, freshAt: was.FreshAt(old.now.FreshAt)}
		}
		if kept == nil || kept.text == nil && !kept.isOutdated || !s.gaps.text[was.name] {
			continue
		}
		if d := s.Get(was.name); d.version != (mesh.Vector{}) { // An empty text is made at once, and must not stand beside an earlier one.
			d.earlier, d.shown, d.elsewhere = kept, was.shown, was.elsewhere
			s.activate(d)
		}
	}
	old.Close()
}

func (r *record) lacksText() bool { return r.gap != nil && r.gap.Text }

// reopenGap has a document copied afresh, because one of its chunks has turned out to be missing or damaged.
func (s *Set) reopenGap(d *Document) {
	gap := Gap{After: d.version, Through: d.version, Text: true}
	if d.gap != nil {
		gap.After = d.gap.After
	}
	d.gap, d.needsImage = &gap, false
	s.gaps.noteSaved(d.name, &pb.Document_Gap{Text: true})
	s.gaps.found = append(s.gaps.found, d.name)
	s.markDirty(d)
	s.saveWanted = true // The other sites are answered from the saved record.
}

// TextArrived says that the disk has every chunk of a manifest whose version includes the document's gap.
// It may be another than the snapshot's, if that one's donor was lost. It is refused for as long
// as it holds edits that have not been applied here, or the document's record is being written.
func (s *Set) TextArrived(name string, m Manifest) bool {
	d := s.Get(name)
	if d == nil || !d.version.Includes(m.Version()) || d.busy {
		return false
	}
	s.forgetStored(name)
	m.Replay = max(m.Replay, d.manifest.Replay)
	d.unindexed = append(d.unindexed, m.Tail...)
	// A record with old images is written by every checkpoint until the whole refill ends. Most small documents have never had an image.
	neverImaged := d.gap.After == mesh.Vector{} && len(d.manifest.Image) == 0 && len(m.Image) == 0
	d.manifest, d.oldImages = m.extended(d.manifest.Tail), d.oldImages || !neverImaged
	if d.gap.After.Includes(m.ImageVersion) {
		d.gap = nil // The tail is all the history that was skipped.
	} else {
		d.gap = &Gap{After: d.gap.After, Through: d.gap.Through}
	}
	s.noteFilled(d)
	return true
}

// HistoryArrived says that the disk has the chunks of some segments, and whether those were the last that the gap needs.
func (s *Set) HistoryArrived(name string, segments []Segment, last bool) {
	d := s.Get(name)
	if d == nil {
		return
	}
	d.unindexed = append(d.unindexed, segments...)
	if last && !d.lacksText() {
		d.gap = nil
	}
	s.noteFilled(d)
}

func (s *Set) noteFilled(d *Document) {
	s.gaps.unsaved++
	s.markDirty(d)
	s.activate(d)
}
