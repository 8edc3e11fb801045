package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"time"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
)

func init() {
	var author string
	var asJSON bool
	flags := addClientCommand(&cobra.Command{
		Use: "suggestions DOC", Short: "List the suggestions that wait for a decision", Args: cobra.ExactArgs(1),
	}, usualTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		now, err := announceBase(ctx, c, args[0], "To decide them with --all-by")
		if err != nil {
			return err
		}
		return printList(c.Suggestions(ctx, args[0], author, now), asJSON, printSuggestion)
	}).Flags()
	flags.StringVar(&author, "author", "", "only this author's")
	// --json gives output that a program can read. Off because people read this; turn it on in scripts. Not measured; no journal entry.
	flags.BoolVar(&asJSON, "json", false, "print a line of JSON for each")

	addDecision("accept", "Accept suggestions, which changes the text", (*client.Client).Accept)
	var reason string
	addDecision("reject", "Reject suggestions", func(c *client.Client, ctx context.Context, doc, id string) (string, error) {
		return c.RejectBecause(ctx, doc, id, reason)
	}).Flags().StringVar(&reason, "reason", "", "why, for whoever made them")
}

// printSuggestion shows all that accepting would do.
func printSuggestion(s client.Suggestion) {
	fmt.Printf("%s, %s\n", byline(s.Byline), s.State)
	if s.Untracked {
		fmt.Println("  UNTRACKED: the other side made this change without marking it")
	}
	if s.In != nil {
		fmt.Printf("  in this %s: %q\n", s.Part, s.In.Text)
	}
	for _, p := range s.Patches {
		fmt.Printf("  at %d: %q becomes %q\n", p.At, p.Old, p.New)
	}
	if s.On != nil {
		fmt.Printf("  deletes %q from the new words of %s\n", s.On.Old, s.On.ID)
	}
	for _, o := range s.Objects {
		fmt.Printf("  %s %s: %q\n", o.Kind, o.Change, o.Text)
	}
	for _, f := range s.Formats {
		fmt.Printf("  from %d to %d: formats the words as %q, and the paragraph as %q\n", f.From, f.To, f.Look, f.Paragraph)
	}
	if s.Cut {
		fmt.Println("  It changes more than can be listed here: look at it in the page.")
	}
	if s.Reason != "" {
		fmt.Printf("  because: %q\n", s.Reason)
	}
}

// announceBase chooses the version of a list, and prints it for the command that will act on what was listed.
func announceBase(ctx context.Context, c *client.Client, doc, purpose string) (client.ReadOptions, error) {
	now, err := c.Read(ctx, doc, client.ReadOptions{Range: &client.Range{}})
	if err == nil {
		fmt.Fprintf(os.Stderr, "%s, give --base %s\n", purpose, now.Version)
	}
	return client.ReadOptions{At: now.Version}, err
}

func addDecision(verb, short string, decide func(*client.Client, context.Context, string, string) (string, error)) *cobra.Command {
	var author, base string
	command := addClientCommand(&cobra.Command{
		Use: verb + " DOC [ID...]", Short: short, Args: cobra.MinimumNArgs(1),
	}, 10*time.Minute, func(ctx context.Context, c *client.Client, args []string) error {
		doc, ids := args[0], args[1:]
		if (author == "") == (len(ids) == 0) {
			return errors.New(`give either the IDs that "quillmesh suggestions" lists, or --all-by`)
		}
		if author != "" && base == "" {
			return errors.New(`--all-by decides only suggestions that you have seen: give the --base that "quillmesh suggestions" names`)
		}
		if author != "" {
			list, err := client.All(c.Suggestions(ctx, doc, author, client.ReadOptions{At: base}))
			if err != nil {
				return err
			}
			for _, s := range list.Items {
				ids = append(ids, s.ID)
			}
		}
		var failures []error
		for _, id := range ids {
			if _, err := decide(c, ctx, doc, id); err != nil {
				failures = append(failures, fmt.Errorf("%s: %w", id, err))
			}
		}
		fmt.Printf("%d of %d %sed.\n", len(ids)-len(failures), len(ids), verb)
		return errors.Join(failures...)
	})
	flags := command.Flags()
	flags.StringVar(&author, "all-by", "", "all the suggestions of this `author` that were listed at --base")
	flags.StringVar(&base, "base", "", `the version that "quillmesh suggestions" named`)
	return command
}

func init() {
	var asJSON bool
	// --json gives output that a program can read. Off because people read this; turn it on in scripts. Not measured; no journal entry.
	addClientCommand(&cobra.Command{
		Use: "comments DOC", Short: "List the comments, with their replies", Args: cobra.ExactArgs(1),
	}, usualTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		return printList(c.Comments(ctx, args[0], client.ReadOptions{}), asJSON, func(comment client.Comment) {
			resolved := map[bool]string{true: ", resolved"}[comment.Resolved]
			unsure := map[bool]string{true: " (unsure)"}[comment.Unsure]
			fmt.Printf("%s, on %q at %d%s, %s%s\n  %q\n", byline(comment.Byline), comment.Quote, comment.From, unsure, audiences[comment.External], resolved, comment.Text)
			for _, reply := range comment.Replies {
				audience := audiences[comment.External && reply.External]
				if reply.External && !comment.External {
					audience += " until its comment is shared"
				}
				fmt.Printf("  %s, %s: %q\n", byline(reply.Byline), audience, reply.Text)
			}
		})
	}).Flags().BoolVar(&asJSON, "json", false, "print a line of JSON for each")

	var on string
	var comment client.NewComment
	command := &cobra.Command{
		Use: "comment DOC TEXT", Short: "Comment on some words, or reply to a comment", Args: cobra.ExactArgs(2),
		Example: `  quillmesh comment contract --on "within 30 days" "Is this long enough?"`,
	}
	flags := addClientCommand(command, usualTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		comment.Text = args[1]
		return addComment(ctx, c, args[0], on, comment)
	}).Flags()
	flags.StringVar(&on, "on", "", "the `words` to comment on, which must occur once")
	flags.StringVar(&comment.ReplyTo, "reply-to", "", "the `ID` of a comment")
	flags.StringSliceVar(&comment.Mentions, "mention", nil, "the `name` of a person or an agent who is to be told of it")
	// --external shows a comment to the other side. Off because a comment may be privileged; turn it on for words that are meant for them.
	// See journal/decisions/what-goes-out.md.
	flags.BoolVar(&comment.External, "external", false, "let it go to the other side in a Word file")
	command.MarkFlagsOneRequired("on", "reply-to")
	command.MarkFlagsMutuallyExclusive("on", "reply-to")

	addClientCommand(&cobra.Command{
		Use: "resolve DOC ID", Short: "Mark a comment as dealt with", Args: cobra.ExactArgs(2),
	}, usualTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		return c.Resolve(ctx, args[0], args[1])
	})
}

func init() {
	var asJSON bool
	// --json gives output that a program can read. Off because people read this; turn it on in scripts. Not measured; no journal entry.
	addClientCommand(&cobra.Command{
		Use: "conflicts DOC", Short: "List the places where rival edits met", Args: cobra.ExactArgs(1),
	}, usualTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		now, err := announceBase(ctx, c, args[0], "To settle one")
		if err != nil {
			return err
		}
		return printList(conflictsWithText(ctx, c, args[0], now), asJSON, func(conflict conflictWithText) {
			fmt.Printf("%s, from %d to %d, was %q\n", conflict.ID, conflict.From, conflict.To, conflict.Original)
			for _, wording := range conflict.Wordings {
				fmt.Printf("  %q wrote %q\n", wording.Author, wording.Text)
			}
			fmt.Printf("  settling replaces %q\n", conflict.Now)
			if conflict.Cut {
				fmt.Println("  Some of these words are cut short: the history has them all.")
			}
		})
	}).Flags().BoolVar(&asJSON, "json", false, "print a line of JSON for each")

	var base string
	command := addClientCommand(&cobra.Command{
		Use: "settle DOC CONFLICT TEXT", Short: "Put a text in the place of a conflict, and close it", Args: cobra.ExactArgs(3),
	}, usualTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		_, err := c.Settle(ctx, args[0], args[1], base, args[2])
		return err
	})
	command.Flags().StringVar(&base, "base", "", `the version that "quillmesh conflicts" named`)
	command.MarkFlagRequired("base")
}

// conflictWithText has the words that stand in its range. Those take in whatever was typed there later, which no wording has.
type conflictWithText struct {
	client.Conflict
	Now string `json:"now"`
}

func conflictsWithText(ctx context.Context, c *client.Client, doc string, at client.ReadOptions) iter.Seq2[client.Page[conflictWithText], error] {
	return func(yield func(client.Page[conflictWithText], error) bool) {
		for page, err := range c.Conflicts(ctx, doc, at) {
			full := client.Page[conflictWithText]{}
			full.Stale = page.Stale
			for _, conflict := range page.Items {
				at.Range = &client.Range{From: conflict.From, To: conflict.To}
				now, failure := c.Read(ctx, doc, at)
				full.Items, err = append(full.Items, conflictWithText{conflict, now.Text}), cmp.Or(err, failure)
			}
			if !yield(full, err) {
				return
			}
		}
	}
}

func addComment(ctx context.Context, c *client.Client, doc, on string, comment client.NewComment) error {
	if on != "" {
		found, err := c.Search(ctx, doc, on, client.SearchOptions{ReadOptions: client.ReadOptions{Fresh: true}, MatchCase: true, Limit: 2})
		if err != nil {
			return err
		}
		if len(found.Matches) != 1 {
			return errors.New("the words of --on must occur exactly once: check them, or quote more")
		}
		comment.Base, comment.From, comment.To = found.Version, found.Matches[0].From, found.Matches[0].To
	}
	id, err := c.Comment(ctx, doc, comment)
	if isInDoubt(err) {
		return fmt.Errorf("%w\nThe comment may have been made. Before you repeat it, look at: quillmesh comments %s", err, doc)
	}
	if err == nil {
		fmt.Println(id)
	}
	return err
}

var audiences = map[bool]string{false: "internal", true: "external"}

func byline(b client.Byline) string {
	return fmt.Sprintf("%q by %q at %s", b.ID, b.Author, b.Time.Format(time.RFC3339))
}

// printList prints every item of a list, as a line of JSON or for a person.
func printList[T any](list iter.Seq2[client.Page[T], error], asJSON bool, print func(T)) error {
	stale := false
	for page, err := range list {
		if err != nil {
			return err
		}
		stale = stale || page.Stale
		for _, item := range page.Items {
			if !asJSON {
				print(item)
			} else if err := printJSONLine(item); err != nil {
				return err
			}
		}
	}
	if stale {
		fmt.Fprintln(os.Stderr, "This site is stale: the list may have changed elsewhere.")
	}
	return nil
}
