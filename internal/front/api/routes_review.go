package api

import "quillmesh.dev/quillmesh/internal/core/review"

func (s *server) reviewRoutes() []route {
	return []route{
		{"GET /v1/docs/{doc}/suggestions", toRead, opens, byAnswer, s.suggestions, "listSuggestions", "List the undecided suggestions, in pages", suggestionsParameters, nil, suggestionsAnswer{}},
		{"POST /v1/docs/{doc}/suggestions/{id}/accept", toDecide, unaudited, unmarked, s.decide(review.Accepted), "accept", "Accept a suggestion, at most once", actorParameters, nil, decisionAnswer{}},
		{"POST /v1/docs/{doc}/suggestions/{id}/reject", toReject, unaudited, unmarked, s.decide(review.Rejected), "reject", "Reject a suggestion", actorParameters, rejectRequest{}, decisionAnswer{}},
		{"GET /v1/docs/{doc}/conflicts", toRead, opens, byAnswer, s.conflicts, "listConflicts", "List the conflicts that nobody has settled, in pages", conflictsParameters, nil, conflictsAnswer{}},
		{"POST /v1/docs/{doc}/conflicts/{id}/settle", toDecide, unaudited, unmarked, s.settle, "settle", "Put a text in the place of a conflict and close it, at most once", nil, settleRequest{}, ackAnswer{}},
		{"GET /v1/docs/{doc}/comments", toRead, opens, byAnswer, s.comments, "listComments", "List comments with their replies, in pages", reviewParameters, nil, commentsAnswer{}},
		{"POST /v1/docs/{doc}/comments", toEdit, unaudited, unmarked, s.comment, "comment", "Comment on a range, or reply to a comment, exactly once", nil, commentRequest{}, commentAnswer{}},
		{"PATCH /v1/docs/{doc}/comments/{id}", toAmend, unaudited, unmarked, s.amendComment, "amendComment", "Reword one's own comment or reply, or say whether it goes to the other side", actorParameters, amendRequest{}, amendAnswer{}},
		{"DELETE /v1/docs/{doc}/comments/{id}", toEdit, unaudited, unmarked, s.deleteComment, "deleteComment", "Delete one's own reply, or one's own comment with its replies", actorParameters, nil, amendAnswer{}},
		{"POST /v1/docs/{doc}/comments/{id}/resolve", toEdit, unaudited, unmarked, s.resolve, "resolve", "Mark a comment as dealt with", append([]parameter{repliesParameter}, resolveParameters...), nil, resolvedAnswer{}},
		{"POST /v1/docs/{doc}/comments/{id}/reopen", toEdit, unaudited, unmarked, s.reopenComment, "reopenComment", "Open a resolved comment again", resolveParameters, nil, resolvedAnswer{}},
	}
}
