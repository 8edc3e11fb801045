package history

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Reader reads a document's index as it was at one moment. It is for one goroutine, which may be any.
type Reader struct {
	past  *document.Past
	view  kv.View
	rows  rows
	head  head
	steps steps

	markNames bool
}

// Open is for a document of which a Keeper has said that it Has the index. The Reader must be closed.
func Open(past *document.Past) (r *Reader, err error) {
	view := past.Tables.Disk.View()
	r = &Reader{past: past, view: view, rows: rowsOf(past, view)}
	r.head, _, err = r.rows.head()
	if err != nil {
		view.Close()
		return nil, err
	}
	return r, nil
}

// AskBeforeReading has afford told the size of each block of words, one of which may be as large as an edit. Its error ends the query.
func (r *Reader) AskBeforeReading(afford func(bytes int) error) { r.rows.afford = afford }

// MarkNames has authors sought under the names that review.MarkedName gives.
func (r *Reader) MarkNames(mark bool) { r.markNames = mark }

// isBy takes a whole name, or a login.
func (r *Reader) isBy(h heading, author string) bool {
	if r.markNames && bytes.HasPrefix(h.id, []byte(review.ImportedChangePrefix)) {
		return review.MarkedName(string(h.id), string(h.author)) == author
	}
	return string(h.author) == author || len(h.author) > len(author) && text.LoginOf(string(h.author)) == author
}

// mayHave makes a test of a summary's hashes for an author, whose entries may lack the mark.
func mayHave(author string) func(hashes []byte) bool {
	hash, unmarked := authorHash(author), authorHash(strings.TrimSuffix(author, review.FromFile))
	return func(hashes []byte) bool { return bytes.Contains(hashes, hash) || bytes.Contains(hashes, unmarked) }
}

func (r *Reader) Close() { r.view.Close() }

// Version has all the edits that are indexed.
func (r *Reader) Version() mesh.Vector { return r.head.version.Vector }

// Query asks for a page of entries, newest first.
type Query struct {
	Author   string
	Refusals bool // also the suggestions that were not applied
	Runs     bool // a person's run of typing as one entry, in whole words. The end of a page ends a run.
	// Within has the edits that are to be looked at. It is the Reader's version for a first page, and any site's Next for another.
	Within mesh.Vector
	// Range, unless it is nil, picks the changes that made part of the text at RangeAt.
	Range   *review.Range
	RangeAt mesh.Vector
	// Follow, if it is set, may know where the range lies at a later version. That can save a replay if the Reader has not Passed RangeAt.
	Follow func(later mesh.Vector) (place review.Range, known bool)

	Limit, MaxBytes int
	// Tired, if it is set, is asked now and then whether to end the page early.
	Tired func() bool
}

// Page answers a Query.
type Page struct {
	Entries []*Entry
	Bytes   int
	// More says that the list may go on with the edits in Next.
	// The search can go on from Reached. If RangeAt includes that, Range is where the range lay in its text.
	More          bool
	Next, Reached mesh.Vector
	Range         review.Range
}

// search is a Query under way. Going back through the edits, it undoes each one's effects on its range.
type search struct {
	*Reader
	Query
	Page
	detour *detour // says which edits made the range, until the search has come to its end
	old    oldWords
	// A cursor has no room for old words that are sought. The next page then goes on from the last point without any.
	resumeAt    mesh.Vector
	resumeRange review.Range

	runs []*typingRun // that may have earlier edits
	own  *typingRun   // that the edit in hand is in
}

// List goes through the blocks that have the author, or for a range through the places of all.
// That takes a few nanoseconds for each edit, and needs no name for any character.
func (r *Reader) List(q Query) (Page, error) {
	return (&search{Reader: r, Query: q}).run()
}

func (s *search) run() (Page, error) {
	r, q := s.Reader, s.Query
	if err := s.begin(); err != nil {
		return Page{}, err
	}
	letter := byte(summaryRows)
	if q.Range != nil {
		letter = placesRows
	}
	mayHaveAuthor := mayHave(q.Author)
	err := r.rows.backwards(letter, r.head.first, s.Reached.Sum(), func(b span, rest []byte) (bool, error) {
		var err error
		switch s.endPausedRuns(b); {
		case q.Range != nil && !b.to.Includes(s.Reached):
			return false, nil // The range cannot be followed across a hole.
		case q.Range != nil:
			err = s.follow(b, rest)
		case q.Author == "" || mayHaveAuthor(rest) || len(s.runs) > 0:
			s.Reached = s.Reached.Meet(b.to)
			err = s.visit(b)
		default:
			s.Reached = b.from
		}
		s.More = s.More || q.Tired != nil && s.hasMadeHeadway() && q.Tired()
		return !s.More, err
	})
	s.Next = s.Reached.Meet(q.Within)
	if s.old.areSought {
		s.Reached, s.Page.Range = s.resumeAt, s.resumeRange
	}
	return s.Page, err
}

// hasMadeHeadway is false if the next page would only do the same again.
func (s *search) hasMadeHeadway() bool {
	return !s.onDetour() && !(s.old.areSought && s.Reached.Includes(s.Within))
}

// begin sets the search at a point of the index that has all the edits to be looked at.
func (s *search) begin() error {
	s.Reached = s.Within
	if s.Query.Range != nil {
		s.Reached, s.Page.Range = s.RangeAt, *s.Query.Range
	}
	passed, err := s.Passed(s.Reached)
	switch {
	case passed || err != nil:
	case s.Query.Range == nil:
		s.Reached = s.Version()
	default:
		if s.detour, s.Reached, err = s.detourOf(&s.Query); err == nil {
			s.resumeAt, s.resumeRange = s.RangeAt, *s.Query.Range
			s.Page.Range, s.old = s.detour.place, s.detour.old
		}
	}
	return err
}

func (s *search) onDetour() bool { return s.detour != nil && !s.detour.reached.Includes(s.Reached) }

// follow takes the range back through one block.
func (s *search) follow(b span, places []byte) error {
	earlier, touches := passBy(places, s.Page.Range)
	if touches || s.Reached != b.to || s.onDetour() || s.old.areSought || len(s.runs) > 0 {
		return s.visit(b)
	}
	s.Page.Range, s.Reached = earlier, b.from
	return nil
}

// visit goes back through one block, from where the search has reached. It stops before the first entry that the page has no room for.
func (s *search) visit(b span) error {
	row, err := s.rows.disk.Get(s.rows.of(traceRows).Key(b.position()))
	if err != nil {
		return err
	}
	_, trace := cutSpan(row)
	s.steps.decode(trace)
	var words *block
	list := s.steps.list[:min(uint64(len(s.steps.list)), s.Reached.Sum()-b.position())]
	for i := len(list) - 1; i >= 0; i-- {
		edit := &list[i]
		earlier, touched := s.Page.Range, true
		if s.onDetour() {
			touched = s.detour.makers[dot{edit.site, s.Reached[edit.site]}]
		} else if s.Query.Range != nil {
			earlier, touched = undo(s.steps.effectsOf(*edit), s.Page.Range)
			touched = touched || s.old.isWedgedIn(edit, s.steps.effectsOf(*edit), s.Reached, s.Page.Range)
		}
		if touched && edit.entry != noEntry && s.shows(edit.site) {
			if words == nil {
				words, err = s.rows.words(b)
			}
			if err == nil {
				err = s.take(words, edit, earlier)
			}
			if err != nil || s.More {
				return err
			}
		}
		s.passRuns(s.steps.effectsOf(*edit))
		if (s.old.areSought || edit.parted != nil) && s.Query.Range != nil && !s.onDetour() {
			if !s.old.areSought {
				s.resumeAt, s.resumeRange = s.Reached, s.Page.Range
			}
			earlier = s.old.goBack(edit, s.steps.effectsOf(*edit), s.Reached, s.Page.Range, earlier)
		}
		s.Page.Range = earlier
		s.Reached[edit.site]--
	}
	return nil
}

// shows reports whether the last edit that the search has reached at a site is one to be looked at.
func (s *search) shows(site mesh.Site) bool {
	return s.head.expired[site] < s.Reached[site] && s.Reached[site] <= s.Within[site]
}

// take adds an edit's entry to the page if it is wanted. It sets More if the page is full.
func (s *search) take(words *block, edit *step, earlier review.Range) (err error) {
	h := words.heading(edit.entry)
	byAnother, hidden := s.Author != "" && !s.isBy(h, s.Author), h.state() >= Rejected && !s.Refusals
	if byAnother || hidden || h.repeats(s.Within) {
		return nil
	}
	if len(s.runs) > 0 && s.Bytes < s.MaxBytes && s.joinRun(words.entry(edit.entry), s.steps.effectsOf(*edit)) {
		return nil
	}
	version := s.Reached.Meet(s.Within)
	mayBeCutForOthers := h.flags&truncated != 0 && h.flags&hadRivals != 0 && version != s.Reached
	isFull := s.Bytes+len(words.encoded(edit.entry)) > s.MaxBytes || mayBeCutForOthers && s.Tired != nil && s.Tired()
	if s.More = len(s.Entries) == s.Limit || len(s.Entries) > 0 && isFull; s.More {
		return nil
	}
	e := words.entry(edit.entry)
	e.Version, e.found = version, Earlier{s.Reached, earlier}
	e.found.Version[edit.site]--
	if mayBeCutForOthers {
		err = s.readWordsAgain(e, edit.site)
	}
	if s.Runs {
		s.beginRun(e, s.steps.effectsOf(*edit))
	}
	s.Entries, s.Bytes = append(s.Entries, e), s.Bytes+e.Bytes()
	return err
}

// undo says where a range of the text after an edit lay before it, and whether the edit helped to make it.
// It did if it inserted any of the range, or deleted without inserting inside it or at either end. The earlier range has what that deleted.
func undo(effects []effect, r review.Range) (earlier review.Range, touched bool) {
	earlier = r
	growth, located := 0, review.Range{From: math.MaxInt}
	for _, f := range effects {
		if f.at > r.To {
			break
		}
		end, wasAt := f.at+f.inserted, f.at-growth
		growth += f.inserted - f.deleted
		switch {
		case f.isLocator(): // A locator moves nothing, and may lie inside the insert before it.
			if f.end() >= r.From && !f.onlyBounds {
				located = hull(located, review.Range{From: max(f.at, r.From), To: min(f.end(), r.To)})
			}
		case f.inserted == 0 && f.at >= r.From, f.at < r.To && end > r.From:
			touched = true
			earlier.From, earlier.To = min(earlier.From, wasAt), max(r.To-growth, wasAt+f.deleted)
		case end <= r.From && !touched:
			earlier = review.Range{From: r.From - growth, To: r.To - growth}
		}
	}
	if located.From <= located.To { // A replacement beside a locator may have the words that the locator stands for.
		return hull(earlier, undoAround(effects, located)), true
	}
	return earlier, touched
}

// Passed reports whether the index goes through exactly this version, as it does unless that lacks an edit which comes before some of its own.
func (r *Reader) Passed(version mesh.Vector) (passed bool, err error) {
	if version == r.Version() || version == (mesh.Vector{}) {
		return true, nil
	}
	end := min(version.Sum(), r.Version().Sum())
	err = r.rows.backwards(traceRows, r.head.first, end, func(b span, trace []byte) (bool, error) {
		r.steps.decode(trace)
		reached := b.from
		for _, edit := range r.steps.list[:min(uint64(len(r.steps.list)), end-b.position())] {
			reached[edit.site]++
		}
		passed = reached == version
		return false, nil
	})
	return passed, err
}

// VersionAt is the version just after the last change that is stamped no later than a time.
// Before the first change, that is the empty text, unless the history does not begin there.
func (r *Reader) VersionAt(unixMS int64) (version mesh.Vector, err error) {
	err = r.rows.backwards(summaryRows, r.head.first, r.Version().Sum(), func(s span, _ []byte) (bool, error) {
		if s.earliestMS > unixMS {
			return true, nil
		}
		b, err := r.rows.whole(s.position())
		if err != nil {
			return false, err
		}
		r.steps.decode(b.trace)
		reached := b.from
		for _, edit := range r.steps.list {
			reached[edit.site]++
			if edit.entry == noEntry {
				continue
			}
			if h := b.heading(edit.entry); h.unixMS <= unixMS && h.flags&isCopy == 0 {
				version = reached
			}
		}
		return version == mesh.Vector{}, nil
	})
	if err == nil && !version.Includes(r.head.expired) {
		err = document.ErrNotHeld
	}
	if err == nil && version == (mesh.Vector{}) {
		err = r.checkBeginsEmpty()
	}
	return version, err
}

// checkBeginsEmpty gives ErrNotHeld if there was text before the first entry. The edits of version 0.1 have none, and no time.
func (r *Reader) checkBeginsEmpty() (err error) {
	traces := r.rows.of(traceRows)
	scanErr := r.rows.disk.Scan(traces.Key(r.head.first), traces.End(), func(_, row []byte) bool {
		_, trace := cutSpan(row)
		r.steps.decode(trace)
		for _, edit := range r.steps.list {
			if edit.entry != noEntry {
				return false
			}
			if slices.ContainsFunc(r.steps.effectsOf(edit), func(f effect) bool { return f.inserted > 0 }) {
				err = document.ErrNotHeld
				return false
			}
		}
		return true
	})
	return cmp.Or(scanErr, err)
}

// Weight is about the most memory that TextAt takes for a version.
func (r *Reader) Weight(version mesh.Vector) int {
	weight := r.past.Weight
	later := slices.IndexFunc(r.head.images, func(i image) bool { return !version.Includes(i.version) })
	if later < 0 {
		later = len(r.head.images)
	}
	for _, i := range r.head.images[max(later-1, 0):min(later+1, len(r.head.images))] {
		weight = max(weight, i.weight)
	}
	return weight
}

// TextAt replays the history to a version of any site. It does not need the index to have come so far, nor the Reader to be open.
func (r *Reader) TextAt(version mesh.Vector) (*text.Doc, error) {
	return r.replayBy(r.past.TextAt, version)
}

// TextWithConflictsAt is for a version that may be signed or restored.
func (r *Reader) TextWithConflictsAt(version mesh.Vector) (*text.Doc, error) {
	return r.replayBy(r.past.TextWithConflictsAt, version)
}

func (r *Reader) replayBy(replay func(mesh.Vector, []document.Image) (*text.Doc, error), version mesh.Vector) (t *text.Doc, err error) {
	err = document.Contain(func() (err error) {
		t, err = replay(version, r.head.imagesIn(r.past))
		return err
	})
	return t, err
}
