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
	text    *text.Frozen
	brushes *text.Brushes // since oldest
	oldest  mesh.Vector
	newest  *sheet.Sheet
	listed  []mesh.Vector
	lost    map[string]string
	since   map[string]mesh.Vector // for each of those, what the bases of all its races have
}

// NewCheck begins with none.
func NewCheck(f *text.Frozen) *Check {
	newest := sheet.At(f, f.Version())
	return &Check{
		text: f, oldest: f.Version(), newest: newest, listed: listedIn(newest),
		lost: map[string]string{}, since: map[string]mesh.Vector{},
	}
}

// Expect goes through the text once for all the races whose bases have a version. Add would do that for each.
func (c *Check) Expect(oldest mesh.Vector) {
	if oldest = oldest.Meet(c.oldest).Join(c.text.Watermark()); c.brushes == nil || oldest != c.oldest {
		c.oldest, c.brushes = oldest, c.text.BrushesSince(oldest)
	}
}

// Add takes a race that the text has.
func (c *Check) Add(r document.Race) {
	if !r.Before.Includes(c.text.Watermark()) { // Only a text that was made anew from the history can lack that.
		return
	}
	r.Base = r.Base.Join(c.text.Watermark())
	c.Expect(r.Base)
	for key, value := range c.lossesOf(without(r, c.listed)) {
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
// It reads the text only for edits that have met, since in a busy document nearly all that race are far apart.
func (c *Check) lossesOf(r document.Race) map[string]string {
	edit, unseen := text.Edits{From: r.Before, To: r.After()}, text.Edits{From: r.Base, To: r.Before}
	formats, rewrites := r.Formats && c.brushes.MayHaveMet(edit, unseen), r.Rewrites && c.brushes.MayHaveMet(unseen, edit)
	if !formats && !rewrites {
		return nil
	}
	lost, after := map[string]string{}, sheet.At(c.text, edit.To)
	if formats {
		noteLosses(lost, c.text, unseen, edit, after)
	}
	if rewrites {
		noteLosses(lost, c.text, edit, unseen, after)
	}
	maps.DeleteFunc(lost, func(key, _ string) bool { return read.IsListed(after, key) })
	return lost
}
