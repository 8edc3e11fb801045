package drive

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

// The agents' tools promise what reads and edits do, so they are recorded as reads and edits, and meet the same rules.
// Nothing here draws from the seed unless Config.Tools is set.

// searchSpan is the longest range that the context of one match can show.
const searchSpan = 125 * record.Width

func (c *client) maybeSearch(read *record.Read) {
	if c.Tools && c.bulk == nil && c.chance(0.05) {
		if read.Search = true; read.To == 0 {
			read.To = searchSpan
		}
	}
}

// search reads a range as the context of its first space.
func (r *Round) search(ctx context.Context, node int, read *record.Read, query url.Values) {
	query.Set("q", " ")
	query.Set("limit", "1")
	query.Set("context", strconv.Itoa(read.To-read.From))
	var answer struct {
		record.Text
		Matches []struct {
			From                int
			Before, Text, After string
		}
	}
	read.Call = r.call(ctx, node, http.MethodGet, "/v1/docs/"+read.Doc+"/search?"+query.Encode(), nil, &answer)
	read.Answer, read.Answer.Site = answer.Text, r.Nodes[node].Site
	for _, m := range answer.Matches {
		text, start := []rune(m.Before+m.Text+m.After), m.From-utf8.RuneCountInString(m.Before)
		within := func(offset int) int { return min(max(offset-start, 0), len(text)) }
		read.Answer.Text = string(text[within(read.From):within(read.To)])
	}
}

type replacement struct {
	ID          string `json:"id"`
	Base        string `json:"base"`
	Tokens      int64  `json:"tokens"`
	Reservation string `json:"reservation,omitempty"`
	*record.Quote
}

func (c *client) maybeQuote(e *record.Edit, b *base) {
	if c.Tools && c.agent && c.bulk == nil && len(e.Patches) == 1 && len(e.Deleted) > 0 && c.chance(0.1) {
		e.Quote = quote(e, b.read.From, b.words)
	}
}

// quote gives the range of all the words that were read, unless the quotation would match twice there. All line ends match each other.
func quote(e *record.Edit, from int, read []record.Word) *record.Quote {
	patch := e.Patches[0]
	q := &record.Quote{Old: record.Spell(e.Deleted), New: patch.Insert, From: from, To: from + len(read)*record.Width}
	plain := func(text string) string { return strings.ReplaceAll(text, "\u2028", "\n") }
	if text, old := plain(record.Spell(read)), plain(q.Old); strings.Index(text, old) != strings.LastIndex(text, old) {
		q.From, q.To = patch.At, patch.At+patch.Delete
	}
	return q
}

// nameVersions names versions of the small documents, some with two versions at once, and at once looks for each at another site.
func (r *Round) nameVersions(ctx, running context.Context) {
	c := &client{Round: r, random: r.random(namerStream)}
	for n := 0; sleep(running, c.upTo(min(time.Second, r.Duration/20))); n++ {
		doc, node := r.docs[1+c.zipf(len(r.docs)-1)], c.random.IntN(len(r.Nodes))
		acked, watched := doc.acked.Load().version, doc.watched.Load().version
		if acked == doc.founded {
			continue // Its words may be from before this round's record.
		}
		namings := []*record.Naming{{Doc: doc.name, Name: fmt.Sprintf("v-%d-%d-%d", r.Number, r.Recorder, n), Version: acked}}
		if watched != doc.founded && watched != acked && c.chance(0.3) {
			namings[0].Rival = true
			namings = append(namings, &record.Naming{Doc: doc.name, Name: namings[0].Name, Version: watched, Rival: true})
		}
		var racing sync.WaitGroup
		for _, naming := range namings {
			at := node
			racing.Go(func() {
				naming.Call = r.call(ctx, at, http.MethodPut, namedPath(naming), map[string]string{"version": naming.Version}, nil)
			})
			node = r.elsewhere(at, c.random)
		}
		racing.Wait()
		for _, naming := range namings {
			if r.Write(record.Event{Naming: naming}); naming.OK() {
				r.named = append(r.named, naming)
				r.readNamed(ctx, node, naming)
			}
		}
	}
}

func namedPath(naming *record.Naming) string {
	return "/v1/docs/" + naming.Doc + "/versions/" + naming.Name
}

// namedVersion is the answer to a read of one. Its bound on staleness is in the headers alone.
type namedVersion struct {
	record.Text
	Rivals []record.Text
}

// takeHeaders follows the body, which is made a moment before the headers and so may not be stale yet.
func (v *namedVersion) takeHeaders(h http.Header) {
	v.StalenessMS, _ = strconv.ParseInt(h.Get("Quillmesh-Staleness-Ms"), 10, 64)
	v.Stale = v.Stale || h.Get("Quillmesh-Stale") == "true"
}

func (r *Round) readNamed(ctx context.Context, node int, naming *record.Naming) record.Call {
	read := &record.Read{Doc: naming.Doc, Name: naming.Name}
	var answer namedVersion
	read.Call = r.call(ctx, node, http.MethodGet, namedPath(naming), nil, &answer)
	complete := func(text record.Text) record.Text {
		text.Length, text.Site = utf8.RuneCountInString(text.Text), r.Nodes[node].Site
		return text
	}
	read.At, read.Answer = answer.Version, complete(answer.Text)
	for _, rival := range answer.Rivals {
		read.Rivals = append(read.Rivals, complete(rival))
	}
	r.Write(record.Event{Read: read})
	return read.Call
}

// findNamed looks at every site for each version that the round named.
func (r *Round) findNamed(ctx context.Context) error {
	for i, naming := range r.named {
		for _, node := range r.onePerSite(i) {
			err := r.persist(ctx, func() error {
				if call := r.readNamed(ctx, node, naming); !call.Refused() {
					return failure(call)
				}
				return nil
			})
			if err != nil {
				return fmt.Errorf("%s at %s: %w", namedPath(naming), r.Nodes[node].Name, err)
			}
		}
	}
	return nil
}

// list records each site's list of documents, in pages that are small enough to need several.
func (r *Round) list(ctx context.Context) error {
	for _, node := range r.onePerSite(r.Number) {
		listing := &record.Listing{Node: node}
		for after, more := "", true; more; {
			var page struct {
				Docs []struct{ Name string }
				Next string
			}
			err := r.persist(ctx, func() error {
				return failure(r.call(ctx, node, http.MethodGet, "/v1/docs?limit=50&after="+after, nil, &page))
			})
			if err != nil {
				return fmt.Errorf("at %s: %w", r.Nodes[node].Name, err)
			}
			for _, doc := range page.Docs {
				listing.Docs = append(listing.Docs, doc.Name)
			}
			after, more = page.Next, page.Next > after
		}
		r.Write(record.Event{Listing: listing})
	}
	return nil
}
