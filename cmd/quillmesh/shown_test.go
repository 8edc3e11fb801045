package main

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestAListShowsAllThatTheNextCommandWouldDo(test *testing.T) {
	test.Parallel()
	c := labtest.StartWithClient(test, lab.Config{Delays: &lab.Delays{}})
	t := terminal{T: test, dir: test.TempDir()}.at(c.Nodes[0])
	t.write("lease.txt", "Pay within 30 days.\n")
	t.says("", "import", "lease", "lease.txt")
	post := func(route, id, base, rest string) string {
		reply := c.Do(c.Nodes[0], "", "POST /v1/docs/lease/"+route, `{"id":"`+id+`","base":"`+base+`",`+rest+`}`)
		if reply.Status >= http.StatusMultipleChoices {
			t.Fatal(reply)
		}
		return reply.Version
	}

	base := t.base("conflicts", "lease")
	post("edits", "ann:1", base, `"patches":[{"at":11,"delete":2,"insert":"60"}]`)
	base = post("edits", "bob:1", base, `"patches":[{"at":11,"delete":2,"insert":"45"}]`)
	base = post("edits", "cy:1", base, `"patches":[{"at":15,"insert":" working"}]`)
	t.says(` working"`, "conflicts", "lease")
	t.says(` working"`, "conflicts", "lease", "--json")

	base = post("structure", "ann:2", base, `"operations":[{"op":"add_note","at":3,"kind":"footnote","text":"In euros."}]`)
	var structure struct {
		Paragraphs []struct{ Objects []struct{ ID string } }
	}
	t.check(json.Unmarshal([]byte(c.Do(c.Nodes[0], "", "GET /v1/docs/lease/structure", "").Body), &structure))
	onNote := `"operations":[{"id":"` + structure.Paragraphs[0].Objects[0].ID + `",`
	post("structure", "cy:2", base, onNote+`"op":"remove_object"}],"mode":"suggest"`)
	t.says(`footnote removed: "In euros."`, "suggestions", "lease")

	post("structure", "ann:3", base, onNote+`"op":"edit_note","text":"In francs."}]`)
	post("structure", "bob:2", base, onNote+`"op":"edit_note","text":"In crowns."}]`)
	t.says("In francs.", "to-check", "lease")
	t.says("In crowns.", "to-check", "lease")
}

func TestRestoringAZipAgainPutsBackNothingThatWasDeleted(test *testing.T) {
	test.Parallel()
	t := terminal{T: test, dir: test.TempDir()}.at(labtest.Start(test, lab.Config{Delays: &lab.Delays{}}).Nodes[0])
	t.write("lease.txt", "The Tenant waives all claims.")
	t.says("", "import", "lease", "lease.txt")
	t.says("", "backup", "firm.zip")
	t.says("", "edit", "lease", "--old", "The Tenant waives all claims.", "--new", "")
	t.refuses("lease", "restore", "firm.zip")
	if text := t.text("lease"); strings.Contains(text, "waives") {
		t.Error(text)
	}
}
