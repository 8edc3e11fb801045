package document

import (
	"reflect"
	"slices"
	"testing"

	"quillmesh.dev/quillmesh/internal/kv"
)

func TestErasingReachesEveryTable(t *testing.T) {
	var tables Tables
	var want []string
	for field, value := range reflect.ValueOf(&tables).Elem().Fields() {
		if field.Type == reflect.TypeFor[kv.Table]() && field.Name != "Tombstones" && field.Name != "Erasing" && field.Name != "Listing" {
			value.SetBytes([]byte(field.Name))
			want = append(want, field.Name)
		}
	}
	reached := mapped(tables.byDocument(), func(table kv.Table) string { return string(table) })
	for _, name := range want {
		if !slices.Contains(reached, name) {
			t.Errorf("an erased document would stay in %s: add that table to byDocument", name)
		}
	}
}
