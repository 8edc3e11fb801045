package api

func (s *server) eventRoutes() []route {
	return []route{
		{"GET /v1/events", toWatch, unaudited, byAnswer, s.events, "events", "Say what has changed in any document since a cursor; a stream if the request accepts text/event-stream", eventParameters, nil, eventsAnswer{}},
		{"GET /v1/search", toRead, searches, bySite, s.find, "searchDocuments", "Find the documents that have some words, with one place in each", findParameters, nil, findAnswer{}},
		{"GET /v1/docs/{doc}/seen", toRead, unaudited, bySite, s.seen, "seen", "Say how much of a document the caller has seen", []parameter{meParameter, freshParameter}, nil, seenAnswer{}},
		{"PUT /v1/docs/{doc}/seen", toMarkSeen, unaudited, unmarked, s.setSeen, "setSeen", "Move the caller's place in a document on", []parameter{meParameter}, seenRequest{}, seenAnswer{}},
	}
}
