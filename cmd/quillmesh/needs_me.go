package main

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
)

func init() {
	var (
		query  client.NeedsQuery
		asJSON bool
	)
	flags := addClientCommand(&cobra.Command{
		Use: "needs-me", Short: "List the documents that wait for your answer or your decision", Args: cobra.NoArgs,
	}, usualTimeout, func(ctx context.Context, c *client.Client, _ []string) error {
		return listNeeds(ctx, c, query, asJSON)
	}).Flags()
	flags.StringVar(&query.Matter, "matter", "", "only this matter's documents")
	flags.StringVar(&query.Author, "author", "", "who you are, without a credential")
	flags.BoolVar(&asJSON, "json", false, "print each as a line of JSON")
}

func listNeeds(ctx context.Context, c *client.Client, query client.NeedsQuery, asJSON bool) error {
	var partial bool
	pages := func(yield func(client.Page[client.Summary], error) bool) {
		for more := true; more; {
			page, err := c.NeedsMe(ctx, query)
			query.After, partial = page.Next, partial || page.Partial
			more = yield(client.Page[client.Summary]{Items: page.Docs, Stale: page.Stale}, err) && page.Next != ""
		}
	}
	err := printList(pages, asJSON, func(doc client.Summary) {
		open := doc.Open
		fmt.Printf("%s\t%s\tsuggestions %d, comments %d, conflicts %d, to check %d\n", doc.Name, doc.Title, open.Suggestions, open.Comments, open.Conflicts, open.ToCheck)
	})
	if partial {
		fmt.Fprintln(os.Stderr, stillIndexing)
	}
	return err
}
