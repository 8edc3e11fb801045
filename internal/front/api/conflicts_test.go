package api

import (
	"encoding/json"
	"fmt"
	"testing"
)

func checkConflicts(t *testing.T, d reviewed) {
	for i, edit := range []string{
		`"id":"bob:1","patches":[{"at":27,"delete":2,"insert":"45"}]`,
		`"id":"cat:1","patches":[{"at":27,"delete":7,"insert":"a week"}]`,
		`"id":"bob:2","patches":[{"at":50,"insert":"never "}]`,
		`"id":"cat:2","patches":[{"at":50,"delete":4}]`,
		`"id":"bob:3","patches":[{"at":0,"insert":"1"}]`, // One author's edits do not conflict.
		`"id":"bob:4","patches":[{"at":0,"insert":"1"}]`,
	} {
		d.sites[i%3].want("GET "+d.path+"?fresh=true", "", 200)
		d.sites[i%3].want("POST "+d.path+"/edits", fmt.Sprintf(`{"base":%q,%s}`, d.base, edit), 200)
	}
	for _, r := range d.sites {
		first := r.want("GET "+d.path+"/conflicts?fresh=true&limit=1", "", 200,
			`"from":29,"to":37,"original":"30 days","rivals":[{"id":"bob:1","author":"bob","text":"45","deleted":"30"},{"id":"cat:1","author":"cat","text":"a week","deleted":"30 days"}]`,
			`"wordings":[{"author":"bob","text":"45 days"},{"author":"cat","text":"a week"}],"before":"30 days"}]`)
		var page struct{ Next string }
		json.Unmarshal([]byte(first.body), &page)
		second := r.want("GET "+d.path+"/conflicts?limit=1&after="+page.Next, "", 200,
			`"from":53,"to":59,"original":"not ","rivals":[{"id":"bob:2","author":"bob","text":"never "},{"id":"cat:2","author":"cat","text":"","deleted":"not "}]`,
			`"wordings":[{"author":"bob","text":"never not "},{"author":"cat","text":""}],"before":"not "}]`)
		page.Next = ""
		if json.Unmarshal([]byte(second.body), &page); page.Next != "" {
			t.Errorf("there is a third page: %s", second.body)
		}
		r.want("GET "+d.path+"/conflicts?at="+d.base, "", 200, `"conflicts":[]`)
	}
}
