package operation_test

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/problem"
)

// withHiddenWords has some in its text, as a document from before format 12 may.
func withHiddenWords(t *testing.T) *document {
	d := open(t, "Pay soon or never.\nEnd.\n")
	from, to := d.find(" or never")
	d.Edit(0, func(p *sheet.Plan) { p.Paint(from, to, "hidden", "true") })
	return d
}

func TestAnAgentNeitherHidesNorShowsWordsByTheirLook(t *testing.T) {
	d, hidden := withHiddenWords(t), operation.Values{"hidden": "true"}
	unseen := &operation.Slice{Document: name, Text: "not ", Runs: []operation.Run{{Length: 4, Look: hidden}}}
	for what, r := range map[string]operation.Request{
		"hiding":               {Operations: []op{d.on("soon", op{Op: "set_look", Look: hidden})}},
		"writing hidden words": {Patches: []patch{{At: d.at("soon"), Slice: unseen}}},
		"showing":              {Operations: []op{d.on("never", op{Op: "set_look"})}},
		"clearing":             {Operations: []op{d.on("never", op{Op: "format", Clear: true})}},
	} {
		r.IsUnseen = true
		if err := d.request(0, r); !problem.Has(err, problem.Forbidden) {
			t.Errorf("%s got %v", what, err)
		}
	}
}

func TestAnAgentMayWorkAroundHiddenWords(t *testing.T) {
	bold := []op{{Op: "format", To: 12, Set: property.Look{"bold": true}}}
	length := len("Pay soon or never.\n")
	for from := range length {
		for to := from; to < length; to++ {
			for _, isCopy := range []bool{false, true} {
				d, first := withHiddenWords(t), patch{At: from, Delete: to - from, Insert: "twelve letters"}
				second := patch{At: length, Slice: &operation.Slice{Document: name, Text: "The "}}
				if isCopy {
					second = patch{At: length, Copy: d.copy(0, 0, length)}
				}
				if err := d.request(0, operation.Request{Patches: []patch{first, second}, Operations: bold, IsUnseen: true}); err != nil {
					t.Fatalf("%+v and %+v got %v", first, second, err)
				}
			}
		}
	}
}

func TestAnAgentsSliceTakesNothingOffTheList(t *testing.T) {
	for _, words := range []string{"Quite other words\n", ""} {
		d := open(t, "Pay the fee.«n:^[net]»\nEnd.\n")
		slice := d.slice("Pay the fee.\n")
		d.rewrite("Pay the fee.\n", words)
		d.must(operation.Request{Patches: []patch{{Delete: len(words), Slice: slice}}, IsUnseen: true})
		items := read.Open(d.Sheet(0)).ToCheck()
		if len(items) != 1 || items[0].Text != "net" || items[0].State != "unsure" || items[0].Edit == "" {
			t.Errorf("after %q, the list has %+v", words, items)
		}
	}
}
