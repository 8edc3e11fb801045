//go:build long

package clients

import (
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// atNewNode has the words of each request's refusal by a node of this release, while the upgrade is not finished.
var atNewNode = map[string]string{"matter": "", "order": "format 13", "needs": "format 13", "month": "format 13", "mentions": "format 13", "replies": "a new reply"}

func TestNoClientTakesAnOldNodesAnswerToANewRequest(t *testing.T) {
	c := labtest.StartWithClient(t, lab.Config{Secure: true, Binary: labtest.OfBaseFormat(t), Sizes: [3]int{2, 1, 1}, Delays: &lab.Delays{}})
	s := newScene(t, c, route{}, 1)
	s.prepare(write{})
	s.Want(201, s.ask("PUT /v1/docs/acme.lease"))
	s.Want(200, s.ask(`POST $doc/comments {"id":"root:1","base":"$base","from":0,"to":3,"text":"Why?"}`))
	s.Want(200, s.ask(`POST $doc/comments {"id":"root:2","reply_to":"root:1","text":"Unread."}`))

	// The document's host stays old, and its neighbour passes requests on to it.
	site := c.Site(lab.Varnholm)
	old, upgraded := site[0], site[1]
	hostOf := func() string { return s.Do(old, s.Admin, s.fill("GET $doc/owner"), "").Node }
	if hostOf() != old.Name {
		old, upgraded = upgraded, old
	}
	s.must(upgraded.Stop())
	upgraded.Binary = labtest.Binary(t)
	s.must(upgraded.Start())
	s.Eventually("the upgraded node", func() bool { return upgraded.Ready(t.Context()) && hostOf() == old.Name })
	s.Want(200, s.Do(upgraded, s.Admin, "GET /v1/docs?fresh=true", ""))
	checkNewInputsAreKnown(t, s.Do(old, s.Admin, "GET /openapi.json", "").Body, s.Do(upgraded, s.Admin, "GET /openapi.json", "").Body)

	ca := t.TempDir() + "/ca.pem"
	s.must(os.WriteFile(ca, c.CA, 0o600))
	t.Setenv("NODE_EXTRA_CA_CERTS", ca)
	t.Setenv("SSL_CERT_FILE", ca)
	for name, makeDriver := range map[string]func(*testing.T) driver{
		"Go":         func(*testing.T) driver { return goNewRequests },
		"TypeScript": func(t *testing.T) driver { return typeScriptFile(t, "", "new-requests.ts") },
		"Python":     func(t *testing.T) driver { return pythonFile(t, "", "new_requests.py") },
	} {
		t.Run(name, func(t *testing.T) {
			d := makeDriver(t)
			for _, request := range d.has {
				for _, urls := range [][]string{{old.URL}, {old.URL, c.Nodes[2].URL, upgraded.URL}} {
					want := atNewNode[request]
					if s.facts.URLs = urls; len(urls) == 1 {
						want = "no such node has answered"
					}
					if err := d.run(s, request); (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
						t.Errorf("%s at %d nodes: want %q, got %v", request, len(urls), want, err)
					}
				}
			}
		})
	}
	if left := s.ask("GET " + comments).Body; strings.Contains(left, "Dropped?") || !strings.Contains(left, `"resolved":false`) {
		t.Errorf("a refused request has changed the comments: %s", left)
	}
	s.Want(200, s.Do(upgraded, s.Admin, s.fill("POST $doc/comments/root:1/resolve?replies=1"), ""))
}

var goNewRequests = driver{has: []string{"matter", "order", "needs", "month", "mentions"}, run: func(s *scene, requests ...string) error {
	c, err := client.New(client.Config{URLs: s.facts.URLs, CA: s.CA, Credential: s.Token})
	s.must(err)
	defer c.Close()
	switch ctx := s.Context(); requests[0] {
	case "order":
		return failure(c.FindPage(ctx, client.DocQuery{Order: "changed"}))
	case "needs":
		return failure(c.NeedsMe(ctx, client.NeedsQuery{}))
	case "month":
		return failure(c.Bill(ctx, client.SpendQuery{Month: "2027-01"}))
	case "mentions":
		return failure(c.Comment(ctx, s.Doc, client.NewComment{Base: s.Base, To: 3, Text: "Dropped?", Mentions: []string{"ann"}}))
	}
	page, err := c.FindPage(s.Context(), client.DocQuery{Matter: "acme"})
	if err == nil && (len(page.Docs) != 1 || page.Docs[0].Name != "acme.lease") {
		err = fmt.Errorf("the matter has %v", page.Docs)
	}
	return err
}}

// otherInputs are new, and are not matched as parameters.
var otherInputs = []string{
	"mentions",      // Clients look for it in the body.
	"end_mark",      // The answer says whether it has one.
	"prompt",        // It changes only how soon the answer comes.
	"author",        // It matters only with needs, or from=seen. Otherwise it adds a field.
	"after",         // Clients read before they watch, which is enough unless a proxy sends the two to different sites.
	"held",          // It may only be true, which is what the request means without it.
	"Quillmesh-For", // Our clients make no model calls.
}

// checkNewInputsAreKnown holds the three clients to one rule, which covers what has been added to the last release's routes, and nothing older.
func checkNewInputsAreKnown(t *testing.T, oldAPI, newAPI string) {
	var rules []string
	for _, file := range []string{"client/releases.go", "web/src/client/releases.ts", "clients/python/src/quillmesh/releases.py"} {
		source, err := os.ReadFile(root + "/" + file)
		if err != nil {
			t.Fatal(err)
		}
		rules = append(rules, regexp.MustCompile(`\^\(matter.*\$`).FindString(string(source)))
	}
	if rules = slices.Compact(rules); len(rules) != 1 || rules[0] == "" {
		t.Fatalf("the clients' rules are %q", rules)
	}
	rule, before := regexp.MustCompile(rules[0]), inputsOf(t, oldAPI)
	for route, inputs := range inputsOf(t, newAPI) {
		known, isOld := before[route]
		for _, name := range inputs {
			if isNew := !slices.Contains(known, name); isOld && isNew != rule.MatchString(name+"=title") && !slices.Contains(otherInputs, name) {
				t.Errorf("the clients are wrong about whether %s is new in %s", name, route)
			}
		}
	}
}

// inputsOf gives the names of each route's parameters, and of the fields of its body.
func inputsOf(t *testing.T, openAPI string) map[string][]string {
	type schema struct {
		Ref        string `json:"$ref"`
		Properties map[string]any
	}
	var api struct {
		Paths map[string]map[string]struct {
			Parameters  []struct{ Name string }
			RequestBody struct {
				Content map[string]struct{ Schema schema }
			}
		}
		Components struct{ Schemas map[string]schema }
	}
	if err := json.Unmarshal([]byte(openAPI), &api); err != nil || len(api.Paths) == 0 {
		t.Fatalf("the description is %.100s: %v", openAPI, err)
	}
	inputs := map[string][]string{}
	for path, methods := range api.Paths {
		for method, o := range methods {
			var names []string
			for _, p := range o.Parameters {
				names = append(names, p.Name)
			}
			body := o.RequestBody.Content["application/json"].Schema
			if body.Ref != "" {
				body = api.Components.Schemas[strings.TrimPrefix(body.Ref, "#/components/schemas/")]
			}
			for name := range body.Properties {
				names = append(names, name)
			}
			inputs[method+" "+path] = names
		}
	}
	return inputs
}
