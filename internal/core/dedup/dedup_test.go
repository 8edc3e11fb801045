package dedup

import "testing"

func TestCountedIDs(t *testing.T) {
	for id, want := range map[string]bool{
		"a:0": true, "a:b:17": true, ":5": true, "a:18446744073709551615": true,
		"a:007": false, "a:": false, "17": false, "a:+1": false, "a:1_0": false, "a:18446744073709551616": false,
	} {
		if row, _ := rowOf(Key{ID: id}); row.counted != want {
			t.Errorf("%q: counted is %v", id, row.counted)
		}
	}
}
