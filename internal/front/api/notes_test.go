package api

import (
	"encoding/json"
	"fmt"
	"net/url"
	"testing"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
)

// shown is all that a reader sees.
func (d noted) shown() string {
	view := decoded[read.View](d.want("GET "+d.path+"/structure?fresh=true", "", 200))
	encoded, _ := json.Marshal(view.Paragraphs)
	d.want("GET "+d.path+"/to-check?fresh=true", "", 200, `"items":[]`)
	return string(encoded)
}

func operationsField(all ...client.Operation) string {
	encoded, _ := json.Marshal(all)
	return `"operations":` + string(encoded)
}

func TestNotesLinksAndReferencesCanBeMadeSuggestedAndTakenBack(t *testing.T) {
	t.Parallel()
	cluster := startQuickSites(t)
	run := func(name string, test func(d noted, additions []client.Operation)) {
		t.Run(name, func(t *testing.T) {
			d := cluster.of(t)[0].importNoted(name)
			at := d.clause.From
			test(d, []client.Operation{client.AddFootnote(at+2, "Added."), client.AddLink(at, at+2, "https://a.example"), client.AddReference(at+3, at+3, at)})
		})
	}
	made := []string{`"text":"Added."`, `"target":"https://a.example"`, `"target":"_Ref`}
	makeAll := func(d noted, additions []client.Operation) (before, version string) {
		before = d.shown()
		version = d.send("/structure", "ann:1", d.base, operationsField(append(additions, client.EditNote(d.note.ID, "Reworded."))...), 200)
		d.want("GET "+d.path+"/structure", "", 200, append(made, `"text":"Reworded."`)...)
		return before, version
	}
	run("restored", func(d noted, additions []client.Operation) {
		before, version := makeAll(d, additions)
		d.send("/restore", "ann:2", version, fmt.Sprintf(`"version":%q`, d.base), 200)
		if d.shown() != before {
			d.Error("a restore did not give back the earlier document")
		}
	})
	run("reverted", func(d noted, additions []client.Operation) {
		before, version := makeAll(d, additions)
		body := fmt.Sprintf(`{"id":"bo:1","base":%q,"author":"ann","since":"2001-01-01T00:00:00Z"}`, version)
		for _, id := range decoded[struct{ Suggestions []string }](d.want("POST "+d.path+"/revert", body, 200)).Suggestions {
			d.want("POST "+d.path+"/suggestions/"+url.PathEscape(id)+"/accept", "", 200)
		}
		if d.shown() != before {
			d.Error("a revert did not give back the earlier document")
		}
	})
	run("negotiated", func(d noted, additions []client.Operation) {
		makeAll(d, additions)
		for _, turn := range []string{"first", "second"} {
			d.want("POST "+d.path+"/turns", `{"id":"`+turn+`","as":"Lind LLP","against":"import"}`, 201)
			file := d.want("GET "+d.path+"/turns/"+turn+"/docx", "", 200).body
			d.want("POST "+d.path+"/turns/"+turn+"/reply?id=to-"+turn, file, 201, `"suggestions":0`)
		}
	})
	run("suggested", func(d noted, additions []client.Operation) {
		before := d.shown()
		d.send("/structure", "bot:1", d.base, `"mode":"suggest","tokens":5,`+operationsField(additions...), 202)
		d.want("GET "+d.path+"/suggestions?author=bot", "", 200, `"change":"added","text":"Added."`, `"change":"added","text":"https://a.example"`)
		if d.shown() != before {
			d.Error("a suggestion changed the document")
		}
		d.want("GET "+d.path+"/docx", "", 200)
		d.want("POST "+d.path+"/suggestions/bot:1/accept", "", 200)
		d.want("GET "+d.path+"/structure?fresh=true", "", 200, made...)
		d.shown()
	})
}
