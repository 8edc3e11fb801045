package pins

import (
	"iter"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// An item's pins cannot move, and the import's items keep their order. So one that must follow its words is retired, and a copy
// is pinned to the new words. A copy has its item's Order, but a name of its own, by which stand-ins and cuts know it.
// Those that are made together are a group, and keep their order only within that.

// copyStep is what each copying adds to a name. It is above every Order.
const copyStep = 1 << 24

const mementoPrefix = "\x00"

func isMemento(pin text.PlacedPin) bool {
	return pin.Kind == kindCut && strings.HasPrefix(pin.Data, mementoPrefix)
}

// readMemento gives its fingerprint, and its items without their Props.
func readMemento(pin text.PlacedPin) (print string, items iter.Seq[Item]) {
	rest := fields(pin.Data[len(mementoPrefix):])
	print = rest.text()
	return print, func(yield func(Item) bool) {
		for data := rest; data != ""; {
			if !yield(Item{name: data.int(), def: Def(data.int()), At: data.int(), isSoft: data.int() != 0}) {
				return
			}
		}
	}
}
