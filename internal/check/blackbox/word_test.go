package main

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// docs/word.md: an import creates the document with 201, or gets 409 exists. Here the third site only pauses for 2 s, from before the race begins.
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

// Imports race for names while the last copy of a full backup is taken. No site fails, and each loser is told 409.
// docs/api.md: after a 4xx nothing was applied or charged.
func TestARestoredBackupHasNoImportThatWasRefused(t *testing.T) {
	t.Parallel()
	r := stage(t, 1)
	save := func(n *node) {
		check(os.WriteFile(r.path(n.name+".tar.zst"), r.need(t, admin("disk", "GET", "/v1/admin/disk", nil), n).got, 0o600))
	}
	save(r.nodes[0])
	save(r.nodes[1])
	var races [30][2]*rec
	var wg sync.WaitGroup
	for i := range races {
		for side := range 2 {
			c := r.send("import", editors[side], "PUT", fmt.Sprint("deal-", i), "/docx", nil, nil)
			c.raw, c.Meta = r.makeWord(3, 0)
			wg.Go(func() { races[i][side] = r.at(c, r.nodes[1+side]) })
		}
		if time.Sleep(30 * time.Millisecond); i == 20 {
			wg.Go(func() { save(r.nodes[2]) })
		}
	}
	wg.Wait()
	r.endAll()
	for _, n := range r.nodes {
		must(r.command("disk", "restore", r.path(n.name+".tar.zst"), r.data(n)))
	}
	if !r.startAll("restored") {
		t.Fatal("the restored cluster did not open")
	}
	check(r.reopen())
	for i, race := range races {
		text := r.at(get("read", "ann", fmt.Sprint("deal-", i), "?fresh=true"), r.nodes[0]).Body.str("text")
		if strings.Contains(text, race[0].Meta.str("text")) && strings.Contains(text, race[1].Meta.str("text")) && race[0].Status != race[1].Status {
			t.Errorf("deal-%d: the imports got %d and %d, and the restored document has both files", i, race[0].Status, race[1].Status)
		}
	}
}
