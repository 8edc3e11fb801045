package read

import (
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// Words that were cut while somebody formatted them may be pasted at any time, from a clipboard that lacks that.
// So a register keeps the passage. Its item stands on those words if they are in the text again, and is loose otherwise,
// since only a part of them may have been pasted.

const (
	cutWording     = "cut" // of such a register's extent
	longestPassage = 200
)

// MostSought bounds the passages that are looked for, each in the whole text. Any more are listed by their lines.
const MostSought = 500

// CutPassage gives what a patch deletes of a line, and whether that is enough to know it by when it is pasted.
func CutPassage(base *sheet.Sheet, line sheet.Paragraph, p text.Patch) (passage string, isTelling bool) {
	from, to := max(line.From, p.At), min(line.To, p.At+p.Delete)
	passage = strings.TrimSpace(base.Text(from, min(to, from+longestPassage)))
	// A Backspace beside the cut may be in the same patch. What that took is not on the clipboard.
	words := strings.TrimFunc(passage, func(c rune) bool { return !isInWord(c) })
	if words == "" || !(&rewriting{base: base}).areWholeWords(from, to) {
		return passage, false
	}
	return words, true
}

// NoteCut adds the register for one.
func NoteCut(values map[string]string, passage string) {
	key := FormattingPrefix + "-cut-" + vocab.Fingerprint(passage)
	values[key] = raced + cut + extent{wording: cutWording}.String() + "\n" + passage
}

// IsLineListed reports whether some new registers or a sheet list a line of an earlier one, and else whether that will once the line is back.
func IsLineListed(values map[string]string, s, base *sheet.Sheet, line sheet.Paragraph) (now, onceBack bool) {
	key := looksKey(base, line)
	return values[key] != "" || IsListed(s, key), hasRaced(s, key)
}

// pastedToCheck is given such registers, by their keys.
func (d *Document) pastedToCheck(cuts map[string]string) (items []Item) {
	if len(cuts) == 0 {
		return nil
	}
	whole := d.Sheet.Text(0, d.Sheet.Len())
	for i, key := range slices.Sorted(maps.Keys(cuts)) {
		passage := cuts[key][strings.LastIndex(cuts[key], "\n")+1:]
		it := Item{ID: key, Kind: Formatting, State: sheet.Loose.String(), Text: passage, Reason: Unseen}
		if i < MostSought {
			if before, _, found := strings.Cut(whole, passage); found {
				from := utf8.RuneCountInString(before)
				it = d.itemOn(from, from+utf8.RuneCountInString(passage), it)
			}
		}
		items = append(items, it)
	}
	return items
}
