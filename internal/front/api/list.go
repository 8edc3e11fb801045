package api

import (
	"encoding/base64"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/doclist"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/search"
	"quillmesh.dev/quillmesh/internal/problem"
)

type listAnswer struct {
	Docs    []listed `json:"docs"`
	Next    string   `json:"next,omitzero" jsonschema:"the after of the next page; absent on the last"`
	Partial bool     `json:"partial,omitzero" jsonschema:"some documents are still to be counted, so open and needs may be out of date: ask again shortly"`
	Stale   bool     `json:"stale"`
}

const (
	usualPage = docs.UsualPage
	// summaryBytes is about the most that a listed document takes in memory.
	summaryBytes = 512
)

var errListsQueued = problem.New(problem.Overloaded, "you have too many lists of documents under way: try again shortly")

var documentsParameters = append(slices.Clone(listParameters), parameter{"q", "string", "words that must all be in the name or the title, in any case"},
	parameter{"order", "string", "name, which is the default; title; or changed, for the latest first"},
	parameter{"matter", "string", "only this matter's documents"}, needsParameter, meParameter, freshParameter)

var listOrders = map[string]doclist.Order{"": doclist.ByName, "name": doclist.ByName, "changed": doclist.ByChange, "title": doclist.ByTitle}

// listing is a request for a page. Its Names are filled in from the caller's rights.
type listing struct {
	doclist.Query
	matter  string
	needsMe bool
}

func (q *query) listing() listing {
	order, known := listOrders[q.Get("order")]
	l := listing{doclist.Query{Words: strings.Fields(doclist.Fold(q.Get("q"))), Order: order, Limit: q.pageSize()}, q.matter(), q.isMe("needs")}
	if !known {
		q.refuse("order must be name, title or changed")
	}
	if l.needsMe && order != doclist.ByName {
		q.refuse("needs=me lists only by name: leave out order")
	}
	if len(l.Words) > 20 || !utf8.ValidString(q.Get("q")) {
		q.refuse("q may have up to 20 words, in UTF-8")
	}
	if l.After, known = placeAfter(order, q.Get("after")); !known {
		q.refuse("after must be the next of a page in the same order")
	}
	return l
}

// cursorOf holds the whole place, so that it outlasts any change to its document.
func cursorOf(order doclist.Order, last doclist.Entry) string {
	switch order {
	case doclist.ByChange:
		return "c" + strconv.FormatInt(last.ChangedMS, 10) + "~" + last.Name
	case doclist.ByTitle:
		return "t" + base64.RawURLEncoding.EncodeToString([]byte(last.Title)) + "~" + last.Name
	}
	return last.Name
}

// placeAfter undoes cursorOf.
func placeAfter(order doclist.Order, cursor string) (last doclist.Entry, ok bool) {
	if order == doclist.ByName || cursor == "" {
		return doclist.Entry{Name: cursor}, true
	}
	key, name, _ := strings.Cut(cursor[1:], "~")
	if last.Name = name; order == doclist.ByChange {
		last.ChangedMS, _ = strconv.ParseInt(key, 10, 64)
	} else {
		title, _ := base64.RawURLEncoding.DecodeString(key)
		last.Title = string(title)
	}
	return last, name != "" && cursorOf(order, last) == cursor
}

func (s *server) list(c *call) error {
	q := c.query()
	l := q.listing()
	if q.err != nil {
		return q.err
	}
	summaries, answer, err := s.summariesInSlot(c, l)
	if err == nil {
		err = c.chargeAnswer(len(summaries) * summaryBytes)
	}
	if err != nil {
		return err
	}
	for _, summary := range summaries {
		if doc := s.listedOf(summary); doc.matches(l.Words) && c.who.sees(doc.Name) { // A title or a wall may have come meanwhile.
			answer.Docs = append(answer.Docs, doc)
		}
	}
	if len(answer.Docs) > l.Limit { // as only without the index
		answer.Docs, answer.Next = answer.Docs[:l.Limit], answer.Docs[l.Limit-1].Name
	}
	if err := c.addOpen(&answer); err != nil {
		return err
	}
	answer.Stale = c.stale()
	return c.reply(answer)
}

// summariesInSlot makes one list at a time for each name, since every shard works on it, ahead of the edits that come meanwhile. Its answer has no rows yet.
func (s *server) summariesInSlot(c *call, l listing) (summaries []docs.Summary, answer listAnswer, err error) {
	me, err := c.me()
	if err != nil {
		return nil, answer, err
	}
	ctx, cancel := c.req.Deadline()
	defer cancel()
	freeSlot, err := s.docLists.Take(ctx, c.who.name())
	if err != nil {
		return nil, answer, errListsQueued
	}
	defer freeSlot()
	var names []string
	if l.needsMe {
		var found search.Names
		found, err = c.namesThatNeedMe(l.matter, l.After.Name, l.Limit)
		names, answer = found.Docs, listAnswer{Next: found.Next, Partial: found.Partial}
	} else {
		names, answer.Next, err = s.pageOfNames(c, l)
	}
	if err != nil {
		return nil, answer, err
	}
	summaries, err = docs.SummariesForOp.Do(&c.req, docs.SummaryQuery{Docs: names, Reader: me})
	places := make(map[string]int, len(names))
	for i, name := range names {
		places[name] = i
	}
	slices.SortFunc(summaries, func(a, b docs.Summary) int { return places[a.Name] - places[b.Name] })
	return summaries, answer, err
}

func (s *server) isListed(c *call, l listing, doc string) bool {
	return c.who.sees(doc) && (l.matter == "" || s.policy.Access().MatterOf(doc) == l.matter)
}

// pageOfNames has the hosts search the names that the caller might see, and then asks the rules about each that they find.
// It ends early if many requests have taken half the call's time, but not before it has a name, which its cursor needs.
func (s *server) pageOfNames(c *call, l listing) (names []string, next string, _ error) {
	const beforeNarrowing, leastRequests = 2, 8
	q, readable := l.Query, c.who.readable()
	q.Names, q.Limit = doclist.SpansOf(readable.Docs, readable.Except), l.Limit+1
	if l.matter != "" {
		q.Names = q.Names.Within(doclist.SpansOf(append(s.policy.Access().DocsFiledIn(l.matter), l.matter+".*"), nil))
	}
	for requests := 1; ; requests++ {
		found, err := docs.FindOp.Do(&c.req, q)
		if err != nil {
			return nil, "", err
		} else if found.Unindexed {
			return s.unindexedNames(c, l)
		}
		for _, q.After = range found.Entries {
			if !s.isListed(c, l, q.After.Name) || requests > 1 && slices.Contains(names, q.After.Name) { // It may have moved on meanwhile.
				continue
			} else if len(names) == l.Limit {
				return names, next, nil
			}
			names, next = append(names, q.After.Name), cursorOf(q.Order, q.After)
		}
		if len(found.Entries) < q.Limit {
			return names, "", nil
		}
		if requests >= leastRequests && len(names) > 0 && time.Until(c.req.Due()) < answerWithin/2 {
			return names, next, nil
		}
		q.Limit = max(q.Limit, min(8*q.Limit, usualPage))
		if g := c.who.grant(); requests == beforeNarrowing && g != nil { // Restricted matters are too many to name unless they are in the way.
			closed := s.policy.Access().ClosedTo(g)
			q.Names = q.Names.Without(doclist.SpansOf(closed.Docs, closed.Except))
		}
	}
}
