package api

import (
	"slices"
	"strings"
	"time"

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
	// mostSearched is how many documents one request looks at. A search goes on in its next page.
	mostSearched = 2000
	// summaryBytes is about the most that a listed document takes in memory.
	summaryBytes = 512
)

var errListsQueued = problem.New(problem.Overloaded, "you have too many lists of documents under way: try again shortly")

var documentsParameters = append(slices.Clone(listParameters), parameter{"q", "string", "words that must all be in the name or the title, in any case"},
	parameter{"matter", "string", "only this matter's documents"}, needsParameter, meParameter, freshParameter)

func (s *server) list(c *call) error {
	q := c.query()
	limit, after, words := q.pageSize(), q.Get("after"), strings.Fields(folded(q.Get("q")))
	matter := q.matter()
	needsMe := q.isMe("needs")
	if len(words) > 20 {
		q.refuse("q may have up to 20 words")
	}
	if q.err != nil {
		return q.err
	}
	candidates := limit
	if len(words) > 0 {
		candidates = mostSearched
	}
	summaries, next, partial, err := s.summariesInSlot(c, matter, after, candidates, needsMe)
	if err == nil {
		err = c.chargeAnswer(len(summaries) * summaryBytes)
	}
	if err != nil {
		return err
	}
	answer := listAnswer{Next: next, Partial: partial}
	for _, summary := range summaries {
		if doc := s.listedOf(summary); doc.matches(words) && c.who.sees(doc.Name) { // A wall may have come meanwhile.
			answer.Docs = append(answer.Docs, doc)
		}
	}
	if len(answer.Docs) > limit {
		answer.Docs, answer.Next = answer.Docs[:limit], answer.Docs[limit-1].Name
	}
	if err := c.addOpen(&answer); err != nil {
		return err
	}
	answer.Stale = c.stale()
	return c.reply(answer)
}

// summariesInSlot makes one list at a time for each name, since every shard works on it, ahead of the edits that come meanwhile.
func (s *server) summariesInSlot(c *call, matter, after string, limit int, needsMe bool) (summaries []docs.Summary, next string, partial bool, err error) {
	me, err := c.me()
	if err != nil {
		return nil, "", false, err
	}
	ctx, cancel := c.req.Deadline()
	defer cancel()
	freeSlot, err := s.docLists.Take(ctx, c.who.name())
	if err != nil {
		return nil, "", false, errListsQueued
	}
	defer freeSlot()
	var names []string
	var more bool
	if needsMe {
		var found search.Names
		found, err = c.namesThatNeedMe(matter, after, limit)
		names, next, partial = found.Docs, found.Next, found.Partial
	} else if matter == "" {
		names, more, err = c.visibleDocs(after, limit)
	} else {
		names, more, err = s.docsOfMatter(c, matter, after, limit)
	}
	if err != nil {
		return nil, "", false, err
	}
	if more {
		next = names[len(names)-1]
	}
	summaries, err = docs.SummariesForOp.Do(&c.req, docs.SummaryQuery{Docs: names, Reader: me})
	return summaries, next, partial, err
}

// visibleDocs gives, in order, up to limit of the caller's documents that sort beyond after.
func (c *call) visibleDocs(after string, limit int) (names []string, more bool, err error) {
	return c.firstDocs(c.who.readable().Prefixes(), after, limit, c.who.sees)
}

// firstDocs ends early if many requests have taken half the call's time, but not before it has a name, which its cursor needs.
func (c *call) firstDocs(prefixes []string, after string, limit int, isListed func(doc string) bool) (names []string, more bool, _ error) {
	const leastRequests = 8
	requests := 0
	for page, err := range docs.PagesUnder(&c.req, prefixes, after, limit+1) {
		if err != nil {
			return nil, false, err
		}
		if names = append(names, slices.DeleteFunc(page, func(doc string) bool { return !isListed(doc) })...); len(names) > limit {
			return names[:limit], true, nil
		}
		if requests++; requests >= leastRequests && len(names) > 0 && time.Until(c.req.Due()) < answerWithin/2 {
			return names, true, nil
		}
	}
	return names, false, nil
}

// docsOfMatter is visibleDocs for those that have the matter's name and have stayed in it, and those that were refiled there.
func (s *server) docsOfMatter(c *call, matter, after string, limit int) (names []string, more bool, err error) {
	filings := s.policy.Access()
	isListed := func(doc string) bool { return doc > after && filings.MatterOf(doc) == matter && c.who.sees(doc) }
	if names, more, err = c.firstDocs([]string{matter + "."}, after, limit, isListed); err != nil {
		return nil, false, err
	}
	isLeftOut := func(doc string) bool { return !isListed(doc) || more && doc > names[len(names)-1] }
	names = append(names, slices.DeleteFunc(filings.DocsFiledIn(matter), isLeftOut)...)
	slices.Sort(names)
	names = slices.Compact(names)
	return names[:min(len(names), limit)], more || len(names) > limit, nil
}

const usualPage = docs.UsualPage
