// Package verify checks Quillmesh's promises from outside, while nodes fail under load.
//
// It was written from the contract and the documents alone; docs/checking.md lists what it checks.
//
//	drive    clients: load the public API, and write down all that they send and get back
//	storm    faults, drawn from a seed
//	record   the evidence, on disk
//	judge    holds a record against each promise
//	report   the verdicts, as text and HTML
//
// A long check is a series of rounds on one cluster and the same documents. Each round ends with the faults
// healed and the sites converged, and is judged by itself, so memory and disk do not grow with the check's length.
package verify

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"quillmesh.dev/quillmesh/internal/check/verify/drive"
	"quillmesh.dev/quillmesh/internal/check/verify/judge"
	"quillmesh.dev/quillmesh/internal/check/verify/record"
	"quillmesh.dev/quillmesh/internal/check/verify/storm"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
)

// Check is a check of a cluster that it runs itself, on this machine.
type Check struct {
	Load    drive.Config // Its nodes and client are filled in from the cluster.
	Binary  string
	Carrier []string // See lab.Config. The load can keep links in its own process waiting for most of a second.
	Dir     string   // Takes the nodes' disks and logs, and the records.
	Nodes   int      // A site.
	Rounds  int
	Secure  bool

	Faults     []string      // The kinds to draw; the usual ones if empty.
	Longest    time.Duration // Of an ordinary fault; 0 for no faults.
	DiskFaults bool          // The binary was built with the tag "faults", and so its disk can be made slow, full or failing.
	Keep       bool          // Keep the records of rounds that broke no rule.

	// Judged is told of each round's verdict as it is reached.
	Judged func(*judge.Verdict)
}

// NearLimit returns a limit that the load reaches four fifths of the way through each day.
func NearLimit(rate float64, period time.Duration) int64 {
	return int64(rate * drive.MeanTokens * period.Seconds() * 0.8)
}

// Run runs the rounds, and stops after the first that leaves no sound state to go on from.
func (c Check) Run(ctx context.Context) (verdicts []*judge.Verdict, err error) {
	cluster, err := c.start(ctx)
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	driver, err := drive.New(c.Load)
	if err != nil {
		return nil, err
	}
	storms := &storm.Maker{
		Cluster: cluster, Period: c.Load.Period, Longest: c.Longest, Duration: c.Load.Duration, Kinds: c.Faults, DiskFaults: c.DiskFaults,
		Patience: c.Load.Patience, Backfilled: c.backfilled, Drain: c.drain, Owners: c.owners,
	}
	for round := 1; round <= c.Rounds; round++ {
		dir := filepath.Join(c.Dir, fmt.Sprint("round-", round))
		if err := c.round(ctx, driver, storms, dir); err != nil {
			return verdicts, fmt.Errorf("round %d: %w", round, err)
		}
		verdict, err := judge.Judge(dir)
		if err != nil {
			return verdicts, fmt.Errorf("judging round %d: %w", round, err)
		}
		verdicts = append(verdicts, verdict)
		c.Judged(verdict)
		if verdict.Wrecked() {
			break
		}
		if len(verdict.Findings) == 0 && !c.Keep {
			if err := os.RemoveAll(dir); err != nil {
				return verdicts, err
			}
		}
	}
	return verdicts, nil
}

// start starts the cluster, and points the load at it.
func (c *Check) start(ctx context.Context) (*lab.Cluster, error) {
	for _, kind := range c.Faults {
		if !slices.Contains(storm.Kinds(), kind) {
			return nil, fmt.Errorf("there is no fault %q; choose from %v", kind, storm.Kinds())
		}
	}
	dir := filepath.Join(c.Dir, "nodes")
	if _, err := os.Stat(dir); err == nil {
		return nil, fmt.Errorf("%s holds an earlier check; choose another folder", c.Dir)
	}
	patient, cancel := context.WithTimeout(ctx, c.Load.Patience)
	defer cancel()
	cluster, err := lab.Start(patient, lab.Config{
		Binary: c.Binary, Carrier: c.Carrier, Dir: dir, Nodes: c.Nodes, PoolLimit: c.Load.Limit, PoolPeriod: c.Load.Period, Secure: c.Secure,
	})
	if err != nil {
		return nil, err
	}
	c.Load.Nodes, c.Load.HTTP, c.Load.Local, c.Load.Recorders = nodesOf(cluster), drive.NewHTTP(cluster.TLS), true, 1
	c.Load.Credential = cluster.Credential(drive.Writer, auth.Administrator)
	return cluster, nil
}

func nodesOf(cluster *lab.Cluster) (nodes []record.Node) {
	for _, n := range cluster.Nodes {
		nodes = append(nodes, record.Node{Site: n.Site, Name: n.Name, URL: n.URL})
	}
	return nodes
}

func (c Check) round(ctx context.Context, driver *drive.Driver, storms *storm.Maker, dir string) error {
	round, err := driver.Begin(ctx, dir)
	if err != nil {
		return err
	}
	storms.Now = round.Now
	var pastEarlyDays record.Time
	storms.Record = func(f *record.Fault) {
		round.Write(record.Event{Fault: f})
		if f.Ahead > 0 {
			round.AlsoRead(f)
		}
		if f.Ahead > 0 && f.Ahead <= c.Load.Patience {
			pastEarlyDays = f.Over + f.Ahead + c.Load.Period
		}
	}
	caller := func(name string, seed uint64, role auth.Role) drive.Caller {
		name = fmt.Sprintf("%s-%x", name, seed)
		return drive.Caller{Name: name, Credential: storms.Cluster.Credential(name, role)}
	}
	storms.Attack = func(ctx context.Context, seed uint64) { round.Attack(ctx, seed, caller("attacker", seed, auth.Editor)) }
	storms.Holds = func(ctx context.Context, seed uint64) {
		round.TryHolds(ctx, seed, caller("agent", seed, auth.Agent), caller("doomed", seed, auth.Agent))
	}
	stormy, calm := context.WithTimeout(ctx, c.Load.Duration)
	defer calm()
	healed := make(chan record.Time, 1)
	if c.Longest > 0 {
		go func() { healed <- storms.Run(stormy, c.Load.Seed, round.Number) }()
	} else {
		healed <- 0
	}
	var monitors errgroup.Group
	monitors.Go(func() error { return noteHiccups(stormy, round, dir) })
	monitors.Go(func() error { noteLateLinks(stormy, round, storms.Cluster); return nil })
	err = round.Load(ctx)
	quiet := round.Now()
	quiet = max(quiet, <-healed)
	for _, n := range storms.Cluster.Nodes.Crashed() {
		storms.Record(&record.Fault{Kind: "crash", What: n.Name + " crashed", From: quiet, To: quiet, Over: quiet, Failure: n.LogTail(60)})
	}
	err = errors.Join(err, monitors.Wait(), round.Finish(ctx, quiet))
	if round.Number < c.Rounds {
		// A day that was opened early keeps its own limit. The next round is judged alone, and could not know that.
		select {
		case <-time.After(pastEarlyDays - round.Now()):
		case <-ctx.Done():
		}
	}
	return err
}

func (c *Check) backfilled(ctx context.Context, n *lab.Node) bool {
	var status struct{ Backfilled bool }
	return json.Unmarshal(c.ask(ctx, http.MethodGet, n.URL+"/v1/cluster", ""), &status) == nil && status.Backfilled
}

func (c *Check) drain(ctx context.Context, n *lab.Node) bool {
	return c.ask(ctx, http.MethodPost, n.URL+"/v1/admin/drain", `{"drain": true}`) != nil
}

func (c *Check) owners(ctx context.Context, n *lab.Node) (answers string) {
	for doc := range 16 {
		answers += string(c.ask(ctx, http.MethodGet, fmt.Sprint(n.URL, "/v1/docs/any-", doc, "/owner"), ""))
	}
	return answers
}

// ask makes an operator's request, and returns nil unless it succeeded.
func (c *Check) ask(ctx context.Context, method, url, body string) []byte {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return nil
	}
	request.Header.Set("Content-Type", "application/json")
	if c.Load.Credential != "" {
		request.Header.Set("Authorization", "Bearer "+c.Load.Credential)
	}
	response, err := c.Load.HTTP.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode/100 != 2 {
		return nil
	}
	return answer
}

// Record makes one recorder's part of one round, against a cluster that someone else runs and breaks.
func Record(ctx context.Context, load drive.Config, dir string) error {
	driver, err := drive.New(load)
	if err != nil {
		return err
	}
	round, err := driver.Begin(ctx, dir)
	if err != nil {
		return err
	}
	err = round.Load(ctx)
	return errors.Join(err, round.Finish(ctx, round.Now()))
}
