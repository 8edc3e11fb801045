package labtest

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/lab"
)

// CheckNothingMisread searches a node's log for data that it could not read.
// A node that took something new for damage would have been refilled, and so would give the right answers.
func CheckNothingMisread(n *lab.Node) error {
	log, err := os.ReadFile(n.Log)
	for line := range strings.Lines(string(log)) {
		misread := func(sign string) bool { return strings.Contains(line, sign) }
		if slices.ContainsFunc([]string{"damaged", "malformed", "peer protocol"}, misread) {
			return fmt.Errorf("%s says: %s", n, line)
		}
	}
	return err
}
