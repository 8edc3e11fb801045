package api

import (
	"net/http"
	"net/http/pprof"

	"quillmesh.dev/quillmesh/web"
)

// A route is served, guarded, audited and described from this one record, so the four cannot drift apart.
// Its handler only turns a request into operations, and their answers into a response: handler.go applies the rules.
type route struct {
	pattern string // as for http.ServeMux
	needs   right
	audit   action
	fresh   freshness
	serve   func(*call) error
	id      string // in OpenAPI
	summary string
	query   []parameter
	request any // an example of the body's type
	answer  any // the same, or a media; nil for 204
}

// media is the type of an answer that is not JSON.
type media string

// A feature is a group of routes. Each has a file of its own, and a section in the API's reference.
type feature struct {
	title  string
	routes []route
}

func (s *server) features() []feature {
	return []feature{
		{"Documents", s.documentRoutes()},
		{"Events", s.eventRoutes()},
		{"Agents' tools", s.agentRoutes()},
		{"Suggestions, conflicts and comments", s.reviewRoutes()},
		{"Word files and negotiation", s.wordRoutes()},
		{"Structure", s.structureRoutes()},
		{"History and named versions", s.historyRoutes()},
		{"Erasing and legal holds", s.erasingRoutes()},
		{"Model calls", s.modelRoutes()},
		{"Budgets and the pool", s.poolRoutes()},
		{"Matters", s.matterRoutes()},
		{"Shares, walls and sign-on", s.accessRoutes()},
		{"The cluster", s.clusterRoutes()},
		{"Backups", s.backupRoutes()},
		{"Credentials and the audit log", s.credentialRoutes()},
		{"The process", s.processRoutes()},
	}
}

func (s *server) routes() []route {
	var routes []route
	for _, f := range s.features() {
		routes = append(routes, f.routes...)
	}
	return routes
}

// mounts are other packages' handlers, which OpenAPI leaves out.
func (s *server) mounts() []route {
	mounts := []route{
		{pattern: "POST /mcp", needs: toRead, audit: unaudited, fresh: unmarked, serve: s.serveMCP()},
		{pattern: "GET /debug/pprof/", needs: toAdminister, audit: "profile", fresh: unmarked, serve: plain(http.HandlerFunc(pprof.Index))},
		{pattern: "GET /debug/pprof/profile", needs: toAdminister, audit: "profile", fresh: unmarked, serve: plain(http.HandlerFunc(pprof.Profile))},
		{pattern: "GET /debug/pprof/trace", needs: toAdminister, audit: "profile", fresh: unmarked, serve: plain(http.HandlerFunc(pprof.Trace))},
	}
	pages := plain(web.Handler(s.origins))
	for _, pattern := range web.Patterns {
		mounts = append(mounts, route{pattern: pattern, needs: toNothing, audit: unaudited, fresh: unmarked, serve: pages})
	}
	return mounts
}
