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
func (v *Version) listOwnRaces(p *sheet.Plan, e *text.Edit) (hasListed bool) {
	newest := v.newest()
	if newest == nil || e.Author.Name == "" {
		return false
	}
	shift := 0
	for _, patch := range e.Patches {
		if v.live == nil || !v.live.Unchanged(v.at, patch.At, patch.At+max(1, patch.Delete)) {
			line := p.Base().ParagraphAt(patch.At)
			isWithin := patch.At+patch.Delete <= line.To && (patch.Delete > 0 || patch.At > line.From)
			if isWithin && patch.Insert != "" && clash.HasTakenAway(e.Author, p.Base(), newest, line.ID()) || !isWithin && v.hasTypedWithin(e.Author, patch) {
				clash.ListStranded(p, line, patch.At+shift+utf8.RuneCountInString(patch.Insert))
				hasListed = true
			}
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

// hasTypedWithin reports whether a patch only deletes, with the end of a line, and its author has since put words among those characters.
func (v *Version) hasTypedWithin(author text.Author, patch text.Patch) bool {
	if patch.Insert != "" || patch.Delete < 2 || !strings.Contains(v.sheet.Text(patch.At, patch.At+patch.Delete), "\n") {
		return false
	}
	f := v.frozen
	if f == nil {
		f = v.live.FreezeFor(v.at)
		defer f.Release()
	}
	isOwn := func(p text.Passage) bool { return text.LoginOf(p.Author.Name) == text.LoginOf(author.Name) }
	shift := 0
	for _, since := range f.Diff(v.at, f.Version()) {
		length := utf8.RuneCountInString(since.Insert)
		if length > 0 && since.At+since.Delete > patch.At && since.At < patch.At+patch.Delete &&
			slices.ContainsFunc(f.Passages(f.Version(), since.At+shift, since.At+shift+length), isOwn) {
			return true
		}
		shift += length - since.Delete
	}
	return false
}
