package sheet

import (
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// Redo does some parts of another plan. They are in order, and their ranges say where their characters now lie in this one.
// A look, a property or a place that somebody has set since that plan's base stays as it is, or moves with its words.
func (p *Plan) Redo(parts []Part) {
	effects, free := make([]effect, len(parts)), map[ID]bool{}
	for i, part := range parts {
		effects[i] = decodeEffect(part.Effect)
		for _, x := range effects[i].placings {
			place, token := p.choosePlace(x.ID, p.draft.Heads(placePrefix+string(x.ID)))
			free[x.ID] = place.State.isUnchosen() || place.State == x.was && token == x.wasToken
		}
	}
	moved := p.movedBy(parts, effects)
	starts, shift := make([]int, len(parts)), 0
	for i, part := range parts {
		starts[i] = part.From + shift
		p.redoText(starts[i], part.Patches, effects[i])
		shift += growthOf(part.Patches)
	}
	for i, e := range effects {
		for _, w := range e.writes {
			if p.register(w.key) == w.was {
				p.draft.write(w.key, w.is)
			}
		}
		for _, x := range e.placings {
			if free[x.ID] || p.State(x.ID) == Loose {
				x.At += starts[i]
				p.SetPlace(x.ID, x.Place)
			}
		}
	}
	var written []*lineCopy
	for i := 0; i < len(parts) && len(moved) > 0; i++ {
		for _, patch := range parts[i].Patches {
			written = p.appendWritten(written, starts[i]+patch.At, patch.Insert)
			starts[i] += utf8.RuneCountInString(patch.Insert) - patch.Delete
		}
	}
	p.giveGains(moved, written, free)
	p.uses, p.doubled = nil, nil
}

// redoPaint sets only the keys that are still as they were.
func (p *Plan) redoPaint(start int, x repainting) {
	reversed := stretch{length: x.to - x.from}
	reversed.notePaint(x.is, x.was)
	p.unpaint(start+x.from, &reversed)
}

func (p *Plan) redoText(start int, patches []text.Patch, e effect) {
	for _, x := range e.repainted {
		p.redoPaint(start, x)
	}
	for _, patch := range patches {
		slice, length := Slice{Text: patch.Insert}, utf8.RuneCountInString(patch.Insert)
		for left := length; left > 0; e.looks = e.looks[1:] {
			slice.Runs, left = append(slice.Runs, e.looks[0]), left-e.looks[0].Length
		}
		p.Replace(start+patch.At, start+patch.At+patch.Delete, slice)
		start += length - patch.Delete
	}
}
