// Package calls checks promise 10 from outside. Agents call a stand-in provider through the gateways of a real cluster,
// near its limit and its budgets, while sites fail. The provider keeps its own bill, and Judge holds the ledgers against that.
//
// Each call asks for a model of its own name. That name is in the bill and in the ledger, so the two can be matched
// even for a call whose agent never got an answer.
package calls

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/check/verify/record"
	"quillmesh.dev/quillmesh/internal/check/verify/storm"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/standin"
)

// Faults are the kinds that are drawn unless others are named. Clocks are left alone, so that the judge can tell a call's day.
var Faults = []string{"kill", "stop", "pause", "kill-all", "isolate", "cut", "one-way", "flap", "slow-link", "empty-disk", "old-disk", "isolate-node", "split-site"}

// Check is one run on a cluster of its own.
type Check struct {
	Lab      lab.Config // Binary and Dir are required.
	Seed     uint64
	Agents   int
	Duration time.Duration
	Faults   []string
	Longest  time.Duration // Of a fault; 0 for none.
	// Hasty releases the holds that are left at the end, and so does not show that they end by themselves.
	Hasty bool
}

const (
	// A day's limit is this many tokens for each agent and second, which is less than the agents would spend.
	tokensPerAgentSecond = 50
	// patience is for the cluster to recover, and for its last holds to end.
	patience = 2 * time.Minute
)

// run is a Check under way.
type run struct {
	Check
	cluster  *lab.Cluster
	provider *standin.Provider
	http     *http.Client
	docs     []string
	bases    map[string]string

	mu     sync.Mutex
	record Record
}

// Run makes the record. An error means that there is none to judge.
func (c Check) Run(ctx context.Context) (_ *Record, err error) {
	c.Lab.PoolPeriod = cmp.Or(c.Lab.PoolPeriod, 3*time.Second)
	c.Lab.PoolLimit = int64(float64(c.Agents*tokensPerAgentSecond) * c.Lab.PoolPeriod.Seconds())
	r := &run{Check: c, http: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}, bases: map[string]string{}}
	defer r.http.CloseIdleConnections()
	r.record = Record{Period: c.Lab.PoolPeriod, Limit: c.Lab.PoolLimit, Budgets: map[string]Budget{}, Ledgers: map[string][]Row{}}
	if r.provider, err = standin.Start(r.conduct); err != nil {
		return nil, err
	}
	defer r.provider.Close()
	r.Lab.Flags, r.Lab.Env = r.provider.Flags(), r.provider.Env()
	starting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if r.cluster, err = lab.Start(starting, r.Lab); err != nil {
		return nil, err
	}
	defer r.cluster.Close()
	if err := r.createDocuments(starting); err != nil {
		return nil, err
	}
	began := time.Now()
	r.load(ctx)
	for _, n := range r.cluster.Nodes.Crashed() {
		r.record.Failures = append(r.record.Failures, n.Name+" crashed:\n"+n.LogTail(60))
	}
	pause(ctx, callSlack) // A call whose agent has left may still be waiting for its hold.
	err = r.readLedgers(ctx, began)
	r.record.Bill = r.provider.Bill()
	return &r.record, err
}

func (r *run) clientOf(nodes lab.Group) *client.Client {
	c, err := client.New(client.Config{URLs: nodes.URLs()})
	if err != nil {
		panic(err) // The lab's own URLs are well formed.
	}
	return c
}

// createDocuments makes four, of which three have budgets that the agents will reach.
func (r *run) createDocuments(ctx context.Context) (err error) {
	c, limit := r.clientOf(r.cluster.Nodes), r.record.Limit
	defer c.Close()
	for i, budget := range []Budget{{}, {Doc: limit / 6}, {Agent: limit / 16}, {Doc: limit / 5, Agent: limit / 12}} {
		doc := fmt.Sprint("matter-", i)
		r.docs, r.record.Budgets[doc] = append(r.docs, doc), budget
		if r.bases[doc], err = c.Create(ctx, doc); err != nil {
			return err
		}
		if err := c.SetBudget(ctx, doc, client.Limits{Limit: orNone(budget.Doc), AgentLimit: orNone(budget.Agent)}); err != nil {
			return err
		}
	}
	return nil
}

func orNone(limit int64) *int64 {
	if limit == 0 {
		return nil
	}
	return &limit
}

// load runs the agents, the samplers and the faults, and returns once all have ended.
func (r *run) load(ctx context.Context) {
	loading, stop := context.WithTimeout(ctx, r.Duration)
	defer stop()
	var all sync.WaitGroup
	for i := range r.Agents {
		a := &agent{run: r, number: i, name: fmt.Sprint("agent-", i%4), random: rand.New(rand.NewPCG(r.Seed, uint64(i)))}
		all.Go(func() { a.work(ctx, loading) })
	}
	for _, n := range r.cluster.Nodes {
		all.Go(func() { r.sample(loading, n) })
	}
	if r.Longest > 0 {
		r.storms().Run(loading, r.Seed, 1)
	}
	all.Wait()
}

func (r *run) storms() *storm.Maker {
	start := time.Now()
	kinds := r.Faults
	if len(kinds) == 0 {
		kinds = Faults
	}
	return &storm.Maker{
		Cluster: r.cluster, Period: r.record.Period, Longest: r.Longest, Duration: r.Duration, Kinds: kinds, Patience: patience,
		Now: func() record.Time { return time.Since(start) }, DiskFaults: lab.HasDiskFaults(r.Lab.Binary),
		Backfilled: func(ctx context.Context, n *lab.Node) bool {
			var status struct{ Backfilled bool }
			return r.get(ctx, n, "/v1/cluster", &status) == nil && status.Backfilled
		},
		Record: func(f *record.Fault) {
			r.note(func(all *Record) {
				all.Faults = append(all.Faults, Fault{f.What, start.Add(f.From), start.Add(max(f.To+f.Ready, f.Over))})
				if f.Failure != "" {
					all.Failures = append(all.Failures, f.Failure)
				}
			})
		},
	}
}

func (r *run) note(change func(*Record)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.record)
}

// sample keeps asking one node about today and the two days before it, whose holds may still be owed.
func (r *run) sample(ctx context.Context, n *lab.Node) {
	for back := 0; pause(ctx, 100*time.Millisecond); back = (back + 1) % 3 {
		s := Sample{Node: n.Name, Asked: time.Now()}
		day := s.Asked.Add(-time.Duration(back) * r.record.Period)
		if r.get(ctx, n, "/v1/pool?day="+day.UTC().Format(time.RFC3339Nano), &s) == nil {
			r.note(func(all *Record) { all.Samples = append(all.Samples, s) })
		}
	}
}

// readLedgers waits until no site has a hold, and then reads every day at every site.
func (r *run) readLedgers(ctx context.Context, began time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, site := range lab.Sites {
		c := r.clientOf(r.cluster.Site(site))
		defer c.Close()
		if err := r.awaitNoHolds(ctx, c); err != nil {
			r.record.Failures = append(r.record.Failures, fmt.Sprintf("%s's holds did not end: %v", site, err))
			return nil
		}
		period := r.record.Period
		for day := time.Unix(0, began.UnixNano()/int64(period)*int64(period)).Add(-period); day.Before(time.Now()); day = day.Add(period) {
			charges, err := c.Charges(ctx, day.UTC().Format(time.RFC3339Nano))
			if err != nil {
				return err
			}
			for _, charge := range charges {
				r.record.Ledgers[site] = append(r.record.Ledgers[site], Row{day.UTC(), charge})
			}
		}
	}
	return nil
}

func (r *run) awaitNoHolds(ctx context.Context, c *client.Client) error {
	for {
		// A fresh read of each document makes sure that this site has heard of every hold and every charge.
		var err error
		for _, doc := range r.docs {
			_, failure := c.Read(ctx, doc, client.ReadOptions{Fresh: true, Range: &client.Range{}})
			err = errors.Join(err, failure)
		}
		page, failure := c.Holds(ctx, "", "", 1000)
		if err = errors.Join(err, failure); err != nil || len(page.Holds) == 0 {
			return err
		}
		var releases sync.WaitGroup
		for _, hold := range page.Holds {
			if r.Hasty {
				releases.Go(func() { _ = c.Release(ctx, hold.Doc, hold.Reservation) }) // What fails is listed again.
			}
		}
		releases.Wait()
		if !pause(ctx, 200*time.Millisecond) {
			return fmt.Errorf("%d are left, such as %+v", len(page.Holds), page.Holds[0])
		}
	}
}

// pause is false if ctx ended first.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
