//go:build long

package conformance

import (
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
)

// editUntilGone goes on editing until a read gets 410.
func (d *remoteDoc) editUntilGone(read string) {
	eventually(d.t, "410 for "+read, func() bool {
		for range 20 {
			d.post("rogue", "/edits", object{"patches": []object{{"at": 0, "insert": strings.Repeat("x", 5000)}}}, "200")
		}
		return ask(d.t, d.node, "GET "+d.path+read, "").status == 410
	})
}

func TestAReplaceAcrossALineEndIsKnownThoughItsBaseIsTooOld(t *testing.T) {
	_, n, _ := start(t, lab.Config{Binary: withShortWindow(t), Delays: &lab.Delays{}})
	d := plainDoc(t, n, "may\r\nterminate")
	base := d.version()
	send := func(old, outcome string) {
		want(t, n, "POST "+d.path+"/replace", toJSON(object{"id": "bot:1", "base": base, "tokens": 100, "old": old, "new": "shall\nterminate"}), outcome)
	}
	send("may\nterminate", "200")
	eventually(t, "a version too old", func() bool {
		d.post("rogue", "/edits", object{"patches": []object{{"at": 0, "insert": "x"}}}, "200")
		return ask(t, n, "GET "+d.path+"?to=0&at="+base, "").status == 410
	})
	send("may\nterminate", "200")
	send("can\nterminate", "409 id_reused")
}

func TestARetryUnderAnotherRealNameIsKnownThoughItsHistoryHasExpired(t *testing.T) {
	_, n, _ := start(t, lab.Config{Binary: withShortWindow(t), Delays: &lab.Delays{}, Flags: []string{"--history", "1s"}})
	d := plainDoc(t, n, "pay.")
	base := d.version()
	send := func(author, base, outcome string) {
		want(t, n, "POST "+d.path+"/edits", toJSON(object{"id": "ann:1", "author": author, "base": base, "patches": []object{{"at": 0, "insert": "Do "}}}), outcome)
	}
	send("Ann Lee (ann)", base, "200")
	d.editUntilGone("/history/text?to=0&version=" + d.version())
	send("Ann Berg (ann)", base, "200")
	send("Ann Berg (ann)", d.version(), "409 id_reused")
}
