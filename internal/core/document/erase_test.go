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
		// Changes is not keyed by name: see TestTheIndexOfChangesHasOnlyTheLatestPositions. Nor is List: see TestAListFromTheIndexIsThatOfAScan.
		if field.Type == reflect.TypeFor[kv.Table]() && !slices.Contains([]string{"Tombstones", "Erasing", "Listing", "Changes", "List"}, field.Name) {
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
