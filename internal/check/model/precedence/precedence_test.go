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

// With -replacements 3, the first test searches every other choice of sites too.
func TestOneContentIsKeptThoughAnAuthorAndTheArbiterRestart(t *testing.T) {
	check := func(bad set, weakened Weakening) error {
		m := search{weakened: weakened, authors: only(0) | only(1), participants: allSites, replaced: only(0) | only(arbiter), bad: bad}
		_, err := m.run()
		return err
	}
	if err := check(only(arbiter), ""); err != nil {
		t.Error(err)
	}
	for weakened, bad := range map[Weakening]set{CountUnbacked: only(arbiter), VoteLateUnbacked: only(arbiter), VoteUnbacked: only(0), BackBeside: 0} {
		if check(bad, weakened) == nil {
			t.Errorf("nothing breaks if we %s", weakened)
		}
	}
}
