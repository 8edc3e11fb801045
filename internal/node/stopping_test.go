package node_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/standin"
)

// A node that stops beside an absent site first retires it, which leaves time to be found ready again.
func TestStoppingNodeDoesNotBecomeReadyAgain(t *testing.T) {
	t.Parallel()
	cluster := start(t, 1, 1, 1)
	cluster.Nodes[2].Kill()
	must(t, cluster.Nodes[0].Stop())
	if said := cluster.Nodes[0].LogTail(1000); strings.Count(said, "msg=ready") != 1 {
		t.Errorf("it should have said once that it was ready:\n%s", said)
	}
}

// The limit is beyond the lab's patience, so a stop that waited for it would fail.
func TestStopDoesNotWaitForShardsThatCannotMove(t *testing.T) {
	t.Parallel()
	config := sized(t, 2, 2, 1)
	config.Flags = []string{"--stop-within", "1h"}
	cluster := labtest.Start(t, config)
	f := work(t, cluster)
	restartAll := func() {
		must(t, cluster.Nodes.Start())
		labtest.WaitReady(t, cluster.Nodes)
		f.progress()
	}
	must(t, cluster.Nodes.Stop())
	restartAll()
	for _, n := range cluster.Nodes {
		must(t, n.Stop())
	}
	restartAll()
	f.audit(cluster.Nodes)
}

// openModelCall returns once a call through the first node has reached a provider, which answers it only when told to.
func openModelCall(t *testing.T, flags ...string) (c labtest.Client, provider *standin.Provider, finish func() labtest.Reply) {
	heard, answer, replies := make(chan struct{}), make(chan struct{}), make(chan labtest.Reply, 1)
	provider, err := standin.Start(func(prompt string) standin.Conduct {
		if prompt == "slowly" {
			close(heard)
			<-answer
		}
		return standin.Conduct{}
	})
	must(t, err)
	t.Cleanup(provider.Close)
	config := sized(t, 2, 1, 1)
	config.Flags, config.Env = append(provider.Flags(), flags...), provider.Env()
	c = labtest.StartWithClient(t, config)
	c.Do(c.Nodes[0], "", "PUT /v1/docs/deed", "")
	go func() { replies <- callModel(c, "slowly") }()
	select {
	case <-heard:
	case reply := <-replies:
		t.Fatalf("the call got %v", reply)
	}
	finish = sync.OnceValue(func() labtest.Reply {
		close(answer)
		return <-replies
	})
	t.Cleanup(func() { finish() })
	return c, provider, finish
}

func callModel(c labtest.Client, prompt string) labtest.Reply {
	return c.Once(c.Nodes[0], "drafter", "POST /v1/docs/deed/openai/v1/chat/completions",
		fmt.Sprintf(`{"model":"m","max_tokens":5000,"messages":[{"role":"user","content":%q}]}`, prompt))
}

func TestStopLetsAModelCallFinishAndChargesWhatItUsed(t *testing.T) {
	t.Parallel()
	c, provider, finish := openModelCall(t)
	stopped := make(chan error)
	go func() { stopped <- c.Nodes[0].Stop() }()
	settle(t, c.Nodes[3])
	c.Want(http.StatusServiceUnavailable, callModel(c, "another"))
	c.Want(http.StatusServiceUnavailable, c.Once(c.Nodes[0], "", "GET /readyz", ""))
	base := c.Want(http.StatusOK, c.Once(c.Nodes[0], "", "GET /v1/docs/deed", "")).Version

	receipt := c.Want(http.StatusOK, finish()).Receipt
	must(t, <-stopped)
	ack := c.Want(http.StatusOK, c.Do(c.Nodes[1], "", "POST /v1/docs/deed/edits",
		fmt.Sprintf(`{"id":"drafter:1","base":%q,"reservation":%q,"patches":[{"at":0,"delete":0,"insert":"a"}]}`, base, receipt)))
	if bill := provider.Bill(); len(bill) != 1 || bill[0].Tokens != ack.Tokens {
		t.Errorf("%d tokens were charged for the bill %+v", ack.Tokens, bill)
	}
}

func TestStopCutsAModelCallAtItsLimit(t *testing.T) {
	t.Parallel()
	c, _, finish := openModelCall(t, "--stop-within", "100ms")
	must(t, c.Nodes[0].Stop())
	if reply := finish(); reply.Status == http.StatusOK {
		t.Errorf("the call got %v", reply)
	}
}

// Promise 16. The node has no time to hand its shards over.
func TestAStopThatRunsOutOfTimeFinishesWhatItsNeighbourAskedOfIt(t *testing.T) {
	t.Parallel()
	config := sized(t, 2, 1, 1)
	config.Flags = []string{"--stop-within", "1ms"}
	p := startPairWith(t, config)
	doc := p.docs[0]
	base := p.Do(p.host, "", "GET /v1/docs/"+doc, "").Version
	p.Slow(lab.Group{p.host}, p.Except(p.Site(p.host.Site)), 200*time.Millisecond)
	stopped := make(chan error)
	go func() { stopped <- p.host.Stop() }()
	time.Sleep(250 * time.Millisecond) // Its last probes are under way. If it has ended already, the comment must succeed all the same.
	got := p.Once(p.neighbour, "", "POST /v1/docs/"+doc+"/comments", fmt.Sprintf(`{"id":"ann:1","base":%q,"from":0,"to":0,"text":"Too late?"}`, base))
	if must(t, <-stopped); got.Status/100 != 2 {
		t.Errorf("the comment got %v", got)
	}
}
