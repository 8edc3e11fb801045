package known

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

var markName = regexp.MustCompile("`([a-z-]+-[0-9]+|K[0-9]+)`")

func TestTheKnownIssuesAreThoseThatTestsShow(t *testing.T) {
	wantDescribed(t, `known\.(?:Racy)?Bug\(\s*\w+, |knownBug\(\s*`, "README.md", "## Known issues")
}

func TestTheLimitsAreThoseThatTestsShow(t *testing.T) {
	wantDescribed(t, `known\.(?:Racy)?Limit\(\s*\w+, `, "docs/limits.md", "## What no build can fix")
}

// wantDescribed demands that a page, from a heading on, has just the names that tests give to a mark.
func wantDescribed(t *testing.T, call, page, heading string) {
	mark := regexp.MustCompile(`(?:` + call + `)"([^"]+)"`)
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
	content, err := fs.ReadFile(project, page)
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(content), heading)
	described := map[string]bool{}
	for _, found := range markName.FindAllStringSubmatch(section, -1) {
		if described[found[1]] = true; !marked[found[1]] {
			t.Errorf("no test shows %s, which %s describes", found[1], page)
		}
	}
	for name := range marked {
		if !described[name] {
			t.Errorf("%s does not describe %s under %q", page, name, heading)
		}
	}
}
