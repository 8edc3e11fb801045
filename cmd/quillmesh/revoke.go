package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
)

func init() {
	var r client.Revocation
	command := &cobra.Command{Use: "revoke", Short: "Have every site refuse a credential, or all of a name's", Args: cobra.NoArgs}
	flags := addClientCommand(command, usualTimeout, func(ctx context.Context, c *client.Client, _ []string) error {
		seen, err := c.RevokeAndCheck(ctx, r)
		if err != nil {
			return err
		}
		if seen {
			fmt.Println("Revoked. A site that is cut off will hear of it when it heals.")
		} else {
			fmt.Printf("Revoked, but no running node has seen a credential of %q. If you expected that it had been used, check the spelling.\n", r.ID+r.Name)
		}
		return nil
	}).Flags()
	flags.StringVar(&r.ID, "id", "", "the ID of one credential")
	flags.StringVar(&r.Name, "name", "", "revoke all that were issued to this name until now")
	command.MarkFlagsOneRequired("id", "name")
	command.MarkFlagsMutuallyExclusive("id", "name")
}
