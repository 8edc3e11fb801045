// Command quillmesh runs, tests and talks to a Quillmesh cluster. Each command has its own file.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// root gains its commands from the init function of each command's file.
var root = &cobra.Command{
	Use:           "quillmesh",
	Short:         "One text and one token pool across three sites",
	SilenceUsage:  true,
	SilenceErrors: true,
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "quillmesh:", err)
		os.Exit(1)
	}
}
