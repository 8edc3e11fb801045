package clients

import (
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// newIDs has a request of each kind that makes something under $id, by its name in writes.
var newIDs = map[string]string{
	"edit":           `POST $doc/edits {"id":"$id","base":"$base","patches":[{"at":0,"insert":"x"}]}`,
	"restoreEdit":    `POST /v1/admin/restore/$name/edits {"id":"$id","base":"$base","author":"ann","patches":[{"at":0,"insert":"x"}]}`,
	"replace":        `POST $doc/replace {"id":"$id","base":"$base","old":"30","new":"60","mode":"suggest"}`,
	"editStructure":  `POST $doc/structure {"id":"$id","base":"$base","operations":[{"op":"add_note","at":3,"text":"Net."}]}`,
	"comment":        `POST $doc/comments {"id":"$id","base":"$base","from":0,"to":3,"text":"Why?"}`,
	"amendComment":   `POST $doc/comments {"id":"$id","reply_to":"root:1","text":"So."}`,
	"reserve":        `POST $doc/reservations {"id":"$id","tokens":7}`,
	"settle":         `POST $doc/conflicts/$listed/settle {"id":"$id","base":"$base","text":"60"}`,
	"counter":        `POST $doc/suggestions/$listed/counter {"id":"$id","base":"$base","text":"60"}`,
	"restoreEarlier": `POST $doc/restore {"id":"$id","base":"$base","version":"$first"}`,
	"revert":         `POST $doc/revert {"id":"$id","author":"ann","since":"2001-09-09T00:00:00Z"}`,
	"sendTurn":       `POST $doc/turns {"id":"$id","as":"Us","against":"none"}`,
	"receiveReply":   "POST $doc/turns/root:turn/reply?id=$id $file",
}

// A proxy that decodes paths would turn each of these into another ID, or into another document's path.
func TestNoNewIDHasAStepThatAProxyWouldTakeOut(t *testing.T) {
	c := labtest.StartWithClient(t, lab.Config{Delays: &lab.Delays{}})
	var count int64
	for name, request := range newIDs {
		count++
		s := newScene(t, c, route{}, count)
		s.prepare(writes[name])
		for _, id := range []string{"ann/../ann/1", "ann/./1", "ann//1", "ann/1/", "/ann", ".."} {
			if answer := s.ask(strings.Replace(request, "$id", id, 1)); answer.Status != 400 || !strings.Contains(answer.Body, "proxy") {
				t.Errorf("%s under %s gets %v", name, id, answer)
			}
		}
		if answer := s.ask(strings.Replace(request, "$id", "ann/.../x.:1", 1)); answer.Status/100 != 2 {
			t.Errorf("%s under a sound ID gets %v", name, answer)
		}
	}
}
