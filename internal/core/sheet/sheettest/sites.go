package sheettest

import (
	"fmt"
	"math/rand/v2"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Sites is one document at three sites, on real texts. They hear of each other's edits only when they are told to.
type Sites struct {
	Docs [mesh.Sites]*text.Doc
	// Applied, if it is set, is called after a site has applied an edit.
	Applied func(site mesh.Site, before mesh.Vector, e *text.Edit, change text.Change)

	logs  [mesh.Sites][]*text.Edit
	plans uint64
}

// Start gives every site the document that a function builds.
func Start(build func(*sheet.Plan)) *Sites {
	s := &Sites{Docs: [mesh.Sites]*text.Doc{text.New(), text.New(), text.New()}}
	s.Edit(0, build)
	s.Sync()
	return s
}

// Sheet reads a site's newest version, until the site's text next changes.
func (s *Sites) Sheet(site mesh.Site) *sheet.Sheet {
	return sheet.Live(s.Docs[site], s.Docs[site].Version())
}

// Draft is a plan that a site can log.
type Draft struct {
	*sheet.Plan
	Site    mesh.Site
	Version mesh.Vector // of its base
	key     uint64
}

// Begin starts a plan on a version that a site has.
func (s *Sites) Begin(site mesh.Site, base mesh.Vector) Draft {
	s.plans++
	key := uint64(text.PinIDOf(s.plans, 0))
	return Draft{sheet.NewPlan(sheet.At(s.Docs[site].Freeze(), base), fmt.Sprint("test:", s.plans), key), site, base, key}
}

// Log makes a draft an edit of its site.
func (s *Sites) Log(d Draft, strength text.Strength) *text.Edit {
	e := &text.Edit{Site: d.Site, Base: d.Version, Seen: s.Docs[d.Site].Version(), Key: d.key, ID: d.Edit(), Author: text.Author{Name: fmt.Sprint("author", d.Site)}}
	d.Emit(strength).Into(e)
	e.Before = d.Replaced().Encode()
	s.Add(e)
	return e
}

// Add applies an edit at its site, and logs it there.
func (s *Sites) Add(e *text.Edit) {
	s.logs[e.Site] = append(s.logs[e.Site], e)
	s.apply(e.Site, e)
}

// Edit plans and logs an edit of a site's newest version.
func (s *Sites) Edit(site mesh.Site, change func(*sheet.Plan)) *text.Edit {
	d := s.Begin(site, s.Docs[site].Version())
	change(d.Plan)
	return s.Log(d, text.Editing)
}

func (s *Sites) apply(site mesh.Site, e *text.Edit) {
	before := s.Docs[site].Version()
	change := s.Docs[site].Apply(e)
	if change.Rejected {
		panic(fmt.Sprintf("an edit does not fit: %+v", e))
	}
	if s.Applied != nil {
		s.Applied(site, before, e, change)
	}
}

// Deliver gives a site the next edit of another, if it can apply that yet.
func (s *Sites) Deliver(to, from mesh.Site) bool {
	has := s.Docs[to].Version()
	if int(has[from]) == len(s.logs[from]) || !has.Includes(s.logs[from][has[from]].Seen) {
		return false
	}
	s.apply(to, s.logs[from][has[from]])
	return true
}

// Sync gives every site every edit, each in an order of its own.
func (s *Sites) Sync() {
	for to := range mesh.Site(mesh.Sites) {
		for s.Deliver(to, (to+1)%mesh.Sites) || s.Deliver(to, (to+2)%mesh.Sites) {
		}
	}
}

// Purge has a site forget the versions before one, which every later base must include. It may stop in the midst of its sweep.
func (s *Sites) Purge(r *rand.Rand, site mesh.Site, watermark mesh.Vector) {
	s.Docs[site].Settle(watermark)
	for s.Docs[site].Tidy() && r.IntN(8) > 0 {
	}
}

// Restart replaces a site's text with one that is read from its image.
func (s *Sites) Restart(site mesh.Site) {
	d, err := text.Decode(s.Docs[site].Freeze().Encode())
	if err != nil {
		panic(err)
	}
	s.Docs[site] = d
}
