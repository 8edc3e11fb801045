package document

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Race is an edit, with those that a replica applied before it and that its base lacks.
type Race struct {
	Site         mesh.Site
	Base, Before mesh.Vector
	// Merged is that of the Edit, and Seen is what the edit's own site had applied. Both are zero in a race that release 0.4 noted.
	Merged, Seen mesh.Vector
	Formats      bool   // it may have formatted words that those wrote anew
	Rewrites     bool   // it may have written words anew that those formatted
	Payer        string // for the time that its check takes. It is not saved.
}

// After is the version that the edit made at that replica.
func (r Race) After() mesh.Vector {
	r.Before[r.Site]++
	return r.Before
}

// races are the edits that package race has yet to check. Their entries tell which they are, without the text.
//
// They are part of the record, and so outlast a restart and travel in a snapshot. Each replica has its own, since of two
// edits that raced it notes the one that it applies second.
type races struct {
	formatted mesh.Vector // for each site, the number of its last edit that formatted anything
	unchecked []Race      // in the order in which they were applied
	oldest    mesh.Vector // what all their bases have
}

// note is given the version to which an edit is about to be applied. It reports whether the edit must be checked.
func (rs *races) note(e *Edit, before mesh.Vector) bool {
	formats, rewrites := e.mayFormat(), rs.mayHaveMissed(e)
	if formats {
		rs.formatted[e.Site] = before[e.Site] + 1
	}
	if !formats && !rewrites || e.Base == before || e.IsBeforeFormat12() {
		return false
	}
	rs.add(Race{Site: e.Site, Base: e.Base, Before: before, Merged: e.Merged, Seen: e.Seen, Formats: formats, Rewrites: rewrites, Payer: e.Payer()})
	return true
}

func (rs *races) mayHaveMissed(e *Edit) bool {
	return !e.Base.Join(e.Merged).Includes(rs.formatted) && e.mayRewrite()
}

// MayHaveMissedFormatting reports whether an edit would be a race for its patches, if it were applied now.
func (d *Document) MayHaveMissedFormatting(e *Edit) bool { return d.races.mayHaveMissed(e) }

func (rs *races) add(r Race) {
	if len(rs.unchecked) == 0 {
		rs.oldest = r.Base
	}
	rs.unchecked, rs.oldest = append(rs.unchecked, r), rs.oldest.Meet(r.Base)
}

// mayFormat is true of an edit that formats words, or gives a line its first ID. Comments and undos do neither.
func (e *Edit) mayFormat() bool {
	if e.Payload != nil {
		return e.Payload.Size.Pins > 0
	}
	if e.Values == nil || e.Values.Strength != text.Editing {
		return false
	}
	return slices.ContainsFunc(e.Values.Paints, func(p text.Paint) bool { return p.Reaches }) || givesFirstID(e.Values.Paints)
}

// givesFirstID is false of an edit that only swaps a line's ID for another, as a split does.
func givesFirstID(paints []text.Paint) bool {
	hadID := map[int]bool{} // by the offsets of the line feeds whose IDs change
	for _, p := range paints {
		if sheet.IsIDKey(p.Key) {
			hadID[p.From] = hadID[p.From] || p.Value == ""
		}
	}
	for _, had := range hadID {
		if !had {
			return true
		}
	}
	return false
}

// mayRewrite is true of an edit that deletes anything, or splits a line.
func (e *Edit) mayRewrite() bool {
	rewrites := func(p text.Patch) bool { return p.Delete > 0 || strings.Contains(p.Insert, "\n") }
	return e.Payload != nil || slices.ContainsFunc(e.Patches, rewrites)
}

func (rs *races) writeTo(m *pb.Document) {
	if rs.formatted != (mesh.Vector{}) {
		m.Formatted = pb.Numbers(rs.formatted)
	}
	for _, r := range rs.unchecked {
		m.Races = append(m.Races, &pb.Document_Race{
			Site: uint32(r.Site), Base: pb.Numbers(r.Base), Before: pb.Numbers(r.Before),
			Merged: pb.Numbers(r.Merged), Seen: pb.Numbers(r.Seen), Formats: r.Formats, Rewrites: r.Rewrites,
		})
	}
}

func racesFrom(m *pb.Document) races {
	rs := races{formatted: pb.Vector(m.GetFormatted())}
	for _, r := range m.GetRaces() {
		rs.add(Race{
			Site: mesh.Site(r.GetSite() % mesh.Sites), Base: pb.Vector(r.GetBase()), Before: pb.Vector(r.GetBefore()),
			Merged: pb.Vector(r.GetMerged()), Seen: pb.Vector(r.GetSeen()), Formats: r.GetFormats(), Rewrites: r.GetRewrites(),
		})
	}
	return rs
}

// purgeable is the watermark of the text, which must keep the versions that its races are checked on.
func (r *record) purgeable() mesh.Vector {
	if len(r.races.unchecked) == 0 {
		return r.window.watermark
	}
	return r.window.watermark.Meet(r.races.oldest)
}

// Races are those that have yet to be checked, oldest first. They stay as they are, and must not be changed.
func (d *Document) Races() []Race { return d.races.unchecked }

// OldestRaced is the oldest version that those need.
func (d *Document) OldestRaced() mesh.Vector { return d.races.oldest }

// ReportRaces has TakeRaced name a document, if it has any.
func (s *Set) ReportRaces(d *Document) {
	if len(d.races.unchecked) > 0 && !slices.Contains(s.raced, d.name) {
		s.raced = append(s.raced, d.name)
	}
}

// TakeRaced names the documents that have got a race since the last call, or have come into memory with one.
func (s *Set) TakeRaced() (names []string) {
	names, s.raced = s.raced, nil
	return names
}

// EndRaces forgets those of a version. The text must list whatever they have cost. It reports whether there were any.
func (s *Set) EndRaces(d *Document, version mesh.Vector) bool {
	all := d.races.unchecked
	if len(all) == 0 || !version.Includes(all[0].After()) {
		return false
	}
	d.races.unchecked = nil
	for _, r := range all {
		if !version.Includes(r.After()) {
			d.races.add(r)
		}
	}
	d.untidy = d.text != nil
	s.markDirty(d)
	s.activate(d)
	return true
}
