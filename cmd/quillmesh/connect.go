package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/cli"
)

// devURLs are those of "quillmesh dev".
const devURLs = "http://127.0.0.1:7401,http://127.0.0.1:7402,http://127.0.0.1:7403"

// connection holds the flags of a command that is a client of a cluster.
type connection struct {
	urls []string
	cli.Access
}

func (c *connection) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringSliceVar(&c.urls, "url", strings.Split(cmp.Or(os.Getenv("QUILLMESH_URL"), devURLs), ","),
		"a node's URL, nearest first; repeat it to fail over ($QUILLMESH_URL)")
	// The credential itself is never a flag, because other users can see a command line.
	flags.StringVar(&c.CredentialFile, "credential-file", "", "a file that holds your credential (or put it in $QUILLMESH_CREDENTIAL)")
	flags.StringVar(&c.CAFile, "ca", os.Getenv("QUILLMESH_CA"), "the cluster's CA certificate; a revoked.pem beside it is read too ($QUILLMESH_CA)")
}

// usualTimeout is how long a command that makes a few requests goes on trying the nodes.
const usualTimeout = 20 * time.Second

// mayBeEmpty names the flags for which nothing is a value like any other.
var mayBeEmpty = []string{"new", "reason", "ca"}

// refuseEmptyFlags keeps an empty variable in a script from passing for a flag that was left out, which asks for something else.
func refuseEmptyFlags(flags *pflag.FlagSet) (err error) {
	flags.Visit(func(flag *pflag.Flag) {
		if flag.Value.Type() == "string" && flag.Value.String() == "" && !slices.Contains(mayBeEmpty, flag.Name) {
			err = fmt.Errorf("--%s is empty: give it a value, or leave it out", flag.Name)
		}
	})
	return err
}

// addClientCommand adds a command that runs with a client. A timeout of 0 is none.
func addClientCommand(command *cobra.Command, timeout time.Duration, run func(context.Context, *client.Client, []string) error) *cobra.Command {
	var connection connection
	connection.addFlags(command)
	command.Flags().DurationVar(&timeout, "timeout", timeout, "give up after this long; 0 for never")
	command.RunE = func(command *cobra.Command, args []string) error {
		if err := refuseEmptyFlags(command.Flags()); err != nil {
			return err
		}
		config, err := connection.Config(connection.urls)
		if err != nil {
			return err
		}
		c, err := client.New(config)
		if err != nil {
			return err
		}
		defer c.Close()
		ctx := command.Context()
		if timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, timeout)
			defer cancel()
		}
		if err = run(ctx, c, args); errors.Is(err, context.DeadlineExceeded) {
			return fmt.Errorf("%w\nGave up after %v. Check that the cluster is running at --url, or give a longer --timeout", err, timeout)
		}
		if client.Code(err) == client.Changed {
			return fmt.Errorf("%w\nSomeone else changed it while this command ran, or an earlier command that had been given up took effect", err)
		}
		return err
	}
	root.AddCommand(command)
	return command
}
