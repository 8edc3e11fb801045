package docx

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/writing"
)

// The definition of each list is built in memory, and tens of thousands take longer than a request may.
func TestAnExportGainsOnlySoManyLists(t *testing.T) {
	const lists = 5001
	o := openText(t, strings.Repeat("\n", lists))
	var operations []operation.Operation
	for i := range lists {
		list := property.Look{"list": fmt.Sprint("legal:", i)}
		operations = append(operations, operation.Operation{Op: "paragraph", From: i, To: i, Set: list})
	}
	o.operate(operations...)
	if err := Export(t.Context(), io.Discard, o.at(0), Outgoing); err != writing.ErrTooManyLists {
		t.Errorf("an export with %d new lists gave %v", lists, err)
	}
}
