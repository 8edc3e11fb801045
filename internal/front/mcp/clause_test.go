package mcp_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/prose"
)

func use[Out any](t *testing.T, session *sdk.ClientSession, tool string, arguments map[string]any) (out Out) {
	t.Helper()
	result, err := session.CallTool(t.Context(), &sdk.CallToolParams{Name: tool, Arguments: arguments})
	if check(t, err); result.IsError {
		t.Fatalf("%s: %+v", tool, result.Content[0])
	}
	encoded, err := json.Marshal(result.StructuredContent)
	check(t, errors.Join(err, json.Unmarshal(encoded, &out)))
	return out
}

func TestClauses(t *testing.T) {
	nodes := labtest.Start(t, lab.Config{Sizes: [3]int{2, 1, 1}, Delays: &lab.Delays{}}).Nodes
	var clients []*client.Client
	for _, n := range nodes {
		c, err := client.New(client.Config{URLs: []string{n.URL}})
		check(t, err)
		clients = append(clients, c)
	}
	session, err := sdk.NewClient(&sdk.Implementation{Name: "test"}, nil).Connect(t.Context(), &sdk.StreamableClientTransport{Endpoint: nodes[0].URL + "/mcp"}, nil)
	check(t, err)
	defer session.Close()
	t.Run("of plain text", func(t *testing.T) { testPlainClauses(t, clients, session) })
	t.Run("of a Word file", func(t *testing.T) { testWordClauses(t, clients) })
}

func written(t *testing.T, c *client.Client, doc, words string) (version string) {
	_, err := c.Create(t.Context(), doc)
	check(t, err)
	empty, err := c.Read(t.Context(), doc, client.ReadOptions{})
	check(t, err)
	ack, err := c.Edit(t.Context(), doc, client.Edit{Base: empty.Version, Patches: []client.Patch{{Insert: words}}})
	check(t, err)
	return ack.Version
}

func testPlainClauses(t *testing.T, clients []*client.Client, session *sdk.ClientSession) {
	const lease = "Between us.\n1. Term\n1.1 One year.\n2. Rent\n2.1 Pay in 30 days.\nNo set-off.\n2.2 Interest runs.\n# Article IV. Schedule\n1. Plans\n"
	ctx, lawyer := t.Context(), clients[3]
	base, at := written(t, lawyer, "lease", lease), func(words string) int { return strings.Index(lease, words) }
	for name, words := range map[string][2]string{"before": {"One", "Rent"}, "into": {"year", "set-off"}, "inside": {"Pay", "No"}, "past": {"Term", "runs"}} {
		patches := []client.Patch{{At: at(words[0]), Delete: 2, Insert: "x"}, {At: at(words[1]), Delete: 2, Insert: "y"}}
		_, err := lawyer.Edit(ctx, "lease", client.Edit{Base: base, Mode: client.Suggest, Reason: name, Patches: patches})
		check(t, err)
		_, err = lawyer.Comment(ctx, "lease", client.NewComment{Base: base, Text: name, From: at(words[0]), To: at(words[1]) + len(words[1]) + 1})
		check(t, err)
	}
	found, err := lawyer.Clause(ctx, "lease", client.ClauseOptions{Around: new(at("set-off"))})
	check(t, err)
	got := use[client.Clause](t, session, "clause", map[string]any{"doc": "lease", "number": "Section 2.1.", "at": found.Version})
	var about []string
	for _, s := range got.Suggestions {
		about = append(about, "change "+s.Reason)
	}
	for _, c := range got.Comments {
		about = append(about, "comment "+c.Text)
	}
	slices.Sort(about)
	if want := "[change inside change into comment inside comment into comment past]"; fmt.Sprint(about) != want {
		t.Errorf("2.1 has %v, want %s", about, want)
	}
	if found.Number != "2.1" || got.From != at("2.1") || got.To != at("2.2") || len(got.Headings) != 2 || len(got.Paragraphs) != 2 {
		t.Fatalf("by offset %+v, and by number %+v", found, got)
	}
	if opening := use[client.Clause](t, session, "clause", map[string]any{"doc": "lease", "around": 0}); opening.To != at("1. Term") {
		t.Errorf("before the first heading: %+v", opening)
	}
	if article := use[client.Clause](t, session, "clause", map[string]any{"doc": "lease", "number": "IV"}); article.From != at("# Article") || article.To != len(lease) {
		t.Errorf("Article IV: %+v", article)
	}
	for number, code := range map[string]string{"1": "ambiguous", "3": "no_match", ".": "no_match", "": "bad_request"} {
		_, err := lawyer.Clause(ctx, "lease", client.ClauseOptions{Number: number})
		if refusal, _ := errors.AsType[*client.Error](err); refusal == nil || refusal.Code != code {
			t.Errorf("the number %q: %v", number, err)
		}
	}

	// The agent quotes what it read. Its suggestion is rejected at another site, and only the first reason counts.
	ack := use[client.Ack](t, session, "rewrite", map[string]any{
		"doc": "lease", "base": got.Version, "from": got.From, "to": got.To, "old": got.Paragraphs[0].Text, "new": "2.1 Pay now.", "tokens": 1, "mode": "suggest", "reason": "Sooner.",
	})
	if _, err := lawyer.RejectBecause(ctx, "lease", ack.ID, strings.Repeat("a", 2001)); err == nil {
		t.Error("a reason may be of any length")
	}
	for _, reason := range []string{"Thirty was agreed.", "Another."} {
		_, err = lawyer.RejectBecause(ctx, "lease", ack.ID, reason)
		check(t, err)
	}
	expect := func(entries []client.HistoryEntry) {
		if len(entries) != 1 || entries[0].State != "rejected" || entries[0].Reason != "Sooner." || entries[0].Rejection != "Thirty was agreed." {
			t.Errorf("its author is told %+v", entries)
		}
	}
	for _, c := range clients {
		list, err := client.All(c.History(ctx, "lease", client.HistoryFilter{Author: "mcp", Suggestions: true}, client.ReadOptions{Fresh: true}))
		check(t, err)
		expect(list.Items)
	}
	expect(use[struct{ Entries []client.HistoryEntry }](t, session, "outcomes", map[string]any{"doc": "lease"}).Entries)

	long := "1. Long\n" + strings.Repeat("é", 45_000) + strings.Repeat("\nA line.", 3000)
	written(t, lawyer, "long", long)
	page, shown := client.Clause{To: len(long)}, 0
	for more := true; more; more = page.Next != 0 {
		page, err = lawyer.Clause(ctx, "long", client.ClauseOptions{ReadOptions: client.ReadOptions{Range: &client.Range{From: page.Next, To: page.To}}})
		check(t, err)
		for _, p := range page.Paragraphs {
			shown += len(p.Text)
		}
	}
	if want := len(long) - strings.Count(long, "\n"); shown != want || page.From == 0 {
		t.Errorf("the pages have %d bytes of %d, and the last begins at %d", shown, want, page.From)
	}
}

// testWordClauses finds every clause of the outline again by its number, at both nodes of a site.
func testWordClauses(t *testing.T, clients []*client.Client) {
	ctx := t.Context()
	_, err := clients[0].ImportWord(ctx, "deal", prose.New(1).WordContract(prose.WordOptions{Size: 20_000, Negotiated: true}))
	check(t, err)
	whole, err := clients[0].Read(ctx, "deal", client.ReadOptions{Fresh: true})
	check(t, err)
	words, then := []rune(whole.Text), client.ReadOptions{At: whole.Version}
	outline, err := clients[0].Outline(ctx, "deal", client.OutlineOptions{ReadOptions: then})
	check(t, err)
	var notes, references, suggestions int
	for _, h := range outline.Headings {
		if h.Label == "" {
			continue
		}
		around, err := clients[0].Clause(ctx, "deal", client.ClauseOptions{ReadOptions: then, Around: &h.From})
		check(t, err)
		got, err := clients[1].Clause(ctx, "deal", client.ClauseOptions{ReadOptions: then, Number: around.Number})
		if check(t, err); got.From != h.From || got.To != h.To || got.Paragraphs[0].Label != h.Label || got.Headings[h.Level-1] != h {
			t.Fatalf("%+v is read as %+v", h, got)
		}
		suggestions += len(got.Suggestions)
		for _, p := range got.Paragraphs {
			notes, references = notes+len(p.Notes), references+len(p.References)
			if p.Text != string(words[p.From:p.To]) || slices.ContainsFunc(p.Notes, func(n client.Note) bool { return n.Label == "" || n.Text == "" }) {
				t.Errorf("in %s: %+v", got.Number, p)
			}
		}
	}
	if notes == 0 || references == 0 || suggestions == 0 {
		t.Errorf("%d notes, %d references and %d suggestions were read", notes, references, suggestions)
	}
}
