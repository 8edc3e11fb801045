//go:build long

package searching

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/node/index"
)

var (
	faultSeed   = flag.Uint64("seed", 1, "of the order of the faults, and of their victims")
	faultRounds = flag.Int("rounds", 1, "times that each kind of fault comes")
)

// A fact is an acknowledged word, which is in one document's text and is also a name that is mentioned there.
type fact struct{ word, doc string }

// record is what clients have been told, and so what every whole answer must have.
type record struct {
	*rig
	mu              sync.Mutex
	facts           []fact
	doomed, erased  map[string]bool // since an erasure was sent, and since it was acknowledged
	whole, partials atomic.Int64
}

// anywhere sends a request to one node after another, until one says how it ended.
func (r *record) anywhere(request, body string) labtest.Reply {
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(20 * time.Millisecond) {
		reply := r.Once(r.Nodes[rand.IntN(len(r.Nodes))], "", request, body)
		if reply.Status/100 == 2 {
			return reply
		} else if time.Now().After(deadline) {
			r.Errorf("%s: %v", request, reply)
			return reply
		}
	}
}

func (r *record) locked(do func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	do()
}

// writeOne makes a document of three facts, and erases every fourth.
func (r *record) writeOne(writer, number int) {
	doc := fmt.Sprintf("w%d.d%d", writer, number)
	base := r.anywhere("PUT /v1/docs/"+doc, "").Version
	for i := range 3 {
		word := fmt.Sprintf("w%dx%dx%d", writer, number, i)
		base = r.anywhere("POST /v1/docs/"+doc+"/edits", fmt.Sprintf(`{"id":"%s-e","base":%q,%s}`, word, base, patch(0, 0, word+" "))).Version
		r.anywhere("POST /v1/docs/"+doc+"/comments", fmt.Sprintf(`{"id":"%s-c","base":%q,"from":0,"to":1,"text":"Look.","mentions":[%[1]q]}`, word, base))
		r.locked(func() { r.facts = append(r.facts, fact{word, doc}) })
		time.Sleep(400 * time.Millisecond)
	}
	if number%4 == 0 {
		r.locked(func() { r.doomed[doc] = true })
		r.anywhere("DELETE /v1/docs/"+doc, "")
		r.locked(func() { r.erased[doc] = true })
	}
}

// judge asks a node about a fact in both ways, and reports whether both answers were whole.
func (r *record) judge(n *lab.Node, f fact) (areWhole bool) {
	areWhole = true
	for _, path := range []string{"search?q=", "docs?needs=me&author="} {
		var wasErased, mayBeErased bool
		r.locked(func() { wasErased = r.erased[f.doc] })
		reply := r.Once(n, "", "GET /v1/"+path+f.word+"&fresh=true", "")
		r.locked(func() { mayBeErased = r.doomed[f.doc] })
		var page struct {
			Matches []hit
			Docs    []row
			Partial bool
		}
		if reply.Status != http.StatusOK || json.Unmarshal([]byte(reply.Body), &page) != nil {
			areWhole = false
			continue
		}
		found := docsOf(page.Matches)
		for _, listed := range page.Docs {
			found += listed.Name
		}
		if found != "" && (found != f.doc || wasErased) || found == "" && !page.Partial && !mayBeErased {
			r.Errorf("%s%s at %s gives %v, for %s (erased: %t)", path, f.word, n, reply, f.doc, wasErased)
		}
		if areWhole = areWhole && !page.Partial; page.Partial {
			r.partials.Add(1)
		} else {
			r.whole.Add(1)
		}
	}
	return areWhole
}

// putBack replaces one folder of a node's disk by its copy from the start.
func putBack(n *lab.Node, folder string) error {
	n.Kill()
	if err := os.RemoveAll(filepath.Join(n.Data, folder)); err != nil {
		return err
	}
	return os.CopyFS(filepath.Join(n.Data, folder), os.DirFS(filepath.Join(n.Data+"@early", folder)))
}

func TestNoWholeAnswerIsWrongUnderFaults(t *testing.T) {
	t.Parallel()
	r := &record{rig: start(t, lab.Config{Sizes: [3]int{2, 1, 1}}), doomed: map[string]bool{}, erased: map[string]bool{}}
	r.HTTP.Timeout = 3 * time.Second
	r.writeOne(0, 1)
	for _, n := range r.Nodes {
		r.awaitIndexed(n)
		r.must(os.MkdirAll(filepath.Join(n.Data, index.Folder), 0o700), n.Stop(), n.SaveDisk("early"), n.Start())
		labtest.WaitReady(t, r.Nodes)
	}
	var clients sync.WaitGroup
	var isOver atomic.Bool
	end := func() { isOver.Store(true); clients.Wait() }
	defer end()
	for writer := 1; writer <= 2; writer++ {
		clients.Go(func() {
			for number := 0; !isOver.Load(); number++ {
				r.writeOne(writer, number)
			}
		})
	}
	for _, n := range r.Nodes {
		clients.Go(func() {
			for ; !isOver.Load(); time.Sleep(200 * time.Millisecond) {
				var f fact
				r.locked(func() { f = r.facts[len(r.facts)-1-rand.IntN(1+rand.IntN(len(r.facts)))] })
				r.judge(n, f)
			}
		})
	}

	faults := []func(n *lab.Node){
		func(n *lab.Node) { n.Kill() },
		func(n *lab.Node) { r.must(r.Nodes[0].Stop()) }, // It hands its shards over.
		func(n *lab.Node) { r.must(r.Nodes.PowerOff()) },
		func(n *lab.Node) { r.Isolate(r.Site(n.Site), lab.Silent) },
		func(n *lab.Node) { r.must(n.Stop(), putBack(n, "store")) },
		func(n *lab.Node) { r.must(n.Stop(), os.RemoveAll(filepath.Join(n.Data, "store"))) },
		func(n *lab.Node) { r.must(putBack(n, index.Folder)) },
		func(n *lab.Node) {
			r.must(n.Stop())
			_, _ = (&lab.Node{Data: filepath.Join(n.Data, index.Folder)}).Corrupt("*", *faultSeed) // It may have no files yet.
		},
	}
	random := rand.New(rand.NewPCG(*faultSeed, 0))
	for range *faultRounds {
		for _, i := range random.Perm(len(faults)) {
			faults[i](r.Nodes[random.IntN(len(r.Nodes))])
			time.Sleep(2 * time.Second)
			r.Heal()
			r.must(r.Nodes.Start())
			labtest.WaitReady(t, r.Nodes)
			time.Sleep(2 * time.Second)
		}
	}
	end()

	during, began := r.whole.Load(), time.Now()
	for _, n := range r.Nodes[:3] {
		r.awaitIndexed(n)
		for _, f := range r.facts {
			r.Eventually("an answer is whole", func() bool { return r.judge(n, f) })
		}
	}
	t.Logf("%d facts, %d erasures; %d whole answers during the faults, and %d partial", len(r.facts), len(r.erased), during, r.partials.Load())
	if during < 20 || len(r.erased) < 2 {
		t.Error("too little was tried")
	}
	for _, n := range r.Nodes {
		for slices.ContainsFunc(r.facts, func(f fact) bool { return r.erased[f.doc] && keeps(n, f.word) }) {
			if time.Sleep(3 * time.Second); time.Since(began) > 5*time.Minute {
				t.Fatalf("%s still has an erased word in its index's files", n)
			}
		}
	}
	t.Logf("no index had an erased word after %v", time.Since(began).Round(time.Second))
}
