package stored

import (
	"slices"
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
		if v.missesChanges(e, patch) {
			return true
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

// missesChanges is for a patch that only deletes, with the end of a line. It reports whether the edit's author has since typed among those characters.
// A deleted character does not name its author, so if the edit may move the line, anybody's deletion in it counts too.
func (v *Version) missesChanges(e *text.Edit, patch text.Patch) bool {
	if patch.Insert != "" || patch.Delete < 2 || !strings.Contains(v.sheet.Text(patch.At, patch.At+patch.Delete), "\n") {
		return false
	}
	changesWithin := v.frozen.ChangesWithin
	if v.live != nil {
		changesWithin = v.live.ChangesWithin
	}
	hasTyped, hasLostSome := changesWithin(text.LoginOf(e.Author.Name), v.at, patch.At, patch.At+patch.Delete)
	return hasTyped || hasLostSome && slices.ContainsFunc(e.Patches, func(other text.Patch) bool { return strings.Contains(other.Insert, "\n") })
}
