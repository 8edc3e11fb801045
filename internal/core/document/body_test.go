package document

import (
	"reflect"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

func TestAnEditKeepsItsPinsAndSpellsEqualDataOnce(t *testing.T) {
	bold := strings.Repeat("bold", 100)
	edit := Edit{Edit: text.Edit{
		Patches: []text.Patch{{At: 1, Insert: "x"}},
		Pins:    []text.Pin{{At: 3, Side: text.Right, Kind: 31, Data: bold}, {At: 1, Kind: 4}, {At: 2, Kind: 16, Data: bold}},
		Unpins:  []text.Unpin{{ID: 1 << 63, At: 7}},
		Settles: &text.Settlement{ID: 9, From: 1, To: 4},
	}}
	var w wire.Writer
	edit.Write(&w)
	var got Edit
	r := wire.NewReader(w)
	got.Read(r)
	if r.End() != nil || !reflect.DeepEqual(got, edit) {
		t.Errorf("read %+v, with error %v", got, r.End())
	}
	if len(w) >= 2*len(bold) || edit.size().PinBytes != len(bold) {
		t.Errorf("encoded in %d bytes, and measured as %+v", len(w), edit.size())
	}
}

func TestAnEditKeepsItsValuesAndTheyCountAsPins(t *testing.T) {
	look := text.Look("").With("font", strings.Repeat("serif", 100))
	edit := Edit{Edit: text.Edit{Patches: []text.Patch{{At: 1, Insert: "xyz"}}, Values: &text.Values{
		Looks:    []text.Run{{Length: 1, Look: look}, {Length: 1}, {Length: 1, Look: look}},
		Paints:   []text.Paint{{From: 2, To: 5, Key: "b", Value: "1", Reaches: true}},
		Writes:   []text.Write{{Key: "k", Value: "v"}},
		Strength: text.Undoing,
	}}}
	if size := edit.size(); size.Pins != 5 || size.PinBytes != len(look)+4 {
		t.Errorf("it is measured as %+v", size)
	}
	var w wire.Writer
	edit.Write(&w)
	var got Edit
	r := wire.NewReader(w)
	got.Read(r)
	if r.End() != nil || !reflect.DeepEqual(got, edit) || len(w) >= 2*len(look) {
		t.Errorf("read %+v from %d bytes, with error %v", got, len(w), r.End())
	}
}
