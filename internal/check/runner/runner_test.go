package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// module is a project that no rule mentions, with one test of each kind and each way to fail.
var module = map[string]string{
	"go.mod":      "module example\ngo 1.26",
	durationsFile: "race gone TestGone\t9.0\nrace a/x TestPasses\t500.0\n",
	"a/x/x_test.go": `package x; import "testing"
func TestPasses(t *testing.T) { t.Log("--- FAIL: TestPasses (0.00s)"); t.Run("part", func(t *testing.T) { t.Log("early"); t.Skip("no tool") }) }
func TestSkips(t *testing.T) { t.Skip() }
func TestFails(t *testing.T) { t.Run("part", func(t *testing.T) { t.Error("the reason") }) }
func TestBugOpen(t *testing.T) {}
func FuzzSeeds(f *testing.F) { f.Add(1); f.Fuzz(func(*testing.T, int) {}) }`,
	"a/x/long_test.go":   "//go:build long\n\npackage x; import \"testing\"\nfunc TestLong(t *testing.T) {}",
	"a/x/norace_test.go": "//go:build !race\n\npackage x; import \"testing\"\nfunc TestOnlyPlain(t *testing.T) {}",
	"a/x/faults_test.go": "//go:build faults\n\npackage x; import \"testing\"\nfunc TestOnlyFaults(t *testing.T) {}",
	"b/x/x_test.go": `package x; import "testing"
func TestPanics(t *testing.T) { go panic("the panic"); select {} }
func TestAfterThePanic(t *testing.T) {}`,
	"silent/x_test.go": `package x; import ("flag"; "testing")
func TestMain(m *testing.M) { flag.Parse(); flag.Set("test.skip", "LeftOut"); m.Run() }
func TestLeftOut(t *testing.T) {}`,
	"racy/x_test.go": `package x; import "testing"
func TestRaces(t *testing.T) { n, done := 0, make(chan bool); go func() { n++; close(done) }(); n++; <-done }`,
	"broken/x_test.go": "package x; import \"testing\"\nfunc TestBroken(t *testing.T) { undefined() }",
	"tagged/x_test.go": "//go:build unheard\n\npackage x; import \"testing\"\nfunc TestUnheardOf(t *testing.T) {}",
}

func TestEveryTestOfANewProjectRunsOrFailsTheRun(t *testing.T) {
	root, runner := t.TempDir(), filepath.Join(t.TempDir(), "runner")
	if err := command("go", "build", "-o", runner, "."); err != nil {
		t.Fatal(err)
	}
	for name, content := range module {
		check(os.MkdirAll(filepath.Dir(filepath.Join(root, name)), 0o755))
		check(os.WriteFile(filepath.Join(root, name), []byte(content), 0o644))
	}
	for _, c := range []struct {
		flags, last string
		says        []string
	}{
		{"-test -test-long -run=.", "6 passed, 9 failed, 1 skipped", []string{
			"the reason", "FAIL race a/x TestFails\n    make test ONLY='^a/x$' RUN='^TestFails$'\n",
			"the panic", "TestPanics did not finish", "TestAfterThePanic did not finish", "TestLeftOut did not finish",
			"SKIP race a/x TestPasses/part: no tool\n", "SKIP race a/x TestSkips: it gave no reason\n",
			"DATA RACE", "undefined: undefined", "tagged/x_test.go is in no build"}},
		{"-test-long -only=a/x", "2 passed, 0 failed, 0 skipped", nil},
		{"-test -only=a/x -run=Only", "2 passed, 0 failed, 0 skipped", nil},
		{"-test -only=a/x -run=Long", "0 passed, 1 failed, 0 skipped", []string{"no test was chosen"}},
	} {
		run := exec.Command(runner, strings.Fields(c.flags)...)
		run.Dir = root
		output, err := run.CombinedOutput()
		if !strings.HasSuffix(string(output), "\n"+c.last+"\n") || (err == nil) != strings.Contains(c.last, " 0 failed") {
			t.Errorf("%s ends with %v, and should end with %q:\n%s", c.flags, err, c.last, output)
		}
		for _, words := range c.says {
			if !strings.Contains(string(output), words) {
				t.Errorf("%s does not say %q:\n%s", c.flags, words, output)
			}
		}
	}
}

func TestTheWebsSkipsAreListedWithTheirReasons(t *testing.T) {
	var out strings.Builder
	s := summary{out: &out, took: durations{}}
	s.add(result{job: &job{file: "web/test/x.test.ts"}, output: "✔ types (1.2ms)\n﹣ pastes (0.3ms) # no browser\nℹ tests 2\nℹ pass 1\nℹ skipped 1\n"})
	if !s.finish() || !strings.Contains(out.String(), "SKIP web/test/x.test.ts pastes: no browser\n") {
		t.Error(&out)
	}
}
