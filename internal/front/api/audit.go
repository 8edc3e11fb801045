package api

import (
	"log/slog"
	"net/http"
)

// action is what the audit log calls a use of a route: a verb in snake_case, such as "set_limit".
type action string

const (
	// opens is for a route that shows any of a document's words.
	opens action = "open"
	// unaudited is for a route that shows no words, and either changes nothing or leaves its own trace in the document's history.
	unaudited action = "-"
)

// serveAudited records a stream as it begins, since a reader may keep what it got of one that was broken off.
// It records any other call once it has succeeded, and a change whose outcome is unknown.
func (s *server) serveAudited(route route, c *call) error {
	if route.audit == unaudited {
		return route.serve(c)
	}
	reads := c.r.Method == http.MethodGet || route.audit == opens
	if _, streams := route.answer.(media); streams && reads {
		s.record(c, route.audit)
		return route.serve(c)
	}
	err := route.serve(c)
	if err == nil || !reads && answerFor(err).Status >= 500 {
		s.record(c, route.audit)
	}
	return err
}

func (s *server) record(c *call, what action) {
	slog.Debug("audit", "who", c.who.name(), "action", what, "doc", c.doc, "detail", c.detail)
}
