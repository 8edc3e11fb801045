//go:build long

package upgrade

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// patience is how long anything may take on a busy machine.
const patience = time.Minute

// near keeps the tests short, and still lets messages cross on the way.
var near = lab.Triangle(4*time.Millisecond, 8*time.Millisecond, 12*time.Millisecond)

// rig is a cluster under load. It keeps what goes wrong as breaches, so that a test can also expect one.
// The first breach ends every wait and every request, and whatever would follow from it is not kept.
type rig struct {
	labtest.Client
	intact context.Context
	end    context.CancelCauseFunc
	step   atomic.Value // says what the operator did last

	// restarts counts up as a node is told to stop, and again once it is ready. So it is even while the node must serve.
	restarts map[*lab.Node]*atomic.Int64
	released map[*lab.Node]*atomic.Bool // whether it runs the last release
	requests atomic.Int64

	stopping atomic.Bool
	working  sync.WaitGroup
	rounds   map[string]*atomic.Int64 // that each job has finished
}

func newRig(t *testing.T, config lab.Config) *rig {
	config.Secure, config.Delays = true, cmp.Or(config.Delays, &near)
	r := &rig{Client: labtest.StartWithClient(t, config)}
	r.restarts, r.rounds = map[*lab.Node]*atomic.Int64{}, map[string]*atomic.Int64{}
	r.released = map[*lab.Node]*atomic.Bool{}
	r.step.Store("at the start")
	r.intact, r.end = context.WithCancelCause(t.Context())
	for _, n := range r.Nodes {
		r.restarts[n], r.released[n] = new(atomic.Int64), new(atomic.Bool)
	}
	t.Cleanup(r.working.Wait)
	return r
}

// expect notes a breach unless something holds, and reports whether it did.
func (r *rig) expect(holds bool, format string, args ...any) bool {
	if !holds {
		r.end(fmt.Errorf("%v: %w", r.step.Load(), fmt.Errorf(format, args...)))
	}
	return holds
}

// breach is the first, or nil.
func (r *rig) breach() error { return context.Cause(r.intact) }

// await waits until check has no complaint. It is a breach if that takes too long.
func (r *rig) await(check func() error) {
	for deadline := time.Now().Add(patience); r.breach() == nil; time.Sleep(50 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		r.expect(time.Now().Before(deadline), "after %v, %w", patience, err)
	}
}

func complain(bad bool, format string, args ...any) error {
	if bad {
		return fmt.Errorf(format, args...)
	}
	return nil
}

// keepDoing repeats a round of work until stop.
func (r *rig) keepDoing(job string, round func(number int)) {
	done := new(atomic.Int64)
	r.rounds[job] = done
	r.working.Go(func() {
		for ; !r.stopping.Load() && r.breach() == nil; time.Sleep(100 * time.Millisecond) {
			round(int(done.Load()) + 1)
			done.Add(1)
		}
	})
}

// progress waits until every job at these nodes has begun and finished another round.
func (r *rig) progress(nodes lab.Group) {
	before := map[string]int64{}
	for job, done := range r.rounds {
		if slices.ContainsFunc(nodes, func(n *lab.Node) bool { return strings.HasSuffix(job, " at "+n.Name) }) {
			before[job] = done.Load()
		}
	}
	for job, count := range before {
		r.await(func() error { return complain(r.rounds[job].Load() < count+2, "%s makes no progress", job) })
	}
}

func (r *rig) stop() {
	r.stopping.Store(true)
	r.working.Wait()
}

// caller is a client that never goes to another node.
type caller struct {
	*rig
	node       *lab.Node
	credential string
}

// answer has the fields that the checks read.
type answer struct {
	labtest.Reply
	State     string
	Confirmed bool
	Waiting   []string
	Held      any // a count of tokens, or whether there is a legal hold

	etag    string
	retried bool
}

// ask sends a request such as "GET /v1/pool" until its outcome is known, which must be one of the given statuses.
// Its headers are names and values in turn. Only a node that is restarting may leave the outcome unknown (promise 16).
func (c caller) ask(request, body string, statuses []int, headers ...string) (a answer) {
	for retried := false; c.breach() == nil; retried = true {
		before := c.restarts[c.node].Load()
		a = c.once(request, body, headers...)
		if a.retried = retried; a.Status != 0 && a.Status != http.StatusServiceUnavailable {
			c.expect(slices.Contains(statuses, a.Status), "%s answers %s %s with %v", c.node, request, body, a.Reply)
			break
		}
		wasServing := before%2 == 0 && c.restarts[c.node].Load() == before
		c.expect(!wasServing || c.isKnownFault(a),
			"%s was not restarting, and refused %s with %v", c.node, request, a.Reply)
		time.Sleep(50 * time.Millisecond)
	}
	return a
}

// isKnownFault is for what the last release does wrong by itself, and no later build can mend.
// It gives up on a wall if another node stops between saving that and answering for its shards.
func (c caller) isKnownFault(a answer) bool {
	isKnown := c.released[c.node].Load() && strings.Contains(a.Body, "what was sent before it may still be under way")
	if isKnown {
		c.Logf("%v: %s runs %s, and refused a wall", c.step.Load(), c.node, labtest.ReleasedName)
	}
	return isKnown
}

func status(codes ...int) []int { return codes }

func (c caller) get(path string) answer { return c.ask("GET "+path, "", status(200)) }

func (c caller) once(request, body string, headers ...string) (a answer) {
	c.requests.Add(1)
	method, path, _ := strings.Cut(request, " ")
	q, err := http.NewRequestWithContext(c.intact, method, c.node.URL+path, strings.NewReader(body))
	if err != nil {
		panic(err)
	}
	q.Header.Set("Authorization", "Bearer "+c.credential)
	for header := range slices.Chunk(headers, 2) {
		q.Header.Set(header[0], header[1])
	}
	response, err := c.HTTP.Do(q)
	var data []byte
	if err == nil {
		defer response.Body.Close()
		data, err = io.ReadAll(response.Body)
	}
	if err != nil {
		return answer{Reply: labtest.Reply{Body: err.Error()}}
	}
	_ = json.Unmarshal(data, &a) // Some answers are not JSON.
	a.Status, a.Body, a.etag = response.StatusCode, string(data), response.Header.Get("ETag")
	return a
}

// into decodes the whole of an answer.
func (c caller) into(value any, a answer) {
	err := json.Unmarshal([]byte(a.Body), value)
	c.expect(err == nil, "%s gave %v: %v", c.node, a.Reply, err)
}
