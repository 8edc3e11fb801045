package known

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

var (
	mark  = regexp.MustCompile(`(?:known\.(?:Racy)?Bug\(\s*\w+, |knownBug\(\s*)"([^"]+)"`)
	issue = regexp.MustCompile("`([a-z-]+-[0-9]+)`")
)

func TestTheKnownIssuesAreThoseThatTestsShow(t *testing.T) {
	project, marked := os.DirFS("../../.."), map[string]bool{}
	err := fs.WalkDir(project, ".", func(path string, d fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case d.IsDir() && path != "." && (d.Name() == "node_modules" || strings.HasPrefix(d.Name(), ".")):
			return fs.SkipDir
		case !strings.HasSuffix(path, "_test.go") && !strings.HasSuffix(path, ".test.ts"):
			return nil
		}
		source, err := fs.ReadFile(project, path)
		for _, found := range mark.FindAllSubmatch(source, -1) {
			marked[string(found[1])] = true
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	readme, err := fs.ReadFile(project, "README.md")
	if err != nil {
		t.Fatal(err)
	}
	_, issues, _ := strings.Cut(string(readme), "## Known issues")
	described := map[string]bool{}
	for _, found := range issue.FindAllStringSubmatch(issues, -1) {
		if described[found[1]] = true; !marked[found[1]] {
			t.Errorf("no test shows the known issue %s", found[1])
		}
	}
	for name := range marked {
		if !described[name] {
			t.Errorf("the README's known issues lack %s", name)
		}
	}
}
