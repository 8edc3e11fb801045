package api

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"quillmesh.dev/quillmesh/internal/ops/admin"
	"quillmesh.dev/quillmesh/internal/problem"
)

func TestARouteThatLeavesOutARuleIsRefused(t *testing.T) {
	s := newServer(t.Context(), newFakeNode(), Options{})
	for _, whole := range append(s.routes(), s.mounts()...) {
		noRight, noAudit, noFreshness := whole, whole, whole
		noRight.needs, noAudit.audit, noFreshness.fresh = right{}, "", 0
		if err := whole.check(); err != nil {
			t.Error(err)
		}
		if noRight.check() == nil || noAudit.check() == nil || noFreshness.check() == nil {
			t.Errorf("%s passes without one of its rules", whole.pattern)
		}
	}
}

// These handlers do nothing about the rules, as a newcomer's might not.
func TestACarelessHandlerCannotChangeAnythingUnrecordedOrOnAReadersRight(t *testing.T) {
	for _, c := range []struct {
		method    string
		needs     right
		diskFault error
		status    int
	}{
		{"POST", toErase, nil, http.StatusNoContent},
		{"POST", toErase, problem.New(problem.Overloaded, "the disk hangs"), http.StatusServiceUnavailable},
		{"GET", toErase, nil, http.StatusInternalServerError},
		{"POST", toRead, nil, http.StatusInternalServerError},
	} {
		n, erased := newFakeNode(), false
		n.audit.fault = c.diskFault
		s := newServer(t.Context(), erasingNode{n, func() error {
			if lines, _ := n.audit.Lines("", 0); len(lines) != 1 || lines[0].Action != "shred" {
				t.Errorf("as the change begins, the log has %+v", lines)
			}
			erased = true
			return nil
		}}, Options{})
		shred := func(c *call) error {
			if _, err := admin.EraseOp.Do(&c.req, admin.Erasure{Doc: "evidence"}); err != nil {
				return err
			}
			return c.replyNothing()
		}
		w := httptest.NewRecorder()
		s.handler(route{pattern: c.method + " /shred", needs: c.needs, audit: "shred", fresh: unmarked, serve: shred}, unknownFields{})(w, httptest.NewRequest(c.method, "/shred", nil))
		if w.Code != c.status || erased != (c.status == http.StatusNoContent) {
			t.Errorf("%s by %v, with the disk's fault %v: status %d, erased %t", c.method, c.needs.Roles, c.diskFault, w.Code, erased)
		}
	}
}
