package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/durable"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/backup"
)

func documentFromBackupsCommand() *cobra.Command {
	var store shipped
	var then moment
	command := &cobra.Command{
		Use: "document STORE DOC FOLDER", Short: "Take one document out, with its history, as it was at some time", Args: cobra.ExactArgs(3),
		Long: `Make FOLDER, with one document as it last was, or as it was at some time:

  document.docx    with its formatting, comments and suggestions. "quillmesh import" puts it into a cluster
  text.txt         its plain text
  history.ndjson   every change, with its author, time and words
  versions/        its named versions

The cluster is not touched. This needs room beside FOLDER for three copies of the document's shard, which are deleted afterwards.
No wall applies, and no audit log hears of it. What has been erased since is not given.`,
		RunE: func(command *cobra.Command, args []string) error {
			ctx, doc, folder := command.Context(), args[1], filepath.Clean(args[2])
			if _, err := os.Lstat(folder); err == nil {
				return fmt.Errorf("%s is there already: name a new folder", folder)
			}
			from, catalog, err := store.open(ctx, args[0])
			if err != nil {
				return err
			}
			work, err := os.MkdirTemp(filepath.Dir(folder), ".quillmesh-restoring-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(work)
			c, err := runShard(ctx, work, from, catalog, doc, then)
			if err != nil {
				return err
			}
			defer c.Close()
			reader, err := client.New(client.Config{URLs: c.Nodes.URLs(), CA: c.CA, Credential: c.Credential("backup", auth.Administrator)})
			if err != nil {
				return err
			}
			return saveDocument(ctx, reader, doc, folder)
		},
	}
	store.addFlags(command)
	then.addFlags(command)
	return command
}

// runShard starts a cluster of its own on one shard's three copies, since only their replicas can tell which entries count.
// It is on loopback, with keys that nobody else has.
func runShard(ctx context.Context, dir string, from backup.Reader, catalog *backup.Catalog, doc string, then moment) (*lab.Cluster, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	sites, pool := catalog.AllSites(), catalog.Pool()
	if len(sites) != mesh.Sites {
		return nil, fmt.Errorf("this needs the names of all three sites, and the store knows only of %q", sites)
	}
	var parts backup.Parts
	parts[mesh.ShardOf(doc)] = true
	var last *backup.Plan
	restore := func(n *lab.Node) error {
		n.PoolLimit = pool.Limit                                                     // It may be 0.
		site := sites[slices.Index(slices.Sorted(slices.Values(lab.Sites)), n.Site)] // A replica knows the sites by their order.
		plan, err := then.plan(catalog, site, parts)
		if err != nil || plan.Lacks > 0 {
			return err
		}
		last, plan.Document = plan, doc
		return node.RestoreShipped(ctx, n.Data, from, plan)
	}
	c, err := lab.New(lab.Config{Binary: program, Dir: dir, Secure: true, Delays: &lab.Delays{}, PoolPeriod: pool.Period, Flags: []string{"--history", "0"}})
	if err != nil {
		return nil, err
	}
	for _, n := range c.Nodes {
		if err == nil {
			err = restore(n)
		}
	}
	if err == nil {
		err = startWithin(ctx, c, 5*time.Minute)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	printFork(last)
	fmt.Printf("This has all that was acknowledged before %s.\n", last.Reach.Format(toTheMillisecond))
	return c, nil
}

func startWithin(ctx context.Context, c *lab.Cluster, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	err := c.Nodes.Start()
	if err == nil {
		err = c.Nodes.WaitReady(ctx)
	}
	if err != nil {
		return fmt.Errorf("the shard's copies did not start: %w\n%s", err, c.Nodes[0].LogTail(5))
	}
	return nil
}

// saveDocument goes on past a file that fails.
func saveDocument(ctx context.Context, c *client.Client, doc, folder string) error {
	ctx, cancel := context.WithTimeout(ctx, time.Hour)
	defer cancel()
	now, err := c.Read(ctx, doc, client.ReadOptions{Fresh: true})
	if refusal, _ := errors.AsType[*client.Error](err); refusal != nil && refusal.Status == 404 {
		return fmt.Errorf("there was no document %q at that time, or it has been erased", doc)
	} else if err != nil {
		return err
	}
	if err := durable.WriteFile(filepath.Join(folder, "text.txt"), []byte(now.Text), 0o600); err != nil {
		return err
	}
	failures := errors.Join(
		saveWhole(ctx, filepath.Join(folder, "history.ndjson"), func(ctx context.Context, to io.Writer) error { return writeHistory(ctx, c, doc, to) }),
		saveWhole(ctx, filepath.Join(folder, "document.docx"), func(ctx context.Context, to io.Writer) error {
			return c.ExportWordWith(ctx, doc, client.WordOptions{Internal: true}, to)
		}))
	names, err := c.VersionNames(ctx, doc)
	for _, name := range names {
		text, err := c.ReadNamed(ctx, doc, name)
		if refusal, _ := errors.AsType[*client.Error](err); refusal != nil && refusal.Status == 404 {
			continue // It has been erased since.
		} else if err == nil {
			err = durable.WriteFile(filepath.Join(folder, "versions", url.PathEscape(name)+".txt"), []byte(text), 0o600)
		}
		failures = errors.Join(failures, err)
	}
	if failures = errors.Join(failures, err); failures != nil {
		return fmt.Errorf("%s has the text, but not all the rest: %w", folder, failures)
	}
	return nil
}

func writeHistory(ctx context.Context, c *client.Client, doc string, to io.Writer) error {
	buffered := bufio.NewWriter(to)
	lines := json.NewEncoder(buffered)
	for page, err := range c.History(ctx, doc, client.HistoryFilter{Suggestions: true}, client.ReadOptions{Fresh: true}) {
		for i := 0; i < len(page.Items) && err == nil; i++ {
			err = lines.Encode(page.Items[i])
		}
		if err != nil {
			return err
		}
	}
	return buffered.Flush()
}
