package structure

import (
	"iter"
	"slices"
	"sort"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// paged keeps one stretch of a text at hand, with this package's pins. A text takes as long to find one character as to read some thousands.
type paged struct {
	source
	from  int
	runes []rune
	pins  []text.PlacedPin
}

const (
	pageLength = 4 << 10
	// shortRange is the longest for which a page is read. The page also begins so far before it.
	shortRange = 256
)

// turnTo reports whether the page has a range, which it sees to if that is short.
func (p *paged) turnTo(from, to int) bool {
	has := func() bool { return p.from <= from && from <= to && to < p.from+len(p.runes) }
	if !has() && 0 <= from && from <= to && to-from <= shortRange && to < p.Len() {
		p.from = max(0, from-shortRange)
		p.runes = []rune(p.source.Text(p.from, p.from+pageLength))
		p.pins = slices.Collect(p.source.Pins(p.from, p.from+pageLength, Kinds|text.KindsOf(kindStandIn)))
	}
	return has()
}

func (p *paged) Text(from, to int) string {
	if !p.turnTo(from, to) {
		return p.source.Text(from, to)
	}
	return string(p.runes[from-p.from : to-p.from])
}

// Pins does not turn the page for those at the text's start, which are asked for from anywhere.
func (p *paged) Pins(from, to int, kinds text.PinKinds) iter.Seq[text.PlacedPin] {
	if to == 0 || !p.turnTo(from, to) {
		return p.source.Pins(from, to, kinds)
	}
	pins := p.pins[sort.Search(len(p.pins), func(i int) bool { return p.pins[i].At >= from }):]
	return func(yield func(text.PlacedPin) bool) {
		for _, pin := range pins {
			if pin.At > to || kinds.Has(pin.Kind) && !yield(pin) {
				return
			}
		}
	}
}
