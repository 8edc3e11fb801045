package review

import (
	"slices"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Each turn of a negotiation, and each reply, is a step. The steps of a document are counted from 1.

// StepPrefix and a step's number are the ID of the edit that records it. So of two that follow the same step, only one is applied.
const StepPrefix = string(Negotiated) + separator + "step:"

const replyInfix = "r"

// ReplyID is that of a suggestion or a comment which came in a reply, given the prefix of those that are imported.
func ReplyID(prefix string, step, number int) string {
	return prefix + replyInfix + strconv.Itoa(step) + ":" + strconv.Itoa(number)
}

// stepIn gives that of a ReplyID, or 0. A client could choose such an ID, but only what came in a file has an extra.
func stepIn(id, prefix, extra string) int {
	rest, isFromReply := strings.CutPrefix(id, prefix+replyInfix)
	digits, _, _ := strings.Cut(rest, ":")
	if step, err := strconv.Atoi(digits); err == nil && isFromReply && extra != "" {
		return step
	}
	return 0
}

// Step is that of the reply which brought it, or 0.
func (s *Suggestion) Step() int { return stepIn(s.ID, ImportedChangePrefix, s.Extra) }

// Step is that of the reply which brought it, or 0.
func (c *Comment) Step() int { return stepIn(c.ID, ImportedCommentPrefix, c.Extra) }

// IsFromReply is true of a difference between a turn and the other side's reply.
func (s *Suggestion) IsFromReply() bool {
	return s.Extra != "" && strings.HasPrefix(s.ID, ImportedChangePrefix+replyInfix)
}

// UntrackedMark begins the Extra of one that the other side did not track.
const UntrackedMark = "!"

// IsUntracked is true of such a one.
func (s *Suggestion) IsUntracked() bool {
	return s.IsFromReply() && strings.HasPrefix(s.Extra, UntrackedMark)
}

// Close returns the unpins that remove some suggestions without a verdict, as when their author has withdrawn them.
func (t Text) Close(list []*Suggestion) []text.Unpin {
	closing := Decision{Edit: text.Edit{Base: t.at}}
	for _, s := range list {
		t.placeMargins(s)
		closing.Unpins = append(append(closing.Unpins, s.unpins()...), s.unpinsOfAccepted()...)
	}
	return t.unpinStored(closing).Unpins
}

// ClearEdges makes way for new groups of tracked changes, which are in order. It returns the unpins of the edges that earlier ones have left there,
// but for those of some suggestions that stay.
func (t Text) ClearEdges(groups []Range, staying []*Suggestion) (unpins []text.Unpin) {
	isNeeded := map[int]bool{}
	for _, s := range staying {
		isNeeded[s.Rank] = true
	}
	for pin := range t.pinsFrom(0, rankEdge) {
		i, _ := slices.BinarySearchFunc(groups, pin.At, func(r Range, at int) int { return r.To - at })
		if i < len(groups) && groups[i].From <= pin.At && !isNeeded[int(wire.NewReader([]byte(pin.Data)).Uint())] {
			unpins = append(unpins, text.Unpin{ID: pin.ID, At: pin.At})
		}
	}
	return t.unpinStored(Decision{Edit: text.Edit{Base: t.at, Unpins: unpins}}).Unpins
}

// Inserts reports whether some words are among those that it would add to the text.
func (s *Suggestion) Inserts(words string) bool {
	return slices.ContainsFunc(s.Changes(), func(c Change) bool { return strings.Contains(strings.ToLower(c.New), strings.ToLower(words)) })
}

// Reach is all of the text on which it depends whether a suggestion can be accepted. For a tracked change, that is its whole group.
func (t Text) Reach(s *Suggestion) Range {
	t.placeMargins(s)
	return Range{s.reachOf(0).From, s.reachOf(len(s.Guards) - 1).To}
}

// HasOtherBounds is true of a tracked insertion whose group is no longer just some range, or has lost a character beside it.
// Accepting a deletion in that group could then outdate it.
func (t Text) HasOtherBounds(s *Suggestion, group Range) bool {
	if !s.isRankedInsertion() {
		return false
	}
	for pin := range t.pins(t.at, group.From, group.To, text.KindsOf(openBound)) {
		if pin.Dead && (pin.ID == s.boundID(0) || pin.ID == s.boundID(0)+1) {
			return true
		}
	}
	return s.Span() != group
}
