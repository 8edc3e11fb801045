package main

import (
	"os"
	"path"
	"regexp"
	"slices"
	"testing"
)

// A written test is one that the project's sources hold.
type written struct {
	test
	long, startsNodes bool
}

var (
	anything  = regexp.MustCompile("")
	importLab = regexp.MustCompile(`"quillmesh.dev/quillmesh/internal/lab[/"]`)
)

// writtenTests gives each test once for each build that runs it. It compiles nothing, and moves to the module's root.
func writtenTests(t *testing.T) (all []written) {
	t.Chdir("../../..")
	packages, err := findPackages(anything)
	if err != nil {
		t.Fatal(err)
	}
	for _, p := range packages {
		startsNodes := map[string]bool{} // by test
		for b, files := range p.files {
			for _, file := range files {
				source, err := os.ReadFile(path.Join(p.dir, file))
				if err != nil {
					t.Fatal(err)
				}
				for _, match := range testFunction.FindAllSubmatch(source, -1) {
					name := string(match[1])
					p.tests[b], startsNodes[name] = append(p.tests[b], name), importLab.Match(source)
					if longTag.Match(source) {
						p.long = append(p.long, name)
					}
				}
			}
		}
		for name, starts := range startsNodes {
			for _, b := range p.builds(name) {
				all = append(all, written{test{b, p.dir, name}, p.isLong(name), starts})
			}
		}
	}
	return all
}

// alternatives writes a pattern out as patterns that have no "|". It takes no escaped bracket into account.
func alternatives(pattern string) []string {
	var opened []int
	for i, c := range pattern {
		switch {
		case c == '(':
			opened = append(opened, i)
		case c == ')':
			opened = opened[:len(opened)-1]
		case c == '|' && len(opened) == 0:
			return append(alternatives(pattern[:i]), alternatives(pattern[i+1:])...)
		}
	}
	group := regexp.MustCompile(`\([^()]*\|[^()]*\)`).FindStringIndex(pattern)
	if group == nil {
		return []string{pattern}
	}
	var all []string
	for _, choice := range alternatives(pattern[group[0]+1 : group[1]-1]) {
		all = append(all, alternatives(pattern[:group[0]]+choice+pattern[group[1]:])...)
	}
	return all
}

func TestAlternativesAreWrittenOut(t *testing.T) {
	want := []string{"ab d", "ac d", "e(f)?", "gh", "gi", "gj"}
	got := alternatives("a(b|c) d|e(f)?|g(h|(i|j))")
	if !slices.Equal(slices.Compact(slices.Sorted(slices.Values(got))), want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

// Rules go by names, so a test that is renamed or moved would otherwise lose its cores unseen.
func TestEveryAlternativeOfEveryRuleIsTheFirstMatchOfSomeTest(t *testing.T) {
	var unruled, inFolders []string
	for _, w := range writtenTests(t) {
		unruled, inFolders = append(unruled, w.String()), append(inFolders, w.dir+" "+w.name)
	}
	for _, j := range otherJobs(selection{short: true, only: anything, run: anything}, nil) {
		unruled = append(unruled, j.name())
	}
	wantMatched := func(pattern *regexp.Regexp, names []string) {
		for _, alternative := range alternatives(pattern.String()) {
			if !slices.ContainsFunc(names, regexp.MustCompile(alternative).MatchString) {
				t.Errorf("%q in rules.go applies to no test: give it the test's new name, or delete it", alternative)
			}
		}
	}
	for _, rule := range declared {
		wantMatched(rule.matches, unruled)
		unruled = slices.DeleteFunc(unruled, rule.matches.MatchString)
	}
	wantMatched(tooSlowForDetector, inFolders)
}
