package operation

import (
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// A conflict lists only words, and a settlement takes only words. Those of the original that it brings back come with their looks, cells, notes and links.

// BringsBack reports whether the words of a settlement have any of the original's, or the end of one of its lines, that the conflict's present words lack.
// The original itself always does.
func BringsBack(c text.Conflict, present, words string) bool {
	if c.Before == "" || words == present || len(c.Before)+len(words) > MaxCopied {
		return false
	} else if words == c.Before || strings.Contains(present, words) {
		return words == c.Before
	}
	letters := []rune(words)
	for _, kept := range keptOf(present, words) {
		clear(letters[kept.at : kept.at+kept.length])
	}
	return slices.ContainsFunc(keptOf(c.Before, words), func(kept stretch) bool {
		return strings.Trim(string(letters[kept.at:kept.at+kept.length]), " \x00") != ""
	})
}

// A stretch is some characters that lie at an offset of a new text, and come from one of an old text.
type stretch struct{ at, from, length int }

// keptOf leaves out the stretches that are only spaces.
func keptOf(old, now string) (all []stretch) {
	rest, passed, growth, words := old, 0, 0, ""
	for _, patch := range append(rewrite.Differences(old, now), text.Patch{At: utf8.RuneCountInString(old)}) {
		if words, rest = sheet.CutRunes(rest, patch.At-passed); strings.Trim(words, " ") != "" {
			all = append(all, stretch{passed + growth, passed, patch.At - passed})
		}
		_, rest = sheet.CutRunes(rest, patch.Delete)
		passed, growth = patch.At+patch.Delete, growth+utf8.RuneCountInString(patch.Insert)-patch.Delete
	}
	return all
}

// Settle puts some words in the place of a conflict. It is given a second plan, on a version that has the original at an offset, and rewords that first.
func Settle(p, earlier *sheet.Plan, at int, c text.Conflict, words string) error {
	head, tail := earlier.ParagraphAt(at), earlier.ParagraphAt(at+utf8.RuneCountInString(c.Before))
	present, patches := p.Text(c.From, c.To), rewrite.Differences(c.Before, words)
	for i, patch := range patches {
		patch.At += at
		if narrow := narrowed(patch, earlier.Text(patch.At, patch.At+patch.Delete)); !strings.Contains(present, patch.Insert) && strings.Contains(present, narrow.Insert) {
			patch = narrow // A rival has changed only part of a word.
		}
		patches[i] = patch
	}
	rewrite.Apply(earlier, patches)
	growth := 0
	for _, patch := range patches {
		length := utf8.RuneCountInString(patch.Insert)
		if before, _, found := strings.Cut(present, patch.Insert); found && !strings.Contains(c.Before, patch.Insert) { // Only a rival can have written it.
			giveLooks(earlier, patch.At+growth, p.Sheet, c.From+utf8.RuneCountInString(before), length)
		}
		growth += length - patch.Delete
	}
	if words != c.Before { // What the conflict still has is as the settler saw it.
		for _, kept := range keptOf(present, words) {
			for _, o := range earlier.ObjectsOn(at+kept.at, at+kept.at+kept.length) {
				earlier.SetPlace(o.ID, sheet.Place{State: sheet.Gone})
			}
			giveLooks(earlier, at+kept.at, p.Sheet, c.From+kept.from, kept.length)
		}
	}
	if head.ID() != "" && tail.ID() != "" && p.ParagraphAt(c.To).Has(head.ID()) && p.Uses(tail.ID()) == 0 { // A rival has joined the two.
		p.SetMark(c.To, tail.Mark)
	}
	_, err := Apply(p, Request{
		Patches: []Patch{{At: c.From, Delete: c.To - c.From, Copy: &Copy{From: at, To: at + utf8.RuneCountInString(words)}}},
		Undo:    true, IsUnseen: true, At: func(string) (*sheet.Sheet, error) { return earlier.Sheet, nil },
	})
	return err
}

// narrowed leaves out the characters at either end that a patch deletes and writes again.
func narrowed(patch text.Patch, deleted string) text.Patch {
	old, now := []rune(deleted), []rune(patch.Insert)
	for ; len(old) > 0 && len(now) > 0 && old[0] == now[0]; patch.At++ {
		old, now = old[1:], now[1:]
	}
	for len(old) > 0 && len(now) > 0 && old[len(old)-1] == now[len(now)-1] {
		old, now = old[:len(old)-1], now[:len(now)-1]
	}
	return text.Patch{At: patch.At, Delete: len(old), Insert: string(now)}
}

// giveLooks makes some words of a plan like a rival's, and gives them those of its objects that the plan has no sure place for.
func giveLooks(p *sheet.Plan, at int, rival *sheet.Sheet, from, length int) {
	for _, span := range slices.Collect(rival.Spans(from, from+length)) {
		p.SetLook(span.From-from+at, span.To-from+at, span.Look)
	}
	for _, o := range rival.ObjectsOn(from, from+length) {
		if o.At += at - from; p.State(o.ID) != sheet.Firm {
			p.SetPlace(o.ID, o.Place)
		}
	}
}
