package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/internal/check/attack"
)

func init() {
	var o attack.Options
	long := `Runs each attack, or those named, with one credential against a secure local cluster of its own, while a bystander
edits another document of the same shard. It fails if the bystander has a gap over 500 ms, a node passes its budget,
or the attacker cannot be revoked. See docs/containment.md.
`
	for _, a := range attack.All {
		long += fmt.Sprintf("\n  %-17s %s", a.Name, a.Summary)
	}
	cmd := &cobra.Command{
		Use: "attack [name...]", Short: "Check that one hostile client is contained", Long: long,
		Example: "  quillmesh-lab attack --memory 512MB\n  quillmesh-lab attack --memory 1GB --duration 1m refill",
		RunE:    func(cmd *cobra.Command, names []string) error { return runAttacks(cmd, names, o) },
	}
	flags := cmd.Flags()
	flags.Var(&o.Memory, "memory", "each node's budget (default: the node's own, which is not checked)")
	flags.IntVar(&o.Nodes, "nodes", 1, "nodes at each site")
	flags.DurationVar(&o.Duration, "duration", 20*time.Second, "how long each attack lasts")
	flags.StringVar(&o.Binary, "binary", "", serverUsage)
	flags.StringVar(&o.Dir, "data", "", "keep each attack's disks, logs and profiles in this `folder`")
	root.AddCommand(cmd)
}

func runAttacks(cmd *cobra.Command, names []string, o attack.Options) (err error) {
	chosen := slices.DeleteFunc(slices.Clone(attack.All), func(a attack.Attack) bool { return len(names) > 0 && !slices.Contains(names, a.Name) })
	if len(chosen) < len(names) {
		return fmt.Errorf("one of %q is not an attack: see quillmesh-lab attack --help", names)
	}
	if err := findServer(&o.Binary); err != nil {
		return err
	}
	out, contained := cmd.OutOrStdout(), true
	fmt.Fprintln(out, attack.Heading)
	for _, a := range chosen {
		result, err := runAttack(cmd, a, o)
		if cmd.Context().Err() != nil {
			return cmd.Context().Err()
		}
		failures := result.Failures()
		if err != nil {
			failures = append(failures, err.Error())
		}
		fmt.Fprintln(out, result)
		for _, failure := range failures {
			contained = false
			fmt.Fprintln(out, "    FAILED:", failure)
		}
	}
	if !contained {
		return errors.New("an attack was not contained")
	}
	return nil
}

func runAttack(cmd *cobra.Command, a attack.Attack, o attack.Options) (result attack.Result, err error) {
	if o.Dir != "" {
		o.Dir, o.Profiles = filepath.Join(o.Dir, a.Name), true
	} else if o.Dir, err = os.MkdirTemp("", "quillmesh-attack-"); err != nil {
		return result, err
	} else {
		defer os.RemoveAll(o.Dir)
	}
	return attack.Run(cmd.Context(), a, o)
}
