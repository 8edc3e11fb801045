package api

import (
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// variants gives two copies of a body for each field that it may have, at any depth: one without that field, and one
// with it as null. It is given what is known of the body, such as its type, and fields says the same of each field.
func variants[S any](body any, known S, fields func(S) map[string]S) (pairs map[string][2]any) {
	pairs = map[string][2]any{}
	switch body := body.(type) {
	case []any:
		for i, item := range body {
			for path, pair := range variants(item, known, fields) {
				for j, changed := range pair {
					pair[j] = slices.Replace(slices.Clone(body), i, i+1, changed)
				}
				pairs[fmt.Sprint(i, ".", path)] = pair
			}
		}
	case map[string]any:
		with := func(name string, value any) map[string]any {
			changed := maps.Clone(body)
			changed[name] = value
			return changed
		}
		for name, ofField := range fields(known) {
			without := maps.Clone(body)
			delete(without, name)
			pairs[name] = [2]any{without, with(name, nil)}
			for path, pair := range variants(body[name], ofField, fields) {
				pairs[name+"."+path] = [2]any{with(name, pair[0]), with(name, pair[1])}
			}
		}
	}
	return pairs
}

var varying = regexp.MustCompile(`\d{4}-\d\d-\d\dT[\d:.]+Z|\\?"(reservation|repeats|expires|etag)\\?":\\?"[^"]*"`)

// wantSameAnswers asks a new node each time.
func wantSameAnswers(t *testing.T, request string, pair [2]any, wrap func(string) string, headers ...string) {
	t.Parallel()
	var bodies, answers [2]string
	for i, body := range pair {
		encoded, _ := json.Marshal(body)
		bodies[i] = wrap(string(encoded))
		a := newRig(t, Options{}).do(request, bodies[i], headers...)
		if answers[i] = fmt.Sprint(a.StatusCode, " ", a.code); a.StatusCode < 400 {
			answers[i] += varying.ReplaceAllString(a.body, "")
		}
	}
	if answers[0] != answers[1] {
		t.Errorf("%s gets %.300s\n%s gets %.300s", bodies[0], answers[0], bodies[1], answers[1])
	}
}

// otherForms are bodies with parts that the one in endpoints lacks.
var otherForms = map[string][]string{
	"POST /v1/docs/{doc}/edits": {`{"id":"a:1","base":"v1","patches":[{"at":0,"copy":{"from":2,"to":4}}]}`},
	"POST /v1/docs/{doc}/structure": {
		`{"id":"a:1","base":"v1","patches":[{"at":0,"insert":"a"}]}`,
		`{"id":"a:1","base":"v1","patches":[{"at":0,"copy":{"from":2,"to":4}}]}`,
	},
	"POST /v1/docs/{doc}/comments": {`{"id":"a:1","reply_to":"contract","text":"Yes."}`},
}

func TestNullIsAbsentOnEveryRoute(t *testing.T) {
	t.Parallel()
	fields := func(of reflect.Type) map[string]reflect.Type {
		for of.Kind() == reflect.Pointer || of.Kind() == reflect.Slice {
			of = of.Elem()
		}
		if of.Kind() != reflect.Struct {
			return nil
		}
		return fieldsOf(of).types
	}
	for _, route := range newRig(t, Options{}).server.routes() {
		_, isFile := route.request.(media)
		if route.request == nil || isFile || needsProvider(route.pattern) {
			continue
		}
		e := endpoints[slices.IndexFunc(endpoints, func(e endpoint) bool { return e.pattern == route.pattern })]
		for _, form := range append([]string{e.body}, otherForms[e.pattern]...) {
			request, filled := fill(e.pattern, form, "a", "1")
			var body any
			if err := json.Unmarshal([]byte(filled), &body); err != nil {
				t.Fatalf("%s: %v", e.pattern, err)
			}
			for path, pair := range variants(body, reflect.TypeOf(route.request), fields) {
				if (route.id == "setBudget" || route.id == "setCap") && path == "limit" { // The contract gives that a meaning: no cap.
					continue
				}
				t.Run(route.id+"/"+path, func(t *testing.T) { wantSameAnswers(t, request+e.queryOf("a"), pair, strings.Clone) })
			}
		}
	}
}

// A drain answers 204 either way, so its default is looked at where it is read.
func TestNullKeepsADefault(t *testing.T) {
	request := drainRequest{Drain: true}
	if err := unmarshal([]byte(`{"drain":null}`), &request); err != nil || !request.Drain {
		t.Errorf("%+v, %v", request, err)
	}
}

type schemaOfArguments struct {
	Type       any
	Required   []string
	Properties map[string]*schemaOfArguments
	Items      *schemaOfArguments
}

// example has the required arguments, and one item in each list.
func (s *schemaOfArguments) example(name string) any {
	switch kind := fmt.Sprint(s.Type); {
	case s.Items != nil:
		return []any{s.Items.example(name)}
	case strings.Contains(kind, "object"):
		object := map[string]any{}
		for _, name := range s.Required {
			object[name] = s.Properties[name].example(name)
		}
		return object
	case strings.Contains(kind, "integer"):
		return 1
	case strings.Contains(kind, "boolean"):
		return true
	}
	if value, known := map[string]string{"doc": "contract", "base": "v1"}[name]; known {
		return value
	}
	return "Sale"
}

func TestNullIsAbsentInEveryTool(t *testing.T) {
	t.Parallel()
	var listed struct {
		Result struct {
			Tools []struct {
				Name        string
				InputSchema *schemaOfArguments
			}
		}
	}
	list := newRig(t, Options{}).do("POST /mcp", `{"jsonrpc":"2.0","id":1,"method":"tools/list"}`, mcpHeaders...)
	if err := json.Unmarshal([]byte(list.body), &listed); err != nil || len(listed.Result.Tools) == 0 {
		t.Fatal(list.body, err)
	}
	properties := func(s *schemaOfArguments) map[string]*schemaOfArguments {
		if s.Items != nil {
			s = s.Items
		}
		return s.Properties
	}
	for _, tool := range listed.Result.Tools {
		for path, pair := range variants(tool.InputSchema.example(""), tool.InputSchema, properties) {
			t.Run(tool.Name+"/"+path, func(t *testing.T) {
				wantSameAnswers(t, "POST /mcp", pair, func(arguments string) string { return toolCall(tool.Name, arguments) }, mcpHeaders...)
			})
		}
	}
}
