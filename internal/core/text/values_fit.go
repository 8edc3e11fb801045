package text

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"
)

// Fit reports whether an edit with these patches, whose base text has the given length, may have these Values.
func (v *Values) Fit(patches []Patch, length int) bool {
	return v == nil || v.Strength.isValid() && looksFit(v.Looks, patches) && paintsFit(v.Paints, length) && writesFit(v.Writes)
}

func (s Strength) isValid() bool { return Converting <= s && s <= Editing }

func looksFit(runs []Run, patches []Patch) bool {
	left := 0
	for _, p := range patches {
		left += utf8.RuneCountInString(p.Insert)
	}
	for _, r := range runs {
		if r.Length < 0 || r.Length > left || !r.Look.IsValid() {
			return false
		}
		left -= r.Length
	}
	return true
}

func paintsFit(paints []Paint, length int) bool {
	paints = slices.Clone(paints)
	slices.SortFunc(paints, func(p, q Paint) int {
		return cmp.Or(strings.Compare(p.Key, q.Key), cmp.Compare(p.From, q.From), cmp.Compare(p.To, q.To))
	})
	var last Paint
	for _, p := range paints {
		overlaps := p.Key == last.Key && p.From < last.To
		if p.Key == "" || p.From < 0 || p.From > p.To || p.To > length || overlaps {
			return false
		}
		last = p
	}
	return true
}

func writesFit(writes []Write) bool {
	written := make(map[string]bool, len(writes))
	for _, w := range writes {
		written[w.Key] = true
	}
	return len(written) == len(writes)
}
