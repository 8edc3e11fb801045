package api

import (
	"bufio"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// sites is one rig for each site of a real cluster.
type sites []*rig

func startSites(t *testing.T) (s sites) {
	for _, n := range labtest.Start(t, lab.Config{}).Nodes {
		s = append(s, &rig{T: t, url: n.URL})
	}
	return s
}

// startQuickSites has no delay between them.
func startQuickSites(t *testing.T) (s sites) {
	for _, n := range labtest.Start(t, lab.Config{Delays: &lab.Delays{}}).Nodes {
		s = append(s, &rig{T: t, url: n.URL})
	}
	return s
}

// of gives the same sites to another test.
func (s sites) of(t *testing.T) (own sites) {
	for _, r := range s {
		own = append(own, &rig{T: t, url: r.url})
	}
	return own
}

// race sends a request to all sites at once, each again for as long as its outcome is unknown.
func (s sites) race(request string, body func(site int) string) []answer {
	answers := make([]answer, len(s))
	var racing sync.WaitGroup
	for i, r := range s {
		racing.Go(func() {
			r.eventually("a definite answer", func() bool {
				answers[i] = r.do(request, body(i))
				return answers[i].StatusCode < 500
			})
		})
	}
	racing.Wait()
	return answers
}

func (a answer) version() string {
	var s state
	json.Unmarshal([]byte(a.body), &s)
	return s.Version
}

func (r *rig) shows(request, fragment string) {
	r.Helper()
	r.eventually(request+" shows "+fragment, func() bool { return strings.Contains(r.do(request, "").body, fragment) })
}

func TestAcrossRealSites(t *testing.T) {
	t.Parallel()
	const doc = "/v1/docs/contract"
	s := startSites(t)
	empty := s[0].want("PUT "+doc, "", 201).version()
	base := s[0].want(edits, fmt.Sprintf(`{"id":"ann:1","base":%q,"patches":[{"at":0,"insert":%q}]}`, empty, contract), 200).version()

	// One replace, sent to every site at once.
	for _, a := range s.race("POST "+doc+"/replace", func(int) string {
		return fmt.Sprintf(`{"id":"bot:1","base":%q,"old":"on notice","new":"at will","tokens":7}`, base)
	}) {
		if a.StatusCode != 200 {
			t.Errorf("a copy of a replace: %s", a.body)
		}
	}
	once, _ := json.Marshal(strings.Replace(contract, "on notice", "at will", 1))
	second := s[2].want("GET "+doc+"?fresh=true", "", 200, string(once)).version()
	s[1].shows("GET /v1/pool/usage", `"agents":[{"name":"bot","spent":7}]`)

	// A rival for the same words is kept, and marked.
	s[2].want("POST "+doc+"/replace", fmt.Sprintf(`{"id":"ann:2","base":%q,"old":"on notice","new":"never"}`, base), 200, `"overlap":true`)
	s[0].want("GET "+doc+"/passages?fresh=true", "", 200, `"author":"bot","agent":true`, `"author":"ann","overlap":true`)

	// Three versions race for one name.
	rivals := []string{empty, base, second}
	answers := s.race("PUT "+doc+"/versions/signed", func(site int) string { return fmt.Sprintf(`{"version":%q}`, rivals[site]) })
	winner := slices.IndexFunc(answers, func(a answer) bool { return a.StatusCode == 200 })
	if winner < 0 {
		t.Fatalf("nobody took the name: %s", answers[0].body)
	}
	for i, a := range answers {
		if i != winner && a.code != "name_taken" {
			t.Errorf("site %d took the name, but site %d says %s", winner, i, a.body)
		}
		s[i].want("GET "+doc+"/versions/signed", "", 200, rivals[winner])
	}
	s[1].want("GET "+doc+"/redline?from="+base+"&to="+second, "", 200, `"deleted":"on notice","inserted":"at will"`)

	// A cursor crosses sites, as do the addresses that a page may fail over to.
	lines := bufio.NewScanner(s[0].open("GET "+doc+"/watch?cursors=true", nil).Body)
	s[0].nextEvent(lines, "status")
	s[2].want("POST "+doc+"/cursors", `{"id":"tab","name":"Ann","anchor":1,"head":2}`, 204)
	if cursor := s[0].nextEvent(lines, "cursor"); !strings.Contains(cursor, `"name":"Ann"`) {
		t.Errorf("cursor: %s", cursor)
	}
	s[0].shows("GET /v1/nodes", s[2].url)

	long := strings.Repeat("x", maxName)
	s[0].want("PUT /v1/docs/"+long+"/versions/"+long, fmt.Sprintf(`{"version":%q}`, s[0].want("PUT /v1/docs/"+long, "", 201).version()), 200)
	s[0].want("GET /v1/docs/"+long+"/versions", "", 200, long)

	// What the fake node assumes of the real one.
	s[0].want(edits, fmt.Sprintf(`{"id":"ann:2","base":%q,"patches":[{"at":%d,"delete":1}]}`, base, maxOffset), 409)
	s[0].want("GET "+doc+"?at=forged", "", 400)
	s[0].want("DELETE "+doc+"/reservations/forged", "", 400)
	s[0].want(edits, fmt.Sprintf(`{"id":"bot:2","base":%q,"tokens":%d,"patches":[{"at":0}]}`, base, maxTokens), 429)
}
