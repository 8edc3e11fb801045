package searching

import (
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
)

// Each right is ended at one site, and asked about at once at every node, without fresh.
func TestAnEndedRightLeavesNoTraceInAnyAnswer(t *testing.T) {
	t.Parallel()
	r := start(t, lab.Config{Secure: true, Sizes: [3]int{2, 1, 1}})
	n := r.Nodes[1]
	r.ok(n, r.Admin, "PUT /v1/matters/closed", `{"title":"Rent","restricted":true,"team":[{"name":"root","role":"editor"}]}`)
	for _, c := range []struct{ doc, scope, give, giving, end, ending string }{
		{"shared", "none", "PUT /v1/docs/shared/shares/s", `{"name":"ann","role":"editor"}`, "DELETE /v1/docs/shared/shares/s", ""},
		{"a.refiled", "a.*", "", "", "PUT /v1/docs/a.refiled/matter", `{"matter":"closed"}`},
		{"b.walled", "b.*", "", "", "PUT /v1/admin/walls/w", `{"docs":["b.*"],"names":["ann"]}`},
		{"c.left", "c.*", "PUT /v1/matters/c", `{"title":"C","restricted":true,"team":[{"name":"root","role":"editor"},{"name":"ann","role":"editor"}]}`,
			"PUT /v1/matters/c", `{"title":"C","restricted":true,"team":[{"name":"root","role":"editor"}]}`},
	} {
		ann := r.Issue(auth.Grant{Name: "ann", Role: auth.Editor, Docs: []string{c.scope}})
		answers := func(n *lab.Node) (all string) {
			for _, path := range []string{"search?q=rent&limit=1", "search?q=rent&matter=closed", "search?q=rent&matter=c", "docs?needs=me&limit=1"} {
				all += r.ok(n, ann, "GET /v1/"+path, "").Body
			}
			return all
		}
		r.create(n, c.doc, "Rent is due.")
		r.write(n, c.doc, "/comments", `"from":0,"to":3,"text":"Look.","mentions":["ann"]`)
		if c.give != "" {
			r.ok(n, r.Admin, c.give, c.giving)
		}
		r.Eventually(c.doc+" is found, and needs ann", func() bool { return strings.Count(answers(r.Nodes[0]), `"`+c.doc+`"`) >= 2 })
		r.Eventually("every site has heard", func() bool {
			body := r.ok(n, r.Admin, c.end, c.ending).Body
			return !strings.Contains(body, `"waiting":["`)
		})
		r.write(n, c.doc, "/edits", patch(0, 0, "More rent. ")) // so that it waits for the index too
		for _, n := range r.Nodes {
			if all := answers(n); strings.Contains(all, c.doc) || strings.Contains(all, `"next"`) {
				t.Errorf("%s tells of %s: %s", n, c.doc, all)
			}
		}
	}
	if found := docsOf(r.search(n, r.Admin, "rent", "")); found != "a.refiled b.walled c.left shared" {
		t.Errorf("the settings' own words are found, or some documents are not: %s", found)
	}
}
