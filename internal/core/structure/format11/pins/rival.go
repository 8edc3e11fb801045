package pins

import (
	"iter"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// On a disk of format 8, a document may hold several imports that raced for its name. Each numbers its definitions and its
// paragraphs from the start, so they cannot be read together. The one with the least IDs has the structure, and the others' words are plain text.

// importSpan is more than the pins of one import, whose IDs are consecutive. Two edits' IDs lie so close by a chance of one in 2^39.
const importSpan = 1 << 24

// withoutRivals is a text without the pins of the imports that lost.
type withoutRivals struct {
	source
	rivals Rivals
}

// oneImport returns t itself, unless it has several imports.
func oneImport(t Text) Text {
	var imports []text.PinID
	for pin := range t.Pins(0, 0, text.KindsOf(kindDefinitions)) {
		if data := fields(pin.Data); Def(data.int()) == contents {
			imports = append(imports, pin.ID)
		}
	}
	if len(imports) < 2 {
		return t
	}
	slices.Sort(imports)
	return withoutRivals{t, imports[1:]}
}

func (w withoutRivals) Pins(from, to int, kinds text.PinKinds) iter.Seq[text.PlacedPin] {
	return func(yield func(text.PlacedPin) bool) {
		for pin := range w.source.Pins(from, to, kinds) {
			if !w.rivals.Added(pin.ID) && !yield(pin) {
				return
			}
		}
	}
}

// Rivals has one pin of each import that lost.
type Rivals []text.PinID

// Rivals is empty unless the document has several imports.
func (d *Document) Rivals() Rivals {
	w, _ := d.defs.text.(withoutRivals)
	return w.rivals
}

// Added reports whether a pin is of one of those imports.
func (r Rivals) Added(id text.PinID) bool {
	return slices.ContainsFunc(r, func(rival text.PinID) bool { return id-rival+importSpan < 2*importSpan })
}
