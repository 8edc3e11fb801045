package pins

import (
	"strings"

	"quillmesh.dev/quillmesh/internal/core/text"
)

const hiddenKey = "hidden"

// MayHide is false if no definition, style or paint says anything of hiding. It does not go through the text.
func (d *Document) MayHide() bool {
	for pin := range d.defs.text.Pins(0, 0, text.KindsOf(kindDefinitions)) {
		if strings.Contains(pin.Data, hiddenKey) {
			return true
		}
	}
	for pin := range d.text.Pins(0, d.text.Len(), text.KindsOf(kindLayer)) {
		if strings.Contains(pin.Data, hiddenKey) {
			return true
		}
	}
	return false
}

// Hidden returns the runs of a range that Word would hide, by their own format, its style, or their paragraph's. None has a \n.
func (d *Document) Hidden(from, to int) (hidden []Run) {
	all := d.Paragraphs()
	for _, run := range d.Runs(from, to) {
		props := d.Definition(run.Format.Def).With(run.Format.Changes)
		for i := indexAt(all, run.From); i < len(all) && all[i].From < run.To; i++ {
			part := Run{max(run.From, all[i].From), min(run.To, all[i].To), run.Format}
			if part.From < part.To && d.defs.catalog.Hides(props[hiddenKey], props["style"], d.own(&all[i], "style")) {
				hidden = append(hidden, part)
			}
		}
	}
	return hidden
}
