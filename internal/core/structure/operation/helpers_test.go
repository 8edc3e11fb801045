package operation_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/sheet/sheettest"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab/vocabtest"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

type (
	op    = operation.Operation
	patch = operation.Patch
)

const name = "contract"

// document works at the first of three sites, unless it is told otherwise.
type document struct {
	testing.TB
	*sheettest.Sites
	dropped  []operation.Dropped // by the last request
	versions map[string]mesh.Vector
}

func open(t testing.TB, marked string) *document {
	return &document{TB: t, Sites: sheettest.Start(vocabtest.Build(marked)), versions: map[string]mesh.Vector{}}
}

// request goes through JSON, and checks that the edit gives the sheet that was planned.
func (d *document) request(site mesh.Site, r operation.Request) error {
	d.Helper()
	sent := struct {
		Patches    []patch
		Operations []op
	}{r.Patches, r.Operations}
	encoded, err := json.Marshal(sent)
	if sent.Patches, sent.Operations = nil, nil; err != nil || json.Unmarshal(encoded, &sent) != nil {
		d.Fatalf("%+v is not JSON: %v", r, err)
	}
	r.Document, r.Patches, r.Operations = name, sent.Patches, sent.Operations
	r.At = func(version string) (*sheet.Sheet, error) {
		return sheet.At(d.Docs[site].Freeze(), d.versions[version]), nil
	}
	draft := d.Begin(site, d.Docs[site].Version())
	result, err := operation.Apply(draft.Plan, r)
	if err != nil {
		return err
	}
	planned := sheettest.Describe(draft.Sheet)
	d.Sites.Log(draft, result.Strength)
	if got := sheettest.Describe(d.Sheet(site)); got != planned {
		d.Fatalf("%s gave\n%s\nand not\n%s", encoded, got, planned)
	}
	d.dropped = result.Dropped
	return nil
}

func (d *document) must(r operation.Request) {
	d.Helper()
	if err := d.request(0, r); err != nil {
		d.Fatal(err)
	}
}

func (d *document) do(operations ...op) {
	d.Helper()
	d.must(operation.Request{Operations: operations})
}
func (d *document) patch(patches ...patch) { d.Helper(); d.must(operation.Request{Patches: patches}) }

func (d *document) find(words string) (from, to int) { return vocabtest.Find(d.Sheet(0), words) }

func (d *document) at(words string) int {
	from, _ := d.find(words)
	return from
}

func (d *document) on(words string, o op) op {
	o.From, o.To = d.find(words)
	return o
}

func (d *document) deletion(words string) patch {
	from, to := d.find(words)
	return patch{At: from, Delete: to - from}
}

func (d *document) slice(words string) *operation.Slice {
	from, to := d.find(words)
	return new(operation.SliceOf(d.Sheet(0), name, from, to))
}

func (d *document) copy(site mesh.Site, from, to int) *operation.Copy {
	version := fmt.Sprint(d.Docs[site].Version())
	d.versions[version] = d.Docs[site].Version()
	return &operation.Copy{Version: version, From: from, To: to}
}

// rewrite makes a plain edit.
func (d *document) rewrite(old, words string) {
	deletion := d.deletion(old)
	d.Edit(0, func(p *sheet.Plan) {
		rewrite.Apply(p, []text.Patch{{At: deletion.At, Delete: deletion.Delete, Insert: words}})
	})
}

// listed returns the ID of the first item to check of a kind.
func (d *document) listed(kind string) string {
	d.Helper()
	for _, it := range read.Open(d.Sheet(0)).ToCheck() {
		if it.Kind == kind {
			return it.ID
		}
	}
	d.Fatalf("no %s is listed in\n%s", kind, vocabtest.Show(d.Sheet(0)))
	return ""
}

// object returns the ID of the first of a kind in the text.
func (d *document) object(kind string) string {
	d.Helper()
	s := d.Sheet(0)
	for _, o := range s.Objects(0, s.Len()) {
		if vocab.KindOf(s, o.ID) == kind {
			return string(o.ID)
		}
	}
	d.Fatalf("there is no %s", kind)
	return ""
}

func (d *document) want(shown string) {
	d.Helper()
	if got := vocabtest.Show(d.Sheet(0)); got != shown {
		d.Fatalf("the document is\n%s\nand not\n%s", got, shown)
	}
}

func (d *document) wantDropped(counts string) {
	d.Helper()
	if got := fmt.Sprint(d.dropped); got != counts {
		d.Fatalf("it dropped %s, and not %s", got, counts)
	}
}
