// Package bench drives a cluster with the loads of docs/bench.md, through the public API alone, and checks every answer.
//
// The engine is open loop. For each site a driver (pace.go) draws arrival times and makes up edits (mix.go)
// on versions that a watcher has shown (mirror.go). Senders (sender.go) carry them, retrying until each is
// answered (answer.go), and all that happens to an edit goes into its record (record.go).
// The real contract adds edits of other kinds (contract.go), and reviewers (reviewers.go).
// A scenario (scenario_*.go) only sets the pace, causes faults and marks windows of time.
// At the end the records are checked (check.go) and the windows measured (measure.go).
package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/standin"
)

// Site is where one site's nodes take requests.
type Site struct {
	Name string
	URLs []string
}

// Options are those that all scenarios share. The zero value of each means the scenario's own choice.
type Options struct {
	Sites       []Site     // the cluster to drive, in the order of Delays; if none, Lab starts one
	Lab         lab.Config // Binary and Dir are required without Sites
	Delays      lab.Delays // what the links take: the floors follow from it
	From        string     // send only this site's share, from a machine at that site
	Part, Parts int        // of several load machines at that site, which split the documents
	StartAt     time.Time  // for load machines to begin together
	Meet        string     // or to begin once all that were given this name are ready
	Credential  string
	CA          []byte
	VerifyNode  func(tls.ConnectionState) error
	OwnLedger   bool // with From: leave the other sites' ledgers to the machines there, and compare only their sums
	AnyNode     bool // do not send edits straight to the node that hosts their document

	Doc           string // the document, or the start of the documents' names
	Size          int    // in characters
	Rate          float64
	Watchers      int
	RangeWatchers int           // of 5,000 characters each, all at the first site
	Formatted     bool          // the first document is the real contract, with its mix and its reviewers
	Gzip          bool          // the watchers that only drain ask for compression
	Batch         time.Duration // for which edits gather into one request; 0 sends each alone
	Connections   int           // at most, for edits to each site
	Duration      time.Duration
	WarmUp        time.Duration
	Age           int           // edits to make first, at full speed
	AgeTail       time.Duration // the end of those is at Peak's pace, for this long
	Seed          uint64

	Progress io.Writer // nil for none
	Terminal bool      // Progress can rewrite its line
}

// A run is one scenario under way.
type run struct {
	Options
	id, prefix string // of writers' names: what makes them new, and what the credential demands
	start      time.Time
	lab        *lab.Cluster // nil if the cluster is not ours to break
	http       *http.Client

	sites, homes []*site // all, and those whose clients we play
	docs         []*document
	writers      map[string]*writer
	hired        []*writer     // the same, by index
	oldestBase   time.Duration // of an agent's edit, if not the usual one
	reformat     time.Duration // how often someone formats the whole of the first document, if ever
	ids          idForm
	even         bool // every document gets the same share of the edits
	zipf         zipf
	workday      *workday // nil unless the scenario is Day
	reviewers    reviewers
	pace         atomic.Pointer[pace]
	doing        atomic.Pointer[string]

	credentialEach bool // every writer and reviewer has a credential in their own name

	loading, watching      context.Context
	stopLoad, stopWatching context.CancelFunc
	load, watchers, audits sync.WaitGroup

	days              days
	failures, retries tally
	windows           []window
	figures           []Figure
}

// Run plays a scenario and checks the outcome. A broken promise is in the report; an error means that there is none.
func Run(ctx context.Context, scenario *Scenario, options Options) (*Report, error) {
	options.Lab.PoolLimit = cmp.Or(options.Lab.PoolLimit, scenario.poolLimit, 1e15)
	options.Lab.PoolPeriod = cmp.Or(options.Lab.PoolPeriod, scenario.dayLength)
	options.Lab.Nodes = cmp.Or(options.Lab.Nodes, scenario.nodes)
	options.Lab.Secure = options.Lab.Secure || scenario.secure
	if scenario.standIn {
		provider, err := standin.Start(nil)
		if err != nil {
			return nil, err
		}
		defer provider.Close()
		options.Lab.Flags, options.Lab.Env = append(options.Lab.Flags, provider.Flags()...), append(options.Lab.Env, provider.Env()...)
	}
	r, err := begin(ctx, options)
	if err != nil {
		return nil, err
	}
	defer r.close()
	ctx, stop := r.whileNodesLive(ctx)
	defer stop()
	if err := scenario.play(ctx, r); err != nil {
		return nil, errors.Join(err, cause(ctx, err))
	}
	if err := r.check(ctx); err != nil {
		return nil, err
	}
	return r.report(scenario.Name), nil
}

// cause says why ctx ended, unless err does already.
func cause(ctx context.Context, err error) error {
	if cause := context.Cause(ctx); !errors.Is(err, cause) {
		return cause
	}
	return nil
}

// begin starts or finds the cluster.
func begin(ctx context.Context, options Options) (*run, error) {
	r := &run{Options: options, id: strings.ToLower(rand.Text()[:5]), start: time.Now(), writers: map[string]*writer{}}
	r.ids, r.reviewers.run = countedIDs{r.writers}, r
	runs.Add(1)
	r.Doc, r.Parts = cmp.Or(r.Doc, "bench"), max(r.Parts, 1)
	r.loading, r.stopLoad = context.WithCancel(ctx)
	r.watching, r.stopWatching = context.WithCancel(ctx)
	r.pace.Store(&pace{})
	r.stage("starting")
	if err := r.findCluster(ctx); err != nil {
		r.close()
		return nil, err
	}
	if r.Progress != nil {
		r.watchers.Go(func() { r.showProgress(r.watching) })
	}
	return r, nil
}

func (r *run) findCluster(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	if len(r.Sites) == 0 {
		r.Lab.Delays, r.Lab.DirectInSite = &r.Delays, true
		if r.lab, err = lab.Start(ctx, r.Lab); err != nil {
			return err
		}
		r.CA, r.Credential = r.lab.CA, r.lab.Credential("bench", auth.Administrator)
		for _, name := range lab.Sites {
			r.Sites = append(r.Sites, Site{name, r.lab.Site(name).URLs()})
		}
	}
	if err := r.connect(r.Sites); err != nil {
		return err
	}
	if r.Credential != "" {
		var me struct{ Name string }
		if err := r.getJSON(ctx, r.homes[0].senders[0].url+"/v1/me", &me); err != nil {
			return err
		}
		r.prefix = me.Name + "/"
	}
	r.noteToday(ctx)
	return ctx.Err()
}

// whileNodesLive ends a context, with the node's last words as its cause, if one of our own nodes crashes.
func (r *run) whileNodesLive(ctx context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for r.lab != nil && sleep(ctx, 200*time.Millisecond) == nil {
			for _, n := range r.lab.Nodes.Crashed() {
				cancel(fmt.Errorf("%s crashed:\n%s", n, n.LogTail(60)))
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// now reads the run's clock.
func (r *run) now() time.Duration { return time.Since(r.start) }

// show adds windows to the report.
func (r *run) show(windows ...window) { r.windows = append(r.windows, windows...) }

func (r *run) figure(name string, value Number) { r.figures = append(r.figures, Figure{name, value}) }

func (r *run) report(scenario string) *Report {
	report := &Report{Scenario: scenario, Failures: r.failures.lines(), Figures: r.figures, Retries: r.retries.totals()}
	report.OK = len(report.Failures) == 0
	for _, w := range r.windows {
		report.Windows = append(report.Windows, r.measure(w))
	}
	return report
}

func (r *run) close() {
	defer runs.Add(-1)
	r.stopLoad()
	r.stopWatching()
	r.load.Wait()
	r.watchers.Wait()
	for _, s := range r.sites {
		s.client.Close()
	}
	r.hangUp()
	if r.lab != nil {
		r.lab.Close()
	}
}
