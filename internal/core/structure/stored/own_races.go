package stored

import (
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/clash"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// One author's edits conflict only if both replace a same character. So words that are typed in one tab, in a line that
// another tab has deleted or moved, are in no conflict, and stand alone where that line was. The later edit lists them.

// listOwnRaces reports whether it has listed any. It sees only what this site has merged.
// An edit within a line reads no text for it, unless its author has cut or moved something since its base.
func (v *Version) listOwnRaces(p *sheet.Plan, e *text.Edit) (hasListed bool) {
	newest := v.newest()
	if newest == nil || e.Author.Name == "" {
		return false
	}
	shift, mayHaveTaken := 0, clash.HasTakenAny(e.Author, p.Base(), newest)
	isStranded := func(patch text.Patch) bool {
		if patch.Insert == "" {
			return v.hasTypedWithin(e.Author, patch)
		} else if !mayHaveTaken {
			return false
		}
		line := p.Base().ParagraphAt(patch.At)
		isWithin := patch.At+patch.Delete <= line.To && (patch.Delete > 0 || patch.At > line.From)
		return isWithin && clash.HasTakenAway(e.Author, p.Base(), newest, line.ID())
	}
	for _, patch := range e.Patches {
		if isStranded(patch) {
			clash.ListStranded(p, p.Base().ParagraphAt(patch.At), patch.At+shift+utf8.RuneCountInString(patch.Insert))
			hasListed = true
		}
		shift += utf8.RuneCountInString(patch.Insert) - patch.Delete
	}
	return hasListed
}

// newest is nil if this version is.
func (v *Version) newest() *sheet.Sheet {
	switch {
	case v.live != nil && v.live.Version() != v.at:
		return sheet.Live(v.live, v.live.Version())
	case v.frozen != nil && v.frozen.Version() != v.at:
		return sheet.At(v.frozen, v.frozen.Version())
	}
	return nil
}

// hasTypedWithin reports whether a patch that only deletes has the end of a line, and its author has since put words among those characters.
func (v *Version) hasTypedWithin(author text.Author, patch text.Patch) bool {
	if patch.Delete < 2 || !strings.Contains(v.sheet.Text(patch.At, patch.At+patch.Delete), "\n") {
		return false
	}
	if v.live != nil {
		return v.live.HasTypedWithin(text.LoginOf(author.Name), v.at, patch.At, patch.At+patch.Delete)
	}
	return v.frozen.HasTypedWithin(text.LoginOf(author.Name), v.at, patch.At, patch.At+patch.Delete)
}
