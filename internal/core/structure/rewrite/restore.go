package rewrite

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// The content of a note or a header holds both its agreed words and the other side's suggestions. Going back in the first must leave the second.

// Restore is Plan.Restore for a document that may have been negotiated since.
func Restore(p *sheet.Plan, then *sheet.Sheet, patches []text.Patch) {
	p.Restore(then, patches)
	CarryCommentsOfLines(p)
	vocab.ForgetVerdicts(p, then)
	read.ForgetRaces(p, then)
	for id, present := range p.Base().Contents() {
		if earlier := p.Content(id); present.Get(vocab.RepliedKey) != "" && earlier != present {
			held := changesIn(earlier)
			content, _ := withChanges(p, id, earlier, present, func(change string) bool { return !held[change] && !vocab.IsAccepted(p.Base(), change) })
			p.SetContent(id, content)
		}
	}
}

// TakeBackInNotes follows Plan.TakeBack. It is for the contents that are as own edits left them, but for the changes that replies have brought.
func TakeBackInNotes(p *sheet.Plan, t *sheet.Trail) {
	for id, writes := range t.ContentWrites() {
		for _, w := range writes {
			present := p.Content(id)
			if present == w.Was {
				continue
			}
			isAsLeft := func(left sheet.Props) bool {
				held := changesIn(left)
				_, words := lettersOf(p.Sheet, present, func(change string) bool { return !held[change] })
				return words == vocab.Agreed(p.Sheet, left).Text
			}
			if w.Was == "" || present.Get(vocab.RepliedKey) == "" || !slices.ContainsFunc(w.Left, isAsLeft) {
				break
			}
			held := changesIn(w.Was)
			content, clashes := withChanges(p, id, w.Was, present, func(change string) bool { return !held[change] })
			if clashes {
				break
			}
			p.SetContent(id, content)
		}
	}
}

// changesIn has the suggestions that a content holds, and "".
func changesIn(content sheet.Props) map[string]bool {
	held := map[string]bool{"": true}
	for _, run := range vocab.SliceOf(content).Runs {
		held[run.Look.Get(vocab.InsertedKey)], held[run.Look.Get(vocab.DeletedKey)] = true, true
	}
	return held
}

// A heldLetter is a character of a content's slice.
type heldLetter struct {
	char    rune
	look    text.Look
	isThere bool
}

// lettersOf also gives the words that are there if some changes are left aside.
func lettersOf(s *sheet.Sheet, content sheet.Props, isAside func(change string) bool) (letters []heldLetter, words string) {
	slice := vocab.SliceOf(content)
	var there []rune
	for _, char := range slice.Text {
		l := heldLetter{char: char}
		if len(slice.Runs) > 0 {
			l.look = slice.Runs[0].Look
			if slice.Runs[0].Length--; slice.Runs[0].Length == 0 {
				slice.Runs = slice.Runs[1:]
			}
		}
		look := l.look
		if isAside(look.Get(vocab.DeletedKey)) {
			look = look.With(vocab.DeletedKey, "")
		}
		if l.isThere = !isAside(look.Get(vocab.InsertedKey)) && vocab.IsThere(s, look); l.isThere {
			there = append(there, char)
		}
		letters = append(letters, l)
	}
	return letters, string(there)
}

// withChanges gives an earlier content some of the changes that the present one holds. One whose words differ there, or those beside them, is outdated.
// It clashes if such a one has been accepted.
func withChanges(p *sheet.Plan, holder sheet.ID, earlier, present sheet.Props, isCarried func(change string) bool) (_ sheet.Props, clashes bool) {
	from, presentWords := lettersOf(p.Base(), present, isCarried)
	onto, earlierWords := lettersOf(p.Sheet, earlier, func(string) bool { return false })
	inserted, deletedBy, isOutdated := map[int][]heldLetter{}, map[int]string{}, map[string]bool{} // by offsets in the earlier words
	patches, at, shift := Differences(presentWords, earlierWords), 0, 0
	for _, l := range from {
		for ; len(patches) > 0 && (patches[0].At+patches[0].Delete < at || l.isThere && patches[0].At+patches[0].Delete == at); patches = patches[1:] {
			shift += len([]rune(patches[0].Insert)) - patches[0].Delete
		}
		differs, place := len(patches) > 0 && patches[0].At <= at, at+shift
		if differs {
			place = patches[0].At + shift
		}
		if change := l.look.Get(vocab.InsertedKey); isCarried(change) {
			inserted[place], isOutdated[change] = append(inserted[place], l), isOutdated[change] || differs
		} else if change = l.look.Get(vocab.DeletedKey); isCarried(change) && l.isThere {
			if isOutdated[change] = isOutdated[change] || differs; !differs {
				deletedBy[place] = change
			}
		}
		if l.isThere {
			at++
		}
	}
	if len(isOutdated) == 0 {
		return earlier, false
	}
	var merged []heldLetter
	at = 0
	for _, l := range onto {
		if l.isThere {
			if merged = append(merged, inserted[at]...); deletedBy[at] != "" {
				l.look = l.look.With(vocab.DeletedKey, deletedBy[at])
			}
			at++
		}
		merged = append(merged, l)
	}
	for change, is := range isOutdated {
		if is || (vocab.PartChange{Holder: holder, Suggestion: change}).IsOverwritten(p.Base()) {
			earlier, clashes = vocab.WithOverwritten(earlier, change), clashes || vocab.IsAccepted(p.Sheet, change)
		}
	}
	return vocab.WithSlice(earlier.With(vocab.RewordedKey, "true").With(vocab.RepliedKey, "true"), sliceOfLetters(append(merged, inserted[at]...))), clashes
}

func sliceOfLetters(letters []heldLetter) (slice sheet.Slice) {
	chars := make([]rune, len(letters))
	for i, l := range letters {
		if chars[i] = l.char; i == 0 || letters[i-1].look != l.look {
			slice.Runs = append(slice.Runs, text.Run{Look: l.look})
		}
		slice.Runs[len(slice.Runs)-1].Length++
	}
	slice.Text = string(chars)
	return slice
}
