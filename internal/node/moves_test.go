package node_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/standin"
)

// A round is requests that follow each other, each with its body. They may use the version and the reservation that the one before was given.
var rounds = []struct {
	role  auth.Role
	steps [][2]string
}{
	{auth.Agent, [][2]string{
		{"POST $doc/reservations", `{"id":"$id","tokens":50}`},
		{"POST $doc/edits", `{"id":"$id","base":"$version","reservation":"$hold","tokens":5,"patches":[{"at":0,"insert":"a "}]}`},
		{"POST $doc/reservations", `{"id":"$id","tokens":50}`},
		{"DELETE $doc/reservations/$hold"},
	}},
	{auth.Agent, [][2]string{
		{"POST $doc/openai/v1/chat/completions", `{"model":"m","max_tokens":50,"messages":[{"role":"user","content":"$id"}]}`},
		{"POST $doc/edits", `{"id":"$id","base":"$version","reservation":"$hold","patches":[{"at":0,"insert":"b "}]}`},
	}},
	{auth.Editor, [][2]string{
		{"POST $doc/edits", `{"id":"$id","base":"$version","mode":"suggest","patches":[{"at":0,"insert":"c "}]}`},
		{"POST $doc/suggestions/$last/accept"},
		{"POST $doc/comments", `{"id":"$id","base":"$version","from":0,"to":1,"text":"Why?"}`},
		{"POST $doc/comments/$last/resolve"},
	}},
	{auth.Editor, [][2]string{{"POST $doc/edits", `{"id":"$id","base":"$version","patches":[{"at":0,"insert":"d "}]}`}}},
	{auth.Editor, [][2]string{{"PUT $doc/title", `{"title":"$id"}`}, {"GET $doc/history"}, {"GET $doc?fresh=true"}}},
	{auth.Editor, [][2]string{{"GET /v1/docs"}, {"GET /v1/pool"}, {"GET /v1/pool/holds"}, {"HEAD $doc/watch"}}},
}

func TestNodesRefuseNoKindOfRequestWhileOthersRestart(t *testing.T) {
	t.Parallel()
	provider, err := standin.Start(nil)
	must(t, err)
	t.Cleanup(provider.Close)
	config := sized(t, 2, 1, 1)
	config.Secure, config.Flags, config.Env = true, provider.Flags(), provider.Env()
	config.Delays = &lab.Standard // so that many requests are under way as a shard leaves
	c := labtest.StartWithClient(t, config)

	working, stop := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stop()
	for _, n := range c.Nodes[:2] {
		for i := range 4 * len(rounds) {
			workers.Go(func() { repeatRound(working, c, n, i) })
		}
	}
	for _, n := range c.Nodes[2:] {
		must(t, n.Stop())
		must(t, n.Start())
		labtest.WaitReady(t, lab.Group{n})
		c.Eventually("a full copy", func() bool {
			var status node.Status
			must(t, json.Unmarshal([]byte(c.Do(n, c.Admin, "GET /v1/status", "").Body), &status))
			return status.Backfilled && status.Nodes[0].Shards > 0
		})
	}
}

func repeatRound(working context.Context, c labtest.Client, n *lab.Node, worker int) {
	name, round := fmt.Sprint(n.Name, "-", worker), rounds[worker%len(rounds)]
	credential := c.Issue(auth.Grant{Name: name, Role: round.role, Docs: []string{"*"}})
	version, hold := c.Do(n, c.Admin, "PUT /v1/docs/"+name, "").Version, ""
	for i := 0; working.Err() == nil; i++ {
		step := round.steps[i%len(round.steps)]
		fill := strings.NewReplacer("$doc", "/v1/docs/"+name, "$id", fmt.Sprint(name, ":", i+1), "$last", fmt.Sprint(name, ":", i),
			"$version", version, "$hold", hold).Replace
		reply := c.Once(n, credential, fill(step[0]), fill(step[1]))
		lacksDay := step[0] == "POST $doc/edits" && reply.Status == http.StatusOK && reply.Day.IsZero()
		if reply.Status < http.StatusOK || reply.Status > http.StatusNoContent || reply.Duplicate || lacksDay {
			c.Errorf("%s answered %s with %v", n, fill(step[0]), reply)
			return
		}
		version, hold = cmp.Or(reply.Version, version), cmp.Or(reply.Receipt, reply.Reservation)
		time.Sleep(20 * time.Millisecond)
	}
}
