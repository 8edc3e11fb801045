package conformance

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/prose"
)

// Each side has a document of its own. In each round another site is killed while a reply is on its way to it, and comes back with an empty disk.
func TestANegotiationOutlivesTheLossOfEverySite(t *testing.T) {
	cluster := labtest.Start(t, lab.Config{Nodes: 2, Delays: &lab.Delays{}})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	check := func(_ any, err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	clientOf := func(nodes ...*lab.Node) *client.Client {
		var config client.Config
		for _, n := range nodes {
			config.URLs = append(config.URLs, n.URL)
		}
		c, err := client.New(config)
		check(c, err)
		return c
	}
	c := clientOf(cluster.Nodes...)
	read := func(doc string) client.Document {
		text, err := c.Read(ctx, doc, client.ReadOptions{Fresh: true})
		check(text, err)
		return text
	}
	addToLine := func(doc string, line int, words string) {
		was := read(doc)
		at := len([]rune(strings.Join(strings.Split(was.Text, "\n")[:line], "\n")))
		check(c.Edit(ctx, doc, client.Edit{Base: was.Version, Patches: []client.Patch{{At: at, Insert: words}}}))
	}
	send := func(doc, turn, against string) []byte {
		var file bytes.Buffer
		check(c.Send(ctx, doc, client.Sending{ID: turn, As: doc, Against: against, Force: true}))
		check(nil, c.TurnFile(ctx, doc, turn, &file))
		return file.Bytes()
	}
	acceptReply := func(doc, turn string, file []byte) {
		received, err := c.Receive(ctx, doc, client.Receiving{ID: "reply to " + turn, Turn: turn, File: file})
		check(received, err)
		listed, err := client.All(c.Suggestions(ctx, doc, "", client.ReadOptions{Fresh: true}))
		if check(listed, err); received != (client.Received{Suggestions: 1}) || len(listed.Items) != 1 {
			t.Fatalf("the reply to %s of %s gives %+v, and the list %+v", turn, doc, received, listed.Items)
		}
		check(c.Accept(ctx, doc, listed.Items[0].ID))
	}

	check(c.ImportWord(ctx, "ours", prose.New(1).WordContract(prose.WordOptions{Size: 20_000})))
	first := send("ours", "0", client.AgainstNone)
	check(c.ImportWord(ctx, "theirs", first))
	for round := range 3 {
		turn, site := fmt.Sprint(round), cluster.Site(cluster.Nodes[round].Site)
		awaitFullCopies(t, cluster.Nodes)
		c = clientOf(append(site[:2:2], cluster.Except(site)...)...)
		addToLine("theirs", 5+round, " theirs"+turn)
		addToLine("ours", 15+round, " ours"+turn)
		reply, killed := send("theirs", turn, client.AgainstImport), make(chan bool)
		time.AfterFunc(time.Duration(round)*20*time.Millisecond, func() { site.Kill(); close(killed) })
		acceptReply("ours", turn, reply)
		<-killed
		acceptReply("theirs", turn, send("ours", fmt.Sprint(round+1), ""))
		for _, n := range site {
			check(nil, n.Wipe())
			check(nil, n.Start())
		}
		labtest.WaitReady(t, site)
	}
	if read("ours").Text != read("theirs").Text || !bytes.Equal(send("ours", "0", client.AgainstNone), first) {
		t.Error("the two sides differ, or the first turn's file has changed")
	}
	want(t, cluster.Nodes[0], "DELETE /v1/docs/ours", "", "204")
	want(t, cluster.Nodes[0], "GET /v1/docs/ours/turns/0/docx", "", "404 no_such_document")
}
