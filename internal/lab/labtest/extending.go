package labtest

import (
	"strconv"
	"testing"
)

const (
	// ExtensionText is in each entry that the Extending program logs in the newest format.
	ExtensionText = "~laterformat~"
	// TooEarly, in its environment, has it write that form whatever format is on.
	TooEarly = "QUILLMESH_PLANTED=too-early"
)

// Extending builds this source as a program that gives every entry, and every op in one, a field in its extension.
func Extending(t testing.TB) (binary string) {
	t.Helper()
	const file, logging = "core/replica/write.go", "e.Seen = r.state.Applied()"
	field := strconv.Quote("\xc2\x3e\x0d" + ExtensionText) // field 1000 of a protobuf message
	return PlantAll(t,
		Change{file, "import (", `import ("os"; "slices"; "quillmesh.dev/quillmesh/internal/wire"`},
		Change{file, logging, `if r.config.Shared.Format.On().Has(wire.Extensions) || tooEarly {
				if e.Extension = ` + field + `; e.Op.Tokens != 0 {
					e.Op.Extension = e.Extension
				}
			}
			` + logging},
		Change{file, "const maxLogBytes", `var tooEarly = slices.Contains(os.Environ(), "` + TooEarly + `")
			const maxLogBytes`},
	)(t)
}
