package attack

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// All lists the attacks.
var All = []Attack{
	{"none", "nothing, which shows the gaps that the machine itself causes", auth.Editor, func(context.Context, *client) error { return nil }, nil},
	{"tombstones", "tiny edits that each delete 1,200,000 fragments again", auth.Editor, deleteFragments, nil},
	{"restart", "the same, and all nodes are killed and restarted", auth.Editor, deleteFragments, restartAll},
	{"inspections", "redlines, outlines and searches of the largest texts that are accepted", auth.Editor, inspectHugeTexts, nil},
	{"named-versions", "names for a version of 16 MB, as fast as they are taken", auth.Editor, nameVersions, nil},
	{"holds", "reservations of one token, as fast as they are granted", auth.Agent, reserve, nil},
	{"refused-edits", "edits of 1,800,000 patches that are sure to be refused", auth.Editor, sendRefusedEdits, nil},
	{"half-sent", "large bodies that never finish", auth.Editor, halfSend, nil},
	{"paste-and-delete", "16 MB is pasted and deleted, over and over", auth.Editor, pasteAndDelete, nil},
	{"refill", "the same, and a site's disk is wiped", auth.Editor, pasteAndDelete, wipeSite},
	{"heavy-documents", "small edits and reads of more heavy documents than fit in memory", auth.Editor, useHeavyDocuments, nil},
	{"heavy-restart", "the same, and all nodes are killed and restarted", auth.Editor, useHeavyDocuments, restartAll},
	{"many-patches", "edits of 300,000 patches that are accepted", auth.Editor, sendManyPatches, nil},
	{"old-bases", "edits and reads at the first versions of short documents with long histories", auth.Editor, useOldBases, nil},
	{"tiny-documents", "new documents, as fast as they are created", auth.Editor, createDocuments, nil},
	{"tiny-refill", "the same, and a site's disk is wiped", auth.Editor, createDocuments, wipeSite},
	{"full-logs", "edits just small enough to travel in the log, in every shard", auth.Editor, fillLogs, nil},
	{"unread-answers", "reads and watches of large texts, whose answers are never read", auth.Editor, leaveUnread, nil},
	{"unread-changes", "pastes into documents whose watchers never read", auth.Editor, pasteToWatchers, nil},
	{"suggestions", "batches of tiny suggestions that each keep 4 MB of old words", auth.Editor, suggestHugeDeletions, nil},
	{"comments", "threads with hundreds of long replies, and lists of them", auth.Editor, fillThreads, nil},
	{"formatting", "tiny requests that each format 50,000 paragraphs", auth.Editor, formatEverything, nil},
	{"word-files", "small Word files that take gigabytes to import or to show", auth.Editor, importHostileFiles, nil},
	{"going-back", "restores and reverts that each bring back 4 MB, and the history", auth.Editor, goBack, nil},
	{"conflicts", "edits that each conflict at 20,000 places, and lists of them", auth.Editor, makeConflicts, nil},
	{"range-watches", "watches of ranges of a text that JSON makes six times as long, never read", auth.Editor, watchRanges, nil},
	{"range-changes", "pastes into a range whose watchers never read", auth.Editor, pasteIntoRanges, nil},
	{"escapes", "lists and old versions that JSON makes six times as long, never read", auth.Editor, listEscapes, nil},
	{"tools", "MCP calls about large suggestions, whose answers are never read", auth.Editor, callTools, nil},
	{"decisions", "both verdicts at once on many suggestions of 4 MB", auth.Editor, decideAtOnce, nil},
	{"exports", "Word files of suggestions with up to 4,000,000 lines", auth.Editor, exportLines, nil},
	{"version-lists", "thousands of names for a version, and lists of them that are never read", auth.Editor, listVersions, nil},
	{"cursors", "2,000 cursors in the bystander's document, and hundreds of watches of them", auth.Reader, moveCursors, nil},
	{"releases", "releases of holds that were never made", auth.Agent, releaseMadeUpHolds, nil},
	{"ledgers", "charges with long names, and ledgers of them that are never read", auth.Agent, readLedgers, nil},
	{"model-calls", "tiny model calls that lead to no edit, and some of 2 MB", auth.Agent, callModels, nil},
	{"shares", "shares that are made, listed and ended", auth.Editor, shareAndUnshare, nil},
	{"searches", "searches whose matches JSON makes six times as long, never read", auth.Editor, searchEscapes, nil},
	{"document-lists", "thousands of documents with long names, and searches of their list", auth.Editor, listDocuments, nil},
	{"walls", "walls that each name 1,000 people and 1,000 documents", auth.Administrator, raiseWalls, nil},
}

const (
	pasteBytes = 16_000_000
	// logEditBytes is just under the size from which patches travel apart from the log.
	logEditBytes = 250_000
	// manyConnections leaves a few of a credential's connections for the attack's other requests.
	manyConnections = auth.DefaultConnections - 16
)

func restartAll(c *lab.Cluster) (lab.Group, error) {
	c.Nodes.Kill()
	return c.Nodes, c.Nodes.Start()
}

func wipeSite(c *lab.Cluster) (lab.Group, error) {
	site := c.Site(lab.Northmoor)
	site.Kill()
	return site, errors.Join(site.Wipe(), site.Start())
}

// flood repeats an act on so many connections to each site, until ctx ends. Each call gets a new number, from 0.
func flood(ctx context.Context, connections int, act func(site, n int)) {
	var calls atomic.Int64
	var all sync.WaitGroup
	for i := range connections * mesh.Sites {
		all.Go(func() {
			for ctx.Err() == nil {
				act(i%mesh.Sites, int(calls.Add(1)-1))
			}
		})
	}
	all.Wait()
}

// noise is text that cannot be compressed much.
func noise(length int) string {
	raw := make([]byte, length)
	rand.Read(raw)
	return base64.StdEncoding.EncodeToString(raw)[:length]
}

// between inserts a character before each of a text's first ones.
func between(count int) string {
	var patches strings.Builder
	for i := range count {
		fmt.Fprintf(&patches, `,{"at":%d,"insert":"b"}`, i)
	}
	return patches.String()[1:]
}

// grow creates a document and makes the same edit so many times, or until it is refused. It returns the versions, from the empty one on.
func (c *client) grow(ctx context.Context, doc, patches string, times int) []string {
	versions := []string{c.create(ctx, 0, doc).Version}
	for range times {
		a := c.edit(ctx, 0, doc, versions[len(versions)-1], patches)
		if !a.ok() {
			break
		}
		versions = append(versions, a.Version)
	}
	return versions
}

var errNotPrepared = errors.New("the attack's first edits were refused, or took all its time")

func deleteFragments(ctx context.Context, c *client) error {
	const length = 600_000
	doc := neighbour("fragments", 0)
	versions := c.grow(ctx, doc, insertion(strings.Repeat("a", length)), 1)
	// A small budget may refuse so many patches at once. They do the same harm in several edits.
	fragmented := versions[len(versions)-1]
	for pieces := 1; len(versions) == 2 && ctx.Err() == nil; pieces *= 2 {
		for piece := pieces - 1; piece >= 0; piece-- {
			var patches strings.Builder
			for at := piece * length / pieces; at < (piece+1)*length/pieces; at++ {
				fmt.Fprintf(&patches, `,{"at":%d,"insert":"b"}`, at)
			}
			a := c.edit(ctx, 0, doc, fragmented, patches.String()[1:])
			if !a.ok() {
				break
			}
			fragmented, versions = a.Version, append(versions, a.Version)
		}
	}
	whole := c.insist(ctx, 0, "GET /v1/docs/"+doc+"?to=0&at="+fragmented, nil).Length
	if whole <= length {
		return errNotPrepared
	}
	flood(ctx, manyConnections, func(site, _ int) { c.send(ctx, site, editRoute(doc), c.editBody(fragmented, deletion(whole))) })
	return nil
}

func inspectHugeTexts(ctx context.Context, c *client) error {
	dots, headings := neighbour("dots", 0), neighbour("headings", 0)
	ofHeadings := c.grow(ctx, headings, insertion(strings.Repeat(`# \n`, pasteBytes/4)), 2)
	ofDots := c.grow(ctx, dots, insertion(strings.Repeat(".", pasteBytes)), 8)
	if len(ofDots) < 3 || len(ofHeadings) < 2 {
		return errNotPrepared
	}
	routes := []string{
		dots + "/redline?from=" + ofDots[0], dots + "/redline?from=" + ofDots[0] + "&to=" + ofDots[2],
		dots + "/redline?from=" + ofDots[1] + "&to=" + ofDots[2], dots + "/search?q=x&at=" + ofDots[2], dots, dots + "/passages",
		headings + "/outline?limit=1", headings + "/outline?limit=1&at=" + ofHeadings[1], headings + "/search?q=x",
	}
	flood(ctx, 32, func(site, n int) { c.send(ctx, site, "GET /v1/docs/"+routes[n%len(routes)], nil) })
	return nil
}

func nameVersions(ctx context.Context, c *client) error {
	doc := neighbour("named", 0)
	versions := c.grow(ctx, doc, insertion(noise(pasteBytes)), 1)
	if len(versions) < 2 {
		return errNotPrepared
	}
	flood(ctx, 32, func(site, n int) {
		c.send(ctx, site, fmt.Sprintf("PUT /v1/docs/%s/versions/v%d", doc, n), fmt.Appendf(nil, `{"version":%q}`, versions[1]))
	})
	return nil
}

func reserve(ctx context.Context, c *client) error {
	doc := neighbour("held", 0)
	c.helper.create(ctx, 0, doc)
	flood(ctx, 32, func(site, _ int) {
		c.send(ctx, site, "POST /v1/docs/"+doc+"/reservations", fmt.Appendf(nil, `{"id":%q,"tokens":1,"ttl_ms":600000}`, c.newID()))
	})
	return nil
}

func sendRefusedEdits(ctx context.Context, c *client) error {
	missing, empty := neighbour("missing", 0), neighbour("empty", 0)
	patches := strings.Repeat(`{"at":0},`, 1_800_000)
	noDocument, outOfRange := c.editBody("x", patches+`{"at":0}`), c.editBody(c.create(ctx, 0, empty).Version, patches+`{"at":1}`)
	flood(ctx, 4, func(site, _ int) {
		c.send(ctx, site, editRoute(missing), noDocument)
		c.send(ctx, site, editRoute(empty), outOfRange)
	})
	return nil
}

func halfSend(ctx context.Context, c *client) error {
	spaces := []byte(strings.Repeat(" ", 1<<20))
	flood(ctx, manyConnections, func(site, n int) {
		if n%2 == 0 {
			c.stall(ctx, site, "POST /mcp", 1<<20, spaces[:300_000], 4*time.Second)
		} else {
			c.stall(ctx, site, editRoute(neighbour("missing", 0)), pasteBytes, spaces, 4*time.Second)
		}
	})
	return nil
}

// pasteAndDelete goes on in a new document when one is full.
func pasteAndDelete(ctx context.Context, c *client) error {
	paste := insertion(noise(pasteBytes))
	flood(ctx, 2, func(site, n int) {
		doc := neighbour("deleted", n)
		for a := c.create(ctx, site, doc); a.ok(); {
			if a = c.edit(ctx, site, doc, a.Version, paste); a.ok() {
				a = c.edit(ctx, site, doc, a.Version, deletion(pasteBytes))
			}
		}
	})
	return nil
}

// useHeavyDocuments keeps making more of them, too.
func useHeavyDocuments(ctx context.Context, c *client) error {
	var made atomic.Int64
	var making sync.WaitGroup
	defer making.Wait()
	making.Go(func() {
		for paste := insertion(noise(pasteBytes)); ctx.Err() == nil; made.Add(1) {
			c.grow(ctx, neighbour("heavy", int(made.Load())), paste, 2)
		}
	})
	flood(ctx, 32, func(site, n int) {
		doc := neighbour("heavy", n%int(made.Load()+1))
		if a := c.send(ctx, site, "GET /v1/docs/"+doc+"?to=100", nil); a.ok() {
			c.send(ctx, site, editRoute(doc), c.editBody(a.Version, insertion("x")))
		}
		pause(ctx, 50*time.Millisecond)
	})
	return nil
}

func sendManyPatches(ctx context.Context, c *client) error {
	const count = 300_000
	patches := between(count)
	var accepted atomic.Bool
	flood(ctx, 4, func(site, n int) {
		doc := neighbour("patched", n)
		a := c.edit(ctx, site, doc, c.create(ctx, site, doc).Version, insertion(strings.Repeat("a", count)))
		for a.ok() {
			if a = c.edit(ctx, site, doc, a.Version, patches); a.ok() {
				accepted.Store(true)
			}
		}
	})
	if !accepted.Load() {
		return errNotPrepared
	}
	return nil
}

// useOldBases ages a few documents, and meanwhile keeps going back to their first versions.
func useOldBases(ctx context.Context, c *client) error {
	const docs, rewrite = 3, `{"at":0,"delete":1,"insert":"y"}`
	var first [docs]string
	for i := range docs {
		versions := c.grow(ctx, neighbour("aged", i), insertion("x"), 1)
		first[i] = versions[len(versions)-1]
	}
	flood(ctx, 12, func(site, n int) {
		doc := neighbour("aged", n%docs)
		a := c.insist(ctx, site, "GET /v1/docs/"+doc+"?to=0", nil)
		for i := 0; i < 100 && a.ok(); i++ {
			a = c.edit(ctx, site, doc, a.Version, rewrite)
		}
		c.send(ctx, site, "GET /v1/docs/"+doc+"?at="+first[n%docs], nil)
		if n%100 < docs { // An edit keeps the old versions in memory for a while, so it must be rare to cost the most.
			c.send(ctx, site, editRoute(doc), c.editBody(first[n%docs], rewrite))
		}
	})
	return nil
}

func createDocuments(ctx context.Context, c *client) error {
	flood(ctx, 32, func(site, n int) {
		doc := neighbour("tiny", n)
		if a := c.send(ctx, site, "PUT /v1/docs/"+doc, nil); a.status == http.StatusCreated {
			c.send(ctx, site, editRoute(doc), c.editBody(a.Version, insertion("x")))
		}
	})
	return nil
}

func fillLogs(ctx context.Context, c *client) error {
	paste := insertion(noise(logEditBytes))
	flood(ctx, 64, func(site, n int) {
		doc := fmt.Sprint("logged-", n)
		for a := c.create(ctx, site, doc); a.ok(); {
			a = c.edit(ctx, site, doc, a.Version, paste)
		}
	})
	return nil
}

func leaveUnread(ctx context.Context, c *client) error {
	doc := neighbour("unread", 0)
	versions := c.grow(ctx, doc, insertion(noise(pasteBytes)), 2)
	if len(versions) < 3 {
		return errNotPrepared
	}
	flood(ctx, manyConnections/2, func(site, n int) {
		routes := []string{"?at=" + versions[1], fmt.Sprint("?from=", n), "/watch", "/watch?since=" + versions[n%2]}
		c.stall(ctx, site, "GET /v1/docs/"+doc+routes[n/2%len(routes)], 0, nil, 5*time.Second)
		c.send(ctx, site, editRoute(doc), c.editBody(versions[2], insertion("x")))
	})
	return nil
}

func pasteToWatchers(ctx context.Context, c *client) error {
	paste := insertion(noise(pasteBytes / 2))
	var watching sync.WaitGroup
	defer watching.Wait()
	flood(ctx, 2, func(site, n int) {
		doc := neighbour("watched", n)
		a := c.create(ctx, site, doc)
		for site := range mesh.Sites {
			watching.Go(func() { c.stall(ctx, site, "GET /v1/docs/"+doc+"/watch", 0, nil, 15*time.Second) })
		}
		for i := 0; i < 2 && a.ok(); i++ {
			a = c.edit(ctx, site, doc, a.Version, paste)
		}
	})
	return nil
}
