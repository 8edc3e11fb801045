package api

import (
	"fmt"
	"testing"
)

// A person puts a note in another clause. An edit from before that then moves or rewrites the clause that had it.
func TestAPlaceThatAnEditHadNotSeenStays(t *testing.T) {
	t.Parallel()
	r := startQuickSites(t).of(t)[0]
	for mode, status := range map[string]int{"merge": 200, "if_unchanged": 200, "suggest": 202} {
		for _, way := range []string{"move", "rewrite"} {
			for try := range 6 { // Of concurrent places on one base, a hash chooses.
				d := r.newCap(fmt.Sprint(mode, "-", way, try), `{"op":"add_note","at":7,"text":"Net of tax."}`)
				_, note := d.find("")
				d.send("/structure", "ann:2", d.base, fmt.Sprintf(`"operations":[{"op":"place","id":%q,"at":%d}]`, note.ID, len(capClause+"Signed")), 200)
				patches := rewriteCap
				if way == "move" {
					patches = fmt.Sprintf(`"patches":[{"at":0,"delete":%d},{"at":%d,"copy":{"version":%q,"from":0,"to":%[1]d}}]`,
						len(capClause), len(capClause+"Signed.\n"), d.base)
				}
				d.send("/edits", "bot:1", d.base, fmt.Sprintf(`"mode":%q,%s`, mode, patches), status)
				if mode == "suggest" {
					d.want("POST "+d.path+"/suggestions/bot:1/accept", "", 200)
				}
				if clause, _ := d.find(string(note.ID)); clause.Text != "Signed." {
					t.Errorf("after a %s with the mode %s, the note is on %q", way, mode, clause.Text)
				}
				d.want("GET "+d.path+"/to-check", "", 200, `"items":[]`)
			}
		}
	}
}
