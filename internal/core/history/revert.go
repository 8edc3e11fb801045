package history

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/clash"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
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
type Undoing struct {
	trail *sheet.Trail
	alone mesh.Vector // Nobody else has changed anything since.
	clash.Work
	// latest names the edits of that work which nobody else's has followed.
	latest []string
}

// Plan takes that work back, in a new plan on the sheet of that version. It takes out what the author has inserted, and puts back what
// they have deleted or changed. What others have done stays, also inside the author's words.
// Where others have since deleted all that took the place of some words, those are not put back. Nor are any that others have put back.
func (u Undoing) Plan(p *sheet.Plan) (*sheet.Plan, error) {
	u.trail.SpareWhatIsBack(p.Sheet)
	if plain := p.TakeBack(u.trail); len(plain) > 0 {
		rewrite.Apply(p, plain)
		p.PaintPlain(u.trail)
	}
	rewrite.TakeBackInNotes(p, u.trail)
	read.ForgetRacesSince(p, u.alone)
	clash.Forget(p, u.latest)
	all := p.Patches()
	needed := slices.DeleteFunc(slices.Clone(all), func(patch text.Patch) bool {
		return patch.Insert != "" && patch.Delete <= len(patch.Insert) && patch.Insert == p.Base().Text(patch.At, patch.At+patch.Delete)
	})
	switch {
	case len(needed) > maxPlaces:
		return nil, ErrTooMuch
	case len(needed) < len(all): // Those places read as they did, but may not look so.
		if p = p.Along(needed); len(needed) == 0 {
			p.Lift(vocab.PinPrefix) // A suggestion moves only with words, so these would be proposed again after each revert.
		}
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
	f := follower{Reader: r, Work: work, afford: afford, trail: sheet.NewTrail(), needsWords: map[uint64]bool{}, reverted: map[string]revertedWork{}, laterCopies: map[sheet.Deed][]sheet.Deed{}}
	first, err := f.survey()
	if err == nil && (work.Within != r.Version() || len(f.restores) > 0) {
		err = f.findCopies(first)
	}
	if err != nil {
		return Undoing{}, err
	}
	traces, reached := r.rows.of(traceRows), uint64(math.MaxUint64)
	scanErr := r.rows.disk.Scan(traces.Key(first), traces.End(), func(_, row []byte) bool {
		s, trace := cutSpan(row)
		if s.position() != reached {
			f.trail, f.old, f.alone = sheet.NewTrail(), oldText{}, s.from // Nothing can be followed across a hole.
		}
		reached, err = s.to.Sum(), f.visit(s, trace)
		return err == nil
	})
	if reached != r.Version().Sum() {
		f.trail, f.alone = sheet.NewTrail(), r.Version()
	}
	f.found.IsAlone = len(f.latest) == len(f.found.Edits)
	return Undoing{f.trail, f.alone, f.found, f.latest}, errors.Join(err, scanErr)
}

// A follower goes forwards through the edits, and gives each to a trail.
type follower struct {
	*Reader
	Work
	afford   func(bytes int) error
	afforded int

	needsWords map[uint64]bool         // by position, the blocks that may have a revert, or the edits of the author or of one who was reverted
	restores   []TakenBack             // by others
	reverted   map[string]revertedWork // of others, by login
	// laterCopies has, for an edit that was retried at other sites, the rest of its copies. A version has the edit if it has any.
	laterCopies map[sheet.Deed][]sheet.Deed
	trail       *sheet.Trail
	alone       mesh.Vector // see Undoing
	found       clash.Work  // likewise
	latest      []string    // likewise
	changes     []sheet.Change
	bytes       int
	old         oldText
}

// revertedWork has all of an author's edits that accepted reverts may have taken back.
// Only those say where the words that came back belong among the ones that are still gone.
type revertedWork struct {
	sinceMS int64
	until   uint64 // the end of the last revert's block
}

// survey returns the position of the first block that must be followed.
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
			err = f.noteTakenBack(s)
		}
	}
	if err != nil || len(f.reverted) == 0 {
		return first, err
	}
	err = f.rows.backwards(summaryRows, f.head.first, f.Version().Sum(), func(s span, authors []byte) (bool, error) {
		for login, work := range f.reverted {
			if s.position() < work.until && s.latestMS >= work.sinceMS && mayHave(login)(authors) {
				f.needsWords[s.position()], first = true, min(first, s.position())
			}
		}
		return true, nil
	})
	return first, err
}

func (f *follower) noteTakenBack(s span) error {
	words, err := f.words(s)
	for i := 0; err == nil && i < len(words.entries); i++ {
		switch taken := words.undoable(i).takesBack; {
		case f.isOwn(words.heading(i)) || words.heading(i).flags&isCopy != 0:
		case taken.isOfRestore():
			f.restores = append(f.restores, taken)
		case taken.Author != "" && text.LoginOf(taken.Author) != text.LoginOf(f.Author):
			login := text.LoginOf(taken.Author)
			work := cmp.Or(f.reverted[login], revertedWork{sinceMS: taken.SinceMS})
			f.reverted[login] = revertedWork{min(work.sinceMS, taken.SinceMS), max(work.until, s.to.Sum())}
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

// findCopies fills laterCopies, from the blocks that need their words.
func (f *follower) findCopies(first uint64) error {
	return f.rows.backwards(traceRows, first, f.Version().Sum(), func(s span, trace []byte) (bool, error) {
		if !f.needsWords[s.position()] {
			return true, nil
		}
		words, err := f.words(s)
		if err != nil {
			return false, err
		}
		f.steps.decode(trace)
		reached := s.from
		for _, edit := range f.steps.list {
			if reached[edit.site]++; edit.entry == noEntry {
				continue
			}
			for site, number := range words.heading(edit.entry).earlier {
				if earlier := (sheet.Deed{Site: mesh.Site(site), Number: number}); number != 0 {
					f.laterCopies[earlier] = append(f.laterCopies[earlier], sheet.Deed{Site: edit.site, Number: reached[edit.site]})
				}
			}
		}
		return true, nil
	})
}

// isIn is for a deed that has no Author yet.
func (f *follower) isIn(version mesh.Vector, deed sheet.Deed) bool {
	has := func(d sheet.Deed) bool { return d.Number <= version[d.Site] }
	return has(deed) || slices.ContainsFunc(f.laterCopies[deed], has)
}

func (f *follower) isRestored(deed sheet.Deed) bool {
	return slices.ContainsFunc(f.restores, func(t TakenBack) bool { return !f.isIn(t.Kept, deed) && f.isIn(t.Base, deed) })
}

func (f *follower) visit(s span, trace []byte) (err error) {
	var words *block
	var base *mesh.Vector
	needed, entry, baseOf := f.needsWords[s.position()], noEntry, noEntry
	if needed {
		words, err = f.words(s)
	} else if f.past.Stopped != nil {
		err = f.past.Stopped()
	}
	hasEntry := func() bool {
		if words == nil && err == nil {
			words, err = f.words(s)
		}
		return err == nil && entry != noEntry
	}
	other := sheet.Other{
		Author: func() string {
			if !hasEntry() {
				return ""
			}
			return text.LoginOf(string(words.heading(entry).author))
		},
		HasWritten: func(inserted string) bool {
			return hasEntry() && slices.ContainsFunc(words.entry(entry).Patches, func(p Patch) bool { return p.Inserted == inserted })
		},
		HasAdded: func(added string, at int) bool {
			return hasEntry() && slices.ContainsFunc(words.entry(entry).Patches, func(p Patch) bool {
				before, after := sheet.CutRunes(p.Deleted, at)
				return p.Inserted == before+added+after
			})
		},
		HasMissed: func(e *sheet.Deed) bool {
			if baseOf != entry && hasEntry() {
				base, baseOf = words.undoable(entry).base, entry
			}
			return baseOf == entry && base != nil && base[e.Site] < e.Number
		},
	}
	var ends []sheet.Paragraph
	endsOf := noEntry
	other.Overrules = func(c sheet.Change, at int) {
		if f.found.HasLostWords = true; c.Deleted < 2 || !hasEntry() {
			return
		}
		if endsOf != entry {
			u := words.undoable(entry)
			replaced, _ := sheet.DecodeReplaced(u.before) // An edit of an old format names no paragraphs.
			ends, endsOf = replaced.DeletedEnds(u.since), entry
		}
		if i, _ := slices.BinarySearchFunc(ends, at, func(end sheet.Paragraph, at int) int { return end.To - at }); i < len(ends) && ends[i].To <= c.At+c.Deleted {
			f.found.Overruled = append(f.found.Overruled, ends[i].ID())
		}
	}
	f.steps.decode(trace)
	reached := s.from
	for i := 0; i < len(f.steps.list) && err == nil; i++ {
		edit, before := f.steps.list[i], reached
		reached[edit.site]++
		entry, f.changes = edit.entry, appendChanges(f.changes[:0], f.steps.effectsOf(edit), edit.parted)
		deed := sheet.Deed{Site: edit.site, Number: reached[edit.site]}
		switch {
		case entry == noEntry:
			f.trail.PassKnowing(f.changes, other)
		case !needed:
			f.alone, f.latest = reached, nil
			f.trail.PassKnowing(f.changes, other)
		case f.isOwn(words.heading(entry)) && f.isIn(f.Within, deed) && !f.isRestored(deed):
			err = f.take(words.undoable(entry), deed, before)
		default:
			f.alone, f.latest = reached, nil
			f.pass(words.undoable(entry), deed, before, other)
		}
		if bytes := f.trail.Stretches() * bytesPerStretch; err == nil && bytes > f.afforded+1<<20 {
			f.afforded, err = bytes, f.afford(bytes)
		}
	}
	return err
}

// pass follows an edit that is not to be undone.
func (f *follower) pass(u undoable, deed sheet.Deed, before mesh.Vector, other sheet.Other) {
	login, taken := text.LoginOf(u.Author.Name), u.takesBack
	work, isReverted := f.reverted[login]
	switch {
	case taken.Author != "" && text.LoginOf(taken.Author) == text.LoginOf(f.Author):
		f.trail.PassRevert(f.changes, "", taken.SinceMS)
		return
	case taken.Author != "":
		f.trail.PassRevert(f.changes, text.LoginOf(taken.Author), taken.SinceMS)
		return
	case isReverted && u.UnixMS >= work.sinceMS && before.Sum() < work.until && !f.isRestored(deed):
		deed.Author = login
		f.attribute(deed, u.UnixMS)
	}
	f.trail.PassKnowing(f.changes, other)
}

func (f *follower) attribute(deed sheet.Deed, unixMS int64) {
	for i := range f.changes {
		f.changes[i].By, f.changes[i].When = &deed, unixMS
	}
}

func appendChanges(changes []sheet.Change, effects []effect, p *parted) []sheet.Change {
	growth, replacedTo := 0, -1
	for _, f := range effects {
		if f.isLocator() {
			continue
		}
		changes = append(changes, sheet.Change{At: f.at - growth, Deleted: f.deleted, Inserted: f.inserted, Continues: f.deleted > 0 && f.at <= replacedTo})
		growth, replacedTo = growth+f.inserted-f.deleted, max(replacedTo, p.endOfReplacement(f))
	}
	return changes
}

func (f *follower) take(u undoable, deed sheet.Deed, before mesh.Vector) error {
	f.attribute(deed, u.UnixMS)
	f.latest, f.found.Edits = append(f.latest, u.ID), append(f.found.Edits, u.ID)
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
		if c.IsPlain = u.isOld; utf8.RuneCountInString(c.Words) < c.Deleted { // The entry was cut short.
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
