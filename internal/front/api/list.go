package api

import (
	"context"
	"iter"
	"slices"
	"strings"
)

type listAnswer struct {
	Docs []listed `json:"docs"`
	Next string   `json:"next,omitzero" jsonschema:"the after of the next page; absent on the last"`
}

type listed struct {
	Name string `json:"name"`
}

func (s *server) list(c *call) error {
	q := c.query()
	limit, after := q.number("limit", 100, 1, 1000), q.Get("after")
	if q.err != nil {
		return q.err
	}
	ctx, cancel := c.deadline()
	defer cancel()
	var answer listAnswer
	for _, prefix := range c.who.prefixes() {
		if prefix < after && !strings.HasPrefix(after, prefix) {
			continue // An earlier page had all of these.
		}
		for doc, err := range s.eachDoc(ctx, prefix, after, limit+1) {
			switch {
			case err != nil:
				return err
			case !c.who.sees(doc):
			case len(answer.Docs) == limit:
				answer.Next = answer.Docs[limit-1].Name
				return c.reply(answer)
			default:
				answer.Docs = append(answer.Docs, listed{doc})
			}
		}
	}
	return c.reply(answer)
}

// prefixes begin the names of all the caller's documents. They are sorted, and none begins another.
func (who caller) prefixes() []string {
	var all, distinct []string
	for _, scope := range who.scopes() {
		all = append(all, strings.TrimSuffix(scope, "*"))
	}
	slices.Sort(all)
	for _, prefix := range all {
		if len(distinct) == 0 || !strings.HasPrefix(prefix, distinct[len(distinct)-1]) {
			distinct = append(distinct, prefix)
		}
	}
	return distinct
}

const usualPage = 1000

// eachDoc yields names in order, until the first error.
func (s *server) eachDoc(ctx context.Context, prefix, after string, pageSize int) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for {
			page, err := s.node.List(ctx, prefix, after, pageSize)
			if err != nil {
				yield("", err)
				return
			}
			for _, listed := range page {
				if after = listed.Doc; !yield(after, nil) {
					return
				}
			}
			if len(page) < pageSize {
				return
			}
		}
	}
}
