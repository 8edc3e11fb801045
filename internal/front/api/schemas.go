package api

import (
	"cmp"
	"fmt"
	"reflect"
	"strings"
	"time"

	"github.com/google/jsonschema-go/jsonschema"

	"quillmesh.dev/quillmesh/internal/core/structure/operation"
)

// A schema has its Go type's name, unless that is taken or says too little outside its package.
// Generated clients use these names, so a type that is renamed keeps its old one here.
var schemaNames = map[string]string{
	"api.describedAnswer": "DocumentAnswer",
	"api.describedEdit":   "EditRequest",
	"api.describedPatch":  "EditPatch",
	"api.editRequest":     "SentEdit",
	"api.listed":          "ListedDocument",
	"api.replyAnswer":     "ReplyCounts",
	"catalog.Kept":        "KeptCatalog",
	"history.Patch":       "HistoryPatch",
	"operation.Object":    "SliceObject",
	"operation.Paragraph": "SliceParagraph",
	"operation.Patch":     "StructurePatch",
	"operation.Run":       "SliceRun",
	"read.Item":           "ItemToCheck",
	"read.Object":         "ObjectView",
	"redline.Change":      "RedlineChange",
	"sheets.Paragraph":    "ClauseParagraph",
	"signon.Return":       "FinishSignInRequest",
	"spend.Row":           "SpendRow",
	"text.Wording":        "ConflictWording",
	"versions.Copy":       "NamedText",
	"versions.Label":      "NamedVersion",
}

const schemaPrefix = "#/components/schemas/"

// schemas gathers the named schemas of the OpenAPI document.
type schemas struct {
	named map[string]*jsonschema.Schema
	types map[string]reflect.Type
}

func newSchemas() schemas {
	return schemas{map[string]*jsonschema.Schema{}, map[string]reflect.Type{}}
}

// of returns the schema of a value's type, in which each named struct is a reference.
func (s schemas) of(example any) *jsonschema.Schema {
	schema, err := jsonschema.ForType(reflect.TypeOf(example), &jsonschema.ForOptions{
		TypeSchemas: map[reflect.Type]*jsonschema.Schema{
			reflect.TypeFor[time.Time]():           {Type: "string", Format: "date-time"},
			reflect.TypeFor[[]byte]():              {Type: "string", ContentEncoding: "base64"},
			reflect.TypeFor[operation.HeldSlice](): {Type: "object"},
		},
	})
	if err != nil {
		panic(err) // a type of our own that JSON cannot hold
	}
	return s.refer(reflect.TypeOf(example), schema)
}

// refer also allows unknown fields, which both sides must ignore, and drops the null that we never send, but in a field tagged null:"counts".
func (s schemas) refer(t reflect.Type, schema *jsonschema.Schema) *jsonschema.Schema {
	isPointer := t.Kind() == reflect.Pointer
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	if t.Kind() == reflect.Int64 || t.Kind() == reflect.Uint64 {
		schema.Format = "int64"
	}
	if isPointer && (t.Kind() != reflect.Struct || t.Name() == "") {
		schema.Extra = object{"x-zero-counts": true} // 0, false, "" or {} is not the same as leaving the field out.
	}
	if len(schema.Types) == 2 && schema.Types[0] == "null" {
		schema.Type, schema.Types = schema.Types[1], nil
	}
	if schema.Items != nil {
		schema.Items = s.refer(t.Elem(), schema.Items)
	}
	if t.Kind() == reflect.Map {
		schema.AdditionalProperties = s.refer(t.Elem(), schema.AdditionalProperties)
		return schema
	}
	schema.AdditionalProperties = nil
	if schema.Properties == nil {
		return schema
	}
	for _, field := range reflect.VisibleFields(t) {
		tag, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		if name := cmp.Or(tag, field.Name); schema.Properties[name] != nil {
			property := s.refer(field.Type, schema.Properties[name])
			if schema.Properties[name] = property; field.Tag.Get("null") == "counts" {
				property.Type, property.Types = "", []string{property.Type, "null"}
			}
		}
	}
	if t.Name() == "" {
		return schema
	}
	name := cmp.Or(schemaNames[t.String()], strings.ToUpper(t.Name()[:1])+t.Name()[1:])
	if other := s.types[name]; other != nil && other != t {
		panic(fmt.Sprintf("%v and %v would both be the schema %s: give one a name in schemaNames", t, other, name))
	}
	reference := &jsonschema.Schema{Ref: schemaPrefix + name, Description: schema.Description}
	schema.Description = "" // It is about one field, and not the type.
	s.named[name], s.types[name] = schema, t
	return reference
}
