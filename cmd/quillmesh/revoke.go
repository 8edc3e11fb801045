package main

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/identity/auth"
)

func init() {
	var r client.Revocation
	command := &cobra.Command{Use: "revoke", Short: "Have every site refuse a credential, or all of a name's", Args: cobra.NoArgs}
	flags := addClientCommand(command, usualTimeout, func(ctx context.Context, c *client.Client, _ []string) error {
		revoked, err := c.RevokeAndDescribe(ctx, r)
		if err != nil {
			return err
		}
		noted := false
		if ca := command.Flag("ca").Value.String(); ca != "" && r.Name != "" {
			// One that only this site has may yet be withdrawn, and no credential can then follow it.
			noted = revoked.Confirmed && auth.NoteRevocation(filepath.Dir(ca), r.Name, revoked.At) == nil
			if err := revokeIssuedAhead(ctx, c, filepath.Dir(ca), r, revoked.At); err != nil {
				return err
			}
		}
		if revoked.Seen {
			fmt.Println("Revoked.")
		} else {
			fmt.Printf("Revoked, but no running node has seen a credential of %q. If you expected that it had been used, check the spelling.\n", r.ID+r.Name)
		}
		printSpread(revoked.Spread)
		if r.Name != "" && revoked.Confirmed && !noted {
			fmt.Printf("A new credential for that name must be made with --after %s\n", auth.FormatAfter(revoked.At))
		}
		return nil
	}).Flags()
	flags.StringVar(&r.ID, "id", "", "the ID of one credential")
	flags.StringVar(&r.Name, "name", "", "revoke all that were issued to this name until now; an "+auth.RegisterFile+" beside --ca is read too")
	addHereFlag(flags, &r.Here)
	command.MarkFlagsOneRequired("id", "name")
	command.MarkFlagsMutuallyExclusive("id", "name")
}

// revokeIssuedAhead revokes by ID the credentials that a fast clock dated after their name's revocation. Those of earlier builds go by their dates.
func revokeIssuedAhead(ctx context.Context, c *client.Client, keys string, r client.Revocation, at time.Time) error {
	ids, err := auth.IssuedAfter(keys, r.Name, at)
	for _, id := range ids {
		if err := c.Revoke(ctx, client.Revocation{ID: id, Here: r.Here}); err != nil {
			return fmt.Errorf("the name is revoked, but not its credential %s, which is dated in the future: %w", id, err)
		}
	}
	return err
}
