package searching

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/residue"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/node/index"
)

type rig struct {
	labtest.Client
	ids int
}

func start(t *testing.T, config lab.Config) *rig {
	config.Delays = &lab.Delays{}
	r := &rig{Client: labtest.StartWithClient(t, config)}
	for _, n := range r.Nodes { // A new cluster's nodes turn the newest format on a moment after one another.
		r.Eventually("events are on", func() bool { return r.Once(n, r.Admin, "GET /v1/events", "").Status == http.StatusOK })
	}
	return r
}

func (r *rig) must(errs ...error) {
	r.Helper()
	for _, err := range errs {
		if err != nil {
			r.Fatal(err)
		}
	}
}

func (r *rig) ok(n *lab.Node, credential, request, body string) labtest.Reply {
	r.Helper()
	reply := r.Do(n, credential, request, body)
	if reply.Status/100 != 2 {
		r.Fatalf("%s: %v", request, reply)
	}
	return reply
}

func (r *rig) get(n *lab.Node, credential, path string, into any) {
	r.Helper()
	r.must(json.Unmarshal([]byte(r.ok(n, credential, "GET "+path, "").Body), into))
}

// write sends a request with a new ID, based on the document's newest text.
func (r *rig) write(n *lab.Node, doc, path, fields string) (id string) {
	r.Helper()
	return r.writeOn(n, doc, r.ok(n, r.Admin, "GET /v1/docs/"+doc+"?fresh=true", "").Version, path, fields)
}

func (r *rig) writeOn(n *lab.Node, doc, base, path, fields string) (id string) {
	r.Helper()
	r.ids++
	id = fmt.Sprint("root:", r.ids)
	r.ok(n, r.Admin, "POST /v1/docs/"+doc+path, fmt.Sprintf(`{"id":%q,"base":%q,%s}`, id, base, fields))
	return id
}

func patch(at, deleted int, words string) string {
	quoted, _ := json.Marshal(words)
	return fmt.Sprintf(`"patches":[{"at":%d,"delete":%d,"insert":%s}]`, at, deleted, quoted)
}

func (r *rig) create(n *lab.Node, doc, words string) {
	r.Helper()
	r.writeOn(n, doc, r.ok(n, r.Admin, "PUT /v1/docs/"+doc, "").Version, "/edits", patch(0, 0, words))
}

type hit struct {
	Doc, Matter, Version, Label, Excerpt string
	From, To                             int
}

type hits struct {
	Matches []hit
	Next    string
	Partial bool
}

// search reads all the pages, until none of them is partial.
func (r *rig) search(n *lab.Node, credential, q, more string) (all []hit) {
	r.Helper()
	r.Eventually("a search is whole", func() bool {
		all = nil
		for after := ""; ; {
			var page hits
			r.get(n, credential, "/v1/search?fresh=true&q="+url.QueryEscape(q)+"&after="+after+more, &page)
			if all, after = append(all, page.Matches...), page.Next; page.Partial || after == "" {
				return !page.Partial
			}
		}
	})
	return all
}

func docsOf(all []hit) string {
	var docs []string
	for _, h := range all {
		docs = append(docs, h.Doc)
	}
	return strings.Join(docs, " ")
}

// awaitIndexed waits until no document is still to be indexed, since a search reads a few of those by itself.
func (r *rig) awaitIndexed(n *lab.Node) {
	r.Helper()
	r.Eventually("all is indexed", func() bool {
		var list struct{ Partial bool }
		r.get(n, r.Admin, "/v1/docs?fresh=true&limit=1000", &list)
		return !list.Partial
	})
}

// keeps reports whether any of a node's index files has a word's hash, alive or not. It may say so wrongly while the files change.
func keeps(n *lab.Node, word string) bool {
	term := binary.BigEndian.AppendUint64(nil, uint64(index.TermOf([]byte(word))))[2:]
	found, err := residue.Search(filepath.Join(n.Data, index.Folder), string(term), 1)
	return err != nil && !errors.Is(err, fs.ErrNotExist) || len(found) > 0
}
