// Package reviews checks suggestions, decisions, comments and promises 8 and 9 from outside.
// Clients work on three documents of a real cluster while sites fail, and Judge holds all that they were told against the contract.
//
// Every wording that a client sends has a word that no other has. So a text alone tells whose wordings it holds.
package reviews

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/check/verify/record"
	"quillmesh.dev/quillmesh/internal/check/verify/storm"
	"quillmesh.dev/quillmesh/internal/lab"
)

// Faults are the kinds that are drawn unless others are named.
var Faults = []string{
	"kill", "stop", "pause", "kill-all", "stop-all", "isolate", "cut", "one-way", "flap", "all-apart", "slow-link",
	"empty-disk", "old-disk", "amnesia", "isolate-node", "split-site",
}

// Check is one run on a cluster of its own.
type Check struct {
	Lab       lab.Config // Binary and Dir are required.
	Seed      uint64
	Agents    int           // That rewrite the contested sentences.
	Think     time.Duration // Their mean pause between an answer and the next read.
	Reviewers int           // Of each kind: those who decide, and those who clash and settle.
	Duration  time.Duration
	Faults    []string
	Longest   time.Duration // Of a fault; 0 for none.
}

const (
	sentences = 20
	// clashesPerSecond is the most lines that one reviewer uses up.
	clashesPerSecond = 2
	// patience is for the cluster to recover, and then again for it to answer the last questions.
	patience = 2 * time.Minute
	// decidedWithin is how long after its recovery the cluster is left to decide what waits.
	decidedWithin = 10 * time.Second
)

// run is a Check under way.
type run struct {
	Check
	cluster *lab.Cluster
	http    *http.Client
	began   time.Time

	mu     sync.Mutex
	record Record
	texts  map[string]int // Their places in the record.
}

// Run makes the record. An error means that there is none to judge.
func (c Check) Run(ctx context.Context) (_ *Record, err error) {
	c.Lab.PoolLimit = 1e12
	r := &run{Check: c, http: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 2 * c.Agents}}, texts: map[string]int{}}
	defer r.http.CloseIdleConnections()
	starting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	r.cluster, err = lab.Start(starting, r.Lab)
	if err != nil {
		return nil, err
	}
	defer r.cluster.Close()
	if err := r.createDocuments(starting); err != nil {
		return nil, err
	}

	r.began, r.record.Duration = time.Now(), c.Duration
	ctx, cancel = context.WithTimeout(ctx, c.Duration+2*patience)
	defer cancel()
	r.load(ctx)
	if err := r.finish(ctx); err != nil {
		r.record.Failures = append(r.record.Failures, err.Error())
	}
	for _, crashed := range r.cluster.Nodes.Crashed() {
		r.record.Failures = append(r.record.Failures, fmt.Sprintf("%s crashed:\n%s", crashed.Name, crashed.LogTail(60)))
	}
	return &r.record, nil
}

func (r *run) now() time.Duration { return time.Since(r.began) }

func (r *run) createDocuments(ctx context.Context) error {
	c, err := client.New(client.Config{URLs: r.cluster.Nodes.URLs()})
	if err != nil {
		return err
	}
	defer c.Close()
	r.record.Originals = map[string]string{}
	for _, doc := range documents {
		count := sentences
		if doc == clashing {
			count = r.Reviewers * clashesPerSecond * (1 + int(r.Duration.Seconds()))
		}
		var text strings.Builder
		for line := range count {
			text.WriteString(labelOf(line) + "the Buyer shall pay within thirty days\n")
		}
		r.record.Originals[doc] = text.String()
		base, err := c.Create(ctx, doc)
		if err == nil {
			_, err = c.Edit(ctx, doc, client.Edit{ID: "original", Base: base, Patches: []client.Patch{{Insert: text.String()}}})
		}
		if err != nil {
			return err
		}
		for _, n := range r.cluster.Nodes { // So that no read of the load is of the empty text.
			if err := r.insist(ctx, n, "/v1/docs/"+doc+"?fresh=true", new(struct{})); err != nil {
				return err
			}
		}
	}
	return nil
}

// load runs the clients and the faults, and returns once each request has its answer.
func (r *run) load(ctx context.Context) {
	loading, stop := context.WithTimeout(ctx, r.Duration)
	defer stop()
	var all sync.WaitGroup
	start := func(kind string, count int, act func(*worker, context.Context)) {
		for i := range count {
			w := &worker{run: r, number: i, name: fmt.Sprint(kind, "-", i), random: rand.New(rand.NewPCG(r.Seed, uint64(i)<<8|uint64(kind[0])))}
			all.Go(func() {
				for loading.Err() == nil {
					act(w, ctx)
				}
			})
		}
	}
	start("agent", r.Agents, (*worker).contest)
	start("negotiator", r.Reviewers, (*worker).negotiate)
	start("drafter", r.Reviewers, (*worker).clash)
	start("commenter", 2, (*worker).comment)
	start("lister", 1, (*worker).compareLists)
	if r.Longest > 0 {
		maker := storm.Maker{
			Cluster: r.cluster, Period: 24 * time.Hour, Longest: r.Longest, Duration: r.Duration, Kinds: r.Faults, Patience: patience,
			Now: r.now, Backfilled: r.backfilled, Record: r.noteFault, DiskFaults: lab.HasDiskFaults(r.Lab.Binary),
		}
		if len(maker.Kinds) == 0 {
			maker.Kinds = Faults
		}
		maker.Run(loading, r.Seed, 1)
	}
	all.Wait()
}

func (r *run) backfilled(ctx context.Context, n *lab.Node) bool {
	var status struct{ Backfilled bool }
	return r.send(ctx, n, "/v1/cluster", nil, &status) == http.StatusOK && status.Backfilled
}

func (r *run) noteFault(f *record.Fault) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Faults = append(r.record.Faults, fmt.Sprintf("%v to %v: %s", f.From, f.To, f.What))
	if f.Failure != "" {
		r.record.Failures = append(r.record.Failures, f.Failure)
	}
}

// keep adds to one of the record's lists.
func keep[T any](r *run, list *[]T, item T) {
	r.mu.Lock()
	defer r.mu.Unlock()
	*list = append(*list, item)
}

// finish learns what became of every suggestion, and then reads everything at every site.
func (r *run) finish(ctx context.Context) error {
	for _, n := range r.cluster.Nodes {
		for !r.backfilled(ctx, n) {
			if !sleep(ctx, 100*time.Millisecond) {
				return fmt.Errorf("%s did not recover", n.Name)
			}
		}
	}
	deadline := time.Now().Add(decidedWithin)
	var asking errgroup.Group
	asking.SetLimit(64)
	for i, rewrite := range r.record.Rewrites {
		if rewrite.Mode == client.Suggest || rewrite.last().State == string(client.StatePending) {
			asking.Go(func() error { r.askAgain(ctx, i, rewrite, deadline); return nil })
		}
	}
	err := asking.Wait()
	for _, doc := range documents {
		err = errors.Join(err, r.readEnds(ctx, doc))
	}
	return err
}

// askAgain repeats a rewrite's request, at a node that has every acknowledged decision. That changes nothing, since it has been recorded.
func (r *run) askAgain(ctx context.Context, attempt int, rewrite *Rewrite, deadline time.Time) {
	n := r.cluster.Nodes[attempt%len(r.cluster.Nodes)]
	for again := true; again && ctx.Err() == nil; {
		_ = r.insist(ctx, n, "/v1/docs/"+rewrite.Doc+"?fresh=true&to=0", new(struct{})) // It fails only once ctx has ended.
		last := r.attempt(ctx, n, rewrite.path, rewrite.body)
		rewrite.Attempts = append(rewrite.Attempts, last)
		undecided := rewrite.Mode == client.IfUnchanged && last.State == string(client.StatePending)
		again = !last.final() || undecided && time.Now().Before(deadline)
	}
}

func (r *run) readEnds(ctx context.Context, doc string) error {
	path, version := "/v1/docs/"+doc, ""
	for _, site := range lab.Sites {
		n, end := r.cluster.Site(site)[0], End{Doc: doc, Site: site}
		var read client.Document
		if err := r.insist(ctx, n, path+"?fresh=true", &read); err != nil {
			return err
		}
		if version == "" { // Requests that came too late may still be being cleared away, so the lists are all read at one version.
			version = read.Version
		}
		end.Text = read.Text
		var errs [6]error
		end.Suggestions, errs[0] = list[client.Suggestion](ctx, r, n, path+"/suggestions?at="+version, "suggestions")
		end.Comments, errs[1] = list[client.Comment](ctx, r, n, path+"/comments?at="+version, "comments")
		end.Conflicts, errs[2] = list[client.Conflict](ctx, r, n, path+"/conflicts?at="+version, "conflicts")
		end.History, errs[3] = list[Entry](ctx, r, n, path+"/history?suggestions=false", "entries")
		end.Charges, errs[4] = r.charges(ctx, n, doc)
		end.Past, errs[5] = r.readPast(ctx, n, doc, version, read.Length)
		if err := errors.Join(errs[:]...); err != nil {
			return err
		}
		r.record.Ends = append(r.record.Ends, end)
	}
	return nil
}

// charges has a document's rows in the ledgers of the days of the run.
func (r *run) charges(ctx context.Context, n *lab.Node, doc string) (rows []client.Charge, err error) {
	c, err := client.New(client.Config{URLs: []string{n.URL}})
	if err != nil {
		return nil, err
	}
	defer c.Close()
	for day := r.began.Truncate(24 * time.Hour); day.Before(time.Now()); day = day.Add(24 * time.Hour) {
		all, err := c.Charges(ctx, day.UTC().Format(time.RFC3339))
		if err != nil {
			return nil, err
		}
		for _, row := range all {
			if row.Doc == doc {
				rows = append(rows, row)
			}
		}
	}
	return rows, nil
}
