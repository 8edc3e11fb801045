package structure

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// A Snapshot is what a restore needs of a version: its text, and where its structure lies. It outlasts the text that it was taken from.
type Snapshot struct {
	Text string

	imported   text.PinID // names the import whose definitions it uses, or is 0
	paragraphs []Paragraph
	runs       []Run
	items      []Item
	cut        spans
	updated    []string // the data of the pins of that kind
}

// Snapshot goes through the whole document.
func (d *Document) Snapshot() *Snapshot {
	length := d.text.Len()
	return &Snapshot{
		Text: d.text.Text(0, length), imported: d.importID(), paragraphs: d.Paragraphs(), runs: d.Runs(0, length),
		items: d.Items(0, length), cut: d.allFates().cut, updated: d.updates(),
	}
}

// Paragraphs must not be changed.
func (s *Snapshot) Paragraphs() []Paragraph { return s.paragraphs }

// Bytes is about the memory that it holds, beyond its Text and its Paragraphs.
func (s *Snapshot) Bytes() int {
	const perRun, perItem = 60, 200
	return perRun*len(s.runs) + perItem*len(s.items)
}

func (d *Document) importID() (least text.PinID) {
	for pin := range d.text.Pins(0, 0, text.KindsOf(kindDefinitions)) {
		if least == 0 || pin.ID < least {
			least = pin.ID
		}
	}
	return least
}

func (d *Document) updates() (all []string) {
	for pin := range d.text.Pins(0, 0, text.KindsOf(kindUpdated)) {
		all = append(all, pin.Data)
	}
	slices.Sort(all)
	return all
}
