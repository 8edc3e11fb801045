//go:build long

package attack

import (
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestAFloodOfLargeWallsHoldsUpNoBystander(t *testing.T) {
	attack := All[slices.IndexFunc(All, func(a Attack) bool { return a.Name == "walls" })]
	result, err := Run(t.Context(), attack, Options{Binary: labtest.Binary(t), Dir: t.TempDir(), Memory: 512e6, Duration: 10 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	if result.Gap > MaxGap {
		t.Errorf("the bystander had a gap of %v", result.Gap)
	}
}
