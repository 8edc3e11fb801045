// Package race lists the formatting that is lost when one edit formats some words, another writes them anew or moves
// them, and neither was planned with the other in view.
//
// The law: formatting is on the words that stand for its words, or is on the list To check, or was removed by someone
// who could see it. A planner keeps that law for the edits that its site has merged (stored/reformatted.go). For the
// rest, every replica notes a document.Race whenever it applies an edit whose base may lack one of the other kind, and
// later makes a Check. The result is logged as an edit of its own, so a version reads the same at every site.
package race

import (
	"fmt"
	"maps"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// listedKey is a register with a version, all of whose races have been listed. So a site that checks them late does
// not list again what a person has confirmed meanwhile.
const listedKey = "races-listed"

// mostListed keeps one edit small enough to travel in the log. The next Check gives the rest.
const mostListed = 100

// Check gathers what some of a text's races have cost.
type Check struct {
	text   *text.Frozen
	newest *sheet.Sheet
	listed []mesh.Vector
	lost   map[string]string
	since  map[string]mesh.Vector // for each of those, what the bases of all its races have
}

// NewCheck begins with none.
func NewCheck(f *text.Frozen) *Check {
	newest := sheet.At(f, f.Version())
	return &Check{
		text: f, newest: newest, listed: listedIn(newest), lost: map[string]string{}, since: map[string]mesh.Vector{},
	}
}

// Add takes a race that the text has.
func (c *Check) Add(r document.Race) {
	if !r.Before.Includes(c.text.Watermark()) { // Only a text that was made anew from the history can lack that.
		return
	}
	r.Base = r.Base.Join(c.text.Watermark())
	for key, value := range lossesOf(c.text, without(r, c.listed)) {
		since := r.Base
		if earlier, found := c.since[key]; found {
			since = since.Meet(earlier)
		}
		c.lost[key], c.since[key] = value, since
	}
}

// List gives the values of the edit that lists it, on the text's newest version, or nil if nothing is left to list.
// It is given a version, each of whose races has been added, or was in an earlier Check that gave nil.
func (c *Check) List(through mesh.Vector) *text.Values {
	maps.DeleteFunc(c.lost, func(key, _ string) bool { return read.IsListed(c.newest, key) })
	if len(c.lost) == 0 {
		return nil
	}
	p := sheet.NewPlan(c.newest, vocab.NoEdit, 0)
	for _, key := range slices.Sorted(maps.Keys(c.lost))[:min(len(c.lost), mostListed)] {
		p.SetValue(key, read.WithSince(c.lost[key], c.since[key]))
	}
	if len(c.lost) <= mostListed {
		p.SetValue(listedKey, fmt.Sprint(through[0], through[1], through[2]))
	}
	return p.Emit(text.Editing).Values
}

func listedIn(s *sheet.Sheet) (versions []mesh.Vector) {
	for _, value := range s.RivalValues(listedKey) {
		var v mesh.Vector
		if _, err := fmt.Sscan(value, &v[0], &v[1], &v[2]); err == nil {
			versions = append(versions, v)
		}
	}
	return versions
}

// without leaves out the edits with which an edit's races have been listed.
func without(r document.Race, listed []mesh.Vector) document.Race {
	for _, version := range listed {
		if version[r.Site] > r.Before[r.Site] {
			r.Base = r.Base.Join(version.Meet(r.Before))
		}
	}
	return r
}

// lossesOf gives registers, by their keys. It leaves out what the edits themselves have listed.
func lossesOf(f *text.Frozen, r document.Race) map[string]string {
	lost, edit, unseen := map[string]string{}, span{r.Before, r.After()}, span{r.Base, r.Before}
	after := sheet.At(f, edit.to)
	if r.Formats {
		noteLosses(lost, f, unseen, edit, after)
	}
	if r.Rewrites {
		noteLosses(lost, f, edit, unseen, after)
	}
	maps.DeleteFunc(lost, func(key, _ string) bool { return read.IsListed(after, key) })
	return lost
}
