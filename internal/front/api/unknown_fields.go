package api

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"path"
	"reflect"
	"slices"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
)

// Most routes ignore an unknown field, so that a newer client can talk to an older node. They refuse only a field that differs from
// a known field in its case. A route whose right is exact refuses every unknown field, since a wall that ignored "group" for
// "groups" would be confirmed, and keep nobody out.

// unknownFields is what a route does with the fields that its body's type lacks.
type unknownFields struct {
	areRefused bool
	// echoed are the fields that a GET gives for the same thing. They are passed over, since a program may send back what it read.
	echoed []string
}

// unknownFieldsOf finds a route's rule in the table.
func unknownFieldsOf(r route, all []route) unknownFields {
	rule := unknownFields{areRefused: r.needs.exact && !strings.HasPrefix(r.pattern, "GET ")}
	put, isPut := strings.CutPrefix(r.pattern, "PUT ")
	if !isPut || !rule.areRefused {
		return rule
	}
	answerAt := func(path string) reflect.Type {
		if i := slices.IndexFunc(all, func(get route) bool { return get.pattern == "GET "+path }); i >= 0 {
			return reflect.TypeOf(all[i].answer)
		}
		return nil
	}
	read := answerAt(put)
	if read == nil { // A share or a wall is read from its list.
		read = answerAt(path.Dir(put)).Field(0).Type.Elem()
	}
	rule.echoed = fieldsOf(read).names
	return rule
}

// checkUnknownField refuses a field that differs from a known field only in its case.
func checkUnknownField(name string, known []string) error {
	for _, field := range known {
		if strings.EqualFold(name, field) {
			return fmt.Errorf("write the field %q as %q", name, field)
		}
	}
	return nil
}

// check applies the rule at every depth of a body that has been decoded into the given value.
func (rule unknownFields) check(body []byte, into any) error {
	return rule.checkValue(jsontext.NewDecoder(bytes.NewBuffer(body)), reflect.TypeOf(into))
}

func (rule unknownFields) checkValue(tokens *jsontext.Decoder, t reflect.Type) error {
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	switch kind := tokens.PeekKind(); {
	case kind == '{' && t.Kind() == reflect.Struct:
		fields := fieldsOf(t)
		return eachPart(tokens, '}', func() error { return rule.checkMember(tokens, fields) })
	case kind == '{' && t.Kind() == reflect.Map:
		return eachPart(tokens, '}', func() error { return rule.checkValue(tokens, t.Elem()) }) // Its keys are strings, which are skipped.
	case kind == '[' && (t.Kind() == reflect.Slice || t.Kind() == reflect.Array):
		return eachPart(tokens, ']', func() error { return rule.checkValue(tokens, t.Elem()) })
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

func (rule unknownFields) checkMember(tokens *jsontext.Decoder, fields jsonFields) error {
	token, err := tokens.ReadToken()
	if err != nil {
		return err
	}
	name := token.String()
	if t, known := fields.types[name]; known {
		return rule.checkValue(tokens, t)
	}
	if err := checkUnknownField(name, fields.names); err != nil {
		return err
	}
	if isEchoed := tokens.StackDepth() == 1 && slices.Contains(rule.echoed, name); rule.areRefused && !isEchoed {
		return fmt.Errorf("nothing was changed, since the field %.60q is not one of %q", name, fields.names)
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
