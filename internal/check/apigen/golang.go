package apigen

import (
	"fmt"
	"go/format"
	"slices"
	"strings"

	"github.com/google/jsonschema-go/jsonschema"
)

func (api description) golang() ([]byte, error) {
	source := fmt.Appendf(nil, "// %s\n\n", notice)
	source = append(source, "// Package rest has a type for each body that the HTTP API takes or gives.\npackage rest\n\nimport \"time\"\n"...)
	for name, schema := range inOrder(api.Components.Schemas) {
		source = fmt.Appendf(source, "\ntype %s %s\n", name, goStruct(schema))
	}
	return format.Source(source)
}

func goStruct(schema *jsonschema.Schema) string {
	var lines strings.Builder
	for _, f := range fieldsOf(schema) {
		kind, tag := goType(f.Schema), f.name
		if !f.required {
			tag += ",omitzero"
			if f.Ref != "" || f.Extra["x-zero-counts"] == true {
				kind = "*" + kind
			}
		}
		fmt.Fprintf(&lines, "%s %s `json:%q`", goName(f.name), kind, tag)
		if f.Description != "" {
			lines.WriteString(" // " + f.Description)
		}
		lines.WriteString("\n")
	}
	return "struct {\n" + lines.String() + "}"
}

func goType(schema *jsonschema.Schema) string {
	switch {
	case schema.Ref != "":
		return nameOf(schema)
	case schema.Items != nil:
		return "[]" + goType(schema.Items)
	case schema.Properties != nil:
		return goStruct(schema)
	case isMap(schema):
		return "map[string]" + goType(schema.AdditionalProperties)
	case schema.Format == "date-time":
		return "time.Time"
	case schema.Format == "int64":
		return "int64"
	}
	return goBasicTypes[schema.Type]
}

var goBasicTypes = map[string]string{
	"string": "string", "integer": "int", "number": "float64", "boolean": "bool", "object": "map[string]any", "": "any",
}

var initialisms = []string{"id", "url", "ms", "rtt"}

// goName turns staleness_ms into StalenessMS.
func goName(field string) (name string) {
	for word := range strings.SplitSeq(field, "_") {
		switch {
		case slices.Contains(initialisms, word):
			name += strings.ToUpper(word)
		case word == "ids":
			name += "IDs"
		default:
			name += strings.ToUpper(word[:1]) + word[1:]
		}
	}
	return name
}
