package review

import (
	"cmp"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A remark can be reworded, shared, made internal or deleted. Each such amendment is a pin that is never removed,
// and the remark as it is listed depends only on the set of them. So sites agree, in whatever order and however often each arrives:
//
//   - A deletion is for ever.
//   - The words are those of the highest revision that has any. Between rivals, the key decides.
//   - The remark is external only if whoever shared it had seen every amendment that left it internal.
//     Rewording an internal remark is one of those, so a rival can never share words that its sender had not read.
//   - An agent's remark is never external. Release 0.3 let an agent share one, which no person need have read.

// Amendment is what an author asks for.
type Amendment struct {
	Key      string // the same for each attempt at one request, and for no other request about that remark
	Text     string // "" keeps the words
	External *bool  // nil keeps the audience
	Delete   bool
}

// A recorded amendment also says what its sender's site knew.
type recorded struct {
	key, text     string
	revision      int
	asked, effect effect
	// internalSeen is how many amendments with the effect leavesInternal its sender's site had.
	internalSeen int
}

type effect byte

const (
	keepsAudience effect = iota
	shares
	leavesInternal
	deletes
)

// amendments are those of one remark. Attempts that raced may have left several with one key.
type amendments []recorded

func (all amendments) countInternal() int {
	return all.count(func(a recorded) bool { return a.effect == leavesInternal })
}

// count takes all attempts at a request for one.
func (all amendments) count(counts func(recorded) bool) int {
	keys := map[string]bool{}
	for _, a := range all {
		if counts(a) {
			keys[a.key] = true
		}
	}
	return len(keys)
}

func (all amendments) isDeleted() bool {
	return slices.ContainsFunc(all, func(a recorded) bool { return a.effect == deletes })
}

// applyTo is given a remark as it was first written.
func (all amendments) applyTo(m Remark) Remark {
	m.External = m.External && !m.Author.Agent
	if len(all) == 0 {
		return m
	}
	internal := all.countInternal()
	m.External = m.External && internal == 0
	slices.SortFunc(all, func(a, b recorded) int { return cmp.Or(a.revision-b.revision, cmp.Compare(a.key, b.key)) })
	for _, a := range all {
		m.Text = cmp.Or(a.text, m.Text)
		m.External = m.External || a.effect == shares && a.internalSeen >= internal && !m.Author.Agent
	}
	m.Revision = all.count(func(recorded) bool { return true })
	m.InDoubt = m.IsFromFile() && slices.ContainsFunc(all, func(a recorded) bool { return a.key == heldKey })
	return m
}

// Amendable is a comment or a reply, as its author's next Amendment finds it.
type Amendable struct {
	Remark
	Deleted bool // it, or the comment that it replies to
	// Withdrawn is true of one that came in a file as external, and that a person has made internal at some time.
	Withdrawn bool

	comment string
	earlier amendments
}

// Amendable finds the comment or the reply that has an ID, even if it has been deleted.
func (t Text) Amendable(id string) (found Amendable, exists bool) {
	if found.Remark, exists = t.comment(id); exists {
		found.comment = id
	} else if found.Remark, found.comment, exists = t.Reply(id); !exists {
		return Amendable{}, false
	}
	all := t.amendments()
	found.earlier = all[remarkID{found.comment, id}]
	found.Withdrawn = found.IsFromFile() && found.External && len(found.earlier) > 0 && !found.Has(oursKey)
	found.Remark = found.earlier.applyTo(found.Remark)
	found.Deleted = found.earlier.isDeleted() || all.ofComment(found.comment).isDeleted()
	return found, true
}

// Has reports whether the amendment with some key has been made.
func (m Amendable) Has(key string) bool {
	return slices.ContainsFunc(m.earlier, func(a recorded) bool { return a.key == key })
}

// HasOther reports whether an amendment's key has been used for a different request.
func (m Amendable) HasOther(c Amendment) bool {
	return slices.ContainsFunc(m.earlier, func(a recorded) bool { return a.key == c.Key && (a.text != c.Text || a.asked != c.asks()) })
}

// asks gives the effect that the request names.
func (c Amendment) asks() effect {
	switch {
	case c.Delete:
		return deletes
	case c.External == nil:
		return keepsAudience
	case *c.External:
		return shares
	}
	return leavesInternal
}

// Pin records an amendment.
func (m Amendable) Pin(c Amendment) text.Pin {
	a := recorded{key: c.Key, text: c.Text, asked: c.asks(), effect: c.asks(), revision: m.Revision + 1, internalSeen: m.earlier.countInternal()}
	if a.asked == keepsAudience && !m.External {
		a.effect = leavesInternal
	}
	var w wire.Writer
	writeShort(&w, m.comment)
	w.Text(m.ID)
	w.Text(a.key)
	w.Text(a.text)
	w.Byte(byte(a.asked))
	w.Byte(byte(a.effect))
	w.Count(a.revision)
	w.Count(a.internalSeen)
	return text.Pin{Kind: commentUpdate, Data: string(w)}
}

// isAmendment is for a pin of the kind commentUpdate. Any other is a Resolution, which names no remark.
func isAmendment(update text.PlacedPin) bool {
	_, rest := cutShort(update.Data)
	return rest != "" && rest[0] != 0
}

// A remarkID names a reply, or else a comment twice.
type remarkID struct{ comment, remark string }

type amendmentsByRemark map[remarkID]amendments

func (all amendmentsByRemark) ofComment(id string) amendments { return all[remarkID{id, id}] }

func (t Text) amendments() amendmentsByRemark {
	all := amendmentsByRemark{}
	for update := range t.pins(t.at, 0, 0, text.KindsOf(commentUpdate)) {
		if !isAmendment(update) {
			continue
		}
		var id remarkID
		var a recorded
		var rest string
		id.comment, rest = cutShort(update.Data)
		id.remark, rest = cutText(rest)
		a.key, rest = cutText(rest)
		a.text, rest = cutText(rest)
		r := wire.NewReader([]byte(rest))
		a.asked, a.effect, a.revision, a.internalSeen = effect(r.Byte()), effect(r.Byte()), int(r.Uint()), int(r.Uint())
		all[id] = append(all[id], a)
	}
	return all
}
