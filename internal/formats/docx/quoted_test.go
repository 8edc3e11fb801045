package docx

import (
	"iter"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/core/structure"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// countedText counts the pins that are read of it.
type countedText struct {
	baseText
	pinsRead int
}

type baseText = structure.Text

func (c *countedText) Pins(from, to int, kinds text.PinKinds) iter.Seq[text.PlacedPin] {
	return func(yield func(text.PlacedPin) bool) {
		for pin := range c.baseText.Pins(from, to, kinds) {
			if c.pinsRead++; !yield(pin) {
				return
			}
		}
	}
}

func TestBugAReplacementReadsMoreWithEachOtherThatHasKeptAReference(t *testing.T) {
	known.Bug(t, "quoted-slow-1", "pins read")
	const clauses, old, new = 400, "Rent is due. See 2 for more.", "Fees is due. See 2 for more."
	o := open(t, bodyFile(strings.Repeat(para(plain("Rent is due. "), reference(`\r`, "2"), plain(" for more.")), clauses)))
	readForLast := func() int {
		d := o.Docs[0]
		base := &countedText{baseText: structure.Live(d, d.Version())}
		structure.Complete(base, &text.Edit{Patches: []text.Patch{{At: (clauses - 1) * len(old+"\n"), Delete: len(old), Insert: new}}})
		return base.pinsRead
	}
	before := readForLast()
	for i := range clauses / 2 {
		o.Patch(0, i*len(old+"\n"), len(old), new)
	}
	if after := readForLast(); after > before+clauses/4 {
		t.Errorf("the pins read have grown from %d to %d", before, after)
	}
}
