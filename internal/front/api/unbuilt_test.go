package api

import (
	"strings"
	"testing"
)

func TestAFilterThatIsNotBuiltIsRefusedAndNotIgnored(t *testing.T) {
	r := newRig(t, Options{})
	r.put("lease", "Rent is due.")
	for _, path := range []string{"/v1/docs?needs=me&author=ann"} {
		if a := r.do("GET "+path, ""); a.StatusCode != 400 || !strings.Contains(a.body, "does not have") {
			t.Errorf("%s gets %d %s", path, a.StatusCode, a.body)
		}
	}
}
