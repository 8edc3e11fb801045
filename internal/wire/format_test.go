package wire

import (
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/problem"
)

func TestAFeatureIsRefusedUntilItsFormatIsOn(t *testing.T) {
	for feature, row := range features {
		if feature == unnamed || feature == Base {
			continue
		}
		if row.format <= BaseFormat || row.format > NewestFormat {
			t.Errorf("%s has format %d", row.name, row.format)
		}
		why := (row.format - 1).Require(feature)
		if why == nil || why.Code != problem.FormatOff || why.Code.Status() != 409 ||
			!strings.Contains(why.Detail, "finish-upgrade 1") {
			t.Errorf("before its format, %s gets %v", row.name, why)
		}
		if why := row.format.Require(feature); why != nil {
			t.Errorf("in its format, %s gets %v", row.name, why)
		}
	}
}

func TestAKindThatNamesNoFeatureIsInNoFormat(t *testing.T) {
	kinds := Kinds{InBase: 2, Later: []Feature{Extensions, Feature(200)}}
	for kind, want := range []Format{12, 12, 13, never, never} {
		if got := kinds.Feature(kind).Format(); got != want {
			t.Errorf("kind %d has format %d, not %d", kind, got, want)
		}
	}
	if Format(NewestFormat).Require(kinds.Feature(4)) == nil {
		t.Error("the newest format has a kind that names none")
	}
}
