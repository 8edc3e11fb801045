package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/backup"
	"quillmesh.dev/quillmesh/internal/node/backup/objects"
)

func init() {
	backups := &cobra.Command{
		Use: "backups", Short: "Verify or restore what the nodes ship with --backup-to",
		Long: `Nodes that are given --backup-to ship every change there, encrypted. These commands read that store, and need no node.

STORE is a folder, or https://ENDPOINT/BUCKET/PREFIX with its keys in $QUILLMESH_BACKUP_ACCESS_KEY and $QUILLMESH_BACKUP_SECRET_KEY.`,
	}
	backups.AddCommand(verifyBackupsCommand(), restoreBackupsCommand(), documentFromBackupsCommand())
	root.AddCommand(backups)
}

// shipped opens a store of backups.
type shipped struct {
	key      backupKey
	cluster  string
	lineages []string
}

func (s *shipped) addFlags(command *cobra.Command) {
	s.key.addFlag(command)
	command.Flags().StringVar(&s.cluster, "cluster-id", "", "the cluster's `ID`, if the store has backups of several")
	command.Flags().StringArrayVar(&s.lineages, "lineage", nil, "the `name` of the real cluster's, if a drill has shipped beside it: leave it out to have them listed")
}

func (s *shipped) open(ctx context.Context, place string) (from backup.Reader, catalog *backup.Catalog, err error) {
	var cluster uint64
	if s.cluster != "" {
		if cluster, err = strconv.ParseUint(s.cluster, 16, 64); err != nil {
			return from, nil, errors.New("--cluster-id takes 16 hexadecimal digits: leave it out to have them listed")
		}
	}
	if s.key.file == "" {
		return from, nil, errors.New("give the file with the backups' secret key as --identity")
	}
	if from.Identities, err = s.key.identities(); err != nil {
		return from, nil, err
	}
	if from.Store, err = objects.Open(place, objects.KeysFromEnvironment()); err != nil {
		return from, nil, err
	}
	if catalog, err = backup.Load(ctx, from.Store, cluster); err != nil {
		return from, nil, err
	}
	return from, catalog, catalog.Follow(s.lineages...)
}

const toTheMillisecond = "2006-01-02T15:04:05.000Z07:00"

// moment is what a restore goes back to.
type moment struct {
	at     time.Time
	undone backup.Undone
}

func (m *moment) plan(catalog *backup.Catalog, site string, parts backup.Parts) (*backup.Plan, error) {
	plan, err := catalog.Plan(site, m.at, parts)
	if err == nil {
		plan.Undone = m.undone
	}
	return plan, err
}

func printFork(plan *backup.Plan) {
	if !plan.Fork.IsZero() {
		fmt.Printf("Warning: this is the cluster as it was before the override or restore of %s. Too little had been shipped since to restore that.\n", plan.Fork.Format(toTheMillisecond))
	}
}

func (m *moment) addFlags(command *cobra.Command) {
	command.Flags().Func("undone-erasures", "`keep` or erase the documents whose erasure a later override or restore undid: leave it out to have them listed", func(given string) error {
		if m.undone = backup.Undone(given); m.undone != backup.Keep && m.undone != backup.Erase {
			return errors.New("give keep or erase")
		}
		return nil
	})
	command.Flags().Func("at", "go back to this `time`, such as 2027-01-10T09:30:00Z (default: the latest)", func(given string) (err error) {
		if m.at, err = time.Parse(time.RFC3339, given); err != nil || m.at.Unix() <= 0 {
			return errors.New("give a time with its zone, such as 2027-01-10T09:30:00Z")
		}
		return nil
	})
}

func verifyBackupsCommand() *cobra.Command {
	var store shipped
	var maxAge time.Duration
	command := &cobra.Command{
		Use: "verify STORE", Short: "Read and check every piece, and say to which times the cluster can be restored", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			began := time.Now()
			from, catalog, err := store.open(command.Context(), args[0])
			if err != nil {
				return err
			}
			summary, unfit := catalog.Summarize()
			for _, site := range summary.Sites {
				if twins := catalog.Twins(site.Name); twins != "" {
					fmt.Printf("%s: not used, since two copies of it have shipped side by side:%s\n", site.Name, twins)
				} else if site.Lacks > 0 {
					fmt.Printf("%s: not yet a whole copy\n", site.Name)
				} else {
					fmt.Printf("%s: up to %s\n", site.Name, site.Latest.Format(toTheMillisecond))
				}
			}
			for _, name := range summary.Remnants {
				fmt.Printf("%s: not used, since its beginning has been deleted from the store\n", name)
			}
			pieces, err := from.Verify(command.Context(), catalog)
			if err := errors.Join(unfit, err); err != nil {
				return err
			}
			fmt.Printf("All %d pieces are sound. The cluster can be restored to times from %s to %s.\n",
				pieces, summary.Earliest.Format(toTheMillisecond), summary.Latest.Format(toTheMillisecond))
			if age := began.Sub(summary.Latest); maxAge > 0 && age > maxAge {
				return fmt.Errorf("the backup is %v old, which is over --max-age: read the nodes' logs", age.Round(time.Second))
			} else if ahead := time.Until(summary.Latest); maxAge > 0 && ahead > maxAge {
				return fmt.Errorf("the backup is dated %v from now, so its age is unknown: check the clocks", ahead.Round(time.Second))
			}
			return nil
		},
	}
	store.addFlags(command)
	command.Flags().DurationVar(&maxAge, "max-age", 0, "fail if the latest time that can be restored is longer ago than this")
	return command
}

func restoreBackupsCommand() *cobra.Command {
	var store shipped
	var site string
	var then moment
	command := &cobra.Command{
		Use: "restore STORE DATA_DIR", Short: "Make a site's disk as it last was, or as it was at some time", Args: cobra.ExactArgs(2),
		Long: `Make a site's disk in DATA_DIR, which must not hold a store, for any node of that site to start on.

Stop all the nodes, run this on each with its site and the same --at, and start them all with the same command lines as before.
Documents that were erased at any later time stay erased. Later revocations, walls and legal holds are undone, so a secure
cluster lets in only administrators, until one has made those again and has run "quillmesh reopen".`,
		RunE: func(command *cobra.Command, args []string) error {
			if site == "" {
				return errors.New("name the site with --site")
			}
			from, catalog, err := store.open(command.Context(), args[0])
			if err != nil {
				return err
			}
			plan, err := then.plan(catalog, site, backup.EveryPart())
			if err == nil {
				err = node.RestoreShipped(command.Context(), args[1], from, plan)
			}
			if err != nil {
				return err
			}
			if plan.LeftOut {
				fmt.Println("This site's copy is from before an override, and may have rights that were given up. Its disk is left empty: start its nodes so, and they fetch everything from the others.")
			} else if twins := catalog.Twins(site); twins != "" && plan.Lacks > 0 {
				fmt.Printf("This site will fetch its shards from the others, since two copies of it have shipped side by side:%s\n", twins)
			} else if plan.Lacks > 0 {
				fmt.Printf("This site had shipped no copy of %d shards that fits the others. It will fetch them from the others.\n", plan.Lacks)
			}
			printFork(plan)
			fmt.Printf("Restored. Once every site is, the cluster has all that was acknowledged before %s.\n", plan.Reach.Format(toTheMillisecond))
			return nil
		},
	}
	store.addFlags(command)
	then.addFlags(command)
	command.Flags().StringVar(&site, "site", "", "the site whose disk this is")
	return command
}
