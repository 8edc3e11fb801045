package api

import (
	"bufio"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/prose"
)

func wordContract(seed uint64, size int) string {
	return string(prose.New(seed).WordContract(prose.WordOptions{Size: size, Negotiated: true}))
}

func TestWordAcrossRealSites(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, lab.Config{Sizes: [3]int{2, 1, 1}})
	var s sites
	for _, n := range cluster.Nodes {
		s = append(s, &rig{T: t, url: n.URL})
	}
	const doc = "/v1/docs/deal"

	// A bad file makes nothing, and of rival imports exactly one is applied.
	s[0].want("PUT "+doc+"/docx", "not a zip", 400)
	s[0].want("PUT "+doc+"/docx", string(prose.Zip(map[string]string{"word/document.xml": strings.Repeat(" ", 40<<20)})), 413)
	s[0].want("GET "+doc, "", 404)
	created := 0
	for _, a := range s.race("PUT "+doc+"/docx", func(site int) string { return wordContract(uint64(site), 100_000) }) {
		if a.StatusCode == 201 {
			created++
		} else if a.code != "exists" {
			t.Errorf("an import got %d %s", a.StatusCode, a.body)
		}
	}
	read := s[1].want("GET "+doc+"?fresh=true", "", 200)
	if created > 1 || strings.Count(read.body, "Master Services Agreement") != 1 {
		t.Fatalf("%d imports were acknowledged, and the text is %.200s", created, read.body)
	}
	s[0].want("PUT /v1/docs/empty", "", 201)
	s[3].want("PUT /v1/docs/empty/docx", wordContract(1, 1000), 409, `"code":"exists"`)
	s[0].want("PUT /v1/docs/small/docx", wordContract(1, 1000), 201, `"paragraphs":`, `"kept":[]`)

	// Either node of a group answers. One change of structure, sent to all at once, is applied once.
	lines := bufio.NewScanner(s[2].open("GET "+doc+"/watch?since="+read.version(), nil).Body)
	change := fmt.Sprintf(`{"id":"ann:1","base":%q,"patches":[{"at":26,"insert":"Preamble\n"}],"operations":[`+
		`{"op":"paragraph","from":26,"to":26,"set":{"style":"Heading1"}},{"op":"format","from":26,"to":29,"set":{"italic":true}}]}`, read.version())
	for _, a := range s.race("POST "+doc+"/structure", func(int) string { return change }) {
		if a.StatusCode != 200 {
			t.Errorf("a copy of a change got %s", a.body)
		}
	}
	if event := s[2].nextEvent(lines, "change"); !strings.Contains(event, `"structure":true`) {
		t.Errorf("a watcher heard %s", event)
	}
	s[0].want("POST "+doc+"/structure", strings.Replace(change, "italic", "bold", 1), 409)
	s[0].want("POST "+doc+"/structure", fmt.Sprintf(`{"id":"ann:2","base":%q,"operations":[{"op":"delete_row"}]}`, read.version()), 422)
	s[0].want("POST "+doc+"/structure", fmt.Sprintf(`{"id":"ann:2","base":%q,"operations":[{"op":"update_references"}]}`, read.version()), 200)
	for _, r := range s {
		r.want("GET "+doc+"/structure?fresh=true&from=26&limit=1", "", 200, `"text":"Preamble","label":"1."`, `"runs":[{"from":26,"to":29,"format":{"italic":true}}]`, `"next":35`)
		r.want("GET "+doc+"/outline?limit=3", "", 200, `{"level":1,"label":"1.","title":"Preamble"`, `{"level":2,"label":"2.1"`)
		r.want("GET "+doc+"/search?q=preamble", "", 200, `"heading":"1. Preamble","label":"1."`)
		r.want("GET "+doc+"/styles", "", 200, `"word":true`, `"id":"Clause"`)
	}

	// An imported change can be accepted, and all of it outlives a restart.
	var list struct{ Suggestions []struct{ ID, Author string } }
	json.Unmarshal([]byte(s[0].want("GET "+doc+"/suggestions", "", 200, `"time":"2026-03-`).body), &list)
	s[3].want("POST "+doc+"/suggestions/"+list.Suggestions[0].ID+"/accept", "", 200, `"state":"accepted"`)
	s[0].want("GET "+doc+"/comments", "", 200, "Our client cannot agree")
	exported := s[3].want("GET "+doc+"/docx?fresh=true", "", 200).body
	cluster.Nodes[3].Kill()
	if err := cluster.Nodes[3].Start(); err != nil {
		t.Fatal(err)
	}
	for _, r := range s {
		r.eventually("the same file", func() bool { return r.do("GET "+doc+"/docx?fresh=true", "").body == exported })
	}
	s[1].want("PUT /v1/docs/again/docx", exported, 201, fmt.Sprintf(`"suggestions":%d`, len(list.Suggestions)-1))
	s[0].want("GET "+doc+"/to-check", "", 200, `"reason":"renumbered"`) // by the new first clause
	s[1].want("PUT /v1/docs/clean/docx", s[0].want("GET "+doc+"/docx?clean=true&force=true", "", 200).body, 201, `"suggestions":0,"comments":0`)
}
