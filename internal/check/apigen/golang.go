package apigen

import (
	"bytes"
	"fmt"
	"go/format"
	"slices"
	"strings"
	"unicode"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/google/jsonschema-go/jsonschema"
)

// keyOrder has the keys of each object of the description, in the order in which they were written.
// Go's fields keep that order, since a literal without names depends on it.
type keyOrder map[jsontext.Pointer][]string

func keysInOrder(openAPI []byte) keyOrder {
	order, decoder := keyOrder{}, jsontext.NewDecoder(bytes.NewReader(openAPI))
	for _, err := decoder.ReadToken(); err == nil; _, err = decoder.ReadToken() {
		if kind, tokens := decoder.StackIndex(decoder.StackDepth()); kind == '{' && tokens%2 == 1 {
			key := decoder.StackPointer()
			order[key.Parent()] = append(order[key.Parent()], key.LastToken())
		}
	}
	return order
}

func (api description) golang(order keyOrder) ([]byte, error) {
	source := fmt.Appendf(nil, "// %s\n\n", notice)
	source = append(source, "// Package rest has a type for each body that the HTTP API takes or gives.\npackage rest\n\nimport \"time\"\n"...)
	for name, schema := range inOrder(api.Components.Schemas) {
		source = fmt.Appendf(source, "\ntype %s %s\n", name, order.goStruct(schema, jsontext.Pointer("/components/schemas/"+name)))
	}
	return format.Source(source)
}

func (order keyOrder) goStruct(schema *jsonschema.Schema, at jsontext.Pointer) string {
	var lines strings.Builder
	at += "/properties"
	for _, name := range order[at] {
		f := field{name, slices.Contains(schema.Required, name), schema.Properties[name]}
		kind, tag := order.goType(f.Schema, at.AppendToken(name)), f.name
		if !f.required {
			tag += ",omitzero"
			if f.Ref != "" || f.Extra["x-zero-counts"] == true {
				kind = "*" + kind
			}
		}
		fmt.Fprintf(&lines, "%s %s `json:%q`", goName(f.name), kind, tag)
		if f.Description != "" {
			lines.WriteString(" // " + f.about())
		}
		lines.WriteString("\n")
	}
	return "struct {\n" + lines.String() + "}"
}

func (order keyOrder) goType(schema *jsonschema.Schema, at jsontext.Pointer) string {
	switch {
	case schema.Ref != "":
		return nameOf(schema)
	case withoutNull(schema) != nil:
		return "*" + order.goType(withoutNull(schema), at)
	case schema.Items != nil:
		return "[]" + order.goType(schema.Items, at+"/items")
	case schema.Properties != nil:
		return order.goStruct(schema, at)
	case isMap(schema):
		return "map[string]" + order.goType(schema.AdditionalProperties, at+"/additionalProperties")
	case schema.ContentEncoding == "base64":
		return "[]byte"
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

// goName turns staleness_ms into StalenessMS, and 2fa into X2fa.
func goName(field string) (name string) {
	if unicode.IsDigit(rune(field[0])) {
		field = "x" + field
	}
	isSeparator := func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }
	for word := range strings.FieldsFuncSeq(field, isSeparator) {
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
