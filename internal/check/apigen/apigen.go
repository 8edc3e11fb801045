// Package apigen derives the clients' types and the API's reference from the OpenAPI description.
// A test of the API compares the results with the committed files. See journal/decisions/generated-clients.md.
package apigen

import (
	"encoding/json"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/google/jsonschema-go/jsonschema"
)

// notice opens every generated file.
const notice = `Code generated from docs/openapi.json by "make generated". DO NOT EDIT.`

// Files gives the content of each derived file, by its path from the project's root.
func Files(openAPI []byte) (map[string][]byte, error) {
	var api description
	if err := json.Unmarshal(openAPI, &api); err != nil {
		return nil, fmt.Errorf("reading the description: %w", err)
	}
	for _, name := range pythonNames {
		if api.Components.Schemas[name] != nil {
			return nil, fmt.Errorf("api.py needs the name %s for itself: give the type another in schemaNames", name)
		}
	}
	goTypes, err := api.golang(keysInOrder(openAPI))
	return map[string][]byte{
		"client/rest/types.go":                goTypes,
		"web/src/api/rest.ts":                 api.typescript(),
		"clients/python/src/quillmesh/api.py": api.python(),
		"docs/reference.md":                   api.reference(),
	}, err
}

// description has the parts of OpenAPI that we use.
type description struct {
	Tags       []struct{ Name string }
	Paths      map[string]map[string]operation
	Components struct{ Schemas map[string]*jsonschema.Schema }
}

type operation struct {
	method, path         string
	OperationID, Summary string
	Description          string
	Tags                 []string
	Roles                []string `json:"x-roles"`
	Parameters           []struct {
		In, Name, Description string
		Required              bool
		Schema                *jsonschema.Schema
	}
	RequestBody body
	Responses   map[string]body
}

type body struct {
	Content map[string]struct{ Schema *jsonschema.Schema }
}

func (b body) json() *jsonschema.Schema { return b.Content["application/json"].Schema }

// operations are in the order of their paths, and then of their methods.
func (api description) operations() (all []operation) {
	for path, methods := range inOrder(api.Paths) {
		for method, o := range inOrder(methods) {
			o.method, o.path = strings.ToUpper(method), path
			all = append(all, o)
		}
	}
	return all
}

type field struct {
	name     string
	required bool
	*jsonschema.Schema
}

func fieldsOf(schema *jsonschema.Schema) (fields []field) {
	for name, property := range inOrder(schema.Properties) {
		fields = append(fields, field{name, slices.Contains(schema.Required, name), property})
	}
	return fields
}

// about is its description, on one line, as a comment or a table's cell needs it.
func (f field) about() string { return strings.Join(strings.Fields(f.Description), " ") }

// nameOf gives the name of the schema that a reference leads to.
func nameOf(reference *jsonschema.Schema) string {
	return strings.TrimPrefix(reference.Ref, "#/components/schemas/")
}

// isMap is for an object whose keys are data, and whose values all have one schema.
// withoutNull gives the type that a schema allows beside null, or nil if it allows no null.
func withoutNull(schema *jsonschema.Schema) *jsonschema.Schema {
	if len(schema.Types) == 0 {
		return nil
	}
	plain := *schema
	plain.Type, plain.Types = schema.Types[0], nil
	return &plain
}

func isMap(schema *jsonschema.Schema) bool {
	return schema.Type == "object" && schema.Properties == nil && schema.AdditionalProperties != nil
}

func inOrder[V any](m map[string]V) iter.Seq2[string, V] {
	return func(yield func(string, V) bool) {
		for _, key := range slices.Sorted(maps.Keys(m)) {
			if !yield(key, m[key]) {
				return
			}
		}
	}
}
