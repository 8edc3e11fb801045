package api

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/google/jsonschema-go/jsonschema"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/node/feed"
	"quillmesh.dev/quillmesh/internal/problem"
)

type described struct {
	Content map[string]describedMedia
}

type describedMedia struct {
	Schema *jsonschema.Schema
	Events map[string]*jsonschema.Schema `json:"x-events"`
}

type description struct {
	Servers    []struct{ URL string }
	Paths      map[string]map[string]describedOperation
	Components struct {
		Responses map[string]described
		Schemas   map[string]*jsonschema.Schema
	}
}

type describedOperation struct {
	OperationID, Summary string
	Parameters           []struct {
		In, Name string
		Required bool
		Schema   *jsonschema.Schema
	}
	RequestBody described
	Responses   map[string]described
}

func readDescription(t *testing.T, body string) (api description) {
	if err := json.Unmarshal([]byte(body), &api); err != nil {
		t.Fatal(err)
	}
	return api
}

// check holds a body to its schema, and also refuses fields that the schema does not name.
func (api description) check(d described, mediaType, body string) error {
	mediaType, _, _ = strings.Cut(mediaType, ";")
	content, listed := d.Content[mediaType]
	if !listed && body != "" {
		return fmt.Errorf("%s is not described", mediaType)
	}
	if content.Schema == nil {
		return nil
	}
	api.tighten(content.Schema)
	schema, err := content.Schema.Resolve(nil)
	if err != nil {
		return err
	}
	var value any
	if err := json.NewDecoder(strings.NewReader(body)).Decode(&value); err != nil {
		return err
	}
	return schema.Validate(value)
}

// tighten also puts each named schema in the place of its reference.
func (api description) tighten(s *jsonschema.Schema) {
	if s.Ref != "" {
		*s = *api.Components.Schemas[strings.TrimPrefix(s.Ref, schemaPrefix)].CloneSchemas()
	}
	if s.Properties != nil {
		s.AdditionalProperties = &jsonschema.Schema{Not: &jsonschema.Schema{}}
	}
	for _, property := range s.Properties {
		api.tighten(property)
	}
	if s.Items != nil {
		api.tighten(s.Items)
	}
	if s.AdditionalProperties != nil {
		api.tighten(s.AdditionalProperties)
	}
}

func TestOpenAPIDescribesWhatEachRouteTakesAndGives(t *testing.T) {
	r := newRig(t, Options{})
	api := readDescription(t, r.want("GET /openapi.json", "", 200).body)
	for _, e := range endpoints {
		method, path, _ := strings.Cut(e.pattern, " ")
		if path == "/mcp" || strings.HasPrefix(path, "/debug/") {
			continue
		}
		operation := api.Paths[path][strings.ToLower(method)]
		delete(api.Paths[path], strings.ToLower(method))
		if needsProvider(e.pattern) {
			continue
		}
		request, body := fill(e.pattern, e.body, "a", "1")
		a := r.do(request+e.query, body, r.preconditionOf(request, ""))
		response, listed := operation.Responses[fmt.Sprint(a.StatusCode)]
		if !listed {
			t.Errorf("%s: status %d is not described", e.pattern, a.StatusCode)
		}
		if err := api.check(operation.RequestBody, "application/json", body); err != nil {
			t.Errorf("%s: request: %v", e.pattern, err)
		}
		if err := api.check(response, a.Header.Get("Content-Type"), a.body); err != nil {
			t.Errorf("%s: answer %s: %v", e.pattern, a.body, err)
		}
	}
	for path, left := range api.Paths {
		for method := range left {
			t.Errorf("%s %s is described, but is no endpoint", method, path)
		}
	}
	a := r.do("POST /v1/docs/contract/replace", `{"id":"b","base":"v1","old":"may","new":""}`)
	if err := api.check(api.Components.Responses["problem"], a.Header.Get("Content-Type"), a.body); err != nil {
		t.Errorf("problem %s: %v", a.body, err)
	}
}

func TestOpenAPIDescribesItsServerAndAWatchsEvents(t *testing.T) {
	api := readDescription(t, newRig(t, Options{}).want("GET /openapi.json", "", 200).body)
	if len(api.Servers) != 1 || api.Servers[0].URL != "/" {
		t.Errorf("the servers are %v", api.Servers)
	}
	typed := feed.Edit{ID: "a:1", Author: text.Author{Name: "a", Agent: true}}
	typed.Patches, typed.Overlap = []text.Patch{{At: 1, Delete: 1, Insert: "x"}}, true
	decided := feed.Edit{ID: review.VerdictID(review.Rejected, "a:2")}
	decided.PinKinds = review.Kinds
	events := api.Paths["/v1/docs/{doc}/watch"]["get"].Responses["200"].Content["text/event-stream"].Events
	for name, event := range map[string]string{
		"reset":  string(feed.ResetEvent("v", "Words")),
		"change": string(feed.ChangeEvent("v", []feed.Edit{typed, decided, {}})),
		"status": `data: {"version":"v","from":3,"stale":false,"staleness_ms":1}`,
		"cursor": `data: {"id":"a","name":"A","site":"east","version":"v","anchor":0,"head":1}`,
	} {
		_, data, _ := strings.Cut(event, "data: ")
		if events[name] == nil {
			t.Errorf("%s is not described", name)
		} else if err := api.check(described{map[string]describedMedia{"event": {Schema: events[name]}}}, "event", data); err != nil {
			t.Errorf("%s %s: %v", name, data, err)
		}
	}
}

func TestParticularsAreOfRoutesThatExist(t *testing.T) {
	routes := newServer(t.Context(), newFakeNode(), Options{}).routes()
	for id := range particulars {
		if !slices.ContainsFunc(routes, func(r route) bool { return r.id == id }) {
			t.Errorf("no route has the ID %s", id)
		}
	}
}

func TestDocsNameEveryCode(t *testing.T) {
	docs, err := os.ReadFile("../../../docs/api.md")
	if err != nil {
		t.Fatal(err)
	}
	for code := range problem.Codes() {
		if word := "`" + string(code) + "`"; !strings.Contains(string(docs), word) {
			t.Errorf("docs/api.md does not mention %s", word)
		}
	}
}

// The rig answers these as retries, so the test above sees only their 200.
func TestOpenAPIDescribesTheFirstAnswerToATurnAndToItsReply(t *testing.T) {
	api := readDescription(t, newRig(t, Options{}).want("GET /openapi.json", "", 200).body)
	for _, path := range []string{"/v1/docs/{doc}/turns", "/v1/docs/{doc}/turns/{id}/reply"} {
		if api.Paths[path]["post"].Responses["201"].Content == nil {
			t.Errorf("POST %s: status 201 is not described", path)
		}
	}
}
