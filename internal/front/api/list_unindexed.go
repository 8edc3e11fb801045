package api

import (
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/ops/docs"
)

// Until format 13 is on, the hosts can only give their names in order. This goes with the last build of format 12.

// mostSearched is how many documents one request then looks at. A search goes on in its next page.
const mostSearched = 2000

// unindexedNames gives the documents that may be on a page by name, and the next page's after.
func (s *server) unindexedNames(c *call, l listing) (names []string, next string, err error) {
	limit, more := l.Limit, false
	if len(l.Words) > 0 {
		limit = mostSearched
	}
	isListed := func(doc string) bool { return s.isListed(c, l, doc) }
	prefixes := []string{l.matter + "."} // No document can have been refiled yet.
	if l.matter == "" {
		prefixes = c.who.readable().Prefixes()
	}
	if names, more, err = c.firstDocs(prefixes, l.After.Name, limit, isListed); more {
		next = names[len(names)-1]
	}
	return names, next, err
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
