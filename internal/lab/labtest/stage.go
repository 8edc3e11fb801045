package labtest

import "testing"

// Stage sets up a case that real processes can miss by their timing, until setUp reports that it holds.
// The test fails if it never does. Only the setting up is repeated, so setUp must not judge the case itself.
func Stage(t testing.TB, what string, setUp func() (holds bool)) {
	t.Helper()
	const tries = 8
	for range tries {
		if setUp() {
			return
		}
		t.Logf("setting up again, since it was not so that %s", what)
	}
	t.Fatalf("in %d tries, it was never so that %s", tries, what)
}
