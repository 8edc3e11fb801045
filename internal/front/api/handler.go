package api

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/ops/dispatch"
	"quillmesh.dev/quillmesh/internal/problem"
)

func (s *server) newMux() *http.ServeMux {
	mux := http.NewServeMux()
	routes := append(s.routes(), s.mounts()...)
	for _, r := range routes {
		if err := r.check(); err != nil {
			panic(err)
		}
		mux.Handle(r.pattern, s.handler(r, unknownFieldsOf(r, routes)))
	}
	mux.HandleFunc("/", s.unrouted)
	return mux
}

// check refuses a route that leaves out one of its rules.
func (r route) check() error {
	switch {
	case r.needs.open() && !r.needs.anyone:
		return fmt.Errorf("%s does not say which right it needs", r.pattern)
	case r.audit == "":
		return fmt.Errorf("%s does not say what the audit log calls it", r.pattern)
	case r.fresh == 0:
		return fmt.Errorf("%s does not say how fresh its answer is", r.pattern)
	}
	return nil
}

// handler applies a route's rules, in this order: the caller's bounds and right, the audit record, and freshness.
// Each operation then gets its deadline from the call's request, and waits for that record if it changes anything.
func (s *server) handler(route route, unknown unknownFields) http.HandlerFunc {
	refuse, times := refuserFor(route.pattern), timesOf(route)
	hasDoc, edits := strings.Contains(route.pattern, "{doc}"), isEdit(strings.TrimPrefix(route.pattern, "POST "))
	withID, hasID := idRouteOf(route.pattern)
	_, streams := route.answer.(media)
	serveMarked := func(c *call) error {
		if err := s.markFreshness(c, route.fresh); err != nil {
			return err
		}
		if unknown.areRefused && route.request == nil { // A lift with {"names": ["tom"]} would lift the wall for everyone.
			if err := s.decodeIfAny(c, new(struct{})); err != nil {
				return err
			}
		}
		return route.serve(c)
	}
	serve := func(c *call) (err error) {
		if c.who, err = s.enter(c.r, route.needs); err != nil {
			return err
		}
		defer c.leave()
		c.who.connection = connectionOf(c.r)
		if hasID {
			c.r.SetPathValue(withID.wildcard, idOfAlias(c.r.PathValue(withID.wildcard)))
		}
		if hasDoc {
			c.doc = c.r.PathValue("doc")
			if err := checkName("document", c.doc); err != nil {
				return err
			}
		}
		if err := s.authorize(c); err != nil {
			return err
		}
		if name := c.who.name(); name != "" && !edits { // An edit renders nothing and is soon over, so it is spared the copies.
			c.r = c.r.WithContext(memory.WithOwner(c.r.Context(), name))
			if !route.needs.shutsOut {
				defer c.endAtRevocation()()
			}
		}
		if c.who.credential != nil && (c.changes || route.needs.shutsOthersOut()) {
			c.r = c.r.WithContext(access.WithCaller(c.r.Context(), c.asAdmitted()))
		}
		c.out = guardedWriter{ResponseWriter: c.w, call: c, harmless: route.needs.shutsOut} // A caller may shut out itself.
		c.w = &c.out
		c.req = dispatch.Request{Table: s.table, Context: c.r.Context(), Gate: c, Streaming: streams}
		return c.out.finish(s.serveAudited(route.audit, c, serveMarked))
	}
	return func(w http.ResponseWriter, r *http.Request) {
		c := &call{w: w, r: r, needs: route.needs, changes: route.needs.changes(r.Method), unknownFields: &unknown, stopwatch: times.start()}
		err := serve(c)
		if err != nil {
			s.recordRefusal(c, err)
			refuse(w, err)
		}
		c.stopwatch.stop(err)
	}
}

// reading is a request that may only read, for work that does not end with a call's context.
func (s *server) reading(ctx context.Context) *dispatch.Request {
	return &dispatch.Request{Table: s.table, Context: ctx}
}

// unrouted gives the mux's 404 and 405 the form of every other error.
func (s *server) unrouted(w http.ResponseWriter, r *http.Request) {
	if s.rejoinID(r) {
		s.mux.ServeHTTP(w, r)
		return
	}
	var allowed []string
	for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodPost, http.MethodDelete} {
		if _, pattern := s.mux.Handler(&http.Request{Method: method, URL: r.URL}); pattern != "/" {
			allowed = append(allowed, method)
		}
	}
	if len(allowed) == 0 {
		refuse(w, problem.New(problem.NotFound, "no such path: /openapi.json lists them"))
		return
	}
	w.Header().Set("Allow", strings.Join(allowed, ", "))
	refuse(w, problem.New(problem.MethodNotAllowed, "use %s for this path", strings.Join(allowed, " or ")))
}
