package api

import (
	"fmt"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/structure/read"
)

// noted is a Word document, with the first of its clauses that has a footnote.
type noted struct {
	*rig
	path, base string
	clause     read.ParagraphView
	note       read.Object
}

func (r *rig) importNoted(name string) noted {
	d := noted{rig: r, path: "/v1/docs/" + name}
	d.base = r.want("PUT "+d.path+"/docx", wordContract(1, 20_000), 201).version()
	d.clause, d.note = d.find("")
	return d
}

// find returns the footnote with an ID, or the first, with its paragraph.
func (d noted) find(id string) (read.ParagraphView, read.Object) {
	d.Helper()
	for _, p := range decoded[read.View](d.want("GET "+d.path+"/structure?fresh=true", "", 200)).Paragraphs {
		for _, o := range p.Objects {
			if o.Kind == "footnote" && (id == "" || o.ID == id) {
				return p, o
			}
		}
	}
	d.Fatalf("there is no footnote %q", id)
	return read.ParagraphView{}, read.Object{}
}

func (d noted) send(route, id, base, fields string, status int, fragments ...string) string {
	d.Helper()
	return d.want("POST "+d.path+route, fmt.Sprintf(`{"id":%q,"base":%q,%s}`, id, base, fields), status, fragments...).version()
}

func (d noted) deletion() string {
	return fmt.Sprintf(`{"at":%d,"delete":%d}`, d.clause.From, d.clause.To+1-d.clause.From)
}

func (d noted) copyToStart() string {
	return fmt.Sprintf(`"patches":[{"at":0,"copy":{"version":%q,"from":%d,"to":%d}}`, d.base, d.clause.From, d.clause.To+1)
}

func (d noted) wantAtStart() {
	d.Helper()
	if p, note := d.find(d.note.ID); p.From != 0 || p.ID != d.clause.ID || p.Text != d.clause.Text || note.At != d.note.At-d.clause.From {
		d.Errorf("the note is at %d, in %+v", note.At, p)
	}
	d.want("GET "+d.path+"/to-check?fresh=true", "", 200, `"items":[]`)
}

func TestNothingVanishesOverTheAPI(t *testing.T) {
	t.Parallel()
	cluster := startQuickSites(t)
	run := func(name string, test func(noted)) {
		t.Run(name, func(t *testing.T) { test(cluster.of(t)[0].importNoted(name)) })
	}
	run("listed", func(d noted) {
		after := d.send("/edits", "bot:1", d.base, `"patches":[`+d.deletion()+`]`, 200, `"to_check":`)
		item := fmt.Sprintf(`{"id":%q,"kind":"footnote","state":"loose","text":%q,"edit":"bot:1"`, d.note.ID, d.note.Text)
		d.want("GET "+d.path+"/to-check", "", 200, `"version":"`+after, item)
		d.want("GET "+d.path+"/docx?clean=true", "", 409, `"code":"unsettled"`)
		d.want("GET "+d.path+"/docx?clean=true&force=true", "", 200)

		place := fmt.Sprintf(`"operations":[{"op":"place","id":%q,"at":6}]`, d.note.ID)
		d.send("/structure", "bot:2", after, `"tokens":5,`+place, 403)
		after = d.send("/structure", "ann:1", after, place, 200)
		if _, note := d.find(d.note.ID); note.At != 6 {
			d.Errorf("the note is at %d", note.At)
		}
		for i, it := range decoded[toCheckAnswer](d.want("GET "+d.path+"/to-check", "", 200)).Items {
			d.send("/structure", fmt.Sprint("ann:", i+2), after, fmt.Sprintf(`"operations":[{"op":"remove_object","id":%q}]`, it.ID), 200)
		}
		d.want("GET "+d.path+"/docx?clean=true", "", 200)
	})
	run("guarded", func(d noted) {
		d.send("/edits", "bot:1", d.base, `"mode":"if_unchanged","patches":[`+d.deletion()+`]`, 200, `"to_check":`)
	})
	run("agent", func(d noted) {
		d.send("/structure", "bot:1", d.base, `"tokens":5,"patches":[`+d.deletion()+`]`, 200, `"to_check":`)
		d.want("GET "+d.path+"/to-check", "", 200, fmt.Sprintf(`{"id":%q,"kind":"footnote","state":"loose"`, d.note.ID))
	})
	run("moved", func(d noted) {
		move := d.copyToStart() + "," + d.deletion() + "]"
		d.send("/edits", "bot:1", d.base, move, 200, `"duplicate":false`)
		d.send("/edits", "bot:1", d.base, move, 200, `"duplicate":true`)
		d.send("/edits", "bot:1", d.base, d.copyToStart()+"]", 409)
		d.send("/edits", "bot:2", d.base, strings.Replace(move, `"version":"`, `"version":"x`, 1), 400)
		d.send("/edits", "bot:2", d.base, strings.Replace(move, `"from"`, `"From"`, 1), 400)
		d.wantAtStart()
	})
	run("batched", func(d noted) {
		cut := d.send("/edits", "bot:1", d.base, `"patches":[`+d.deletion()+`]`, 200)
		d.want("POST /v1/edits", fmt.Sprintf(`{"edits":[{"doc":"batched","id":"bot:2","base":%q,%s]}]}`, cut, d.copyToStart()), 200, `"status":200`)
		d.wantAtStart()
	})
	run("pasted", func(d noted) {
		slice := decoded[sliceAnswer](d.want(fmt.Sprintf("GET %s/slice?from=%d&to=%d", d.path, d.clause.From, d.clause.To+1), "", 200)).Slice
		paste := `"patches":[{"at":0,"slice":` + encoded(slice) + `}]`
		d.send("/structure", "ann:2", d.send("/structure", "ann:1", d.base, `"patches":[`+d.deletion()+`]`, 200), paste, 200)
		d.wantAtStart()
		other := d.importNoted("elsewhere")
		other.send("/structure", "ann:1", other.base, paste, 200, `{"what":"footnote","count":`)
	})
}
