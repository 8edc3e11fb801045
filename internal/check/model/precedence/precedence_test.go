//go:build !race

package precedence

import (
	"flag"
	"testing"
)

var (
	authors      = flag.Int("authors", 2, "how many sites may log a copy")
	replacements = flag.Int("replacements", 1, "how many sites may restart without a seal")
)

func TestOneContentIsKeptAndItIsTheOneShown(t *testing.T) {
	states, err := Check(*authors, *replacements, "")
	if err != nil {
		t.Error(err)
	}
	t.Logf("%d states", states)
}

func TestEveryPartOfTheRuleIsNeeded(t *testing.T) {
	for _, weakened := range Weakenings {
		_, err := Check(*authors, *replacements, weakened)
		if err == nil {
			t.Errorf("nothing breaks if we %s", weakened)
		}
		t.Logf("If we %s: %v", weakened, err)
	}
}

// One author has restarted, and the arbiter is on a disk that nothing marks as old. Two histories then leave the same facts
// at all three sites, and have shown different contents. So no rule of the view change can keep just one.
func TestNoRuleCanChooseOnceTwoSitesHaveRestarted(t *testing.T) {
	type facts struct {
		promises
		onDisk  [3]uint8 // of the author that has restarted
		running replica
	}
	shown := map[facts]set{}
	m := search{authors: only(0) | only(1), participants: allSites, replaced: only(0) | only(arbiter), bad: only(arbiter)}
	isUndecidable := false
	m.visit = func(s *state) {
		if a := s.replicas[0]; s.promises.from == allSites {
			f := facts{s.promises, [3]uint8{a.content, a.stamp, uint8(a.voted)}, s.replicas[1]}
			shown[f] |= s.shown
			isUndecidable = isUndecidable || s.clash(shown[f])
		}
	}
	if _, err := m.run(); err != nil || !isUndecidable {
		t.Error("the facts always tell which content was shown:", err)
	}
}
