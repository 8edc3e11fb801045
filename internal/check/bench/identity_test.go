package bench

import (
	"context"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestSecurePeakGivesEveryoneACredential(t *testing.T) {
	t.Parallel()
	s := peak()
	play := s.play
	s.play = func(ctx context.Context, r *run) error {
		if err := play(ctx, r); err != nil {
			return err
		}
		names := map[auth.Role]map[string]bool{auth.Agent: {}, auth.Editor: {}}
		expect := func(id, credential string, role auth.Role) {
			var me struct {
				Name string
				Role auth.Role
			}
			q := question{credential: credential, line: "GET /v1/me"}
			if r.ask(r.docs[0], r.homes[0], q, &me); me.Role != role || !strings.HasPrefix(id, me.Name+"/") {
				t.Fatalf("%s should have the role %v, and is %+v", id, role, me)
			}
			names[role][me.Name] = true
		}
		for _, home := range r.homes {
			for _, w := range r.docs[0].agents[home.index] {
				expect(w.name, w.credential, auth.Agent)
			}
			for _, w := range r.docs[0].editors[home.index] {
				expect(w.name, w.credential, auth.Editor)
			}
		}
		for _, who := range r.reviewers.staff {
			expect(who.prefix, who.credential, auth.Editor)
		}
		if agents, editors := len(names[auth.Agent]), len(names[auth.Editor]); agents != 3*133 || editors != 150+reviewerCount {
			t.Errorf("there are %d names of agents, and %d of editors", agents, editors)
		}
		return nil
	}
	report, err := Run(t.Context(), s, Options{Size: 50_000, Rate: 100, Watchers: 3, Duration: time.Second,
		Lab: lab.Config{Binary: labtest.Binary(t), Dir: t.TempDir(), Secure: true}})
	if err != nil || !report.OK {
		t.Fatalf("%+v %v", report, err)
	}
}
