package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
)

func init() {
	var query client.DocQuery
	flags := addClientCommand(&cobra.Command{
		Use: "list [WORDS]", Short: "List the documents, or those with some words in their name or title", Args: cobra.ArbitraryArgs,
	}, usualTimeout, func(ctx context.Context, c *client.Client, words []string) error {
		query.Words = strings.Join(words, " ")
		return listDocs(ctx, c, query)
	}).Flags()
	flags.StringVar(&query.Order, "order", "name", "name, title, or changed for the latest first")
	flags.StringVar(&query.Matter, "matter", "", "only this matter's documents")
	flags.IntVar(&query.Limit, "limit", 0, "stop after so many documents; 0 lists all")
	flags.StringVar(&query.After, "after", "", "go on from where --limit stopped")
	addClientCommand(&cobra.Command{
		Use: "title DOC [TITLE]", Short: "Show or set a document's title", Args: cobra.RangeArgs(1, 2),
	}, usualTimeout, showOrSetTitle)
}

// listDocs prints each name, and then a tab and the title if there is one. The query's limit is for all its pages together.
func listDocs(ctx context.Context, c *client.Client, query client.DocQuery) error {
	const pageSize = 1000
	if query.Limit < 0 {
		return errors.New("--limit cannot be negative")
	}
	pages := func(yield func(client.Page[client.Summary], error) bool) {
		for left := cmp.Or(query.Limit, math.MaxInt); left > 0; {
			query.Limit = min(left, pageSize)
			page, err := c.FindPage(ctx, query)
			if !yield(client.Page[client.Summary]{Items: page.Docs, Stale: page.Stale}, err) || page.Next == "" {
				return
			}
			query.After, left = page.Next, left-len(page.Docs)
		}
		fmt.Fprintf(os.Stderr, "There may be more: add --after %s\n", query.After)
	}
	return printList(pages, false, func(doc client.Summary) { fmt.Println(strings.TrimSuffix(doc.Name+"\t"+doc.Title, "\t")) })
}

func showOrSetTitle(ctx context.Context, c *client.Client, args []string) error {
	if len(args) == 2 {
		return c.SetTitle(ctx, args[0], args[1])
	}
	doc, err := c.Describe(ctx, args[0])
	if doc.Title != "" {
		fmt.Println(doc.Title)
	}
	return err
}
