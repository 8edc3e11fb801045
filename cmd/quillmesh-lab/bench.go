package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/internal/check/bench"
	"quillmesh.dev/quillmesh/internal/cli"
	"quillmesh.dev/quillmesh/internal/lab"
)

type benchOptions struct {
	bench.Options
	sites   []string
	delays  []time.Duration
	startAt int64
	access  cli.Access
	profile string
	json    bool
}

func init() {
	var o benchOptions
	scenarios := bench.Scenarios()
	cmd := &cobra.Command{
		Use:   "bench [scenario]",
		Short: "Put a cluster under load, measure it, and check every answer",
		Long: `Plays a scenario (peak, if none is named) against a local cluster of its own, or the one given by --site.
The load is open loop: times count from the intended send, with retries, and are given above the network's floor.
At the end it checks the text, the watchers and the ledger, and fails if any promise was broken.
The last line starts with RESULT. See docs/bench.md.`,
		Example: "  quillmesh-lab bench\n  quillmesh-lab bench site-failure --fault pause\n" +
			"  quillmesh-lab bench hot --site a=http://a1:7401 --site b=http://b1:7401 --site c=http://c1:7401",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return o.run(cmd, scenarios[0]) },
	}
	o.addFlags(cmd)
	cmd.Flags().AddFlagSet(scenarios[0].Flags)
	for _, s := range scenarios {
		sub := &cobra.Command{Use: s.Name, Short: s.Summary, Args: cobra.NoArgs,
			RunE: func(cmd *cobra.Command, _ []string) error { return o.run(cmd, s) }}
		sub.Flags().AddFlagSet(s.Flags)
		cmd.AddCommand(sub)
	}
	root.AddCommand(cmd)
}

func (o *benchOptions) addFlags(cmd *cobra.Command) {
	flags := cmd.PersistentFlags()
	flags.SortFlags = false
	flags.Float64Var(&o.Rate, "rate", 0, "edits a second in the whole cluster (default: the scenario's)")
	flags.DurationVar(&o.Duration, "duration", 0, "how long the main part lasts (default: the scenario's)")
	flags.DurationVar(&o.WarmUp, "warm-up", 5*time.Second, "load before anything is measured")
	flags.IntVar(&o.Age, "age", 0, "first age the text by this many `edits`, at full speed")
	flags.DurationVar(&o.AgeTail, "age-tail", 2*time.Minute, "how much of the ageing, at its end, is at Peak's pace")
	flags.IntVar(&o.Size, "size", 3_000_000, "the contract's length in characters")
	flags.IntVar(&o.Watchers, "watchers", 0, "watchers of the contract (default: the scenario's)")
	flags.IntVar(&o.RangeWatchers, "range-watchers", 0, "also so many watchers of 5,000 characters each, all at the first site")
	// --gzip cuts a whole watch at Peak from 257 to 81 kB/s. Off because the published figures were taken without it; turn it on to measure what
	// compression costs a node. See journal/decisions/range-watches.md.
	flags.BoolVar(&o.Gzip, "gzip", false, "the watchers that are not timed ask for compressed streams")
	// --formatted plays any scenario on the contract that Peak has by default. Off because the other scenarios' published figures were taken on plain
	// text; turn it on to meet faults or overload with clauses and reviewers. See journal/decisions/real-contract-load.md.
	flags.BoolVar(&o.Formatted, "formatted", false, "play on Peak's Word contract, with its mix and its reviewers")
	flags.DurationVar(&o.Batch, "batch", 0, "gather edits for this long, and send them in one request (default: each alone)")
	flags.IntVar(&o.Connections, "connections", 0, "the most for edits to each site (default: as many as there are descriptors for)")
	flags.StringVar(&o.Doc, "doc", "bench", "the document to make, or to go on with")
	flags.Uint64Var(&o.Seed, "seed", 0, "for arrivals and edits (default: random)")
	// --any-node measures the hop inside a site too. Off because the published figures were taken without it; turn it on to play clients behind a
	// load balancer. The hop was not measured with it; see journal/decisions/scale.md for the runs without.
	flags.BoolVar(&o.AnyNode, "any-node", false, "spread edits over a site's nodes, not sending them to the document's owner")
	flags.DurationSliceVar(&o.delays, "delays", []time.Duration{lab.Standard[0][1], lab.Standard[1][2], lab.Standard[0][2]},
		"one way, between the first and second site, the second and third, and the first and third")
	// --json gives output that a program can read. Off because people read this; turn it on in scripts. Not measured; no journal entry.
	flags.BoolVar(&o.json, "json", false, "print the report as JSON")
	flags.StringVar(&o.profile, "cpu-profile", "", "write a profile of this program to a `file`")

	flags.StringArrayVar(&o.sites, "site", nil, "`NAME=URL[,URL...]`, three times: drive this cluster, whose faults must come from outside")
	flags.StringVar(&o.From, "from", "", "send only this `site`'s share, as one of three load machines")
	flags.IntVar(&o.Parts, "parts", 1, "load machines at each site, which split Firm's documents")
	flags.IntVar(&o.Part, "part", 0, "which of them this is, from 0")
	// --own-ledger saves the minutes that long ledgers take to cross a link (not timed). Off because sums are a weaker check than rows; turn it on
	// for large runs from several machines. See journal/decisions/scale.md.
	flags.BoolVar(&o.OwnLedger, "own-ledger", false, "with --from, read only that site's ledger, and compare the others' sums: long ones take minutes to cross a link")
	flags.Int64Var(&o.startAt, "start-at", 0, "start the load at this Unix `time`")
	flags.StringVar(&o.Meet, "meet", "", "start once all the load machines with this new `name` are ready")
	flags.StringVar(&o.access.CredentialFile, "credential-file", "", "a `file` with an administrator's credential (or put it in $QUILLMESH_CREDENTIAL)")
	flags.StringVar(&o.access.CAFile, "ca", os.Getenv("QUILLMESH_CA"), "the `file` with the cluster's CA certificate ($QUILLMESH_CA)")

	flags.IntVar(&o.Lab.Nodes, "nodes", 0, "nodes a site in the local cluster (default: the scenario's)")
	flags.Int64Var(&o.Lab.PoolLimit, "pool-limit", 0, "its pool (default: ample, unless the scenario is about the limit)")
	flags.IntVar(&o.Lab.Bandwidth, "bandwidth", 0, "the `bytes` a second that each of its sites can receive (default: no limit)")
	flags.DurationVar(&o.Lab.Jitter, "jitter", 0, "lengthen each way between its sites by up to this `duration`, drawn anew every 100 ms")
	// --secure measures a cluster as it is deployed: TLS took an acknowledgement from 84.1 to 84.7 ms, and a restart from 0.80-0.89 to 1.11-1.12
	// s. Off because most published figures are without it; turn it on to judge a time limit. See journal/decisions/security.md.
	flags.BoolVar(&o.Lab.Secure, "secure", false, "run it with TLS and credentials")
	flags.StringVar(&o.Lab.Dir, "data", "", "keep its disks and logs in this `folder` (default: a temporary one)")
	flags.IntVar(&o.Lab.Port, "port", 0, "its first client port (default: free ones)")
	flags.StringVar(&o.Lab.Binary, "binary", "", serverUsage)
	flags.StringArrayVar(&o.Lab.Flags, "node-flag", nil, "one more `argument` for its nodes")
	flags.StringArrayVar(&o.Lab.Env, "node-env", nil, "`NAME=VALUE` for its nodes' environment")
}

// complete turns the flags' raw values into options.
func (o *benchOptions) complete() (err error) {
	if len(o.delays) != 3 {
		return errors.New("--delays takes three durations, such as 40ms,80ms,120ms")
	}
	if min(o.Rate, float64(o.Duration), float64(o.Age), float64(o.Size), float64(o.Watchers), float64(o.RangeWatchers), float64(o.Batch), float64(o.Connections), float64(o.Lab.Jitter)) < 0 {
		return errors.New("--rate, --duration, --age, --size, --watchers, --range-watchers, --batch, --connections and --jitter cannot be negative")
	}
	if o.Part < 0 || o.Part >= o.Parts {
		return errors.New("--part counts from 0, and must be below --parts")
	}
	o.Delays = lab.Triangle(o.delays[0], o.delays[1], o.delays[2])
	for _, site := range o.sites {
		name, urls, ok := strings.Cut(site, "=")
		if !ok {
			return fmt.Errorf("--site %s should be NAME=URL[,URL...]", site)
		}
		o.Sites = append(o.Sites, bench.Site{Name: name, URLs: strings.Split(urls, ",")})
	}
	if o.startAt != 0 {
		o.StartAt = time.Unix(o.startAt, 0)
	}
	o.Seed = cmp.Or(o.Seed, rand.Uint64())
	if info, err := os.Stderr.Stat(); err == nil {
		o.Progress, o.Terminal = os.Stderr, info.Mode()&os.ModeCharDevice != 0
	}
	if len(o.Sites) > 0 {
		config, err := o.access.Config(nil)
		o.Credential, o.CA, o.VerifyNode = config.Credential, config.CA, config.VerifyNode
		return err
	}
	return findServer(&o.Lab.Binary)
}

func (o *benchOptions) run(cmd *cobra.Command, scenario *bench.Scenario) (err error) {
	if err := o.complete(); err != nil {
		return err
	}
	if o.Lab.Dir == "" && len(o.Sites) == 0 {
		if o.Lab.Dir, err = os.MkdirTemp("", "quillmesh-bench-"); err != nil {
			return err
		}
		defer os.RemoveAll(o.Lab.Dir)
	}
	if o.profile != "" {
		file, err := os.Create(o.profile)
		if err != nil {
			return err
		}
		defer file.Close()
		pprof.StartCPUProfile(file)
		defer pprof.StopCPUProfile()
	}
	// Our own collections would show as the cluster's latency. Untouched ballast makes them rare, and is not resident.
	ballast := make([]byte, 256<<20)
	defer runtime.KeepAlive(ballast)
	debug.SetGCPercent(200)
	cli.ReserveDescriptors()

	report, err := bench.Run(cmd.Context(), scenario, o.Options)
	if err != nil {
		return err
	}
	if o.json {
		json.NewEncoder(cmd.OutOrStdout()).Encode(report)
		fmt.Fprintln(cmd.ErrOrStderr(), report.Summary())
	} else {
		report.Print(cmd.OutOrStdout())
	}
	if !report.OK {
		return errors.New("the cluster failed a check")
	}
	return nil
}
