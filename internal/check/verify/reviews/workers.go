package reviews

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
)

// worker is one client. It stays with one node until that fails it.
type worker struct {
	*run
	number   int
	name     string
	random   *rand.Rand
	moves    int // From one node to the next.
	requests int
	clashes  int
}

type fields = map[string]any

func (w *worker) home() *lab.Node {
	return w.cluster.Nodes[(w.number+w.moves)%len(w.cluster.Nodes)]
}

func (w *worker) pause(ctx context.Context, mean time.Duration) {
	sleep(ctx, time.Duration(w.random.Int64N(int64(2*mean)+1)))
}

func (w *worker) newRequest(author string, tokens int64) Request {
	w.requests++
	return Request{ID: fmt.Sprint(w.name, ":", w.requests), Author: author, Tokens: tokens}
}

// word is in no other request's wording.
func (r *Request) word() string { return strings.NewReplacer("-", "", ":", "x").Replace(r.ID) }

// prepare adds the fields that every edit has.
func (r *Request) prepare(doc, route string, more fields) {
	all := fields{"id": r.ID, "author": r.Author}
	if r.Tokens > 0 {
		all["tokens"] = r.Tokens
	}
	maps.Copy(all, more)
	r.path = "/v1/docs/" + doc + route
	r.body, _ = json.Marshal(all) // It holds only plain data.
}

// deliver sends a request to one node after another, until one says what became of it.
func (r *run) deliver(ctx context.Context, node int, request *Request) {
	for ; ; node++ {
		a := r.attempt(ctx, r.cluster.Nodes[node%len(r.cluster.Nodes)], request.path, request.body)
		keep(r, &request.Attempts, a)
		if a.final() || !sleep(ctx, 100*time.Millisecond) {
			return
		}
	}
}

// race delivers requests at the same time, to one site after another. A request may be given twice.
func (w *worker) race(ctx context.Context, requests ...*Request) {
	var all sync.WaitGroup
	first, perSite := w.number+w.moves, len(w.cluster.Nodes)/len(lab.Sites)
	for i, request := range requests {
		all.Go(func() { w.deliver(ctx, first+i*perSite, request) })
	}
	all.Wait()
}

// submit sends one in ten requests to two sites at once, as an impatient client would.
func (w *worker) submit(ctx context.Context, request *Request) {
	if w.random.IntN(10) == 0 {
		w.race(ctx, request, request)
	} else {
		w.race(ctx, request)
	}
}

// read tries the worker's node once. If that fails, the worker moves on.
func (w *worker) read(ctx context.Context, doc string, fresh bool) (d client.Document, ok bool) {
	n, sent := w.home(), w.now()
	if w.send(ctx, n, fmt.Sprintf("/v1/docs/%s?fresh=%t", doc, fresh), nil, &d) != http.StatusOK {
		w.moves++
		sleep(ctx, 100*time.Millisecond)
		return d, false
	}
	if doc == clashing {
		return d, true
	}
	read := Read{Doc: doc, Site: n.Site, FreshAt: sent - time.Duration(d.StalenessMS)*time.Millisecond}
	if fresh {
		read.FreshAt = sent
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if _, seen := w.texts[d.Text]; !seen {
		w.texts[d.Text], w.record.Texts = len(w.record.Texts), append(w.record.Texts, d.Text)
	}
	read.Text = w.texts[d.Text]
	w.record.Reads = append(w.record.Reads, read)
	return d, true
}

// contest rewrites one sentence if it is unchanged.
func (w *worker) contest(ctx context.Context) {
	w.pause(ctx, w.Think)
	w.rewrite(ctx, contested, client.IfUnchanged)
}

// rewrite changes one word, or adds one at an end. So the wordings of two rivals would merge into one that nobody sent.
func (w *worker) rewrite(ctx context.Context, doc string, mode client.Mode) *Rewrite {
	d, ok := w.read(ctx, doc, w.random.IntN(10) == 0)
	if !ok || len(lines(d.Text)) != sentences {
		return nil
	}
	r := &Rewrite{Request: w.newRequest(w.name, 1+w.random.Int64N(300)), Doc: doc, Mode: mode, Line: w.random.IntN(sentences)}
	place := rangeOf(d.Text, r.Line)
	r.Old = d.Text[place.From:place.To]
	words := strings.Fields(r.Old)
	switch choice := w.random.IntN(10); {
	case len(words) > 10:
		words = append(words[:4], r.word())
	case choice == 0:
		words = append(words, r.word())
	case choice == 1:
		words = slices.Insert(words, 0, r.word())
	default:
		words[w.random.IntN(len(words))] = r.word()
	}
	r.New = strings.Join(words, " ")
	r.prepare(doc, "/replace", fields{"base": d.Version, "mode": mode, "old": r.Old, "new": r.New, "from": place.From, "to": place.To})
	keep(w.run, &w.record.Rewrites, r)
	w.submit(ctx, &r.Request)
	return r
}

// negotiate makes a suggestion, and has people at up to three sites race to decide it. Some are left undecided, and some rivals do not wait for a person.
func (w *worker) negotiate(ctx context.Context) {
	if w.random.IntN(5) == 0 {
		w.rewrite(ctx, negotiated, client.IfUnchanged)
		return
	}
	r := w.rewrite(ctx, negotiated, client.Suggest)
	if r == nil {
		return
	}
	for range w.random.IntN(4) {
		decision := &Request{ID: []string{"accept", "accept", "reject"}[w.random.IntN(3)], body: []byte{}}
		decision.path = "/v1/docs/" + negotiated + "/suggestions/" + url.PathEscape(r.ID) + "/" + decision.ID
		r.Decisions = append(r.Decisions, decision)
	}
	w.race(ctx, r.Decisions...)
}

// clash has two or three authors change the same place of a line that nobody has touched. Most such conflicts are then settled, in a race.
func (w *worker) clash(ctx context.Context) {
	defer sleep(ctx, time.Second/clashesPerSecond)
	d, ok := w.read(ctx, clashing, false)
	c := &Clash{Line: w.clashes*w.Reviewers + w.number, Listed: map[string][]client.Conflict{}}
	if !ok || c.Line >= len(lines(d.Text)) {
		return
	}
	w.clashes++
	place := rangeOf(d.Text, c.Line)
	at := place.From + strings.Index(d.Text[place.From:], "thirty")
	var requests []*Request
	for i := range 2 + w.random.IntN(2) {
		edit := &Change{Request: w.newRequest(fmt.Sprint("author-", i), 0), Mode: client.Merge}
		if i == 0 && w.random.IntN(3) == 0 {
			edit.Mode = client.IfUnchanged
		}
		edit.Deleted, edit.Inserted = "thirty"[:3*w.random.IntN(3)], edit.word()
		patch := client.Patch{At: at, Delete: len(edit.Deleted), Insert: edit.Inserted}
		edit.prepare(clashing, "/edits", fields{"base": d.Version, "mode": edit.Mode, "patches": []client.Patch{patch}})
		c.Edits, requests = append(c.Edits, edit), append(requests, &edit.Request)
	}
	keep(w.run, &w.record.Clashes, c)
	w.race(ctx, requests...)
	for first := c.Edits[0]; first.last().State == string(client.StatePending) && ctx.Err() == nil; {
		w.race(ctx, &first.Request)
	}

	var base client.Document
	for _, site := range lab.Sites {
		listedAt, conflicts, ok := w.conflictsIn(ctx, w.cluster.Site(site)[0], c.Line)
		if ok {
			base, c.Listed[site] = listedAt, conflicts
		}
		if ok && len(conflicts) == 1 && w.random.IntN(3) == 0 {
			w.settle(ctx, c, base, conflicts[0])
			return
		}
	}
}

// conflictsIn lists a line's conflicts at a fresh version. It gives up on a site that cannot say.
func (w *worker) conflictsIn(ctx context.Context, n *lab.Node, line int) (d client.Document, conflicts []client.Conflict, ok bool) {
	if w.send(ctx, n, "/v1/docs/"+clashing+"?fresh=true", nil, &d) != http.StatusOK {
		return d, nil, false
	}
	place := rangeOf(d.Text, line)
	var page struct{ Conflicts []client.Conflict }
	status := w.send(ctx, n, fmt.Sprintf("/v1/docs/%s/conflicts?at=%s&from=%d&to=%d", clashing, d.Version, place.From, place.To), nil, &page)
	return d, page.Conflicts, status == http.StatusOK
}

func (w *worker) settle(ctx context.Context, c *Clash, base client.Document, conflict client.Conflict) {
	place := rangeOf(base.Text, c.Line)
	c.Settled = base.Text[place.From:conflict.From] + "*" + base.Text[conflict.To:max(conflict.To, place.To)]
	var requests []*Request
	for i := range 1 + w.random.IntN(3) {
		settling := &Change{Request: w.newRequest(fmt.Sprint("settler-", i), 0), Deleted: base.Text[conflict.From:conflict.To]}
		settling.Inserted = settling.word()
		settling.prepare(clashing, "/conflicts/"+url.PathEscape(conflict.ID)+"/settle", fields{"base": base.Version, "text": settling.Inserted})
		c.Settles, requests = append(c.Settles, settling), append(requests, &settling.Request)
	}
	w.race(ctx, requests...)
}

// comment remarks on the label of a line, which no rewrite changes, and may reply from other sites.
func (w *worker) comment(ctx context.Context) {
	w.pause(ctx, 200*time.Millisecond)
	d, ok := w.read(ctx, negotiated, false)
	if !ok || len(lines(d.Text)) != sentences {
		return
	}
	c := &Comment{Request: w.newRequest(w.name, 0), Line: w.random.IntN(sentences)}
	words := rangeOf(d.Text, c.Line)
	c.prepare(negotiated, "/comments", fields{"base": d.Version, "from": words.From - len(labelOf(c.Line)), "to": words.From, "text": "Why?"})
	keep(w.run, &w.record.Comments, c)
	w.submit(ctx, &c.Request)
	for range w.random.IntN(3) {
		reply := w.newRequest(w.name, 0)
		reply.prepare(negotiated, "/comments", fields{"reply_to": c.ID, "text": "Because."})
		c.Replies = append(c.Replies, &reply)
	}
	w.race(ctx, slices.Concat(c.Replies, c.Replies)...)
}

func labelOf(line int) string { return fmt.Sprintf("L%d: ", line) }

// compareLists asks every node for the first page of one list, at one version.
func (w *worker) compareLists(ctx context.Context) {
	w.pause(ctx, 200*time.Millisecond)
	lists := [][2]string{{contested, "suggestions"}, {negotiated, "suggestions"}, {negotiated, "comments"}, {clashing, "conflicts"}}
	chosen := lists[w.random.IntN(len(lists))]
	doc, name := chosen[0], chosen[1]
	d, ok := w.read(ctx, doc, false)
	if !ok {
		return
	}
	for _, n := range w.cluster.Nodes {
		var page map[string]any
		if w.send(ctx, n, fmt.Sprintf("/v1/docs/%s/%s?at=%s&limit=300", doc, name, d.Version), nil, &page) == http.StatusOK {
			hash := sha256.Sum256(fmt.Append(nil, timeless(page[name])))
			keep(w.run, &w.record.Listings, Listing{doc, name, d.Version, n.Site, fmt.Sprintf("%x", hash[:8])})
		}
	}
}

// timeless leaves out the times, and the order of replies that follows from them. The earliest copy of a request gives its time, and a site may not have that yet.
func timeless(items any) any {
	list, _ := items.([]any)
	for _, item := range list {
		object, _ := item.(map[string]any)
		delete(object, "time")
		replies, _ := timeless(object["replies"]).([]any)
		slices.SortFunc(replies, func(a, b any) int { return strings.Compare(fmt.Sprint(a), fmt.Sprint(b)) })
	}
	return list
}
