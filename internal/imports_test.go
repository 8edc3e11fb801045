package internal_test

import (
	"os/exec"
	"strings"
	"testing"
)

const module = "quillmesh.dev/quillmesh/"

// mayNotImport lists, for each folder, those that its packages must not need, directly or through others. Tests are exempt.
var mayNotImport = map[string][]string{
	"cmd/quillmesh":     {"internal/check"},
	"internal/ops":      {"internal/front"},
	"internal/node":     {"internal/front", "internal/ops"},
	"internal/identity": {"internal/front", "internal/ops", "internal/node"},
	"internal/formats":  {"internal/front", "internal/ops", "internal/node"},
	"internal/core":     {"internal/front", "internal/ops", "internal/node", "internal/identity", "internal/formats"},
}

func TestImportsRunOneWay(t *testing.T) {
	for folder, forbidden := range mayNotImport {
		listed, err := exec.Command("go", "list", "-buildvcs=false", "-f", `{{.ImportPath}} {{join .Deps " "}}`, module+folder+"/...").Output()
		if err != nil || len(listed) == 0 {
			t.Fatalf("cannot list the packages in %s: %v", folder, err)
		}
		for line := range strings.Lines(string(listed)) {
			packages := strings.Fields(line)
			for _, needed := range packages[1:] {
				for _, other := range forbidden {
					if strings.HasPrefix(needed+"/", module+other+"/") {
						t.Errorf("%s needs %s", packages[0], needed)
					}
				}
			}
		}
	}
}
