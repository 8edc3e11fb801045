package review

import "slices"

// These two functions say what the other side may see of a review. Whatever writes for them is given the results, and nothing else.

// OutgoingSuggestions gives copies, without their reasons, of those that a person could still accept.
func OutgoingSuggestions(all []*Suggestion) (outgoing []*Suggestion) {
	for _, s := range all {
		if s.Mode == Suggest && !s.Outdated {
			bare := *s
			bare.Reason = ""
			outgoing = append(outgoing, &bare)
		}
	}
	return outgoing
}

// OutgoingComments gives copies of the external ones, with their external replies.
func OutgoingComments(all []*Comment) (outgoing []*Comment) {
	for _, c := range all {
		if c.External {
			shared := *c
			shared.Replies = slices.DeleteFunc(slices.Clone(c.Replies), func(reply Remark) bool { return !reply.External })
			outgoing = append(outgoing, &shared)
		}
	}
	return outgoing
}
