package document

import "quillmesh.dev/quillmesh/internal/mesh"

// A short text with a long window shelves its old versions by itself, so that it is light and quick to load. That costs a second merging of each edit.
// A busy one would pay most, and is seldom loaded. So one that gets busy while the share is under a quarter full stays whole,
// until it calms down or the share is half full. One that has let versions go does not get them back for this, since its edits would wait.

// busyText is how fast a document's edits come. It bears only on speed.
type busyText struct {
	staysWhole bool
	grewAt     mesh.Instant   // when it last completed GrowthEdits
	grewTo     [3]mesh.Vector // its versions at the last such moments, the earliest first
}

// busyPace and calmPace are times for GrowthEdits, as parts of RecentTime. They come to 128 and 34 edits a second.
// The second time is 30 s, so the stall of a change of view is no calm.
const busyPace, calmPace = 15, 4

// notePace is called whenever a document has had GrowthEdits more.
func (s *Set) notePace(d *Document) {
	b, now := &d.busyText, s.now.Instant
	getsBusy := b.grewAt != 0 && now.Sub(b.grewAt) < s.tuning.RecentTime/busyPace && s.stay() > s.longestStay()
	*b = busyText{b.staysWhole || getsBusy, now, [...]mesh.Vector{b.grewTo[1], b.grewTo[2], d.version}}
}

// shelveIfCalm makes due what the text would have let go by itself. The text counts in edits, and may now get no more.
// It waits until every site has been back for a while: sweeps and images of all the busy texts at once would take the cores that a return needs.
func (s *Set) shelveIfCalm(d *Document) {
	b, calm := &d.busyText, s.tuning.RecentTime/calmPace
	if !b.staysWhole || d.text == nil || s.now.Instant.Sub(max(b.grewAt, s.siteAwayAt)) < calm {
		return
	}
	if b.staysWhole = false; d.text.IsMostlyHistory() {
		// The spell at the calm's start has the last edits too, which may be all of a burst.
		d.recent.due = d.recent.due.Join(d.recent.usedSince(s.now.Instant.Add(-calm / 2)).Meet(b.grewTo[0]))
	}
}
