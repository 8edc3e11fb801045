package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
)

func init() {
	addClientCommand(&cobra.Command{
		Use: "list [WORDS]", Short: "List the documents, or those with some words in their name or title", Args: cobra.ArbitraryArgs,
	}, usualTimeout, listDocs)
	addClientCommand(&cobra.Command{
		Use: "title DOC [TITLE]", Short: "Show or set a document's title", Args: cobra.RangeArgs(1, 2),
	}, usualTimeout, showOrSetTitle)
}

// listDocs prints each name, and then a tab and the title if there is one.
func listDocs(ctx context.Context, c *client.Client, words []string) error {
	pages := func(yield func(client.Page[client.Summary], error) bool) {
		for after := ""; ; {
			page, err := c.Find(ctx, strings.Join(words, " "), after, 1000)
			if !yield(client.Page[client.Summary]{Items: page.Docs, Stale: page.Stale}, err) || page.Next == "" {
				return
			}
			after = page.Next
		}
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
