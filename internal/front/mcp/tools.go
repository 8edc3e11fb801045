package mcp

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"math"
	"strings"
	"time"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"quillmesh.dev/quillmesh/client"
)

// The defaults are small, because a model pays for every byte of an answer.
const (
	usualHeadings = 30
	usualMatches  = 5
	mostHeadings  = 200
	mostMatches   = 100
	longestRead   = 20_000
)

func (s server) addTools() {
	tool := func(name, description string, hints sdk.ToolAnnotations) *sdk.Tool {
		hints.OpenWorldHint = new(false)
		return &sdk.Tool{Name: name, Description: description, Annotations: &hints}
	}
	reads := sdk.ToolAnnotations{ReadOnlyHint: true}
	add(s, tool("list_documents", "List the documents, with their titles. The other tools take a document's name.", reads), list)
	add(s, tool("events", "List which documents have changed since your last call, and how; or the comments that mention you. "+
		"An event has no words: use review or history for those. After the kind reset, list the documents again.", reads), events)
	add(s, tool("search_documents", "Find the documents whose text has some words, with one place in each.", reads), searchDocuments)
	add(s, tool("outline", "List a document's headings and numbered clauses, with the range of each. Start with depth 1, then narrow with from and to.", reads), outline)
	add(s, tool("search", "Find literal words in a document. Gives each place with its surroundings and its heading.", reads), search)
	add(s, tool("clause", "Read a clause, or a range, with its numbers, notes, comments and pending changes. Quote only from its paragraphs' text.", reads), readClause)
	add(s, tool("read", "Read a range of a document, of at most 20,000 characters.", reads), read)
	add(s, tool("pool", "Show today's token limit, and how much is spent and held.", reads), pool)
	add(s, tool("reserve", "Hold tokens before costly work, so that the edit which follows cannot be refused for lack of them.",
		sdk.ToolAnnotations{DestructiveHint: new(false)}), reserve)
	add(s, tool("release", "Return a reservation that you will not use.",
		sdk.ToolAnnotations{DestructiveHint: new(false), IdempotentHint: true}), release)
	add(s, tool("rewrite", "Rewrite quoted words, and pay for it. Quote whole sentences: only the words that differ are changed. "+
		"If someone has changed them meanwhile, nothing is mixed: the state is outdated, and current has the new wording. Repeating the very same call is safe.",
		sdk.ToolAnnotations{IdempotentHint: true}), rewrite)
	add(s, tool("replace", "Replace quoted words at once, whoever else has changed them, and pay for it. Prefer rewrite. Repeating the very same call is safe.",
		sdk.ToolAnnotations{IdempotentHint: true}), replace)
	add(s, tool("move", "Move a range, such as a whole clause, and pay for it. It keeps its formatting, its notes and the references to it, "+
		"which deleting it and writing it again may not. Repeating the very same call is safe.", sdk.ToolAnnotations{IdempotentHint: true}), move)
	add(s, tool("add_paragraphs", "Add whole paragraphs, such as a new clause's heading and its body, and pay for them. Each is formatted and numbered like one that you point to, "+
		"which new lines in a replacement are not. Repeating the very same call is safe.", sdk.ToolAnnotations{IdempotentHint: true}), addParagraphs)
	add(s, tool("to_check", "List the notes, links and references that edits have left unsure of their place, or with none.", reads), toCheck)
	add(s, tool("check", "Confirm, place or remove an item of to_check, as a person has told you to. An agent's own credential may not.",
		sdk.ToolAnnotations{IdempotentHint: true}), check)
	add(s, tool("review", "List the suggestions, conflicts and comments that begin in a range of a document.", reads), review)
	add(s, tool("history", "List the latest changes that made a range of a document, deletions included: who, when and why.", reads), history)
	add(s, tool("outcomes", "List what became of your latest changes and suggestions, with the reason for each rejection.", reads), outcomes)
	add(s, tool("comment", "Comment on a range, or reply to a comment. It changes no text, and is internal: "+
		"only a person can let a comment go to the other side. Repeating the very same call is safe.",
		sdk.ToolAnnotations{DestructiveHint: new(false), IdempotentHint: true}), comment)
	add(s, tool("amend_comment", "Reword or delete your own comment or reply, or say who may read it. "+
		"A person's credential can also make anyone's internal, and delete an agent's.", sdk.ToolAnnotations{IdempotentHint: true}), amendComment)
}

type listInput struct {
	Q       string `json:"q,omitempty" jsonschema:"words that must all be in the name or the title"`
	After   string `json:"after,omitempty" jsonschema:"the next of the page before"`
	NeedsMe bool   `json:"needs_me,omitempty" jsonschema:"only those that await your answer"`
}

func list(ctx context.Context, c *client.Client, in listInput) (client.DocPage, error) {
	if !in.NeedsMe {
		return c.Find(ctx, in.Q, in.After, 0)
	}
	author, err := authorOf(ctx, c)
	if err != nil {
		return client.DocPage{}, err
	}
	return c.NeedsMe(ctx, client.NeedsQuery{Words: in.Q, Author: author, After: in.After})
}

// place is a document, or a range of it.
type place struct {
	Doc  string `json:"doc"`
	From int    `json:"from,omitempty" jsonschema:"the start of the range"`
	To   int    `json:"to,omitempty" jsonschema:"the end of the range"`
}

func (p place) options() client.ReadOptions {
	return client.ReadOptions{Range: &client.Range{From: p.From, To: cmp.Or(p.To, math.MaxInt)}}
}

type outlineInput struct {
	place
	Depth int `json:"depth,omitempty" jsonschema:"the deepest level to list"`
	Limit int `json:"limit,omitempty" jsonschema:"30 if absent, at most 200"`
}

func outline(ctx context.Context, c *client.Client, in outlineInput) (client.Outline, error) {
	limit := min(cmp.Or(in.Limit, usualHeadings), mostHeadings)
	return c.Outline(ctx, in.Doc, client.OutlineOptions{ReadOptions: in.options(), Depth: in.Depth, Limit: limit})
}

type searchInput struct {
	place
	Q       string `json:"q" jsonschema:"the words to find"`
	Case    bool   `json:"case,omitempty" jsonschema:"match case"`
	Limit   int    `json:"limit,omitempty" jsonschema:"5 if absent; a long answer stops early, and gives next"`
	Context int    `json:"context,omitempty" jsonschema:"characters on each side; 60 if absent"`
}

func search(ctx context.Context, c *client.Client, in searchInput) (client.Found, error) {
	fit := longestRead / max(1, 2*in.Context+len(in.Q))
	limit := min(cmp.Or(in.Limit, usualMatches), mostMatches, max(1, fit))
	return c.Search(ctx, in.Doc, in.Q, client.SearchOptions{ReadOptions: in.options(), MatchCase: in.Case, Limit: limit, Context: in.Context})
}

type readInput struct {
	Doc  string `json:"doc"`
	From int    `json:"from"`
	To   int    `json:"to"`
	At   string `json:"at,omitempty" jsonschema:"the version that from and to came from; without it, others' edits may have moved the range"`
}

type readOutput struct {
	Text    string `json:"text"`
	Version string `json:"version"`
	Length  int    `json:"length" jsonschema:"of the whole document"`
	Stale   bool   `json:"stale"`
	Next    int    `json:"next,omitempty" jsonschema:"where the text stops, if the range was too long"`
	unshown
}

func read(ctx context.Context, c *client.Client, in readInput) (readOutput, error) {
	to := in.From + min(in.To-in.From, longestRead)
	d, err := c.Read(ctx, in.Doc, client.ReadOptions{At: in.At, Range: &client.Range{From: in.From, To: to}})
	out := readOutput{Text: d.Text, Version: d.Version, Length: d.Length, Stale: d.Stale}
	if to < min(in.To, d.Length) {
		out.Next = to
	}
	if err == nil {
		out.unshown, err = unshownIn(ctx, c, in.Doc, d.Version, client.Range{From: in.From, To: min(to, d.Length)})
	}
	return out, err
}

func pool(ctx context.Context, c *client.Client, _ struct{}) (client.Pool, error) {
	return c.Pool(ctx, "")
}

type reserveInput struct {
	Doc     string `json:"doc"`
	Tokens  int64  `json:"tokens" jsonschema:"the most that the work may cost"`
	TTL     int32  `json:"ttl_ms,omitempty" jsonschema:"after which the hold lapses; 60,000 if absent, at most 600,000"`
	Repeats string `json:"repeats,omitempty" jsonschema:"only as an error of this tool has given it"`
}

// reserve cannot take its ID from the call's content, since two pieces of work may well ask for the same.
func reserve(ctx context.Context, c *client.Client, in reserveInput) (client.Hold, error) {
	author, err := authorOf(ctx, c)
	if err != nil {
		return client.Hold{}, err
	}
	key := cmp.Or(in.Repeats, strings.ToLower(rand.Text()[:13]))
	hold, err := c.ReserveWithID(ctx, in.Doc, author+"/"+key, in.Tokens, time.Duration(in.TTL)*time.Millisecond)
	if err != nil {
		err = &repeatable{err, key}
	}
	return hold, err
}

type releaseInput struct {
	Doc         string `json:"doc"`
	Reservation string `json:"reservation"`
}

func release(ctx context.Context, c *client.Client, in releaseInput) (struct{}, error) {
	return struct{}{}, c.Release(ctx, in.Doc, in.Reservation)
}

type replaceInput struct {
	place
	Base string `json:"base" jsonschema:"the version of the search or read that old came from"`
	Old  string `json:"old" jsonschema:"the exact words to replace; they must occur once in the range"`
	New  string `json:"new"`
	payment
}

func replace(ctx context.Context, c *client.Client, in replaceInput) (client.Ack, error) {
	return in.send(ctx, c, client.Merge, "")
}

type rewriteInput struct {
	replaceInput
	Mode   client.Mode `json:"mode,omitempty" jsonschema:"if_unchanged if absent; suggest leaves the text as it is, for a person to decide"`
	Reason string      `json:"reason,omitempty" jsonschema:"why, in a sentence, for whoever reviews it"`
}

func rewrite(ctx context.Context, c *client.Client, in rewriteInput) (client.Ack, error) {
	return in.send(ctx, c, cmp.Or(in.Mode, client.IfUnchanged), in.Reason)
}

func (in replaceInput) send(ctx context.Context, c *client.Client, mode client.Mode, reason string) (client.Ack, error) {
	cost, err := in.cost()
	if err != nil {
		return client.Ack{}, err
	}
	id, author, err := identify(ctx, c, fmt.Sprintf("%q %d %d %q %q %s", in.Base, in.From, in.To, in.Old, in.New, mode))
	if err != nil {
		return client.Ack{}, err
	}
	return c.Replace(ctx, in.Doc, client.Replacement{
		ID: id, Author: author, Mode: mode, Reason: reason,
		Base: in.Base, Old: in.Old, New: in.New, From: in.From, To: in.To, Tokens: cost, Reservation: in.Reservation,
	})
}

// identify takes an ID from a call's content, because a model cannot be trusted to count, or to
// keep an ID when it repeats a call. The content holds the base, so a later edit differs.
func identify(ctx context.Context, c *client.Client, content string) (id, author string, err error) {
	author, err = authorOf(ctx, c)
	sum := sha256.Sum256([]byte(content))
	return fmt.Sprintf("%s/%x", author, sum[:16]), author, err
}

func authorOf(ctx context.Context, c *client.Client) (string, error) {
	name, err := c.Name(ctx)
	return cmp.Or(name, "mcp"), err
}
