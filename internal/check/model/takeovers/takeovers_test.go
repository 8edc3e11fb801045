//go:build !race

package takeovers

import (
	"flag"
	"testing"
)

var claims = flag.Uint("claims", 2, "how many claims to search; three take 3 GB")

func TestTwoTakeoversNeverBothGoOn(t *testing.T) {
	states, err := Check(uint8(*claims), "")
	if t.Logf("%d states", states); err != nil {
		t.Error(err)
	}
}

func TestEveryRuleIsNeeded(t *testing.T) {
	for _, weakened := range Weakenings {
		_, err := Check(2, weakened)
		if t.Logf("If we %s: %v", weakened, err); err == nil {
			t.Errorf("nothing breaks if we %s", weakened)
		}
	}
}
