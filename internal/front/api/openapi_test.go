package api

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/google/jsonschema-go/jsonschema"
)

type described struct {
	Content map[string]struct{ Schema *jsonschema.Schema }
}

// check holds a body to its schema, and also refuses fields that the schema does not name.
func (d described) check(mediaType, body string) error {
	mediaType, _, _ = strings.Cut(mediaType, ";")
	content, listed := d.Content[mediaType]
	if !listed && body != "" {
		return fmt.Errorf("%s is not described", mediaType)
	}
	if content.Schema == nil {
		return nil
	}
	tighten(content.Schema)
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

func tighten(s *jsonschema.Schema) {
	if s.Properties != nil {
		s.AdditionalProperties = &jsonschema.Schema{Not: &jsonschema.Schema{}}
	}
	for _, property := range s.Properties {
		tighten(property)
	}
	if s.Items != nil {
		tighten(s.Items)
	}
}

func TestOpenAPIDescribesWhatEachRouteTakesAndGives(t *testing.T) {
	r := newRig(t, Options{})
	var api struct {
		Paths map[string]map[string]struct {
			RequestBody described
			Responses   map[string]described
		}
		Components struct{ Responses map[string]described }
	}
	if err := json.Unmarshal([]byte(r.want("GET /openapi.json", "", 200).body), &api); err != nil {
		t.Fatal(err)
	}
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
		a := r.do(request+e.query, body)
		response, listed := operation.Responses[fmt.Sprint(a.StatusCode)]
		if !listed {
			t.Errorf("%s: status %d is not described", e.pattern, a.StatusCode)
		}
		if err := operation.RequestBody.check("application/json", body); err != nil {
			t.Errorf("%s: request: %v", e.pattern, err)
		}
		if err := response.check(a.Header.Get("Content-Type"), a.body); err != nil {
			t.Errorf("%s: answer %s: %v", e.pattern, a.body, err)
		}
	}
	for path, left := range api.Paths {
		for method := range left {
			t.Errorf("%s %s is described, but is no endpoint", method, path)
		}
	}
	a := r.do("POST /v1/docs/contract/replace", `{"id":"b","base":"v1","old":"may","new":""}`)
	if err := api.Components.Responses["problem"].check(a.Header.Get("Content-Type"), a.body); err != nil {
		t.Errorf("problem %s: %v", a.body, err)
	}
}

func TestDocsNameEveryRouteAndCode(t *testing.T) {
	docs, err := os.ReadFile("../../../docs/api.md")
	if err != nil {
		t.Fatal(err)
	}
	var wanted []string
	for _, route := range newServer(t.Context(), newFakeNode(), Options{}).routes() {
		wanted = append(wanted, route.pattern[strings.Index(route.pattern, "/"):])
	}
	for code := range statusOf {
		wanted = append(wanted, "`"+string(code)+"`")
	}
	for _, word := range wanted {
		if !strings.Contains(string(docs), word) {
			t.Errorf("docs/api.md does not mention %s", word)
		}
	}
}
