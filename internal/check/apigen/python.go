package api

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/google/jsonschema-go/jsonschema"
)

var writePython = flag.Bool("python", false, "write the Python client's types and calls")

const pythonFile = "../../../clients/python/src/quillmesh/api.py"

// pythonOperations may all be sent again just as they are. A setting may not: it needs If-Match and Idempotency-Key.
var pythonOperations = []string{
	"me", "pool", "listDocuments", "createDocument", "read", "outline", "search", "readClause", "edit", "replace", "reserve", "release",
	"listSuggestions", "accept", "reject", "listConflicts", "listComments", "comment", "resolve", "listHistory", "listToCheck",
}

func TestThePythonClientFollowsTheDescription(t *testing.T) {
	api := readDescription(t, newRig(t, Options{}).want("GET /openapi.json", "", 200).body)
	module := pythonModule{schemas: api.Components.Schemas, declared: map[string]bool{}}
	for _, path := range slices.Sorted(maps.Keys(api.Paths)) {
		for _, method := range slices.Sorted(maps.Keys(api.Paths[path])) {
			if operation := api.Paths[path][method]; slices.Contains(pythonOperations, operation.OperationID) {
				module.addCall(strings.ToUpper(method), path, operation)
			}
		}
	}
	source := fmt.Sprintf(pythonSource, &module.types, &module.calls)
	if *writePython {
		if err := os.WriteFile(pythonFile, []byte(source), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if committed, _ := os.ReadFile(pythonFile); string(committed) != source {
		t.Error(`the API has changed: run "make python-api", and commit the result`)
	}
}

const pythonSource = `# Code generated from /openapi.json by "make python-api". DO NOT EDIT.
"""The API's types, and a method for each call."""

from abc import ABC, abstractmethod
from typing import Any, NotRequired, TypedDict, cast
%s

class Calls(ABC):
    @abstractmethod
    def _call(
        self, method: str, route: str, path: dict[str, str], query: dict[str, Any], body: dict[str, Any]
    ) -> object: ...
%s`

const pythonCall = `
    def %s(
        %s,
    ) -> %s:
        """%s."""
        return cast(%[3]s, self._call(
            %[5]q, %q, {%s},
            query={%s},
            body={%s},
        ))
`

type pythonModule struct {
	schemas      map[string]*jsonschema.Schema
	declared     map[string]bool
	types, calls strings.Builder
}

var capital = regexp.MustCompile(`[A-Z]`)

func (m *pythonModule) addCall(method, path string, operation describedOperation) {
	positional, named, sent := []string{"self"}, []string{"*"}, map[string][]string{}
	inQuery := map[string]bool{}
	add := func(in, name string, schema *jsonschema.Schema, required bool) {
		inQuery[name] = in == "query"
		variable := name
		if name == "from" {
			variable = "from_"
		}
		sent[in] = append(sent[in], fmt.Sprintf("%q: %s", name, variable))
		switch argument := variable + ": " + m.typeOf(schema); {
		case !required:
			named = append(named, argument+" | None = None")
		case in == "body":
			named = append(named, argument)
		default:
			positional = append(positional, argument)
		}
	}
	for _, p := range operation.Parameters {
		add(p.In, p.Name, p.Schema, p.Required)
	}
	if reference := operation.RequestBody.Content[jsonType[0]].Schema; reference != nil {
		body := m.schemas[strings.TrimPrefix(reference.Ref, schemaPrefix)]
		for _, name := range slices.Sorted(maps.Keys(body.Properties)) {
			if !inQuery[name] { // A rejection's author may be in its query or its body.
				add("body", name, body.Properties[name], slices.Contains(body.Required, name) && name != "id") // The client makes IDs.
			}
		}
	}
	if len(named) == 1 {
		named = nil
	}
	fmt.Fprintf(&m.calls, pythonCall,
		strings.ToLower(capital.ReplaceAllString(operation.OperationID, "_$0")), strings.Join(append(positional, named...), ",\n        "),
		m.typeOf(operation.Responses["200"].Content[jsonType[0]].Schema), operation.Summary,
		method, path, strings.Join(sent["path"], ", "), strings.Join(sent["query"], ", "), strings.Join(sent["body"], ", "))
}

func (m *pythonModule) typeOf(schema *jsonschema.Schema) string {
	switch {
	case schema == nil:
		return "None"
	case schema.Ref != "":
		return m.declare(strings.TrimPrefix(schema.Ref, schemaPrefix))
	case schema.Items != nil:
		return "list[" + m.typeOf(schema.Items) + "]"
	}
	return map[string]string{"string": "str", "integer": "int", "number": "float", "boolean": "bool", "object": "dict[str, Any]", "": "Any"}[schema.Type]
}

// declare writes a type after those that it uses. It is no class, since a class cannot have the field "from".
func (m *pythonModule) declare(name string) string {
	if m.declared[name] {
		return name
	}
	m.declared[name] = true
	schema, fields := m.schemas[name], ""
	for _, field := range slices.Sorted(maps.Keys(schema.Properties)) {
		kind := m.typeOf(schema.Properties[field])
		if !slices.Contains(schema.Required, field) {
			kind = "NotRequired[" + kind + "]"
		}
		fields += fmt.Sprintf("    %q: %s,\n", field, kind)
	}
	fmt.Fprintf(&m.types, "\n%s = TypedDict(%[1]q, {\n%s})\n", name, fields)
	return name
}
