package operation

import (
	"cmp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/problem"
)

// LongestNote is in characters.
const LongestNote = 50_000

// noteWords refuses what a Word file cannot hold.
func noteWords(given string) (string, error) {
	words := strings.TrimSpace(strings.ReplaceAll(given, "\r\n", "\n"))
	isOdd := func(r rune) bool { return r < ' ' && r != '\n' && r != '\t' && r != '\v' || r == 0xfffe || r == 0xffff }
	switch {
	case words == "" || strings.ContainsFunc(words, isOdd):
		return "", problem.New(problem.BadRequest, "a note needs some text, with no control characters. To remove one, use remove_object")
	case utf8.RuneCountInString(words) > LongestNote:
		return "", problem.New(problem.TooLarge, "a note may have up to %d characters", LongestNote)
	}
	return words, nil
}

// editNote changes only the words that differ. What others have changed since the client read Was stays.
// If that is in the same words, the client's wording is kept as a rival, for a person to check.
func (p *planner) editNote(op Operation) error {
	words, err := noteWords(op.Text)
	note := sheet.Object{ID: sheet.ID(op.ID), Place: p.Base().Place(sheet.ID(op.ID))}
	content := p.Content(note.ID)
	if !vocab.IsNote(content.Get(vocab.KindKey)) || note.State == sheet.Gone && !p.request.IsExact {
		return errNoSuch(op.ID)
	}
	if err := cmp.Or(err, p.spend(0, workPerCopiedByte*(len(content)+len(words)+len(op.Old)))); err != nil {
		return err
	}
	present := p.base.NoteWords(note, content)
	merged, clashes := merge(cmp.Or(strings.TrimSpace(op.Old), present), present, words)
	switch former := vocab.Former(p.Sheet, note.ID); {
	case clashes && !p.request.Undo:
		vocab.SetNote(p.Plan, note.ID, content, words)
	case clashes || merged == present:
	case former != "" && merged == p.base.NoteWords(note, former): // It gets back its references, and the other side's changes.
		vocab.SetNote(p.Plan, note.ID, former)
	default:
		vocab.SetNote(p.Plan, note.ID, p.withReferencesRead(note, content, p.reworded(content, p.base.Computed(note, content), merged)))
		vocab.SetFormer(p.Plan, note.ID, content)
	}
	if p.Content(note.ID) != content && !p.request.Undo {
		p.outlastRemoval(note)
	}
	return p.spend(0, 0)
}

// outlastRemoval has a reworded note listed if someone removes it, or has removed it, who could not have read the new words.
func (p *planner) outlastRemoval(note sheet.Object) {
	isTaken := func(op Operation) bool { return op.Op == "take" && sheet.ID(op.ID) == note.ID }
	if p.HoldPlace(note.ID); note.State != sheet.Gone || p.State(note.ID) != sheet.Gone {
		return
	}
	if p.work += len(p.request.Operations); !slices.ContainsFunc(p.request.Operations, isTaken) {
		p.SetPlace(note.ID, sheet.Place{State: sheet.Loose})
	}
}

// isRewordedSince reports whether someone has given a note other words than those that a take has read.
func (p *planner) isRewordedSince(take Operation) bool {
	id := sheet.ID(take.ID)
	content := p.Base().Content(id)
	if take.Old == "" || content.Get(vocab.RewordedKey) == "" {
		return false
	}
	p.work += workPerCopiedByte*len(content) + len(p.request.Operations)
	read := take.Old
	// The client's own rewordings in this request began from what it had read.
	if i := slices.IndexFunc(p.request.Operations, func(op Operation) bool { return op.Op == "edit_note" && op.ID == take.ID }); i >= 0 {
		read = p.request.Operations[i].Old
	}
	return strings.TrimSpace(read) != p.base.NoteWords(sheet.Object{ID: id, Place: p.Base().Place(id)}, content)
}

// withReferencesRead has those that were following their clauses go on doing so, since the person who reworded the note read them as they are shown.
func (p *planner) withReferencesRead(note sheet.Object, was, is sheet.Props) sheet.Props {
	isFollowing := map[sheet.ID]bool{}
	for _, f := range p.base.Computed(note, was) {
		isFollowing[f.ID] = f.ID != "" && f.Reason == ""
	}
	for _, f := range p.base.Computed(note, is) {
		if p.work += len(is); isFollowing[f.ID] && p.work <= maxWork {
			f.Tag.Setting = p.base.CheckedTag(f, "").Setting
			is = vocab.Retagged(is, f.ID, f.Tag.Encode())
		}
	}
	return is
}

// merge makes in one text the changes by which two differ from it, unless some of those touch.
func merge(old, theirs, ours string) (merged string, clashes bool) {
	patches := slices.Concat(rewrite.Differences(old, theirs), rewrite.Differences(old, ours))
	slices.SortStableFunc(patches, func(a, b text.Patch) int { return a.At - b.At })
	var b strings.Builder
	runes, end := []rune(old), 0
	for i, patch := range slices.Compact(patches) {
		if i > 0 && patch.At <= end {
			return "", true
		}
		b.WriteString(string(runes[end:patch.At]) + patch.Insert)
		end = patch.At + patch.Delete
	}
	merged = strings.TrimSpace(b.String() + string(runes[end:]))
	return merged, merged == ""
}

// A fate says what becomes of one of a note's agreed characters.
type fate struct {
	before string // is written before it
	goes   bool
}

// fatesOf has one for each agreed character, and one for the end. A computed stretch stays whole, or else becomes plain words.
func fatesOf(agreed []rune, computed []read.Field, words string) []fate {
	type unit struct{ from, to, shownFrom, shownTo int }
	var units []unit
	var shown []rune
	for at := 0; at < len(agreed); at = units[len(units)-1].to {
		f := read.Field{From: at, To: at + 1}
		if len(computed) > 0 && computed[0].From == at {
			f, computed = computed[0], computed[1:]
		}
		start := len(shown)
		shown = append(shown, []rune(cmp.Or(f.Value, string(agreed[f.From:f.To])))...)
		units = append(units, unit{f.From, f.To, start, len(shown)})
	}
	lead := len(shown) - utf8.RuneCountInString(strings.TrimLeftFunc(string(shown), unicode.IsSpace))
	ofShown := make([]fate, len(shown)+1)
	for _, patch := range rewrite.Differences(strings.TrimSpace(string(shown)), words) {
		ofShown[lead+patch.At].before = patch.Insert
		for i := range patch.Delete {
			ofShown[lead+patch.At+i].goes = true
		}
	}
	fates := append(make([]fate, len(agreed)), ofShown[len(shown)])
	for _, u := range units {
		first := ofShown[u.shownFrom]
		if !first.goes && !slices.ContainsFunc(ofShown[u.shownFrom+1:u.shownTo], func(f fate) bool { return f != fate{} }) {
			fates[u.from] = first
			continue
		}
		var plain strings.Builder
		for i := u.shownFrom; i < u.shownTo; i++ {
			if plain.WriteString(ofShown[i].before); !ofShown[i].goes {
				plain.WriteRune(shown[i])
			}
		}
		for i := u.from; i < u.to; i++ {
			fates[i].goes = true
		}
		fates[u.from].before = plain.String()
	}
	return fates
}

// reworded keeps the words of tracked changes where they lie. As in the text, such a change is outdated by one to its words, or right beside them.
func (p *planner) reworded(content sheet.Props, computed []read.Field, words string) sheet.Props {
	fates := fatesOf([]rune(vocab.Agreed(p.Sheet, content).Text), computed, words)
	var written strings.Builder
	var runs []text.Run
	write := func(words string, look text.Look) {
		if words != "" && (len(runs) == 0 || runs[len(runs)-1].Look != look) {
			runs = append(runs, text.Run{Look: look})
		}
		if written.WriteString(words); words != "" {
			runs[len(runs)-1].Length += utf8.RuneCountInString(words)
		}
	}
	next, overwritten := 0, map[string]bool{}
	for run, look := range runsOf(vocab.SliceOf(content)) {
		isThere := vocab.IsThere(p.Sheet, look)
		for _, r := range run {
			f := fates[next]
			if !isThere {
				overwritten[look.Get(vocab.InsertedKey)] = overwritten[look.Get(vocab.InsertedKey)] || f != fate{} || next > 0 && fates[next-1].goes
				write(string(r), look)
				continue
			}
			if write(f.before, ""); !f.goes {
				write(string(r), look)
			}
			overwritten[look.Get(vocab.DeletedKey)] = overwritten[look.Get(vocab.DeletedKey)] || f != fate{}
			next++
		}
	}
	write(fates[next].before, "")
	for suggestion, is := range overwritten {
		if is && suggestion != "" && !vocab.IsAccepted(p.Sheet, suggestion) {
			content = vocab.WithOverwritten(content, suggestion)
		}
	}
	return vocab.WithSlice(content.With(vocab.RewordedKey, "true"), sheet.Slice{Text: written.String(), Runs: runs})
}
