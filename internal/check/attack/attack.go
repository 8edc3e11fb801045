// Package attack checks promise 11 on real processes: whatever one client sends, each node stays within its
// memory, another document of the same shard keeps acknowledging, and the client can be revoked.
//
// Each attack gets a new secure cluster, and a credential with the default bounds.
package attack

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/standin"
)

const (
	// MaxGap is the longest that a bystander may wait between two acknowledgements.
	MaxGap = 500 * time.Millisecond
	// maxPasteWait is how long a bystander's paste may take, with its retries.
	maxPasteWait = 5 * time.Second
	// giveUpAfter ends a wait for something that should have taken seconds.
	giveUpAfter = time.Minute
)

// Attack is one way to misuse a credential.
type Attack struct {
	Name, Summary string

	role auth.Role
	// play returns when ctx ends. Its error means that the attack could not be made.
	play func(ctx context.Context, c *client) error
	// upset, if set, is done to the cluster when the attack has run for its time, and while it goes on.
	upset func(*lab.Cluster) (lab.Group, error)
}

// Options says how to run an attack.
type Options struct {
	Binary, Dir string
	Memory      memory.Size // zero for a program that has no budget
	Nodes       int         // at each site; clients use only the first, which passes on what the others host
	Duration    time.Duration
	Profiles    bool // write a profile of the first node's CPU, and one of the fullest heap, to Dir
}

// Result is what an attack did.
type Result struct {
	Attack     string
	Budget     memory.Size
	Peak       memory.Size   // resident, of the worst node
	Gap        time.Duration // the longest between two of a bystander's acknowledgements
	PasteWait  time.Duration // the longest that one of its pastes of 1 MB took
	Recovery   time.Duration // from the upset until all its nodes acknowledged
	Revoked    time.Duration // until every node refused the attacker
	SlowCycles int           // of the nodes' loops, over 100 ms
	Answers    map[int]int   // the attacker's, by status; 0 counts those that never came
	// Broken lists what went wrong however slow the machine was.
	Broken []string
}

// Failures lists all that breaks the promise, times included.
func (r Result) Failures() []string {
	failures := slices.Clone(r.Broken)
	if r.Budget != 0 && r.Peak > r.Budget {
		failures = append(failures, fmt.Sprintf("a node took %v of memory", r.Peak))
	}
	if r.Gap > MaxGap {
		failures = append(failures, fmt.Sprintf("the bystander had a gap of %v", r.Gap.Round(time.Millisecond)))
	}
	if r.PasteWait > maxPasteWait {
		failures = append(failures, fmt.Sprintf("the bystander's paste took %v", r.PasteWait.Round(time.Millisecond)))
	}
	return failures
}

// Heading goes above the lines that Result.String makes.
const Heading = "attack            peak MB  gap ms  paste ms  recovery ms  revoked ms  slow cycles  the attacker's answers"

func (r Result) String() string {
	var answers []string
	for _, status := range slices.Sorted(maps.Keys(r.Answers)) {
		answers = append(answers, fmt.Sprintf("%d:%d", status, r.Answers[status]))
	}
	return fmt.Sprintf("%-17s %7d %7d %9d %12d %11d %11d  %s", r.Attack, r.Peak/1e6, r.Gap.Milliseconds(), r.PasteWait.Milliseconds(),
		r.Recovery.Milliseconds(), r.Revoked.Milliseconds(), r.SlowCycles, strings.Join(answers, " "))
}

// run is one attack on one cluster.
type run struct {
	Options
	cluster         *lab.Cluster
	admin, attacker *client
	result          Result
}

// Run makes one attack. Its error means that nothing was found out.
func Run(ctx context.Context, attack Attack, options Options) (Result, error) {
	provider, err := standin.Start(nil)
	if err != nil {
		return Result{}, err
	}
	defer provider.Close()
	cluster, err := lab.Start(ctx, lab.Config{
		Binary: options.Binary, Dir: options.Dir, Nodes: options.Nodes, Memory: options.Memory,
		Secure: true, Delays: &lab.Delays{}, Flags: provider.Flags(), Env: provider.Env(),
	})
	if err != nil {
		return Result{}, err
	}
	defer cluster.Close()
	r := &run{Options: options, cluster: cluster, result: Result{Attack: attack.Name, Budget: options.Memory}}
	r.admin, r.attacker = newClient(cluster, "admin", auth.Administrator), newClient(cluster, "mallory", attack.role)
	r.attacker.helper = r.admin
	bystander, err := newBystander(ctx, cluster)
	if err != nil {
		return Result{}, err
	}

	attacking, stop := context.WithCancel(ctx)
	var background sync.WaitGroup
	var playErr error
	background.Go(func() { playErr = attack.play(attacking, r.attacker) })
	if options.Profiles {
		background.Go(func() { r.profileCPU(attacking) })
		background.Go(func() { r.profileFullestHeap(attacking) })
	}
	r.result.Gap, r.result.PasteWait = bystander.work(ctx, options.Duration)
	if attack.upset != nil {
		r.upset(ctx, attack, bystander)
	}
	r.result.Answers = r.attacker.tally()
	r.revoke(ctx)
	stop()
	background.Wait()

	r.check("the bystander's text", bystander.checkText(ctx))
	r.measureNodes(ctx)
	os.WriteFile(filepath.Join(r.Dir, "refusals.txt"), append(bystander.listRefusals(), r.attacker.listRefusals()...), 0o644)
	return r.result, playErr
}

func (r *run) check(what string, err error) {
	if err != nil {
		r.result.Broken = append(r.result.Broken, fmt.Sprintf("%s: %v", what, err))
	}
}

// upset measures how soon the nodes that were upset acknowledge again, and then the bystander's gaps as they catch up.
func (r *run) upset(ctx context.Context, attack Attack, b *bystander) {
	r.measureNodes(ctx)
	nodes, err := attack.upset(r.cluster)
	r.check("restarting", err)
	began := time.Now()
	for _, n := range nodes {
		r.check("recovering", b.insert(ctx, slices.Index(r.cluster.Nodes, n), "x"))
	}
	r.result.Recovery = time.Since(began)
	gap, pasteWait := b.work(ctx, r.Duration/2)
	r.result.Gap, r.result.PasteWait = max(r.result.Gap, gap), max(r.result.PasteWait, pasteWait)
	for _, n := range nodes {
		r.check("refilling "+n.Name, r.admin.until(ctx, slices.Index(r.cluster.Nodes, n), "GET /v1/status", nil, func(a answer) bool { return a.Backfilled }))
	}
}

func (r *run) revoke(ctx context.Context) {
	began := time.Now()
	r.check("revoking", r.admin.until(ctx, 0, "POST /v1/admin/revocations", []byte(`{"name":"mallory"}`), answer.ok))
	for site := range mesh.Sites {
		r.check("enforcing the revocation", r.attacker.until(ctx, site, "GET /v1/me", nil, func(a answer) bool { return a.status == http.StatusUnauthorized }))
	}
	r.result.Revoked = time.Since(began)
}

// measureNodes is called once for each run of the nodes' processes, or more often.
func (r *run) measureNodes(ctx context.Context) {
	slowCycles := 0
	for site, n := range r.cluster.Nodes {
		usage, err := n.Usage()
		if err != nil {
			r.check(n.Name, fmt.Errorf("it is %s, and its log ends:\n%s", n.State(), n.LogTail(10)))
			continue
		}
		r.result.Peak = max(r.result.Peak, memory.Size(usage.Peak))
		page := r.admin.download(ctx, site, "/metrics")
		slowCycles += int(metric(page, "quillmesh_loop_turn_seconds_count") - metric(page, `quillmesh_loop_turn_seconds_bucket{le="0.1"}`))
	}
	r.result.SlowCycles = max(r.result.SlowCycles, slowCycles)
}

// metric is zero if the page has none of that name.
func metric(page []byte, name string) (value float64) {
	_, rest, _ := strings.Cut(string(page), "\n"+name+" ")
	fmt.Sscan(rest, &value)
	return value
}

func (r *run) profileCPU(ctx context.Context) {
	profile := r.admin.download(ctx, 0, fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", max(1, r.Duration.Seconds()-1)))
	os.WriteFile(filepath.Join(r.Dir, "cpu.profile"), profile, 0o644)
}

func (r *run) profileFullestHeap(ctx context.Context) {
	for most := 0.0; pause(ctx, 100*time.Millisecond); {
		for site := range mesh.Sites {
			live := metric(r.admin.download(ctx, site, "/metrics"), "go_gc_heap_live_bytes")
			if live <= most {
				continue
			}
			if profile := r.admin.download(ctx, site, "/debug/pprof/heap"); len(profile) > 0 {
				most = live
				os.WriteFile(filepath.Join(r.Dir, "heap.profile"), profile, 0o644)
			}
		}
	}
}

// pause reports whether ctx is still alive afterwards.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
