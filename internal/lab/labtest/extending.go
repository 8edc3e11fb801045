package labtest

import (
	"strconv"
	"testing"
)

const (
	// ExtensionText is in each entry that the Extending program logs in the newest format.
	ExtensionText = "~laterformat~"
	// TooEarly, in its environment, has it end each entry with a byte that the last release cannot read, whatever format is on.
	TooEarly = "QUILLMESH_PLANTED=too-early"
)

// Extending builds this source as a program that gives every entry, and every op in one, a field in its extension.
func Extending(t testing.TB) (binary string) {
	t.Helper()
	const file, logging = "core/replica/write.go", "e.Seen = r.state.Applied()"
	field := strconv.Quote("\xc2\x3e\x0d" + ExtensionText) // field 1000 of a protobuf message
	return PlantAll(t,
		Change{file, "import (", `import ("os"; "slices"; "quillmesh.dev/quillmesh/internal/wire"`},
		Change{file, logging, `if r.config.Shared.Format.On() == wire.NewestFormat {
				if e.Extension += ` + field + `; e.Op.Tokens != 0 {
					e.Op.Extension += ` + field + `
				}
			}
			` + logging},
		Change{file, "Data: e.Encode(), Entry: e}); r.writable()", "Data: append(e.Encode(), tooEarly...), Entry: e}); r.writable()"},
		Change{file, "const maxLogBytes", `var tooEarly = map[bool]string{true: "~"}[slices.Contains(os.Environ(), "` + TooEarly + `")]
			const maxLogBytes`},
	)(t)
}
