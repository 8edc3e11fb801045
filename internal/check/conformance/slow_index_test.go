//go:build long

package conformance

import (
	"encoding/json"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestAWaitForTheIndexMakesAHistoryStaleOnlyIfItLacksAnEdit(t *testing.T) {
	const contain = "err = document.Contain(x.run) })\n"
	build := labtest.Plant(t, "core/history/keeper.go", contain, contain+"\t\ttime.Sleep(1200 * time.Millisecond)\n")
	_, n, _ := start(t, lab.Config{Binary: build(t), Delays: &lab.Delays{}})
	d := plainDoc(t, n, "pay 30 days")
	write := func() {
		d.post("ann", "/edits", object{"patches": []object{{"at": 0, "insert": "x"}}}, "200")
	}
	eventually(t, "a history that is not stale", func() bool {
		write()
		a := ask(t, n, "GET "+d.path+"/history", "")
		return a.status == 200 && !a.Stale
	})

	write()
	answered := make(chan answer)
	go func() { answered <- ask(t, n, "GET "+d.path+"/history", "") }()
	time.Sleep(300 * time.Millisecond)
	write()
	acknowledged := time.Now()
	a := <-answered
	waited := time.Since(acknowledged)
	var page struct {
		StalenessMS int64 `json:"staleness_ms"`
	}
	json.Unmarshal([]byte(a.body), &page)
	if a.status == 200 && a.Version != d.version() && page.StalenessMS < min(waited.Milliseconds()/2, 500) {
		t.Errorf("it lacks an edit of %v ago, and says %s", waited, a.body)
	}
}
