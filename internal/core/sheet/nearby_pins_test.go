package sheet

import (
	"fmt"
	"iter"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// countedPins counts the pins that a sheet reads.
type countedPins struct {
	Source
	read int
}

func (c *countedPins) Pins(from, to int) iter.Seq[text.PlacedPin] {
	return func(yield func(text.PlacedPin) bool) {
		c.Source.Pins(from, to)(func(pin text.PlacedPin) bool {
			c.read++
			return yield(pin)
		})
	}
}

func TestFindingAnObjectThatAPlanHasPlacedReadsOnlyThePinsNearIt(t *testing.T) {
	const objects, apart = 2000, 500
	idOf := func(i int) ID { return ID(fmt.Sprint("note", i)) }
	contract := NewPlan(Empty(), "import", 1)
	contract.Append(Slice{Text: strings.Repeat("x", objects*apart)})
	for i := range objects {
		contract.SetPlace(idOf(i), Place{State: Firm, At: i * apart})
	}
	base := &countedPins{Source: contract.source}
	p := NewPlan(Open(base), "rewrite", 2)
	p.SetPlace(idOf(1000), Place{State: Unsure, At: 1000*apart + 7})
	if at := p.Place(idOf(1000)).At; at != 1000*apart+7 || base.read > objects/20 {
		t.Errorf("it was found at %d, by reading %d of %d pins", at, base.read, objects)
	}
	for _, i := range []int{1001, 0, objects - 1} {
		if place := p.Place(idOf(i)); place.At != i*apart || place.State != Firm {
			t.Errorf("object %d is at %+v", i, place)
		}
	}
}
