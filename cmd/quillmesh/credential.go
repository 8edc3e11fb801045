package main

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/internal/identity/auth"
)

func init() {
	var (
		grant auth.Grant
		dir   string
		life  = days(30 * day)
	)
	cmd := &cobra.Command{
		Use:   "credential NAME",
		Short: "Sign a credential for a person or an agent",
		Long: `Print a credential. This needs no running cluster: every node checks the signature by itself.
NAME is the author of the holder's edits. "quillmesh revoke" ends a credential early.`,
		Example: `  quillmesh credential alice --keys firm --role editor --docs 'merger-*' > alice.credential`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if life <= 0 {
				return errors.New("--expires must be a positive duration")
			}
			if grant.Holds <= 0 || grant.HoldPercent <= 0 { // In a credential, 0 stands for the default.
				return errors.New("--holds and --hold-percent must be more than 0")
			}
			authority, err := auth.LoadAuthority(dir)
			if err != nil {
				return fmt.Errorf(`--keys must be the directory that "quillmesh init" made: %w`, err)
			}
			grant.Name = args[0]
			if !grant.After.IsZero() {
				err = auth.NoteRevocation(dir, grant.Name, grant.After)
			} else {
				grant.After, err = auth.NotedRevocation(dir, grant.Name)
			}
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			expires := time.Now().Add(time.Duration(life))
			token, id, err := authority.Issue(grant, expires)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.ErrOrStderr(), "ID %s: %s is %s of %v until %s\n", id, grant.Name, grant.Role, grant.Docs, expires.UTC().Format(time.RFC3339))
			_, err = fmt.Fprintln(cmd.OutOrStdout(), token)
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&dir, "keys", ".", `the directory that "quillmesh init" made`)
	flags.StringVar((*string)(&grant.Role), "role", string(auth.Reader), "reader, editor, agent, administrator, or backup, which may only take backups")
	flags.StringSliceVar(&grant.Docs, "docs", nil, `the documents in scope: names, prefixes that end in "*", or "*" (required)`)
	flags.StringVar(&grant.RealName, "real-name", "", `shown beside NAME, such as "Åsa Berg"`)
	flags.StringArrayVar(&grant.Groups, "group", nil, "a group for shares and walls; may be repeated")
	// --suggest-only keeps the holder's changes out of the text until a person accepts them. Off because editors and agents are there to edit;
	// turn it on for an outsider or an untried agent. Not measured; see journal/measurements/security-review-2.md.
	flags.BoolVar(&grant.SuggestOnly, "suggest-only", false, "let an editor or an agent suggest and comment, but change no text")
	flags.Var(&life, "expires", "how long it lasts, such as 90d or 12h")
	flags.IntVar(&grant.Rate, "rate", auth.DefaultRate, "requests a second, at each node")
	flags.IntVar(&grant.Connections, "connections", auth.DefaultConnections, "requests and watches open at once, at each node")
	flags.IntVar(&grant.Holds, "holds", auth.DefaultHolds, "reservations open at once, in the whole cluster")
	flags.Float64Var(&grant.HoldPercent, "hold-percent", auth.DefaultHoldPercent, "the share of the pool's limit that they may hold together")
	// --gateway-only makes the pool count what the models really use, not what the agent says. Off because it needs nodes with --provider; turn it
	// on for every agent once they have that. Its gain was not measured; see journal/decisions/true-spend.md.
	flags.BoolVar(&grant.GatewayOnly, "gateway-only", false, "for an agent: it may not declare tokens, so each of its edits must name a model call")
	flags.TimeVar(&grant.After, "after", time.Time{}, []string{time.RFC3339}, "for a name that was revoked away from --keys: exactly the time of that, as a node's refusal gives it")
	root.AddCommand(cmd)
}
