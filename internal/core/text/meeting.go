package text

import (
	"slices"
	"strings"
	"unicode"

	"quillmesh.dev/quillmesh/internal/wire"
)

// Meeting is a conflict that an edit states, since the text may have forgotten its rivals. It has no scene, and so no sure wordings.
type Meeting struct {
	From, To int     // all that the rivals and the edit's own patch reach over
	Rivals   []Rival // earliest first. One of which nothing is known is empty.
}

// bracketMeetings keeps each as a sweep keeps a crowded conflict, for the versions that have this edit.
func (m *merge) bracketMeetings() {
	when := &condition{rivals: firsts{}.with(m.edit.Site, m.version[m.edit.Site])}
	id := ConflictID(PinIDOf(^m.edit.Key, 0))
	for _, met := range m.edit.Proposal.Meetings {
		var set rivalSet
		for _, r := range met.Rivals {
			id++
			set.add(statedRival(r, id))
		}
		set.trim()
		from, to := m.spanOf(met.From, met.To)
		rivals := set.pack(new(wire.Writer))
		m.ownAnchors(from.leaf).addBracket(bracket{slot: from.slot, depth: 1, when: when, rivals: rivals})
		m.ownAnchors(to.leaf).addBracket(bracket{slot: to.slot, depth: -1, when: when})
		m.weight.estimated += len(rivals)
	}
}

// statedRival has no base and no stamp. Its offset is never 0, and only keeps its quote apart from those of others.
func statedRival(r Rival, id ConflictID) rival {
	const room = 2 * cutQuote
	var body wire.Writer
	words := excerpt{at: int(id%(1<<40/room))*room + 1, editID: r.ID, author: r.Author, deleted: quoteShort(r.Deleted), inserted: quoteShort(r.Text)}
	words.write(&body)
	return rival{id: id, body: string(body)}
}

// isStated relies on this: any other edit with no stamp was made on the empty text.
func (r *rival) isStated() bool { return r.stamp == 0 && r.excerpt().at != 0 }

// dropRestated leaves one rival for an edit that a Meeting states, and that another states too, or that was in conflict there already.
// It reports whether any was stated.
func (s *rivalSet) dropRestated() (anyStated bool) {
	for i := len(s.latest) - 1; i >= 0; i-- {
		if !s.latest[i].isStated() {
			continue
		}
		id := s.latest[i].clientsID()
		if anyStated = true; slices.ContainsFunc(s.latest[i+1:], func(r rival) bool { return r.clientsID() == id }) {
			s.latest = slices.Delete(s.latest, i, i+1)
		}
	}
	return anyStated
}

// clientsID leaves out what a decision's ID has before its suggestion's, which is all printable.
func (r *rival) clientsID() string {
	id := r.excerpt().editID
	return id[strings.LastIndexFunc(id, unicode.IsControl)+1:]
}

// maxStatedBytes bounds the words that one edit's Meetings quote.
const maxStatedBytes = 1 << 20

// state gives as much of some rivals as an edit may state.
func (left *allowance) state(rivals []Rival) (stated []Rival) {
	quote := func(words string) string { return strings.Clone(left.take([]string{quoteShort(words)})[0]) }
	for _, r := range rivals[max(0, len(rivals)-MaxRivals):] {
		stated = append(stated, Rival{ID: r.ID, Author: r.Author, Text: quote(r.Text), Deleted: quote(r.Deleted)})
	}
	return stated
}

// WriteMeetings encodes as much of each as a conflict lists.
func WriteMeetings(w *wire.Writer, meetings []Meeting) {
	left := allowance(maxStatedBytes)
	w.Count(len(meetings))
	for _, m := range meetings {
		latest := left.state(m.Rivals)
		w.Count(m.From)
		w.Count(m.To)
		w.Count(len(latest))
		for _, r := range latest {
			w.Text(r.ID)
			w.Text(r.Author)
			w.Text(r.Text)
			w.Text(r.Deleted)
		}
	}
}

// ReadMeetings undoes WriteMeetings.
func ReadMeetings(r *wire.Reader) (meetings []Meeting) {
	for range r.Count() {
		m := Meeting{From: readOffset(r), To: readOffset(r)}
		for range r.Count() {
			m.Rivals = append(m.Rivals, Rival{ID: r.Text(), Author: r.Text(), Text: r.Text(), Deleted: r.Text()})
		}
		meetings = append(meetings, m)
	}
	return meetings
}
