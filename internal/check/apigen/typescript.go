package apigen

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/google/jsonschema-go/jsonschema"
)

func (api description) typescript() []byte {
	source := fmt.Appendf(nil, "// %s\n// A type for each body that the HTTP API takes or gives. Every offset counts code points.\n", notice)
	for name, schema := range inOrder(api.Components.Schemas) {
		source = fmt.Appendf(source, "\nexport interface %s %s\n", name, typescriptObject(schema, ""))
	}
	return source
}

var typescriptIdentifier = regexp.MustCompile(`^[A-Za-z_]\w*$`)

func typescriptObject(schema *jsonschema.Schema, indent string) string {
	var lines strings.Builder
	inner := indent + "  "
	for _, f := range fieldsOf(schema) {
		if f.Description != "" {
			fmt.Fprintf(&lines, "%s/** %s */\n", inner, strings.ReplaceAll(f.about(), "*/", `*\/`))
		}
		if !typescriptIdentifier.MatchString(f.name) {
			f.name = strconv.Quote(f.name)
		}
		if !f.required {
			f.name += "?"
		}
		fmt.Fprintf(&lines, "%s%s: %s;\n", inner, f.name, typescriptType(f.Schema, inner))
	}
	return "{\n" + lines.String() + indent + "}"
}

func typescriptType(schema *jsonschema.Schema, indent string) string {
	switch {
	case schema.Ref != "":
		return nameOf(schema)
	case withoutNull(schema) != nil:
		return typescriptType(withoutNull(schema), indent) + " | null"
	case schema.Items != nil:
		return typescriptType(schema.Items, indent) + "[]"
	case schema.Properties != nil:
		return typescriptObject(schema, indent)
	case isMap(schema):
		return "{ [key: string]: " + typescriptType(schema.AdditionalProperties, indent) + " }"
	}
	return typescriptBasicTypes[schema.Type]
}

var typescriptBasicTypes = map[string]string{
	"string": "string", "integer": "number", "number": "number", "boolean": "boolean", "object": "object", "": "unknown",
}
