package history

import (
	"errors"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// ErrTooMuch means that an author's work is in too many places, or has too many words, to be undone at once.
var ErrTooMuch = errors.New("too much to undo at once")

const (
	maxPlaces       = 20_000
	maxRestoreBytes = 16 << 20
	// A place has one or two stretches for each replacement or deletion in it. Each takes so much, with its part of the plan.
	bytesPerStretch = 512
)

// Undoing is what an author has done since a time, followed as far as a Reader's version.
type Undoing struct{ trail *sheet.Trail }

// Plan takes that work back, in a new plan on the sheet of that version. It takes out what the author has inserted, and puts back what
// they have deleted or changed. What others have done stays, also inside the author's words.
// Where others have since deleted all that took the place of some words, those are not put back. Nor are any that others have put back.
func (u Undoing) Plan(p *sheet.Plan) (*sheet.Plan, error) {
	u.trail.SpareWhatIsBack(p.Sheet)
	if plain := p.TakeBack(u.trail); len(plain) > 0 {
		rewrite.Apply(p, plain)
		p.PaintPlain(u.trail)
	}
	all := p.Patches()
	needed := slices.DeleteFunc(slices.Clone(all), func(patch text.Patch) bool {
		return patch.Insert != "" && patch.Delete <= len(patch.Insert) && patch.Insert == p.Base().Text(patch.At, patch.At+patch.Delete)
	})
	switch {
	case len(needed) > maxPlaces:
		return nil, ErrTooMuch
	case len(needed) < len(all): // Those places read as they did, but may not look so.
		return p.Along(needed), nil
	}
	return p, nil
}

// Work is what an Author has done since a time, Within a version.
type Work struct {
	Author  string
	SinceMS int64
	Within  mesh.Vector
}

// Undo follows some work, but for the edits that somebody else's restore has taken back.
// Afford is told now and then how much memory that and its Plan will take. Its error ends the search.
func (r *Reader) Undo(work Work, afford func(bytes int) error) (Undoing, error) {
	f := follower{Reader: r, Work: work, afford: afford, trail: sheet.NewTrail(), needsWords: map[uint64]bool{}}
	first, err := f.survey()
	if err != nil {
		return Undoing{}, err
	}
	traces, reached := r.rows.of(traceRows), uint64(math.MaxUint64)
	scanErr := r.rows.disk.Scan(traces.Key(first), traces.End(), func(_, row []byte) bool {
		s, trace := cutSpan(row)
		if s.position() != reached {
			f.trail, f.old = sheet.NewTrail(), oldText{} // Nothing can be followed across a hole.
		}
		reached, err = s.to.Sum(), f.visit(s, trace)
		return err == nil
	})
	if reached != r.Version().Sum() {
		f.trail = sheet.NewTrail()
	}
	return Undoing{f.trail}, errors.Join(err, scanErr)
}

// A follower goes forwards through the edits, and gives each to a trail.
type follower struct {
	*Reader
	Work
	afford   func(bytes int) error
	afforded int

	needsWords map[uint64]bool // by position, the blocks that may have the author's edits or a revert
	restores   []TakenBack     // by others
	trail      *sheet.Trail
	changes    []sheet.Change
	bytes      int
	old        oldText
}

// survey returns the position of the first block that may have an own edit.
func (f *follower) survey() (first uint64, err error) {
	mayHaveAuthor, mayTakeBack := mayHave(f.Author), mayHave(takerBack)
	first = f.Version().Sum()
	var takingBack []span
	err = f.rows.backwards(summaryRows, f.head.first, first, func(s span, authors []byte) (bool, error) {
		if s.latestMS >= f.SinceMS && mayHaveAuthor(authors) {
			f.needsWords[s.position()], first = true, s.position()
		}
		if mayTakeBack(authors) {
			takingBack = append(takingBack, s)
		}
		return true, nil
	})
	for _, s := range takingBack {
		if err == nil && s.position() >= first {
			f.needsWords[s.position()] = true
			err = f.noteRestores(s)
		}
	}
	return first, err
}

func (f *follower) noteRestores(s span) error {
	words, err := f.words(s)
	for i := 0; err == nil && i < len(words.entries); i++ {
		if taken := words.undoable(i).takesBack; taken.isOfRestore() && !f.isOwn(words.heading(i)) {
			f.restores = append(f.restores, taken)
		}
	}
	return err
}

func (f *follower) words(s span) (*block, error) {
	if f.past.Stopped != nil {
		if err := f.past.Stopped(); err != nil {
			return nil, err
		}
	}
	return f.rows.words(s)
}

func (f *follower) isOwn(h heading) bool {
	return h.unixMS >= f.SinceMS && f.isBy(h, f.Author) && h.flags&isCopy == 0
}

func (f *follower) isRestored(site mesh.Site, number uint64) bool {
	return slices.ContainsFunc(f.restores, func(t TakenBack) bool { return t.Kept[site] < number && number <= t.Base[site] })
}

func (f *follower) visit(s span, trace []byte) (err error) {
	var words *block
	needed, entry := f.needsWords[s.position()], noEntry
	if needed {
		words, err = f.words(s)
	} else if f.past.Stopped != nil {
		err = f.past.Stopped()
	}
	hasWritten := func(inserted string) bool {
		if words == nil && err == nil {
			words, err = f.words(s)
		}
		return err == nil && entry != noEntry && slices.ContainsFunc(words.entry(entry).Patches, func(p Patch) bool { return p.Inserted == inserted })
	}
	f.steps.decode(trace)
	reached := s.from
	for i := 0; i < len(f.steps.list) && err == nil; i++ {
		edit, before := f.steps.list[i], reached
		reached[edit.site]++
		entry, f.changes = edit.entry, appendChanges(f.changes[:0], f.steps.effectsOf(edit))
		if !needed || entry == noEntry {
			f.trail.PassKnowing(f.changes, hasWritten)
		} else if f.isOwn(words.heading(entry)) && reached[edit.site] <= f.Within[edit.site] && !f.isRestored(edit.site, reached[edit.site]) {
			err = f.take(words.undoable(entry), before)
		} else if taken := words.undoable(entry).takesBack; taken.Author != "" && text.LoginOf(taken.Author) == text.LoginOf(f.Author) {
			f.trail.PassRevert(f.changes, taken.SinceMS)
		} else {
			f.trail.PassKnowing(f.changes, hasWritten)
		}
		if bytes := f.trail.Stretches() * bytesPerStretch; err == nil && bytes > f.afforded+1<<20 {
			f.afforded, err = bytes, f.afford(bytes)
		}
	}
	return err
}

func appendChanges(changes []sheet.Change, effects []effect) []sheet.Change {
	growth := 0
	for _, f := range effects {
		if !f.isMark() {
			changes, growth = append(changes, sheet.Change{At: f.at - growth, Deleted: f.deleted, Inserted: f.inserted}), growth+f.inserted-f.deleted
		}
	}
	return changes
}

func (f *follower) take(u undoable, before mesh.Vector) error {
	removed := u.removedWords()
	if f.bytes += len(removed) + len(u.before); f.bytes > maxRestoreBytes {
		return ErrTooMuch
	}
	writtenAnew := map[string]bool{} // by the deleted words, whether every patch that deleted them has inserted them too
	for _, p := range u.Patches {
		byOthers, hasOthers := writtenAnew[p.Deleted]
		writtenAnew[p.Deleted] = (byOthers || !hasOthers) && strings.Contains(p.Inserted, p.Deleted)
	}
	for i := range f.changes {
		c := &f.changes[i]
		c.Words, removed = sheet.CutRunes(removed, c.Deleted)
		c.HasOld = writtenAnew[c.Words]
		if c.When, c.IsPlain = u.UnixMS, u.isOld; utf8.RuneCountInString(c.Words) < c.Deleted { // The entry was cut short.
			return ErrTooMuch
		}
	}
	replaced, err := sheet.DecodeReplaced(u.before)
	if u.isOld {
		replaced, err = f.hiddenAmong(f.changes, before)
	}
	if err == nil {
		f.trail.Take(f.changes, replaced, u.since)
	}
	return err
}

func deletedBy(effects []effect) (deleted int) {
	for _, f := range effects {
		deleted += f.deleted
	}
	return deleted
}
