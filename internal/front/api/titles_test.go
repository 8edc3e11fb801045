package api

import (
	"context"
	"encoding/json"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/ops/docs"
)

func (n *fakeNode) Summaries(_ context.Context, names []string) (summaries []docs.Summary, _ error) {
	for _, doc := range names {
		summaries = append(summaries, docs.Summary{Name: doc})
	}
	return summaries, nil
}

func TestTitlesAndSearchAcrossRealSites(t *testing.T) {
	t.Parallel()
	s := startSites(t)
	for _, doc := range []string{"lease", "spa", "spa-2"} {
		s.race("PUT /v1/docs/"+doc, func(int) string { return "" })
	}
	s.race("PUT /v1/docs/spa/title", func(site int) string { return `{"title":"Draft ` + "ABC"[site:site+1] + `"}` })
	agreed := s[0].want("GET /v1/docs/spa/title?fresh=true", "", 200).body
	for _, r := range s {
		if got := r.want("GET /v1/docs/spa/title?fresh=true", "", 200).body; got != agreed || !strings.Contains(got, `"changed":"20`) {
			t.Fatalf("one site has %s and another %s", agreed, got)
		}
	}

	s[2].want("PUT /v1/docs/spa/title", `{"title":"Müller & Søn – SPA (v2)"}`, 200)
	s[1].shows("GET /v1/docs?q=M%C3%9CLLER+v2", `{"docs":[{"name":"spa","title":"Müller `)
	s[1].shows("GET /v1/docs?q=spa&limit=1", `"next":"spa","stale":false}`)
	s[1].shows("GET /v1/docs?q=spa&limit=1&after=spa", `{"docs":[{"name":"spa-2","open":{"suggestions":0,"comments":0,"conflicts":0,"to_check":0}}],"stale":false}`)
	s[1].shows("GET /v1/docs?order=changed&limit=1", `{"docs":[{"name":"spa",`)
	for order, want := range map[string]string{"name": "lease spa spa-2", "changed": "spa lease spa-2", "title": "lease spa spa-2"} {
		var names []string
		for page := (listAnswer{}); len(names) == 0 || page.Next != ""; names = append(names, page.Docs[0].Name) {
			body := s[1].want("GET /v1/docs?limit=1&order="+order+"&after="+page.Next, "", 200).body
			if page = (listAnswer{}); json.Unmarshal([]byte(body), &page) != nil || len(page.Docs) != 1 {
				t.Fatalf("a page by %s is %s", order, body)
			}
		}
		if strings.Join(names, " ") != want {
			t.Errorf("the pages by %s have %v", order, names)
		}
	}
	for _, query := range []string{"order=size", "order=changed&after=spa", "order=title&after=c5~spa", "order=changed&after=c5~", "q=%ff"} {
		s[1].want("GET /v1/docs?"+query, "", 400)
	}
	s[0].want("PUT /v1/docs/spa/title", `{"title":"`+strings.Repeat("x", docs.MaxTitle+1)+`"}`, 400)
	s[0].want("PUT /v1/docs/spa/title", `{"title":"`+strings.Repeat("x", docs.MaxTitle)+`"}`, 200)
	s[0].want("GET /v1/docs/absent/title", "", 404)
}
