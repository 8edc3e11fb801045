package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
)

func init() {
	var (
		query  client.SearchQuery
		asJSON bool
	)
	flags := addClientCommand(&cobra.Command{
		Use: "search WORDS", Short: "Find the documents whose text has some words", Args: cobra.MinimumNArgs(1),
		Example: "  quillmesh search indemnity '\"gross negligence\"' --matter acme",
	}, usualTimeout, func(ctx context.Context, c *client.Client, words []string) error {
		query.Words = strings.Join(words, " ")
		return searchDocs(ctx, c, query, asJSON)
	}).Flags()
	flags.StringVar(&query.Matter, "matter", "", "only this matter's documents")
	flags.IntVar(&query.Limit, "limit", 100, "stop after so many documents")
	flags.StringVar(&query.After, "after", "", "go on from where --limit stopped")
	flags.BoolVar(&asJSON, "json", false, "print each as a line of JSON")
}

const stillIndexing = "Some documents are still being indexed, so this may be incomplete: ask again shortly."

// searchDocs prints each document's name, the number of its clause and its words, with tabs between. The query's limit is for all its pages together.
func searchDocs(ctx context.Context, c *client.Client, query client.SearchQuery, asJSON bool) error {
	var hits client.Hits
	var partial bool
	pages := func(yield func(client.Page[client.Hit], error) bool) {
		for more := true; more; more = hits.Next != "" && query.Limit > 0 {
			var err error
			if hits, err = c.SearchDocuments(ctx, query); !yield(client.Page[client.Hit]{Items: hits.Matches, Stale: hits.Stale}, err) {
				return
			}
			query.After, query.Limit, partial = hits.Next, query.Limit-len(hits.Matches), partial || hits.Partial
		}
	}
	err := printList(pages, asJSON, func(hit client.Hit) { fmt.Printf("%s\t%s\t%s\n", hit.Doc, oneLine(hit.Label), oneLine(hit.Excerpt)) })
	if hits.Next != "" {
		fmt.Fprintf(os.Stderr, "There may be more: add --after %s\n", hits.Next)
	}
	if partial {
		fmt.Fprintln(os.Stderr, stillIndexing)
	}
	return err
}

// oneLine keeps a document's words from moving the terminal's cursor.
func oneLine(words string) string {
	return strings.Join(strings.FieldsFunc(words, func(r rune) bool { return unicode.IsSpace(r) || unicode.IsControl(r) }), " ")
}
