//go:build long

package conformance

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
)

// A figure is raised, two people retype it, and the history of all that expires.
func TestASettlementAfterExpiryKeepsTheStructureOrListsIt(t *testing.T) {
	for name, isUsable := range map[string]bool{"the base is usable": true, "the base is too old": false} {
		t.Run(name, func(t *testing.T) {
			config := lab.Config{Delays: &lab.Delays{}, Flags: []string{"--history", "1s"}}
			if !isUsable {
				config.Binary = withShortWindow(t)
			}
			_, n, _ := start(t, config)
			d := plainDoc(t, n, "Terms\nThe cap is 106 euros.\nSigned.\n")
			d.post("ann", "/structure", object{"operations": []object{{"op": "format", "from": 19, "to": 20, "set": object{"script": "super"}}}}, "200")
			base := d.version()
			for author, words := range map[string]string{"ann": "nil", "bob": "two"} {
				d.post(author, "/edits", object{"base": base, "patches": []object{{"at": 17, "delete": 3, "insert": words}}}, "200")
			}
			const flag = `"words_only":true`
			isFlagged := func() bool { return strings.Contains(d.get("/conflicts?check_structure=true").body, flag) }
			if isFlagged() {
				t.Error("a new conflict is said to have only words")
			}
			eventually(t, "an expired history", func() bool {
				for range 20 { // History expires only behind an image, and many small patches make one due.
					d.post("rogue", "/edits", object{"patches": slices.Repeat([]object{{"at": 0, "insert": "0123456789"}}, 500)}, "200")
				}
				hasExpired := !strings.Contains(d.get("/history?author=bob").body, "two")
				return hasExpired && (isUsable || isFlagged())
			})
			if isFlagged() == isUsable || strings.Contains(d.get("/conflicts").body, flag) {
				t.Errorf("the conflict is %.500s", d.get("/conflicts?check_structure=true").body)
			}

			conflict := d.list("conflicts")[0]
			d.post("cy", "/conflicts/"+conflict.ID+"/settle", object{"text": "106"}, "200")
			isRaised := strings.Contains(d.get(fmt.Sprint("/structure?from=", conflict.From)).body, `"script":"super"`)
			items := d.get("/to-check").body
			if isListed := strings.Contains(items, `"reason":"words_only"`); isRaised != isUsable || isListed == isUsable {
				t.Errorf("raised is %v, and the list is %s", isRaised, items)
			}
		})
	}
}
