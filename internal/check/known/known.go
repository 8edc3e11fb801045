// Package known marks a test that shows an open bug as expected to fail. docs/known-issues has a file for each such bug.
//
// A marked test still runs, in a process of its own, and must fail for its stated reason. To see the failure itself:
//
//	QUILLMESH_SHOW_BUGS=1 go test ./internal/check/conformance -run NAME
package known

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"testing"
	"time"
)

// showBugs names the variable that lets an open bug's test fail in the open. It is off so that CI passes; set it while you work on the bug.
// Not measured; each bug has its entry in journal/bugs.
const showBugs = "QUILLMESH_SHOW_BUGS"

// Bug comes first in a test, or just after t.Parallel. The test's output must match the regular expression symptom.
// Once the bug is fixed the test passes, which is an error until the mark is taken away.
func Bug(t *testing.T, name, symptom string) {
	t.Helper()
	expect(t, name, symptom, false)
}

// RacyBug is Bug for a test that depends on timing, and so may pass by chance.
func RacyBug(t *testing.T, name, symptom string) {
	t.Helper()
	expect(t, name, symptom, true)
}

// Limit is Bug for what no build can fix. docs/limits.md describes each.
func Limit(t *testing.T, name, symptom string) {
	t.Helper()
	expect(t, name, symptom, false)
}

func expect(t *testing.T, name, symptom string, mayPass bool) {
	t.Helper()
	if os.Getenv(showBugs) != "" {
		return
	}
	output, err := runAlone(t)
	switch {
	case err == nil && bytes.Contains(output, []byte("\n--- SKIP: "+t.Name()+" ")):
		t.Skipf("known bug %s cannot be shown here:\n%s", name, output)
	case err == nil && mayPass:
		t.Skipf("known bug %s did not show this time", name)
	case err == nil:
		t.Fatalf("known bug %s did not show: if it is fixed, take away this mark and its known issue", name)
	case !regexp.MustCompile(symptom).Match(output):
		t.Fatalf("the test of known bug %s failed (%v), but not with %q:\n%s", name, err, symptom, output)
	}
	t.Skipf("known bug %s showed, as expected", name)
}

func runAlone(t *testing.T) (output []byte, err error) {
	alone := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+regexp.QuoteMeta(t.Name())+"$")
	if deadline, ok := t.Deadline(); ok {
		alone.Args = append(alone.Args, fmt.Sprint("-test.timeout=", time.Until(deadline)))
	}
	alone.Env = append(os.Environ(), showBugs+"=1")
	return alone.CombinedOutput()
}
