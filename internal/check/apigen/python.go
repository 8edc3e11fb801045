package apigen

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/google/jsonschema-go/jsonschema"
)

// pythonOperations may all be sent again just as they are. A setting may not: it needs If-Match and Idempotency-Key.
var pythonOperations = []string{
	"me", "pool", "listDocuments", "createDocument", "read", "outline", "search", "readClause", "edit", "replace", "reserve", "release",
	"listSuggestions", "accept", "reject", "listConflicts", "listComments", "comment", "resolve", "listHistory", "listToCheck",
	"spend", "listCaps", "listPrices", "prices", "listMatters", "matter", "filing", "events", "searchDocuments", "seen", "setSeen",
}

func (api description) python() []byte {
	module := pythonModule{schemas: api.Components.Schemas, declared: map[string]bool{}}
	for name, schema := range inOrder(module.schemas) {
		module.declare(name, schema)
	}
	for _, o := range api.operations() {
		if slices.Contains(pythonOperations, o.OperationID) {
			module.addCall(o)
		}
	}
	return fmt.Appendf(nil, pythonSource, notice, &module.types, &module.calls)
}

// pythonNames are those of the module, and of the language, that a type's name could hide.
var pythonNames = []string{"ABC", "Any", "Calls", "False", "None", "NotRequired", "True", "TypedDict"}

const pythonSource = `# %s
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

func (m *pythonModule) addCall(o operation) {
	positional, named, sent := []string{"self"}, []string{"*"}, map[string][]string{}
	inQuery := map[string]bool{}
	add := func(in, name string, schema *jsonschema.Schema, required bool) {
		inQuery[name] = in == "query"
		variable := name
		if name == "from" {
			variable = "from_"
		}
		sent[in] = append(sent[in], fmt.Sprintf("%q: %s", name, variable))
		switch argument := variable + ": " + m.typeOf(schema, goName(o.OperationID)+"_"+goName(name)); {
		case !required:
			named = append(named, argument+" | None = None")
		case in == "body":
			named = append(named, argument)
		default:
			positional = append(positional, argument)
		}
	}
	for _, p := range o.Parameters {
		add(p.In, p.Name, p.Schema, p.Required)
	}
	if reference := o.RequestBody.json(); reference != nil {
		for _, f := range fieldsOf(m.schemas[nameOf(reference)]) {
			if !inQuery[f.name] { // A rejection's author may be in its query or its body.
				add("body", f.name, f.Schema, f.required && f.name != "id") // The client makes IDs.
			}
		}
	}
	if len(named) == 1 {
		named = nil
	}
	fmt.Fprintf(&m.calls, pythonCall,
		strings.ToLower(capital.ReplaceAllString(o.OperationID, "_$0")), strings.Join(append(positional, named...), ",\n        "),
		m.typeOf(o.Responses["200"].json(), goName(o.OperationID)+"_Answer"), o.Summary,
		o.method, o.path, strings.Join(sent["path"], ", "), strings.Join(sent["query"], ", "), strings.Join(sent["body"], ", "))
}

// typeOf declares an object that has no name of its own under the given one, since Python cannot write it in place.
func (m *pythonModule) typeOf(schema *jsonschema.Schema, name string) string {
	switch {
	case schema == nil:
		return "None"
	case schema.Ref != "":
		return m.declare(nameOf(schema), m.schemas[nameOf(schema)])
	case withoutNull(schema) != nil:
		return m.typeOf(withoutNull(schema), name) + " | None"
	case schema.Items != nil:
		return "list[" + m.typeOf(schema.Items, name) + "]"
	case schema.Properties != nil:
		return m.declare(name, schema)
	case isMap(schema):
		return "dict[str, " + m.typeOf(schema.AdditionalProperties, name) + "]"
	}
	return map[string]string{"string": "str", "integer": "int", "number": "float", "boolean": "bool", "object": "dict[str, Any]", "": "Any"}[schema.Type]
}

// declare writes a type after those that it uses. It is no class, since a class cannot have the field "from".
func (m *pythonModule) declare(name string, schema *jsonschema.Schema) string {
	if m.declared[name] {
		return name
	}
	m.declared[name] = true
	fields := ""
	for _, f := range fieldsOf(schema) {
		kind := m.typeOf(f.Schema, name+"_"+goName(f.name))
		if !f.required {
			kind = "NotRequired[" + kind + "]"
		}
		fields += fmt.Sprintf("    %q: %s,\n", f.name, kind)
	}
	fmt.Fprintf(&m.types, "\n%s = TypedDict(%[1]q, {\n%s})\n", name, fields)
	return name
}
