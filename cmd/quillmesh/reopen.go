package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/node"
)

func init() {
	var sure bool
	// --yes lets everyone in. Off because a restore brings back revoked credentials and erased documents; turn it on once they have been revoked and
	// erased again. Not measured; see journal/decisions/closed-after-a-restore.md.
	addClientCommand(&cobra.Command{
		Use: "reopen", Short: "Let everyone in again, after a restore of the whole cluster", Args: cobra.NoArgs,
		Long: `After a full backup has been restored at every site, a secure cluster lets in only administrators.
All that was done since the backup is undone, so first do these again:

  revoke the credentials that were revoked, and end the shares that were ended
  raise the walls that were raised
  change the matters that were changed, and refile what was refiled
  place the legal holds that were placed
  erase the documents and named versions that were erased, unless "backups restore" has

A copy of the audit log that was kept apart lists them. Then confirm it with "quillmesh reopen --yes".`,
	}, usualTimeout, func(ctx context.Context, c *client.Client, _ []string) error {
		restores, err := c.UnconfirmedRestores(ctx)
		switch {
		case err != nil:
			return err
		case len(restores) == 0:
			fmt.Println("The cluster is open: no restore waits for a confirmation.")
			return nil
		}
		status, err := fetchStatus(ctx, c)
		if err != nil {
			return err
		}
		printAccessGivenUp(os.Stdout, status)
		if !sure {
			return errors.New("this confirms that the revocations, walls, changes of matters, legal holds and erasures since the backup have been made again: " +
				"read quillmesh reopen --help, then add --yes")
		}
		if err := c.Reopen(ctx, restores); err != nil {
			return err
		}
		fmt.Println("The cluster is open.")
		return nil
	}).Flags().BoolVar(&sure, "yes", false, "confirm that all of that has been done")
}

func printAccessGivenUp(out io.Writer, s node.Status) {
	if g := s.AccessGivenUp; g.Shares+g.Lifts > 0 {
		fmt.Fprintf(out, "Warning: the sites' copies were from different restores, so at least %d of the shares "+
			"and %d of the liftings of walls were given up. The nodes' logs name them, as \"given up after a restore\". Make again those that should stand.\n", g.Shares, g.Lifts)
	}
	if count := s.AccessGivenUp.Settings; count > 0 {
		fmt.Fprintf(out, "Warning: %d changes of matters or filings were in only some of the sites' copies. They shut people out, and let nobody in, "+
			"until each is made again. The matters show as being in conflict.\n", count)
	}
}
