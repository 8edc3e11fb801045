package api

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
)

// An unknown field is ignored, so that a newer client can talk to an older node. But one that differs from a known field
// only in its case is a slip, and to ignore it would do something else than was meant: {"Limit": 5000} would lift every cap.

// checkUnknownField refuses such a slip.
func checkUnknownField(name string, known []string) error {
	for _, field := range known {
		if strings.EqualFold(name, field) {
			return fmt.Errorf("write the field %q as %q", name, field)
		}
	}
	return nil
}

// checkFieldCase looks for one at any depth of a body that has been decoded into the given value.
func checkFieldCase(body []byte, into any) error {
	return checkValueCase(jsontext.NewDecoder(bytes.NewBuffer(body)), reflect.TypeOf(into))
}

func checkValueCase(tokens *jsontext.Decoder, t reflect.Type) error {
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	switch kind := tokens.PeekKind(); {
	case kind == '{' && t.Kind() == reflect.Struct:
		fields := fieldsOf(t)
		return eachPart(tokens, '}', func() error { return checkMemberCase(tokens, fields) })
	case kind == '{' && t.Kind() == reflect.Map:
		return eachPart(tokens, '}', func() error { return checkValueCase(tokens, t.Elem()) }) // Its keys are strings, which are skipped.
	case kind == '[' && (t.Kind() == reflect.Slice || t.Kind() == reflect.Array):
		return eachPart(tokens, ']', func() error { return checkValueCase(tokens, t.Elem()) })
	}
	return tokens.SkipValue()
}

// eachPart reads an object or an array to its end.
func eachPart(tokens *jsontext.Decoder, end jsontext.Kind, read func() error) error {
	_, err := tokens.ReadToken()
	for err == nil && tokens.PeekKind() != end {
		err = read()
	}
	if err == nil {
		_, err = tokens.ReadToken()
	}
	return err
}

func checkMemberCase(tokens *jsontext.Decoder, fields jsonFields) error {
	token, err := tokens.ReadToken()
	if err != nil {
		return err
	}
	name := token.String()
	if t, known := fields.types[name]; known {
		return checkValueCase(tokens, t)
	}
	if err := checkUnknownField(name, fields.names); err != nil {
		return err
	}
	return tokens.SkipValue()
}

// jsonFields is a struct's fields, with those of the structs that it embeds, by their names in JSON.
type jsonFields struct {
	types map[string]reflect.Type
	names []string
}

var fieldsByType sync.Map

func fieldsOf(t reflect.Type) jsonFields {
	if known, found := fieldsByType.Load(t); found {
		return known.(jsonFields)
	}
	types := map[string]reflect.Type{}
	for _, field := range reflect.VisibleFields(t) {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		if field.IsExported() && name != "-" && (name != "" || !field.Anonymous) {
			types[cmp.Or(name, field.Name)] = field.Type
		}
	}
	fields := jsonFields{types, slices.Sorted(maps.Keys(types))}
	fieldsByType.Store(t, fields)
	return fields
}
