package main

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/node/cluster"
	"quillmesh.dev/quillmesh/internal/node/deploy"
)

func init() {
	var (
		described cluster.Cluster
		nodes     []string
		renew     bool
		revoke    string
	)
	cmd := &cobra.Command{
		Use:   "init DIR",
		Short: "Make a cluster's keys, certificates and cluster file",
		Long: `Make, in DIR, the cluster file, a certificate authority, the key that signs credentials,
a first administrator's credential, and a directory for each node.

To add a node later, add it to DIR/cluster.toml and run "quillmesh init DIR" again.
Keys that exist are kept. Nodes' certificates last two years.

If a node's keys are stolen, run "quillmesh init DIR --revoke SITE/NODE". Then copy every
node's directory to its machine again, and restart the nodes one at a time, that one first.`,
		Example: `  quillmesh init firm \
    --node varnholm/v1=v1.example.com:7501,https://v1.example.com:7401 \
    --node kestrel-bay/k1=k1.example.com:7501,https://k1.example.com:7401 \
    --node northmoor/n1=n1.example.com:7501,https://n1.example.com:7401`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			dir := args[0]
			if len(nodes) > 0 {
				if err := describeCluster(dir, described, nodes); err != nil {
					return err
				}
			} else if cmd.Flags().Changed("pool-limit") || cmd.Flags().Changed("pool-period") {
				return errors.New("the pool's flags go with --node: otherwise the cluster file decides")
			}
			if revoke != "" {
				if err := deploy.Revoke(dir, revoke); err != nil {
					return err
				}
				defer fmt.Fprintf(cmd.OutOrStdout(), "Each node refuses the old keys of %s once it has restarted with its new %s.\n", revoke, auth.RevokedFile)
			}
			enrolled, err := deploy.Complete(dir, renew)
			if err == nil {
				explainDeployment(cmd.OutOrStdout(), dir, enrolled)
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringArrayVar(&nodes, "node", nil, "SITE/NODE=HOST:PEER_PORT,https://HOST:PORT, once for each node")
	flags.Int64Var(&described.PoolLimit, "pool-limit", cluster.DefaultLimit, "tokens a day, at the founding")
	flags.DurationVar(&described.PoolPeriod, "pool-period", cluster.DefaultPeriod, "the length of a pool day")
	// --renew replaces certificates that are about to end. Off so that adding a node leaves the others' keys alone; turn it on when a node warns
	// of the date. Not measured; see journal/bugs/0.2/security-new-5.md.
	flags.BoolVar(&renew, "renew", false, "give every node a new certificate")
	flags.StringVar(&revoke, "revoke", "", "SITE/NODE: end that node's certificates, and give it a new one")
	root.AddCommand(cmd)
}

func describeCluster(dir string, c cluster.Cluster, nodes []string) error {
	for _, flag := range nodes {
		n, err := deploy.ParseNode(flag)
		if err != nil {
			return err
		}
		c.Nodes = append(c.Nodes, n)
	}
	return deploy.Describe(dir, c)
}

func explainDeployment(w io.Writer, dir string, enrolled []cluster.Node) {
	if len(enrolled) == 0 {
		fmt.Fprintln(w, "Every node has its keys already. Their copies of the cluster file are up to date.")
		return
	}
	fmt.Fprintln(w, "Copy each node's directory to its machine, and run there:")
	for _, n := range enrolled {
		file := filepath.Join(deploy.NodeDir(dir, n), deploy.ClusterFile)
		fmt.Fprintf(w, "  quillmesh serve --cluster %s --site %s --node %s --data DIR\n", file, n.Site, n.Name)
	}
	fmt.Fprintf(w, "Then:\n  quillmesh status --url %s --ca %s --credential-file %s\n",
		enrolled[0].URL, filepath.Join(dir, auth.CAFile), filepath.Join(dir, deploy.AdminFile))
	fmt.Fprintf(w, "A client needs today's %s to reach a node at a new name or address.\n", filepath.Join(dir, auth.CAFile))
	fmt.Fprintf(w, "Keep %s itself off the nodes: its keys make new nodes and credentials.\n", dir)
}
