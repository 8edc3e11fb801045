package api

import (
	"strings"
	"testing"
)

func TestAFilterThatIsNotBuiltIsRefusedAndNotIgnored(t *testing.T) {
	r := newRig(t, Options{})
	r.put("lease", "Rent is due.")
	for _, path := range []string{"/v1/pool/spend?month=2027-01", "/v1/docs/lease/spend?month=2027-01"} {
		if a := r.do("GET "+path, ""); a.StatusCode != 400 || !strings.Contains(a.body, "does not have") {
			t.Errorf("%s gets %d %s", path, a.StatusCode, a.body)
		}
	}
}
