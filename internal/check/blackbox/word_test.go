package main

import (
	"syscall"
	"testing"
	"time"
)

// CONTRACT.md, Word files: an import "creates the document: 201, 409 exists". Here the third site only pauses for 2 s, from before the race begins.
func TestAnImportThatIsAcknowledgedIsTheWholeDocument(t *testing.T) {
	t.Parallel()
	r := stage(t, 1)
	for i := range 2 { // opens the connections
		r.need(t, rec{Who: editors[i], Method: "GET", Path: "/v1/me"}, r.nodes[i])
	}
	r.signal(r.nodes[2], syscall.SIGSTOP)
	time.AfterFunc(2*time.Second, func() { r.signal(r.nodes[2], syscall.SIGCONT) })
	time.Sleep(100 * time.Millisecond)
	var files [2]obj
	var answers [2]*rec
	racer := func(i int) func() {
		c := r.send("import", editors[i], "PUT", "deal", "/docx", nil, nil)
		c.raw, files[i] = r.makeWord(6, 0)
		return func() { answers[i] = r.at(c, r.nodes[i]) }
	}
	together(racer(0), racer(1))
	text := r.need(t, get("read", "ann", "deal", "?fresh=true"), r.nodes[0]).Body.str("text")
	export := r.need(t, view("export", "ann", "deal"), r.nodes[0]).Body
	for i, x := range answers {
		if x.ok() && (text != files[i].str("text") || export.str("blob") != files[i].str("blob")) {
			t.Errorf("import %d got %d, but the document has %d characters where the file has %d, and the file's other parts are kept: %v",
				i, x.Status, length(text), length(files[i].str("text")), export.str("blob") == files[i].str("blob"))
		}
	}
}
