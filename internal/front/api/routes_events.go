package api

func (s *server) eventRoutes() []route {
	return []route{
		{"GET /v1/events", toWatch, unaudited, byAnswer, s.events, "events", "Say what has changed in any document since a cursor; a stream if the request accepts text/event-stream", eventParameters, nil, eventsAnswer{}},
	}
}
