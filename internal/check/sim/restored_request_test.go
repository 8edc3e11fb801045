package sim

import (
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// script plays a scenario's commands from a test that also needs Go.
func script(t *testing.T) (s *scenario, play func(commands string) string) {
	s = newScenario()
	return s, func(commands string) string { return s.play(t, &datadriven.TestData{Input: commands}) }
}

// The copies have C's request to accept, and not A's to reject, which beat it.
func TestARestoredBackupHasNoAcceptanceThatWasRefused(t *testing.T) {
	const a, c mesh.Site = 0, 2
	s, play := script(t)
	play("begin\n edit A x\n wait 1s")
	doc := s.setup.Docs[0]
	record := func(at mesh.Site, id string, pins func(review.Text) []text.Pin) {
		p := s.sites[at].process
		s.onNewestText(p, doc, func(t review.Text, version string) {
			s.ifRecorded(p, replica.Edit{Doc: doc, ID: id, Base: version, Pins: pins(t)}, func() {})
		})
		s.run(time.Second)
	}
	ask := func(at mesh.Site, verdict review.Act) {
		record(at, string(verdict), func(t review.Text) []text.Pin { return t.Named("s")[0].RequestPins(verdict, text.Author{Name: "ann"}) })
	}
	verdicts := func() []review.Act {
		return s.call(s.sites[a].process, doc, &pendingRequest{request: &replica.Verdict{Doc: doc, ID: "s"}, apart: true}).Verdicts
	}
	record(a, "s", func(t review.Text) []text.Pin {
		return (&review.Suggestion{ID: "s", Mode: review.Suggest, Guards: t.Guards([]text.Patch{{Delete: 1}})}).Pins()
	})

	play("backup A as=a\n hold A> update")
	ask(a, review.Rejected)
	play("drop >A update")
	ask(c, review.Accepted)
	play("backup B as=b\n backup C as=c\n release\n wait 1s\n heal\n wait 1s")
	if got := verdicts(); len(got) != 1 || got[0] != review.Rejected {
		t.Fatalf("before the restore the verdicts are %v", got)
	}

	clear(s.committed[:]) // The oracle is to forget what the restore gives up.
	s.docs[doc].news = nil
	play("crash A B C\n start A disk=a\n start B disk=b\n start C disk=c\n wait 5s")
	if got := verdicts(); len(got) > 0 {
		t.Fatalf("after the restore the verdicts are %v", got)
	}
	ask(a, review.Rejected)
	if got := verdicts(); len(got) != 1 || got[0] != review.Rejected {
		t.Errorf("when it is rejected again the verdicts are %v", got)
	}
}
