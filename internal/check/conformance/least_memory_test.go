//go:build long

package conformance

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestOldVersionsDoNotMakeABusyContractTooLargeToExport(t *testing.T) {
	c := labtest.Start(t, lab.Config{PoolLimit: 1e15, Memory: 512_000_000, Delays: &lab.Delays{}})
	contract := createBusy(t, c, "contract", 3_000_000)
	sendLoad(t.Context(), c, []int{0, 1, 2}, 15_000, 250_000, func() *busyDoc { return contract })
	if a := retryFor(c.Nodes[0], "GET /v1/docs/contract/docx", "", time.Minute); a.status != 200 {
		t.Errorf("the export got %d %s", a.status, a.Detail)
	}
}
