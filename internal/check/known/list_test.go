package known

import (
	"bytes"
	"cmp"
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/generated"
)

// issuesDir has one file for each open bug, so that fixing two bugs never changes the same file.
const issuesDir = "docs/known-issues"

type issue struct {
	name, area, text string
	hasTest          bool
}

var issueForm = regexp.MustCompile(`^# (\S+)\n\nArea: (.+)\n(Test: none\n)?\n((?s).+)\n$`)

func readIssues(t *testing.T) []issue {
	files, err := fs.Glob(project, issuesDir+"/*.md")
	if err != nil {
		t.Fatal(err)
	}
	var issues []issue
	for _, file := range files {
		if path.Base(file) == "README.md" {
			continue
		}
		content, err := fs.ReadFile(project, file)
		if err != nil {
			t.Fatal(err)
		}
		found := issueForm.FindStringSubmatch(string(content))
		if found == nil || found[1]+".md" != path.Base(file) {
			t.Fatalf(`%s needs "# NAME" as in its own name, a blank line, "Area: AREA", a blank line and its text`, file)
		}
		issues = append(issues, issue{name: found[1], area: found[2], hasTest: found[3] == "", text: found[4]})
	}
	return issues
}

const listOpening = `<!-- Generated from the other files in this folder by "make generated". DO NOT EDIT. -->
# Known issues

These break a promise, and are not yet fixed. Each name belongs to a test that shows the bug, unless it says otherwise:
[how to run one](../../CONTRIBUTING.md#open-bugs). [Limits](../limits.md) has what no build can fix.
`

func TestGeneratedListOfKnownIssuesIsCurrent(t *testing.T) {
	issues := readIssues(t)
	slices.SortStableFunc(issues, func(a, b issue) int { return cmp.Compare(a.area, b.area) })
	page := bytes.NewBufferString(listOpening)
	for i, issue := range issues {
		if i == 0 || issue.area != issues[i-1].area {
			fmt.Fprintf(page, "\n## %s\n\n| | what happens |\n| --- | --- |\n", issue.area)
		}
		label := fmt.Sprintf("[`%s`](%[1]s.md)", issue.name)
		if !issue.hasTest {
			label += " (no test)"
		}
		fmt.Fprintf(page, "| %s | %s |\n", label, strings.Join(strings.Fields(issue.text), " "))
	}
	generated.Want(t, issuesDir+"/README.md", page.Bytes())
}
