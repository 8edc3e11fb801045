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
	formats, rewrites := e.mayFormat(), !e.Base.Includes(rs.formatted) && e.mayRewrite()
	if formats {
		rs.formatted[e.Site] = before[e.Site] + 1
	}
	if !formats && !rewrites || e.Base == before || e.IsBeforeFormat12() {
		return false
	}
	rs.add(Race{Site: e.Site, Base: e.Base, Before: before, Formats: formats, Rewrites: rewrites, Payer: e.Payer()})
	return true
}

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
	return e.Values != nil && e.Values.Strength == text.Editing &&
		slices.ContainsFunc(e.Values.Paints, func(p text.Paint) bool { return p.Reaches || p.Key < sheet.FirstKey })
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
			Formats: r.Formats, Rewrites: r.Rewrites,
		})
	}
}

func racesFrom(m *pb.Document) races {
	rs := races{formatted: pb.Vector(m.GetFormatted())}
	for _, r := range m.GetRaces() {
		rs.add(Race{
			Site: mesh.Site(r.GetSite() % mesh.Sites), Base: pb.Vector(r.GetBase()), Before: pb.Vector(r.GetBefore()),
			Formats: r.GetFormats(), Rewrites: r.GetRewrites(),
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

// EndRaces forgets those of a version. The text must list whatever they have cost.
func (s *Set) EndRaces(d *Document, version mesh.Vector) {
	all := d.races.unchecked
	d.races.unchecked = nil
	for _, r := range all {
		if !version.Includes(r.After()) {
			d.races.add(r)
		}
	}
	d.untidy = d.text != nil
	s.markDirty(d)
	s.activate(d)
}
