package api

import (
	"slices"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/ops/search"
)

type findAnswer struct {
	Matches []search.Hit `json:"matches" jsonschema:"one for each document, in the order of their names"`
	Next    string       `json:"next,omitzero" jsonschema:"the after of the next page; absent on the last. A page may be short and still have one"`
	Partial bool         `json:"partial,omitzero" jsonschema:"some documents are still to be indexed, and may be missing: ask again shortly"`
	Stale   bool         `json:"stale"`
}

var findParameters = append(slices.Clone(listParameters),
	parameter{"q", "string", "words that must all be in the agreed text, each whole and in any case. Quotation marks ask for a phrase"},
	parameter{"matter", "string", "only this matter's documents"}, freshParameter)

// hitBytes is about the most that a hit takes in memory.
const hitBytes = 4096

// searches is the audit log's action. Its detail has the documents of which it showed some words, with spaces between them.
const searches action = "search"

func (s *server) find(c *call) error {
	q := c.query()
	query := search.Query{Scope: c.scopeOf(q.matter(), q.Get("after"), q.pageSize()), Words: q.Get("q")}
	if q.err != nil {
		return q.err
	}
	hits, err := search.WordsOp.Do(&c.req, query)
	if err == nil {
		err = c.chargeAnswer(len(hits.List) * hitBytes)
	}
	if err != nil {
		return err
	}
	var shown []string
	for _, hit := range hits.List {
		shown = append(shown, hit.Doc)
	}
	c.detail = strings.Join(shown, " ")
	stale := c.stale() // This waits for the audit record, and a wall may come meanwhile.
	return c.reply(findAnswer{slices.DeleteFunc(hits.List, func(h search.Hit) bool { return !c.who.sees(h.Doc) }), hits.Next, hits.Partial || c.isLongStale(), stale})
}

// isLongStale makes an answer partial, since any other is promised to have the edits of ten seconds ago.
func (c *call) isLongStale() bool { return time.Since(c.asOf) > 10*time.Second }

func (c *call) scopeOf(matter, after string, limit int) search.Scope {
	return search.Scope{After: after, Limit: limit, Matter: matter, Caller: c.who.name(), Reach: c.who.readable(), Sees: c.who.sees}
}

var needsParameter = parameter{"needs", "string", "me: only those with a thread that awaits the caller, or with something to decide in a matter that the caller edits"}

// namesThatNeedMe gives them by name.
func (c *call) namesThatNeedMe(matter, after string, limit int) (found search.Names, err error) {
	query := search.Needs{Scope: c.scopeOf(matter, after, limit)}
	if query.Me, err = c.knownMe(); err != nil {
		return found, err
	}
	if credential := c.who.credential; credential != nil {
		query.Groups = credential.Groups
	}
	return search.NeedsOp.Do(&c.req, query)
}

// addOpen gives a list's rows their counts.
func (c *call) addOpen(answer *listAnswer) error {
	names := make([]string, len(answer.Docs))
	for i, doc := range answer.Docs {
		names[i] = doc.Name
	}
	counts, err := search.OpenOp.Do(&c.req, names)
	for i := 0; i < len(names) && !counts.IsOff; i++ {
		answer.Docs[i].Open = new(counts.Of[names[i]])
	}
	answer.Docs = slices.DeleteFunc(answer.Docs, func(doc listed) bool { return !c.who.sees(doc.Name) }) // A wall may have come meanwhile.
	answer.Partial = answer.Partial || counts.Partial || !counts.IsOff && c.isLongStale()
	return err
}
