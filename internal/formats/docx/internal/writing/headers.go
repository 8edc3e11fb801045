package writing

import (
	"cmp"

	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
)

// emptyUnshownHeaders is for those that a section names, and that no page has, since its first or even pages are switched off.
func (e *Exporter) emptyUnshownHeaders() (err error) {
	if !e.clean && !e.Pruner.IsOurDraft() {
		return nil
	}
	all, isShown := e.File.ShownHeaders(e.Lines, e.Origin.LastSection()), map[string]bool{"": true}
	for _, h := range all {
		isShown[h.Target] = isShown[h.Target] || !h.IsSpare
	}
	for _, h := range all {
		if !isShown[h.Target] {
			err = cmp.Or(err, e.File.Put(h.Target, wordfile.EmptyHeader(h.Kind)))
		}
	}
	return err
}
