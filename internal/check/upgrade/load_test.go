//go:build long

package upgrade

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/prose"
)

// firm has each kind of work done at every node, and remembers what the answers have promised.
type firm struct {
	*rig
	firstDay string

	mu      sync.Mutex
	words   map[string][]string // that each document must have, each once
	charges map[charge]bool
	last    map[string]string // the ETag that each setting's path must have
}

type charge struct {
	Doc, ID string
	Tokens  int64
}

const (
	deeds    = 8 // documents that all nodes edit
	wordFile = "contract"
	cost     = 7
)

func deed(i int) string { return fmt.Sprint("deed-", i%deeds) }

func startWork(r *rig) *firm {
	f := &firm{rig: r, words: map[string][]string{}, charges: map[charge]bool{}, last: map[string]string{}}
	first := caller{r, r.Nodes[0], r.Admin}
	f.firstDay = today(first)
	file := prose.New(1).WordContract(prose.WordOptions{Size: 3000})
	first.ask("PUT /v1/docs/"+wordFile+"/docx", string(file), status(201))
	for i := range deeds {
		first.ask("PUT /v1/docs/"+deed(i), "", status(201))
	}
	for _, n := range r.Nodes {
		agent, admin := caller{r, n, r.Credential("agent-"+n.Name, auth.Agent)}, caller{r, n, r.Admin}
		for _, doc := range []string{"suggested-", "guarded-", "settings-", "walled-"} {
			admin.ask("PUT /v1/docs/"+doc+n.Name, "", status(201))
		}
		r.keepDoing("merging at "+n.Name, func(i int) { f.merge(agent, i) })
		r.keepDoing("suggesting at "+n.Name, func(i int) { f.suggest(agent, i) })
		r.keepDoing("guarding at "+n.Name, func(i int) { f.guard(agent, i) })
		r.keepDoing("formatting at "+n.Name, func(i int) { f.format(agent, i) })
		r.keepDoing("setting at "+n.Name, func(i int) { f.set(admin, i) })
		r.keepDoing("walling at "+n.Name, func(i int) { f.wall(admin, i) })
	}
	return f
}

// id is one that the agent at the node may use.
func (c caller) id(kind string, i int) string {
	return fmt.Sprintf("agent-%s:%s%d", c.node.Name, kind, i)
}

func today(c caller) string {
	var pool struct{ Day string }
	c.into(&pool, c.get("/v1/pool"))
	return pool.Day
}

// edit sends a paid edit. Its answer must have the state, and the charge is then due.
func (f *firm) edit(c caller, doc, id, base, fields, state string) answer {
	body := fmt.Sprintf(`{"id": %q, "base": %q, "tokens": %d, %s}`, id, base, cost, fields)
	a := c.ask("POST /v1/docs/"+doc+"/edits", body, status(200, 202))
	f.expect(a.State == state || state == "applied" && a.State == "" && a.Status == 200,
		"%s answers %s, which should be %s, with %v", c.node, id, state, a.Reply)
	f.expect(a.retried || !a.Duplicate, "%s was sent once, and %s calls it a duplicate", id, c.node)
	f.noteCharge(doc, id)
	return a
}

func (f *firm) noteCharge(doc, id string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.charges[charge{doc, id, cost}] = true
}

// inserting is the patches that put a word at the start.
func inserting(word string) string {
	return fmt.Sprintf(`"patches": [{"at": 0, "insert": "%s "}]`, word)
}

func head(c caller, doc string) answer { return c.get("/v1/docs/" + doc + "?fresh=true") }

// noteWord is for a word that has been acknowledged at a version, which the node must now show.
func (f *firm) noteWord(c caller, doc, word, version string) {
	text := c.get("/v1/docs/" + doc + "?after=" + version).Text
	f.expect(strings.Count(" "+text, " "+word+" ") == 1, "%s has not just one %s in %s", c.node, word, doc)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.words[doc] = append(f.words[doc], word)
}

// merge makes a plain edit, which every other time is paid from a hold, and then sends it again.
func (f *firm) merge(c caller, i int) {
	doc, id := deed(i), c.id("", i)
	base, fields := head(c, doc).Version, inserting(id)
	if i%2 == 0 {
		hold := c.ask("POST /v1/docs/"+doc+"/reservations", fmt.Sprintf(`{"id": %q, "tokens": 20}`, id), status(200))
		fields += fmt.Sprintf(`, "reservation": %q`, hold.Reservation)
	}
	f.noteWord(c, doc, id, f.edit(c, doc, id, base, fields, "applied").Version)
	again := fmt.Sprintf(`{"id": %q, "base": %q, "tokens": %d, %s}`, id, base, cost, fields)
	f.expect(c.ask("POST /v1/docs/"+doc+"/edits", again, status(200)).Duplicate, "%s takes %s for new twice", c.node, id)
}

// suggest makes a suggestion in the node's own document, and decides it once.
func (f *firm) suggest(c caller, i int) {
	doc, id := "suggested-"+c.node.Name, c.id("suggest-", i)
	f.edit(c, doc, id, head(c, doc).Version, inserting(id)+`, "mode": "suggest"`, "pending")
	c.credential = f.Admin // Only a person decides.
	decide := "POST /v1/docs/" + doc + "/suggestions/" + id
	if i%3 == 0 {
		c.ask(decide+"/reject", "{}", status(200))
		c.ask(decide+"/accept", "{}", status(409))
		return
	}
	f.noteWord(c, doc, id, c.ask(decide+"/accept", "{}", status(200)).Version)
	c.ask(decide+"/reject", "{}", status(409))
}

// guard replaces the text of the node's own document if that is unchanged, and then tries again on the same base.
func (f *firm) guard(c caller, i int) {
	doc, id := "guarded-"+c.node.Name, c.id("guard-", i)
	before := head(c, doc)
	replacing := func(word string) string {
		return fmt.Sprintf(`"mode": "if_unchanged", "patches": [{"at": 0, "delete": %d, "insert": %q}]`,
			len(before.Text), word)
	}
	f.edit(c, doc, id, before.Version, replacing(fmt.Sprint("w", i)), "applied")
	f.edit(c, doc, id+"-late", before.Version, replacing("late"), "outdated")
	c.credential = f.Admin
	c.ask("POST /v1/docs/"+doc+"/suggestions/"+id+"-late/reject", "{}", status(200))
	after := head(c, doc).Text
	f.expect(after == fmt.Sprint("w", i), "after %s, %s has %q", id, c.node, after)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.words[doc] = []string{after}
}

// format types in the Word file and changes a look, which one build works out for all sites.
func (f *firm) format(c caller, i int) {
	id := c.id("format-", i)
	body := fmt.Sprintf(`{"id": %q, "base": %q, "tokens": %d, %s,
		"operations": [{"op": "format", "from": 0, "to": 4, "set": {"bold": %v}}]}`,
		id, head(c, wordFile).Version, cost, inserting(id), i%2 == 0)
	f.noteCharge(wordFile, id)
	f.noteWord(c, wordFile, id, c.ask("POST /v1/docs/"+wordFile+"/structure", body, status(200)).Version)
}

// set changes one of the node's own settings as our clients do, and then as one that is late.
func (f *firm) set(c caller, i int) {
	doc := "/v1/docs/settings-" + c.node.Name
	changes := []struct{ method, path, body, shown string }{
		{"PUT", doc + "/title", fmt.Sprintf(`{"title": "Title %d"}`, i), fmt.Sprintf(`"title":"Title %d"`, i)},
		{"PUT", doc + "/legal-hold", "", `"held":true`},
		{"PUT", doc + "/budget", fmt.Sprintf(`{"limit": %d}`, 1000+i), fmt.Sprintf(`"limit":%d`, 1000+i)},
		{"DELETE", doc + "/legal-hold", "", `"held":false`},
	}
	change := changes[i%len(changes)]
	request, key := change.method+" "+change.path, fmt.Sprint(c.node.Name, "-", i)
	before := c.get(change.path + "?fresh=true").etag
	made := c.ask(request, change.body, status(200, 204), "If-Match", before, "Idempotency-Key", key).etag
	c.ask(request, change.body, status(412), "If-Match", before, "Idempotency-Key", "late-"+key)
	after := c.get(change.path + "?fresh=true")
	f.expect(made != before && after.etag == made && strings.Contains(after.Body, change.shown),
		"%s %s took %s from %s to %s, and then shows %s %v",
		request, change.body, c.node, before, made, after.etag, after.Reply)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.last[change.path] = made
}

// wall shuts someone out of the node's own document, asks every node in their name, and lets them in again.
func (f *firm) wall(c caller, i int) {
	doc, name := "walled-"+c.node.Name, "outsider-"+c.node.Name
	outsider, read := f.Credential(name, auth.Editor), "GET /v1/docs/"+doc
	path := fmt.Sprintf(" /v1/admin/walls/%s-%d", c.node.Name, i)
	raised := c.ask("PUT"+path, fmt.Sprintf(`{"docs": [%q], "names": [%q]}`, doc, name), status(200))
	f.expect(raised.Confirmed, "%s answers a wall with %v", c.node, raised.Reply)
	for _, n := range f.Nodes {
		a := caller{f.rig, n, outsider}.once(read, "")
		f.expect(a.Status != 200 || slices.Contains(raised.Waiting, n.Site),
			"%s lets %s through a wall: %v", n, name, raised.Reply)
	}
	caller{f.rig, c.node, outsider}.ask(read, "", status(403))
	if lifted := c.ask("DELETE"+path, "", status(204, 404)); !lifted.retried {
		f.expect(lifted.Status == 204, "%s has lost the wall%s", c.node, path)
	}
	caller{f.rig, c.node, outsider}.ask(read, "", status(200))
}

// audit stops the work, and holds every node against all that was acknowledged.
func (f *firm) audit() {
	f.stop()
	shown := map[string]string{}
	for _, n := range f.Nodes {
		c := caller{f.rig, n, f.Admin}
		for doc, want := range f.words {
			got := strings.Fields(head(c, doc).Text)
			if doc == wordFile {
				got = slices.DeleteFunc(got, func(word string) bool { return !strings.Contains(word, ":format-") })
			}
			f.expect(slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))),
				"%s has %d words in %s, and not the %d that were acknowledged", n, len(got), doc, len(want))
			f.expectSameEverywhere(c, shown, "/v1/docs/"+doc+"/structure?fresh=true")
			var open struct{ Suggestions []any }
			c.into(&open, c.get("/v1/docs/"+doc+"/suggestions?fresh=true"))
			f.expect(len(open.Suggestions) == 0, "%s lists decided suggestions of %s: %v", n, doc, open.Suggestions)
		}
		for path, want := range f.last {
			got := c.get(path + "?fresh=true").etag
			f.expect(got == want, "%s has %s for %s, and not %s", n, got, path, want)
		}
		f.await(func() error { return f.checkLedger(c) })
	}
	f.Logf("%d requests, and %d charges", f.requests.Load(), len(f.charges))
}

func (f *firm) expectSameEverywhere(c caller, shown map[string]string, path string) {
	var fields map[string]any
	c.into(&fields, c.get(path))
	for _, passing := range []string{"stale", "staleness_ms", "site"} {
		delete(fields, passing)
	}
	got, _ := json.Marshal(fields)
	f.expect(shown[path] == "" || shown[path] == string(got), "%s answers %s unlike the other nodes", c.node, path)
	shown[path] = string(got)
}

func (f *firm) checkLedger(c caller) error {
	rows, count, spent := map[charge]bool{}, 0, int64(0)
	for _, day := range slices.Compact([]string{f.firstDay, today(c)}) {
		spent += c.get("/v1/pool?day=" + day).Spent
		for line := range strings.Lines(c.get("/v1/pool/charges?day=" + day).Body) {
			var row charge
			f.expect(json.Unmarshal([]byte(line), &row) == nil, "the ledger at %s has %q", c.node, line)
			rows[row], count = true, count+1
		}
	}
	return complain(!maps.Equal(rows, f.charges) || count != len(rows) || spent != int64(cost*count),
		"%s has %d charges and %d tokens spent, for %d paid edits", c.node, count, spent, len(f.charges))
}

// others is all the nodes but one.
func (f *firm) others(n *lab.Node) lab.Group { return f.Except(lab.Group{n}) }
