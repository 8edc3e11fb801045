package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/internal/dev"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/standin"
)

type devOptions struct {
	lab.Config
	agents, size int
	json         bool
}

func init() {
	var o devOptions
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run three sites on this machine, with a contract to edit",
		Long: `Runs three sites on loopback, each node its own process, behind links of 40, 80 and 120 ms,
with a generated document named "contract". Ctrl-C stops them all.`,
		Example: "  quillmesh dev --agents 20\n  quillmesh dev --secure         # to try sharing and walls\n  quillmesh dev cut northmoor    # in another terminal",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return o.run(cmd) },
	}
	cmd.PersistentFlags().IntVar(&o.Port, "port", 7401, "the first client port; the one before it is for control; 0 picks free ones")
	// --json gives output that a program can read. Off because people read this; turn it on in scripts. Not measured; no journal entry.
	cmd.PersistentFlags().BoolVar(&o.json, "json", false, "print the cluster's state as one line of JSON")
	flags := cmd.Flags()
	flags.StringVar(&o.Dir, "data", "", "keep disks and logs in this `folder` (default: a temporary one)")
	// --secure shows roles, shares and walls. Off so that the first page and the first curl need no credential; turn it on to try those.
	// See journal/decisions/dev-secure.md.
	flags.BoolVar(&o.Secure, "secure", false, "ask for credentials, and print some for four people")
	flags.IntVar(&o.Nodes, "nodes", 1, "nodes a site")
	flags.IntVar(&o.agents, "agents", 0, "scripted agents that keep editing the contract")
	flags.IntVar(&o.size, "size", 3_000_000, "the contract's length in characters")
	flags.Int64Var(&o.PoolLimit, "pool-limit", 15_000_000, "tokens a day")
	flags.DurationVar(&o.PoolPeriod, "pool-period", 24*time.Hour, "the length of a pool day")
	flags.Var(&o.Memory, "memory", "the most memory that each node may use, such as 512MB or 2GiB")
	for _, action := range dev.Actions {
		cmd.AddCommand(o.command(action))
	}
	cmd.AddCommand(standInCommand())
	root.AddCommand(cmd)
}

func standInCommand() *cobra.Command {
	return &cobra.Command{
		Use: "stand-in PORT", Short: "Run only the stand-in for a model provider, for a node on this machine", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			port, err := strconv.Atoi(args[0])
			if err != nil {
				return fmt.Errorf("%q is not a port", args[0])
			}
			provider, err := standin.StartOn(port, nil)
			if err != nil {
				return err
			}
			defer provider.Close()
			fmt.Fprintln(cmd.OutOrStdout(), strings.Join(provider.Env(), " "), "quillmesh serve", strings.Join(provider.Flags(), " "), "...")
			<-cmd.Context().Done()
			return nil
		},
	}
}

func (o *devOptions) run(cmd *cobra.Command) (err error) {
	if o.Binary, err = os.Executable(); err != nil {
		return err
	}
	if o.Dir == "" {
		if o.Dir, err = os.MkdirTemp("", "quillmesh-dev-"); err != nil {
			return err
		}
		defer os.RemoveAll(o.Dir)
	}
	fmt.Fprintln(cmd.ErrOrStderr(), "Starting three sites, with disks and logs in", o.Dir)
	playground, err := dev.Start(cmd.Context(), o.Config, o.size)
	if err != nil {
		return err
	}
	defer playground.Close()
	state := playground.State()
	state.People = playground.People
	if o.print(cmd.OutOrStdout(), state); !o.json {
		o.hint(cmd.OutOrStdout(), playground)
	}
	playground.RunAgents(cmd.Context(), o.agents)
	<-cmd.Context().Done()
	return nil
}

const devHints = `
Edit it      %s
Read it      curl '%s/v1/docs/%s?to=300'
Break it     quillmesh dev cut northmoor%s    (or heal, kill, restart, pause, resume, wipe)
Ask a model  go run ./examples/agent -url %s
Stop it      Ctrl-C

`

const secureDevHints = `
Edit it      %[1]s    (paste a credential; each tab can be another person)
Administer   export QUILLMESH_URL=%[2]s QUILLMESH_CREDENTIAL=$(cat '%[3]s')
Share it     quillmesh share %[4]s --name guest --role reader
Wall it      quillmesh wall first --docs %[4]s --group litigation
Break it     quillmesh dev cut northmoor%[5]s    (or heal, kill, restart, pause, resume, wipe)
Stop it      Ctrl-C

`

func (o *devOptions) hint(out io.Writer, p *dev.Playground) {
	urls := p.Cluster.Nodes.URLs()
	for _, person := range p.People {
		fmt.Fprintf(out, "\n%s: %s\n%s\n", person.Name, person.About, person.Credential)
	}
	if o.Secure {
		fmt.Fprintf(out, secureDevHints, urls[0], strings.Join(urls, ","), p.People[0].File, dev.Doc, o.portFlag(p))
	} else {
		fmt.Fprintf(out, devHints, urls[0], urls[0], dev.Doc, o.portFlag(p), urls[0])
	}
	fmt.Fprintln(out, strings.Join(p.Providers, "\n"))
}

// portFlag is what another command must be given to find this playground.
func (o *devOptions) portFlag(p *dev.Playground) string {
	if o.Port == 7401 {
		return ""
	}
	var control int
	fmt.Sscanf(p.Control, "http://127.0.0.1:%d", &control)
	return fmt.Sprintf(" --port %d", control+1)
}

func (o *devOptions) command(action dev.Action) *cobra.Command {
	cmd := &cobra.Command{Use: action.Name + " SITE|NODE", Short: action.Summary, Args: cobra.ExactArgs(1)}
	if action.Links {
		cmd.Use, cmd.Args = cmd.Use+" [OTHER]", cobra.MaximumNArgs(2)
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		args = append(args, "", "")
		url := fmt.Sprintf("http://127.0.0.1:%d", dev.ControlPort(o.Port))
		// Heal waits, or a status straight afterwards would still say "down".
		state, err := dev.Send(cmd.Context(), url, action.Name, dev.Order{Target: args[0], Other: args[1], Wait: action.Name == "heal"})
		if err != nil {
			return err
		}
		o.print(cmd.OutOrStdout(), state)
		return nil
	}
	return cmd
}

func (o *devOptions) print(out io.Writer, state dev.State) {
	if o.json {
		json.NewEncoder(out).Encode(state)
		return
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	for _, site := range state.Sites {
		for _, n := range site.Nodes {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", site.Name, n.Name, n.URL, n.State)
		}
	}
	table.Flush()
	for _, cut := range state.Cuts {
		fmt.Fprintf(out, "The link between %s and %s is cut.\n", cut[0], cut[1])
	}
}
