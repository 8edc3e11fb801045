package attack

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"
)

// These attacks ask for answers that take far more memory than the text in them, and read few or none.

// controls is an escaped text that takes six times as many bytes in JSON as it does in a document.
func controls(length int) string { return strings.Repeat(`\u0001`, length) }

// controlsAtOnce just fit in one request.
const controlsAtOnce = 2_500_000

// fill makes a document with so many edits that insert a text, and returns the last version.
func (c *client) fill(ctx context.Context, doc, text string, times int) (version string, err error) {
	versions := c.grow(ctx, doc, insertion(text), times)
	if len(versions) <= times {
		return "", errNotPrepared
	}
	return versions[times], nil
}

func (c *client) suggestDeleting(ctx context.Context, doc, base string, length int) (id string, a answer) {
	id = c.newID()
	return id, c.insist(ctx, 0, editRoute(doc), fmt.Appendf(nil, `{"id":%q,"base":%q,"mode":"suggest","patches":[%s]}`, id, base, deletion(length)))
}

// ignoreAll keeps asking for some of a document's paths, and reads none of the answers.
func (c *client) ignoreAll(ctx context.Context, doc string, paths ...string) {
	flood(ctx, manyConnections, func(site, n int) {
		c.ignore(ctx, site, "GET /v1/docs/"+doc+paths[n%len(paths)], nil, 8*time.Second)
	})
}

func watchRanges(ctx context.Context, c *client) error {
	doc := neighbour("ranged", 0)
	_, err := c.fill(ctx, doc, controls(controlsAtOnce), 8)
	if err == nil {
		c.ignoreAll(ctx, doc, "/watch?from=0", "/watch?to=3000000", "/watch?to=250000", "/watch?to=250000", "/watch")
	}
	return err
}

func pasteIntoRanges(ctx context.Context, c *client) error {
	var watching sync.WaitGroup
	defer watching.Wait()
	for n := 0; ctx.Err() == nil; n++ {
		doc := neighbour("pasted-range", n)
		base := c.create(ctx, 0, doc).Version
		round, end := context.WithTimeout(ctx, 6*time.Second)
		watching.Go(func() {
			flood(round, manyConnections, func(site, _ int) {
				c.stall(round, site, "GET /v1/docs/"+doc+"/watch?from=0&every=3000", 0, nil, 6*time.Second)
			})
		})
		pause(round, 2*time.Second)
		c.edit(round, 0, doc, base, insertion(noise(4_000_000)))
		<-round.Done()
		end()
	}
	return nil
}

func listEscapes(ctx context.Context, c *client) error {
	doc := neighbour("escaped", 0)
	empty := c.create(ctx, 0, doc).Version
	version, err := c.fill(ctx, doc, controls(controlsAtOnce), 4)
	if err != nil {
		return err
	}
	c.suggestDeleting(ctx, doc, version, suggestedBytes)
	c.insist(ctx, 0, "PUT /v1/docs/"+doc+"/versions/a", fmt.Appendf(nil, `{"version":%q}`, version))
	paths := []string{"/suggestions", "/versions/a", "/history", "/history/text?version=" + version, "/structure", "/search?q=%01&limit=1000&context=1000"}
	flood(ctx, manyConnections, func(site, n int) {
		if step := n % (len(paths) + 1); step < len(paths) {
			c.ignore(ctx, site, "GET /v1/docs/"+doc+paths[step], nil, 4*time.Second)
		} else {
			c.ignore(ctx, site, "POST /v1/docs/"+doc+"/catch-up", fmt.Appendf(nil, `{"since":%q}`, empty), 4*time.Second)
		}
	})
	return nil
}

func callTools(ctx context.Context, c *client) error {
	large, small := neighbour("reviewed", 0), neighbour("reviewed", 1)
	for doc, length := range map[string]int{large: suggestedBytes, small: 8000} {
		base, err := c.fill(ctx, doc, strings.Repeat("<", length), 1)
		if err != nil {
			return err
		}
		for range min(20, 2*suggestedBytes/length) {
			c.suggestDeleting(ctx, doc, base, length)
			c.insist(ctx, 0, "POST /v1/docs/"+doc+"/comments", fmt.Appendf(nil, `{"id":%q,"base":%q,"from":0,"to":8000,"text":"a"}`, c.newID(), base))
		}
	}
	calls := [][]byte{
		toolCall("review", large, ""), toolCall("review", small, ""), toolCall("review", small, ""), toolCall("history", large, ""),
		toolCall("read", large, `,"from":0,"to":20000`), toolCall("search", large, `,"q":"<","limit":100,"context":99`),
	}
	flood(ctx, manyConnections/2, func(site, n int) { c.ignore(ctx, site, "POST /mcp", calls[n%len(calls)], 6*time.Second) })
	return nil
}

func toolCall(tool, doc, more string) []byte {
	return fmt.Appendf(nil, `{"jsonrpc":"2.0","id":1,"method":"tools/call","params":{"name":%q,"arguments":{"doc":%q%s}}}`, tool, doc, more)
}

// decideAtOnce asks every site for both verdicts on each of many suggestions, several times over.
func decideAtOnce(ctx context.Context, c *client) error {
	for n := 0; ctx.Err() == nil; n++ {
		var routes []string
		for i := range 2 {
			doc := neighbour(fmt.Sprint("decided-", n), i)
			base, _ := c.fill(ctx, doc, strings.Repeat("a", suggestedBytes), 1)
			for range 8 {
				if id, a := c.suggestDeleting(ctx, doc, base, suggestedBytes); a.ok() {
					routes = append(routes, "POST /v1/docs/"+doc+"/suggestions/"+id+"/reject", "POST /v1/docs/"+doc+"/suggestions/"+id+"/accept")
				}
			}
		}
		if len(routes) > 0 {
			round, end := context.WithTimeout(ctx, 4*time.Second)
			flood(round, manyConnections, func(site, n int) { c.send(round, site, routes[n%len(routes)], nil) })
			end()
		}
	}
	return nil
}

func exportLines(ctx context.Context, c *client) error {
	var docs []string
	for _, lines := range []int{4_000_000, 200_000, 20_000} {
		doc := neighbour("exported", lines)
		base, err := c.fill(ctx, doc, "The parties agree.", 1)
		if err != nil {
			return err
		}
		c.insist(ctx, 0, editRoute(doc), fmt.Appendf(nil, `{"id":%q,"base":%q,"mode":"suggest","patches":[%s]}`, c.newID(), base, insertion(strings.Repeat(`\n`, lines))))
		docs = append(docs, doc)
	}
	flood(ctx, 32, func(site, n int) { c.send(ctx, site, "GET /v1/docs/"+docs[n%len(docs)]+"/docx", nil) })
	return nil
}

// listVersions names one short version as often as it can, and lists the names.
func listVersions(ctx context.Context, c *client) error {
	doc := neighbour("listed", 0)
	version, err := c.fill(ctx, doc, "x", 1)
	if err != nil {
		return err
	}
	naming, end := context.WithTimeout(ctx, 12*time.Second)
	defer end()
	flood(naming, 64, func(_, n int) {
		c.send(naming, 0, fmt.Sprintf("PUT /v1/docs/%s/versions/%0128d", doc, n), fmt.Appendf(nil, `{"version":%q}`, version))
	})
	c.ignoreAll(ctx, doc, "/versions")
	return nil
}

func moveCursors(ctx context.Context, c *client) error {
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() {
		flood(ctx, manyConnections-32, func(site, _ int) { c.send(ctx, site, "GET /v1/docs/"+typedDoc+"/watch?cursors=true", nil) })
	})
	flood(ctx, 16, func(site, n int) {
		c.send(ctx, site, "POST /v1/docs/"+typedDoc+"/cursors", fmt.Appendf(nil, `{"id":"%s/%0100d","anchor":%d}`, c.name, n%2000, n))
	})
	return nil
}

func searchEscapes(ctx context.Context, c *client) error {
	doc := neighbour("searched", 0)
	_, err := c.fill(ctx, doc, controls(1_000_000), 1)
	if err == nil {
		c.ignoreAll(ctx, doc, "/search?q=%01&limit=1000&context=1000")
	}
	return err
}

func listDocuments(ctx context.Context, c *client) error {
	const documents = 2200
	title := fmt.Appendf(nil, `{"title":%q}`, strings.Repeat("t", 240))
	flood(ctx, manyConnections, func(site, n int) {
		if n >= documents {
			c.ignore(ctx, site, "GET /v1/docs?limit=1000&q=0", nil, 8*time.Second)
			return
		}
		doc := fmt.Sprintf("%0128d", n)
		c.create(ctx, site, doc)
		c.send(ctx, site, "PUT /v1/docs/"+doc+"/title", title)
	})
	return nil
}
