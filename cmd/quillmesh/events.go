package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/durable"
)

func init() {
	var (
		following      following
		asJSON, noWait bool
	)
	flags := addClientCommand(&cobra.Command{
		Use: "events", Short: "Print what changes in any document, as it happens", Args: cobra.NoArgs,
		Example: "  quillmesh events --matter acme\n  quillmesh events --to-me --cursor-file mine.cursor --no-wait",
	}, 0, func(ctx context.Context, c *client.Client, _ []string) error {
		show := func(e client.DocEvent) error { return printEvent(e, asJSON) }
		if noWait {
			return following.catchUp(ctx, c, show)
		}
		return following.follow(ctx, c, show, func() error { return nil })
	}).Flags()
	following.addFlags(flags, "")
	flags.BoolVar(&asJSON, "json", false, "print each as a line of JSON")
	flags.BoolVar(&noWait, "no-wait", false, "print what has happened since the cursor file was written, and end")
}

func printEvent(e client.DocEvent, asJSON bool) error {
	if asJSON {
		return json.NewEncoder(os.Stdout).Encode(e)
	}
	_, err := fmt.Println(strings.TrimSpace(e.Kind + "\t" + e.Doc + "\t" + e.Version))
	return err
}

// following is which events a command wants, and where it keeps its place.
type following struct {
	client.EventOptions
	cursorFile string
}

func (f *following) addFlags(flags *pflag.FlagSet, cursorFile string) {
	flags.StringVar(&f.cursorFile, "cursor-file", cursorFile, "go on from the cursor in this `file`, and keep it there; a new one starts now")
	flags.StringSliceVar(&f.Kinds, "kinds", nil, "only these: created, changed, comment, suggestion, decision, turn, erased")
	flags.StringVar(&f.Matter, "matter", "", "only this matter's documents")
	flags.BoolVar(&f.ToMe, "to-me", false, "only comments that mention you")
	flags.BoolVar(&f.Team, "my-teams", false, "only the matters whose teams have you; with --to-me, either")
	flags.StringVar(&f.Author, "author", "", "your `name`, on a cluster without security")
}

func (f *following) load() error {
	if f.cursorFile == "" {
		return nil
	}
	saved, err := os.ReadFile(f.cursorFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if f.After = strings.TrimSpace(string(saved)); err == nil && f.After == "" {
		return fmt.Errorf("%s has no cursor: put it back, or delete it to start now", f.cursorFile)
	}
	return err
}

func (f *following) keep(cursor string) error {
	if f.After = cursor; f.cursorFile == "" {
		return nil
	}
	return durable.Swap(f.cursorFile, []byte(cursor+"\n"), 0o600)
}

// follow keeps a cursor only once finish has said that all the events before it are dealt with.
func (f *following) follow(ctx context.Context, c *client.Client, take func(client.DocEvent) error, finish func() error) error {
	if err := f.load(); err != nil {
		return err
	}
	for event, err := range c.Follow(ctx, f.EventOptions) {
		if err == nil && event.Kind != client.Status {
			err = take(event)
		}
		if err == nil && event.Cursor != "" {
			if err = finish(); err == nil {
				err = f.keep(event.Cursor)
			}
		}
		if errors.Is(ctx.Err(), context.Canceled) {
			return nil
		} else if err != nil {
			return err
		}
		if event.Stale {
			fmt.Fprintln(os.Stderr, "This site is stale, so events may be late.")
		}
	}
	return nil
}

func (f *following) catchUp(ctx context.Context, c *client.Client, take func(client.DocEvent) error) error {
	if f.cursorFile == "" {
		return errors.New("--no-wait needs a --cursor-file, which says since when")
	}
	if err := f.load(); err != nil {
		return err
	}
	for f.Limit = 1000; ; {
		page, err := c.Events(ctx, f.EventOptions)
		for i := 0; err == nil && i < len(page.Events); i++ {
			err = take(page.Events[i])
		}
		if err == nil {
			err = f.keep(page.Next)
		}
		if page.Stale && !page.More {
			fmt.Fprintln(os.Stderr, "This site is stale, so the latest events may be missing. The next run will have them.")
		}
		if err != nil || !page.More {
			return err
		}
	}
}
