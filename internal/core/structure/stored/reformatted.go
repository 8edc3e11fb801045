package stored

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/format11"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A plain edit's author sees no formatting, so the words that it writes again should have what they have now, and not what they had at its base.

// Reformatted has the characters of a base that have been formatted since, in order, each with the look that it is to be taken to have.
type Reformatted []sheet.Span

// mostReformatted bounds the runs that are compared on a replica's loop.
const mostReformatted = 8192

// ReformattedUnder looks only at the characters that some patches replace.
func ReformattedUnder(d *text.Doc, base mesh.Vector, patches []text.Patch) Reformatted {
	if base == d.Version() || !d.MayHaveValues() || d.MayHavePins(format11.PinKinds) && !isConverted(d, base) {
		return nil
	}
	return compareLooks(d, base, patches)
}

// compareLooks stands apart because its loops' variables are allocated on entry, which an edit of plain text is spared.
func compareLooks(d *text.Doc, base mesh.Vector, patches []text.Patch) (all Reformatted) {
	left := mostReformatted
	for _, p := range patches {
		if p.Delete == 0 || p.Insert == "" {
			continue
		}
		var were []text.Run
		for run := range d.Runs(base, p.At, p.At+p.Delete) {
			if were, left = append(were, run), left-1; left < 0 {
				return all
			}
		}
		at := p.At
		for is := range d.RunsAsOf(base, d.Version(), p.At, p.At+p.Delete) {
			for is.Length > 0 && len(were) > 0 {
				was, length := were[0].Look, min(is.Length, were[0].Length)
				if old, now := vocab.Formatting(was), vocab.Formatting(is.Look); old != now {
					all = append(all, sheet.Span{From: at, To: at + length, Look: was[:len(was)-len(old)] + now})
				}
				if at, is.Length, were[0].Length = at+length, is.Length-length, were[0].Length-length; were[0].Length == 0 {
					were = were[1:]
				}
			}
		}
	}
	return all
}

func isConverted(d *text.Doc, at mesh.Vector) bool {
	_, _, found := format11.MarkOf(sheet.Live(d, at))
	return found
}

// Over gives the sheet of that base on which to plan.
func (all Reformatted) Over(base *sheet.Sheet) *sheet.Sheet {
	if len(all) == 0 {
		return base
	}
	return base.Relooked(func(from, _ int) []sheet.Span {
		i, _ := slices.BinarySearchFunc(all, from, func(s sheet.Span, at int) int { return s.To - 1 - at })
		return all[i:]
	})
}
