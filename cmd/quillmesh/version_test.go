package main

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestTheReleaseHasOneNumber(t *testing.T) {
	for file, pattern := range map[string]string{
		"Makefile":                      `VERSION \?= (.*)`,
		"CHANGELOG.md":                  `\n## (.*)`,
		"clients/python/pyproject.toml": `\nversion = "(.*)"`,
		"docs/python.md":                `quillmesh-([0-9.]+)-py3`,
		"docs/typescript.md":            `quillmesh-client-(.*)\.tgz`,
	} {
		content, err := os.ReadFile("../../" + file)
		if err != nil {
			t.Fatal(err)
		}
		found := regexp.MustCompile(pattern).FindStringSubmatch(string(content))
		if found == nil || found[1] != release && found[1]+".0" != release {
			t.Errorf("%s has %q, and the program is %s", file, found, release)
		}
	}
	if !strings.HasPrefix(build(), release) {
		t.Errorf("the build is called %s", build())
	}
}
