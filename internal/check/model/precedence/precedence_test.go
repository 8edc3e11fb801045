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
