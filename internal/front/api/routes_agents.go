package api

func (s *server) agentRoutes() []route {
	return []route{
		{"GET /v1/docs/{doc}/outline", toRead, opens, byAnswer, s.outline, "outline", "List headings", outlineParameters, nil, outlineAnswer{}},
		{"GET /v1/docs/{doc}/search", toRead, opens, byAnswer, s.search, "search", "Find words", searchParameters, nil, searchAnswer{}},
		{"GET /v1/docs/{doc}/clause", toRead, opens, byAnswer, s.clause, "readClause", "Read a clause with its numbers, notes, comments and pending changes", clauseParameters, nil, clauseAnswer{}},
		{"POST /v1/docs/{doc}/replace", toEdit, unaudited, unmarked, s.replace, "replace", "Edit by quotation, exactly once", nil, replaceRequest{}, ackAnswer{}},
		{"POST /v1/docs/{doc}/reservations", toReserve, unaudited, unmarked, s.reserve, "reserve", "Hold tokens for a coming edit", nil, reserveRequest{}, reserveAnswer{}},
		{"DELETE /v1/docs/{doc}/reservations/{reservation}", toRelease, unaudited, unmarked, s.releaseHold, "release", "Return a hold to the pool", nil, nil, nil},
	}
}
