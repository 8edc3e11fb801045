package main

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/internal/check/verify"
	"quillmesh.dev/quillmesh/internal/check/verify/drive"
	"quillmesh.dev/quillmesh/internal/check/verify/judge"
	"quillmesh.dev/quillmesh/internal/check/verify/record"
	"quillmesh.dev/quillmesh/internal/check/verify/report"
	"quillmesh.dev/quillmesh/internal/check/verify/storm"
	"quillmesh.dev/quillmesh/internal/lab"
)

func init() {
	var check verify.Check
	var lateOK bool
	cmd := &cobra.Command{
		Use:   "verify",
		Short: "Check every promise from outside, while nodes fail under load",
		Long: `Starts a cluster on this machine, loads it through the public API, breaks it with faults drawn from a seed,
records all that clients send and get back, and judges the record. docs/checking.md says what is checked.
The folder keeps report.html, the nodes' logs, and the record of any round that broke a rule.
Slow, full and failing disks are drawn only if the program was built with "-tags faults".`,
		Args: cobra.NoArgs,
		// The judge holds a whole round in memory: do not let garbage double that.
		PersistentPreRun: func(*cobra.Command, []string) { debug.SetMemoryLimit(3 << 30) },
		RunE:             func(cmd *cobra.Command, _ []string) error { return runVerify(cmd, check, lateOK) },
	}
	verifyLoadFlags(cmd, &check.Load)
	flags := cmd.Flags()
	flags.StringVar(&check.Dir, "dir", "", "folder for the evidence (default: a new temporary one)")
	flags.StringVar(&check.Binary, "binary", "", serverUsage)
	flags.IntVar(&check.Nodes, "nodes", 1, "nodes a site")
	flags.IntVar(&check.Rounds, "rounds", 1, "rounds, each of --duration, on the same cluster and documents")
	flags.StringSliceVar(&check.Faults, "faults", nil, `kinds to draw (default: "extended" for a new seed, "usual" for a given one): `+strings.Join(storm.Kinds(), ", "))
	flags.DurationVar(&check.Longest, "longest-fault", 7*time.Second, "how long a fault may last; 0 for no faults")
	flags.Int64Var(&check.Load.Limit, "pool-limit", 0, "tokens a day (default: four fifths of what the load asks for)")
	// --secure checks TLS, credentials and revocations under faults too. Off so that a recorded command repeats the same run; turn it on before a
	// release. Its gain was not measured; see journal/measurements/release-check.md.
	flags.BoolVar(&check.Secure, "secure", false, "turn on TLS and credentials")
	// --keep lets a round that passed be judged again. Off because records are large; turn it on when you change the judge. Not measured;
	// journal/decisions/independent-check.md is about the record.
	flags.BoolVar(&check.Keep, "keep", false, "keep the record of every round")
	// --late-ok keeps a crowded machine from failing a run that has nothing wrong. Off because time limits are promises; turn it on only when the
	// cores are shared. Not measured; see journal/decisions/starved-nodes.md.
	flags.BoolVar(&lateOK, "late-ok", false, "report missed time limits but do not fail on them, as on a busy machine")
	cmd.AddCommand(verifyRecordCommand(), verifyJudgeCommand(), verifyCallsCommand(), verifyReviewsCommand(), &cobra.Command{
		Use: "links", Short: "Carry the links of a check, apart from its load", Hidden: true,
		RunE: func(*cobra.Command, []string) error { return lab.CarryLinks(os.Stdin, os.Stdout) },
	})
	root.AddCommand(cmd)
}

func verifyLoadFlags(cmd *cobra.Command, load *drive.Config) {
	flags := cmd.Flags()
	flags.Uint64Var(&load.Seed, "seed", 0, "fixes the load and the faults, and names the documents (default: a new one)")
	flags.DurationVar(&load.Duration, "duration", time.Minute, "length of a round's load")
	flags.Float64Var(&load.Rate, "rate", 2000, "edits a second")
	flags.Float64Var(&load.Clashes, "clashes", 0.5, "pairs of different contents sent under one ID, a second")
	flags.IntVar(&load.Docs, "docs", 5, "documents: one large, the rest small")
	flags.IntVar(&load.Size, "size", 3_000_000, "characters in the large document")
	flags.IntVar(&load.Watchers, "watchers", 7, "watchers, each recorded in full")
	flags.IntVar(&load.Pasters, "pasters", 0, "clients that each make a very large edit every few seconds: up to 16 MiB, or 100,000 patches")
	flags.IntVar(&load.RangeWatchers, "range-watchers", 0, "watchers of ranges, each checked against a read after every event")
	// --batches checks POST /v1/edits too: one run had 20,695 edits acknowledged that way. Off so that a recorded seed keeps its load; turn it on
	// after a change to that route, and before a release. See journal/decisions/batches.md.
	flags.BoolVar(&load.Batches, "batches", false, "send half of the edits in batches")
	// --tools checks the agents' tools under faults too. Off so that a recorded seed keeps its load; turn it on after a change to them, and before
	// a release. Its gain was not measured; see journal/measurements/release-check.md.
	flags.BoolVar(&load.Tools, "tools", false, "also search, replace by quotation, name versions and list the documents")
	// --mixed-connections checks edits on connections of their own too, and HTTP/2. Off so that a recorded seed keeps its load; turn it on after a
	// change to how requests are read, and before a release. Its gain was not measured; see journal/measurements/release-check.md.
	flags.BoolVar(&load.Mixed, "mixed-connections", false, "give most edits connections of their own, and with TLS use HTTP/2 as well")
	flags.DurationVar(&load.Period, "pool-period", 10*time.Second, "length of a pool day")
	flags.BoolVar(&load.LimitChanges, "limit-changes", true, "lower and restore the limit in the second half of each round")
	flags.DurationVar(&load.Patience, "patience", time.Minute, "how long the cluster may take to recover before that counts as never")
}

func runVerify(cmd *cobra.Command, check verify.Check, lateOK bool) (err error) {
	if check.Load.Seed == 0 {
		check.Load.Seed = 1 + rand.Uint64N(1e9)
		if len(check.Faults) == 0 {
			check.Faults = []string{"extended"}
		}
	}
	if check.Load.Limit == 0 {
		check.Load.Limit = verify.NearLimit(check.Load.Rate, check.Load.Period)
	}
	self, err := os.Executable()
	if err == nil {
		err = findServer(&check.Binary)
	}
	if err != nil {
		return err
	}
	check.Carrier = []string{self, "verify", "links"}
	check.DiskFaults = lab.HasDiskFaults(check.Binary)
	if check.Dir == "" {
		if check.Dir, err = os.MkdirTemp("", "quillmesh-verify-"); err != nil {
			return err
		}
	}
	out := cmd.OutOrStdout()
	faults := cmp.Or(strings.Join(check.Faults, ","), "usual")
	fmt.Fprintf(out, "--seed %d --faults %s, %d × %v, evidence in %s\n", check.Load.Seed, faults, check.Rounds, check.Load.Duration, check.Dir)
	check.Judged = func(v *judge.Verdict) { report.Round(out, v) }
	verdicts, err := check.Run(cmd.Context())
	return errors.Join(err, concludeVerify(out, verdicts, filepath.Join(check.Dir, "report.html"), lateOK))
}

func concludeVerify(out io.Writer, verdicts []*judge.Verdict, page string, lateOK bool) error {
	if len(verdicts) == 0 {
		return nil
	}
	report.Summary(out, verdicts)
	if err := report.Write(page, verdicts); err != nil {
		return err
	}
	fmt.Fprintln(out, "report:", page)
	for _, v := range verdicts {
		if len(v.Wrong()) > 0 || len(v.Findings) > 0 && !lateOK {
			return fmt.Errorf("seed %d broke a promise", v.Header.Seed)
		}
	}
	return nil
}

func verifyRecordCommand() *cobra.Command {
	var load drive.Config
	var nodes []string
	var authority string
	cmd := &cobra.Command{
		Use:   "record DIR",
		Short: "Load a running cluster, and record what clients send and get back",
		Long: `Records one round against a cluster that you run and break. To record on several machines, start them together
with the same flags but for --recorder; their clocks need not agree. Keep the recorders themselves out of harm's way,
and heal every fault by the end of --duration plus --patience. Then gather the folders for "verify judge".
With security on, set QUILLMESH_CREDENTIAL to an administrator's credential named "` + drive.Writer + `".`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			for _, node := range nodes {
				name, url, _ := strings.Cut(node, "=")
				site, _, _ := strings.Cut(name, "/")
				if !strings.HasPrefix(url, "http") || site == name {
					return fmt.Errorf("--node %s: want SITE/NODE=URL", node)
				}
				load.Nodes = append(load.Nodes, record.Node{Site: site, Name: name, URL: strings.TrimSuffix(url, "/")})
			}
			trust, err := verifyTrust(authority)
			if err != nil {
				return err
			}
			load.HTTP, load.Credential = drive.NewHTTP(trust), os.Getenv("QUILLMESH_CREDENTIAL")
			return verify.Record(cmd.Context(), load, args[0])
		},
	}
	verifyLoadFlags(cmd, &load)
	flags := cmd.Flags()
	flags.StringSliceVar(&nodes, "node", nil, "SITE/NODE=URL of a node; give every node")
	flags.IntVar(&load.Recorder, "recorder", 0, "which recorder this is, from 0")
	flags.IntVar(&load.Recorders, "recorders", 1, "how many recorders there are")
	flags.StringVar(&authority, "ca", "", "PEM file of the cluster's certificate authority")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("node"), cmd.MarkFlagRequired("seed"), cmd.MarkFlagRequired("pool-period")))
	return cmd
}

func verifyTrust(authority string) (*tls.Config, error) {
	if authority == "" {
		return nil, nil
	}
	pem, err := os.ReadFile(authority)
	if err != nil {
		return nil, err
	}
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	if !config.RootCAs.AppendCertsFromPEM(pem) {
		return nil, fmt.Errorf("%s holds no certificate", authority)
	}
	return config, nil
}

func verifyJudgeCommand() *cobra.Command {
	var page, faults string
	cmd := &cobra.Command{
		Use:   "judge DIR...",
		Short: "Judge the record of one round, from all its recorders",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error {
			verdict, err := judge.Judge(dirs...)
			if err != nil {
				return err
			}
			if faults != "" {
				list, err := os.ReadFile(faults)
				if err := errors.Join(err, report.AddFaults(verdict, string(list))); err != nil {
					return err
				}
			}
			report.Round(cmd.OutOrStdout(), verdict)
			return concludeVerify(cmd.OutOrStdout(), []*judge.Verdict{verdict}, page, false)
		},
	}
	cmd.Flags().StringVar(&faults, "faults", "", `file of faults for the timeline, "FROM TO WHAT" a line, in Unix seconds by recorder 0's clock`)
	cmd.Flags().StringVar(&page, "report", "report.html", "where to write the report")
	return cmd
}
