package setting

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/wire"
)

func TestEveryKindNamesItsFormat(t *testing.T) {
	for kind := range kinds {
		if kind.Feature().Format() > wire.NewestFormat {
			t.Errorf("the %v could never be logged: list it in kindFeatures", kind)
		}
	}
	if format := kinds.Feature().Format(); format <= wire.NewestFormat {
		t.Errorf("the next kind would have format %d without being listed", format)
	}
}
