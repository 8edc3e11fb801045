package history

import (
	"cmp"
	"errors"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// ErrNeedsIndex means that the log alone does not tell the next entry of a list.
var ErrNeedsIndex = errors.New("that takes the history's index")

// ListFromLog is List without the index, for a query with no Range, Refusals or Runs. It gives the same entries, and takes a few microseconds for each edit that it goes back over.
// A page ends before an edit whose entry lacks its words: one from before format 12, or beyond the bounds of document.Edit.Quote.
func (r *Reader) ListFromLog(q Query) (Page, error) {
	s := logSearch{Reader: r, Query: q, seen: q.Within, unpaid: map[string]*Entry{}, taken: map[editName]*Entry{}}
	s.Next = q.Within
	for reached := q.Within; reached != (mesh.Vector{}) && !s.isDone(reached); {
		edits, err := r.past.LastInOrder(reached, r.rows.afford)
		if errors.Is(err, document.ErrNotHeld) {
			return s.endEarly(reached)
		} else if err != nil {
			return Page{}, err
		}
		for _, e := range slices.Backward(edits) {
			s.correct(e)
			if err := s.take(e, reached); err != nil {
				return Page{}, err
			}
			reached[e.Site]--
		}
		s.More = s.More || reached != (mesh.Vector{}) && q.Tired != nil && q.Tired()
	}
	return s.Page, nil
}

// logSearch goes back through the log. Once its page is full, it goes on for as long as an earlier edit may bear on that.
type logSearch struct {
	*Reader
	Query
	Page
	taken  map[editName]*Entry
	seen   mesh.Vector       // by the sites of all those, so it has no copy of any
	unpaid map[string]*Entry // accepted suggestions, whose tokens are in the edits that recorded them
}

// editName is the same for an edit's copies.
type editName struct {
	id  string
	key uint64
}

func (s *logSearch) isDone(reached mesh.Vector) bool {
	return s.More && len(s.unpaid) == 0 && s.seen.Includes(reached)
}

// endEarly is for a log that cannot be put in order any further back.
func (s *logSearch) endEarly(reached mesh.Vector) (Page, error) {
	if s.More = true; len(s.Entries) == 0 || !s.isDone(reached) {
		return Page{}, ErrNeedsIndex
	}
	return s.Page, nil
}

// correct drops a later copy of an edit, and gives a suggestion that it recorded its cost.
func (s *logSearch) correct(e *document.Edit) {
	if later := s.taken[editName{e.ID, e.Key}]; later != nil {
		s.Entries = slices.DeleteFunc(s.Entries, func(entry *Entry) bool { return entry == later })
	}
	if accepted := s.unpaid[e.ID]; accepted != nil {
		accepted.Tokens = e.Tokens
		delete(s.unpaid, e.ID)
	}
}

// take adds the entry of the last edit of a version, if it is wanted. It sets More if the page is full.
func (s *logSearch) take(e *document.Edit, version mesh.Vector) error {
	if s.More {
		return nil
	}
	act, id := review.ParseID(e.ID)
	isWanted := s.Author == "" || s.isBy(heading{id: []byte(id), author: []byte(e.Author.Name)}, s.Author)
	if isWanted && (act == "" || act == review.Accepted) && !isOfVersion01(e) {
		entry, err := s.entryOf(e, act, id)
		if errors.Is(err, ErrNeedsIndex) && s.Next != s.Within {
			s.More = true
			return nil
		} else if err != nil {
			return err
		}
		if entry != nil && !s.add(entry, e, version) {
			s.More = true
			return nil
		}
	}
	s.Next[e.Site]--
	return nil
}

// add reports whether the page had room.
func (s *logSearch) add(entry *Entry, e *document.Edit, version mesh.Vector) bool {
	if len(s.Entries) == s.Limit || len(s.Entries) > 0 && s.Bytes+entry.Bytes() > s.MaxBytes {
		return false
	}
	entry.Version = version
	s.Entries, s.Bytes, s.taken[editName{e.ID, e.Key}] = append(s.Entries, entry), s.Bytes+entry.Bytes(), entry
	seen := e.Needs()
	seen[e.Site] = version[e.Site]
	s.seen = s.seen.Meet(seen)
	if act, _ := review.ParseID(e.ID); act == review.Accepted {
		if _, isFree := review.MakerOf(entry.ID); !isFree {
			s.unpaid[entry.ID] = entry
		}
	}
	return true
}

// entryOf gives nil for an edit that only records a suggestion, a comment or a request.
func (s *logSearch) entryOf(e *document.Edit, act review.Act, id string) (*Entry, error) {
	if e.IsBeforeFormat12() {
		return nil, ErrNeedsIndex
	}
	if e.Payload != nil {
		if err := cmp.Or(s.rows.askFor(e.Payload.Size.Bytes()), s.past.ReadBody(e)); err != nil {
			return nil, err
		}
	}
	deleted, isQuoted := e.Deleted()
	formatting, isSure := formats(e, act)
	if !isQuoted || !isSure || document.SizeOf(&e.Edit).Inserted > maxEntryBytes-len(e.Facts[document.FactDeleted]) {
		return nil, ErrNeedsIndex
	}
	if len(e.Patches) == 0 && !formatting && act == "" {
		return nil, nil
	}
	entry := &Entry{ID: id, Author: e.Author, UnixMS: e.UnixMS, Tokens: e.Tokens, Reason: e.Reason, Formatting: formatting, Patches: []Patch{}}
	if reviewer, asked := e.Reviewer(); asked {
		entry.State, entry.DecidedBy = Accepted, reviewer
	}
	for i, p := range e.Patches {
		entry.Patches = append(entry.Patches, Patch{deleted[i], p.Insert})
	}
	return entry, nil
}
