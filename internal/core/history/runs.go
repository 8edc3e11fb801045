package history

import (
	"slices"
	"unicode"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// A run is a person's keystrokes in one stretch of words, with nobody else's edit in that stretch meanwhile. Query.Runs lists it as one change.

const (
	// An edit that deletes and inserts more stands alone, so that the version before it can be restored.
	keystrokeChars = 20
	// A longer pause ends a run.
	pauseMS = 60_000
	// maxWordChars of a word are kept on either side of a keystroke.
	maxWordChars = 40
)

// wordEnds are the rest of the words that a keystroke has cut into, on either side of it.
type wordEnds struct{ before, after string }

func (e *Entry) isKeystroke() bool {
	return !e.Author.Agent && e.State == Applied && e.Reason == "" && len(e.Patches) == 1 &&
		utf8.RuneCountInString(e.Patches[0].Deleted)+utf8.RuneCountInString(e.Patches[0].Inserted) <= keystrokeChars
}

// isInWord is false for the scripts that have no spaces, in which a word would have no end.
func isInWord(r rune) bool {
	return unicode.In(r, unicode.Letter, unicode.Digit, unicode.Mark) && !unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai)
}

// wordEndsOf is for a keystroke that has just been passed, and has had one effect.
func wordEndsOf(h *text.Hindsight, f effect, p Patch) wordEnds {
	start := max(f.at-maxWordChars, 0)
	around := []rune(h.Doc().Slice(h.Version(), start, f.at+f.inserted+maxWordChars))
	before, after := around[:f.at-start], around[f.at-start+f.inserted:]
	from, to := len(before), 0
	for from > 0 && isInWord(before[from-1]) {
		from--
	}
	for to < len(after) && isInWord(after[to]) {
		to++
	}
	var ends wordEnds
	left, right := string(before[from:]), string(after[:to])
	for _, words := range []string{p.Deleted, p.Inserted} {
		if first, _ := utf8.DecodeRuneInString(words + right); isInWord(first) {
			ends.before = left
		}
		if last, _ := utf8.DecodeLastRuneInString(left + words); isInWord(last) {
			ends.after = right
		}
	}
	return ends
}

// typingRun is a run that a search is going back through.
type typingRun struct {
	entry *Entry
	// Was lies at this offset of the text that the search has reached. The run made it read now.
	at       int
	was, now []rune
}

// keystrokeOf gives a run of one edit, or false if it is no keystroke. If rivals had deleted some of its words, its was is not all in the text.
func keystrokeOf(e *Entry, effects []effect) (run typingRun, ok bool) {
	if !e.isKeystroke() || len(effects) == 0 || effects[0].isLocator() || len(effects) > 1 && !e.hadRivals {
		return run, false
	}
	p, ends := e.Patches[0], e.wordEnds
	at := effects[0].at - utf8.RuneCountInString(ends.before)
	return typingRun{e, at, []rune(ends.before + p.Deleted + ends.after), []rune(ends.before + p.Inserted + ends.after)}, true
}

// precede adds the edit just before the run, if it belongs to it.
func (r *typingRun) precede(earlier typingRun) bool {
	from, to := earlier.at-r.at, earlier.at+len(earlier.now)-r.at // in was
	if earlier.entry.Author != r.entry.Author || r.entry.SinceMS-earlier.entry.UnixMS > pauseMS || from > len(r.was) || to < 0 {
		return false
	}
	before, after := earlier.now[:max(-from, 0)], earlier.now[len(earlier.now)-max(to-len(r.was), 0):]
	r.now = slices.Concat(before, r.now, after)
	r.was = slices.Concat(r.was[:max(from, 0)], earlier.was, r.was[min(to, len(r.was)):])
	r.at = min(r.at, earlier.at)
	r.note(earlier.entry)
	return true
}

// note counts an edit, which is the earliest so far.
func (r *typingRun) note(e *Entry) {
	if e != r.entry {
		r.entry.Tokens, r.entry.Formatting = r.entry.Tokens+e.Tokens, r.entry.Formatting || e.Formatting
	}
	r.entry.Edits, r.entry.SinceMS, r.entry.Patches = r.entry.Edits+1, e.UnixMS, []Patch{{string(r.was), string(r.now)}}
}

// pass takes a run back over an edit that is not its own, and reports whether that left its words alone.
func (r *typingRun) pass(effects []effect) bool {
	at := r.at
	for _, f := range effects {
		if f.at+f.inserted <= r.at {
			at -= f.inserted - f.deleted
		} else if f.at < r.at+len(r.was) {
			return false
		}
	}
	r.at = at
	return true
}

// joinRun adds an entry to a run that is open, if it belongs to one.
func (s *search) joinRun(e *Entry, effects []effect) bool {
	keystroke, ok := keystrokeOf(e, effects)
	for i := 0; ok && i < len(s.runs); i++ {
		if run := s.runs[i]; run.precede(keystroke) {
			s.own, s.Bytes = run, s.Bytes+len(e.Patches[0].Deleted)+len(e.Patches[0].Inserted)
			if e.hadRivals {
				s.runs = slices.Delete(s.runs, i, i+1)
			}
			return true
		}
	}
	return false
}

// beginRun is for an entry that has been listed. It ends its author's run.
func (s *search) beginRun(e *Entry, effects []effect) {
	s.runs = slices.DeleteFunc(s.runs, func(r *typingRun) bool { return r.entry.Author == e.Author })
	if run, ok := keystrokeOf(e, effects); ok {
		if run.note(e); !e.hadRivals {
			s.runs, s.own = append(s.runs, &run), &run
		}
	}
}

// passRuns takes the open runs back over an edit.
func (s *search) passRuns(effects []effect) {
	s.runs = slices.DeleteFunc(s.runs, func(r *typingRun) bool { return r != s.own && !r.pass(effects) })
	s.own = nil
}

// endPausedRuns ends those that have no more in a block, or in any before it.
func (s *search) endPausedRuns(b span) {
	s.runs = slices.DeleteFunc(s.runs, func(r *typingRun) bool { return r.entry.SinceMS-b.latestMS > pauseMS || !b.to.Includes(s.Reached) })
}
