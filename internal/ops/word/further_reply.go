package word

import (
	"fmt"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/problem"
)

// numberOf is that of a turn's step, counted from 1.
func (n negotiation) numberOf(turn string) int {
	return 1 + slices.IndexFunc(n, func(s step) bool { return s.ID == turn && !s.isReply() })
}

// isSuperseded reports whether their wording is already that of a newer file than a reply's.
func (n negotiation) isSuperseded(reply step) bool {
	last, _ := n.last(step.isReply)
	_, hasComeBefore := n.last(func(s step) bool { return s.Request == reply.Request })
	return hasComeBefore && last.Request != reply.Request || n.numberOf(last.Turn) > n.numberOf(reply.Turn)
}

const mostQuoted = 20

// checkReplaces refuses a reply that may not be meant to take the place of the last one.
func (n negotiation) checkReplaces(reply step, unanswered []string) error {
	var doubts []string
	if n.isSuperseded(reply) {
		doubts = append(doubts, "a newer file of theirs has been received, so this seems to be an old one")
	}
	if len(unanswered) > 0 {
		quoted := strings.Join(unanswered[:min(len(unanswered), mostQuoted)], "; ")
		if len(unanswered) > mostQuoted {
			quoted += fmt.Sprintf("; and %d more", len(unanswered)-mostQuoted)
		}
		doubts = append(doubts, "this file lacks undecided changes that came in another, and they would leave the list ("+quoted+")")
	}
	if doubts == nil {
		return nil
	}
	return problem.New(problem.Unsettled, "%s: add replace=true if it is to count as their wording all the same", strings.Join(doubts, ", and "))
}
