package main

import (
	"context"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/front/mcp"
)

func init() {
	command := &cobra.Command{Use: "mcp", Short: "Offer the agents' tools to an MCP client, on standard input and output", Args: cobra.NoArgs}
	addClientCommand(command, 0, func(ctx context.Context, c *client.Client, _ []string) error {
		if err := mcp.ServeStdio(ctx, c, usualTimeout); ctx.Err() == nil {
			return err
		}
		return nil
	})
}
