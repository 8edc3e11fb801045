package conformance

import (
	"encoding/json"
	"reflect"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// The planted build reads the log whenever that will do. A list with refused suggestions still takes the index.
func TestTheLogGivesTheHistoryThatTheIndexDoes(t *testing.T) {
	build := labtest.Plant(t, "core/service/history.go", "!indexed && h.OrFromLog && s.history.IsFarFrom(d.Name(), *c.atLeast)", "h.OrFromLog")
	_, a, b := start(t, lab.Config{Binary: build(t), Delays: &lab.Delays{}})
	base := createWithText(t, a, "Pay within 30 days, in euros.")
	want(t, a, edits, edit("ann:1", base, 0, patchJSON(11, 2, "45")), "200")
	want(t, b, edits, edit("bot:1", base, 60, patchJSON(11, 7, "a week")), "200")
	want(t, b, edits, proposalJSON("bot:2", base, "suggest", patchJSON(23, 5, "francs")), "202")
	want(t, b, edits, proposalJSON("bot:3", base, "if_unchanged", patchJSON(0, 3, "Remit")), "200")
	want(t, a, "POST /v1/docs/d/suggestions/bot:2/accept", "", "200")
	for _, query := range []string{"", "&author=bot"} {
		var fromLog, fromIndex struct{ Entries []any }
		must(t, json.Unmarshal([]byte(want(t, a, "GET /v1/docs/d/history?fresh=true"+query, "", "200").body), &fromLog))
		must(t, json.Unmarshal([]byte(want(t, b, "GET /v1/docs/d/history?fresh=true&suggestions=true"+query, "", "200").body), &fromIndex))
		if len(fromLog.Entries) < 3 || !reflect.DeepEqual(fromLog, fromIndex) {
			t.Errorf("the log gives\n%v\nand the index\n%v", fromLog, fromIndex)
		}
	}
}
