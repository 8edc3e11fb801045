package node

import (
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/wire"
)

func TestNoTwoMethodsShareANumber(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("a number was given out twice")
		}
	}()
	Declare(methodDescribe.number, (*Node).commandHere)
}

func TestHandoffStateArrivesWhole(t *testing.T) {
	var w wire.Writer
	Pack(&w, &inherited{1}, time.Time{})
	var got inherited
	if err := Unpack(wire.NewReader(w), &got, time.Time{}); err != nil || !slices.Equal(got, inherited{1}) {
		t.Errorf("it came back as %v, %v", got, err)
	}
}
