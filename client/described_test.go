package client

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/client/rest"
)

// described gives, for each type that is written by hand, the generated types that have its fields.
// A type that one of these holds needs no row.
var described = []struct {
	own    any
	bodies []any
}{
	{Ack{}, []any{rest.AckAnswer{}}},
	{Addition{}, []any{rest.StructureRequest{}}},
	{Amendment{}, []any{rest.AmendRequest{}}},
	{Bill{}, []any{rest.SpendAnswer{}}},
	{Budget{}, []any{rest.BudgetAnswer{}}},
	{CaughtUp{}, []any{rest.CatchUpAnswer{}}},
	{Checking{}, []any{rest.StructureRequest{}}},
	{Clause{}, []any{rest.ClauseAnswer{}}},
	{Conflict{}, []any{rest.Conflict{}}},
	{DocPage{}, []any{rest.ListAnswer{}}},
	{Document{}, []any{rest.ReadAnswer{}}},
	{Edit{}, []any{rest.EditRequest{}}},
	{Error{}, []any{rest.ProblemAnswer{}}},
	{EventPage{}, []any{rest.EventsAnswer{}}},
	{Found{}, []any{rest.SearchAnswer{}}},
	{Hits{}, []any{rest.FindAnswer{}}},
	{HistoryEntry{}, []any{rest.HistoryEntry{}}},
	{HoldPage{}, []any{rest.HoldsAnswer{}}},
	{Hold{}, []any{rest.ReserveAnswer{}}},
	{ItemToCheck{}, []any{rest.ItemToCheck{}}},
	{Layout{}, []any{rest.StructureAnswer{}}},
	{Limits{}, []any{rest.BudgetLimits{}}},
	{MatterSettings{}, []any{rest.MatterSettings{}}},
	{Movement{}, []any{rest.StructureRequest{}}},
	{NewComment{}, []any{rest.CommentRequest{}}},
	{Operating{}, []any{rest.StructureRequest{}}},
	{Outline{}, []any{rest.OutlineAnswer{}}},
	{Passage{}, []any{rest.Passage{}}},
	{PastText{}, []any{rest.PastTextAnswer{}}},
	{Pool{}, []any{rest.PoolAnswer{}}},
	{Replacement{}, []any{rest.ReplaceRequest{}}},
	{Revocation{}, []any{rest.RevokeRequest{}}},
	{Revoked{}, []any{rest.RevokeAnswer{}}},
	{Sending{}, []any{rest.TurnRequest{}}},
	{SpendRow{}, []any{rest.SpendRow{}}},
	{Turn{}, []any{rest.Turn{}}},
	{WordReport{}, []any{rest.ImportAnswer{}}},
	{accessPage{}, []any{rest.SharesAnswer{}, rest.WallsAnswer{}, rest.CredentialsAnswer{}}},
	{batchResult{}, []any{reflect.Zero(reflect.TypeOf(rest.BatchAnswer{}.Results).Elem()).Interface()}},
	{character{}, []any{rest.Slice{}}},
	{pageHead{}, []any{rest.SuggestionsAnswer{}}},
	{pricesPage{}, []any{rest.PriceListAnswer{}}},
}

// The description does not have a watch's events, and NewParagraph and Unshown never travel: their tags are for the MCP tools.
var undescribed = []string{"Event", "Applied", "NewParagraph", "Unshown"}

func TestEveryFieldWrittenByHandIsInTheDescription(t *testing.T) {
	c := comparison{t, map[string]bool{}}
	for _, row := range described {
		var bodies []reflect.Type
		for _, body := range row.bodies {
			bodies = append(bodies, reflect.TypeOf(body))
		}
		own := reflect.TypeOf(row.own)
		c.fields(own.Name(), own, bodies...)
	}
	for _, name := range typesWithJSONFields(t) {
		if !c.compared[name] && !slices.Contains(undescribed, name) {
			t.Errorf("%s is written by hand: use its type in client/rest, or give it a row in described", name)
		}
	}
}

type comparison struct {
	t        *testing.T
	compared map[string]bool // by the name of the type
}

func (c comparison) fields(path string, own reflect.Type, bodies ...reflect.Type) {
	c.compared[own.Name()] = true
	theirs := map[string]reflect.Type{}
	for _, body := range bodies {
		for field := range body.Fields() {
			theirs[jsonName(field)] = field.Type
		}
	}
	for field := range own.Fields() {
		switch name := jsonName(field); {
		case field.Anonymous:
			c.fields(path, field.Type, bodies...)
		case name == "-":
		case theirs[name] == nil:
			c.t.Errorf("%s.%s is not in the description", path, name)
		default:
			c.values(path+"."+name, field.Type, theirs[name])
		}
	}
}

// values lets either side be a pointer, and ours be a string for a time, or a named string.
func (c comparison) values(path string, own, theirs reflect.Type) {
	own, theirs = withoutPointer(own), withoutPointer(theirs)
	isTime := func(t reflect.Type) bool { return t == reflect.TypeFor[time.Time]() }
	switch kind := own.Kind(); {
	case own == theirs, kind == reflect.String && isTime(theirs):
	case kind != theirs.Kind() || isTime(own) || isTime(theirs):
		c.t.Errorf("%s is %v, but the description has %v", path, own, theirs)
	case kind == reflect.Slice || kind == reflect.Map:
		c.values(path, own.Elem(), theirs.Elem())
	case kind == reflect.Struct:
		c.fields(path, own, theirs)
	}
}

func withoutPointer(t reflect.Type) reflect.Type {
	if t.Kind() == reflect.Pointer {
		return t.Elem()
	}
	return t
}

func jsonName(field reflect.StructField) string {
	name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
	return name
}

func typesWithJSONFields(t *testing.T) (names []string) {
	paths, err := filepath.Glob("*.go")
	if err != nil || len(paths) == 0 {
		t.Fatalf("no source was found: %v", err)
	}
	isJSON := func(f *ast.Field) bool { return f.Tag != nil && strings.Contains(f.Tag.Value, "json:") }
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		for node := range ast.Preorder(file) {
			if spec, isType := node.(*ast.TypeSpec); isType {
				if s, isStruct := spec.Type.(*ast.StructType); isStruct && slices.ContainsFunc(s.Fields.List, isJSON) {
					names = append(names, spec.Name.Name)
				}
			}
		}
	}
	return names
}
