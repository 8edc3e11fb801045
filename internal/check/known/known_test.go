package known

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

var project = os.DirFS("../../..")

func TestTheKnownIssuesAreThoseThatTestsShow(t *testing.T) {
	described := map[string]bool{}
	for _, issue := range readIssues(t) {
		if issue.hasTest {
			described[issue.name] = true
		}
	}
	wantMarked(t, `known\.(?:Racy)?Bug\(\s*\w+, |knownBug\(\s*`, described, issuesDir)
}

func TestTheLimitsAreThoseThatTestsShow(t *testing.T) {
	const page = "docs/limits.md"
	content, err := fs.ReadFile(project, page)
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(content), "## What no build can fix")
	described := map[string]bool{}
	for _, found := range regexp.MustCompile("`([a-z-]+-[0-9]+|K[0-9]+)`").FindAllStringSubmatch(section, -1) {
		described[found[1]] = true
	}
	wantMarked(t, `known\.(?:Racy)?Limit\(\s*\w+, `, described, page)
}

// wantMarked demands that the described names are just those that tests give to a mark.
func wantMarked(t *testing.T, call string, described map[string]bool, where string) {
	mark, marked := regexp.MustCompile(`(?:`+call+`)"([^"]+)"`), map[string]bool{}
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
	for name := range described {
		if !marked[name] {
			t.Errorf("no test shows %s, which %s describes", name, where)
		}
	}
	for name := range marked {
		if !described[name] {
			t.Errorf("%s does not describe %s, which a test shows", where, name)
		}
	}
}
