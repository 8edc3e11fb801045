package cold

import (
	"context"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/identity/auth"
)

// A search is a request near some document. It must find that one, if it says so and its page is not full.
type search struct {
	what  string
	query func(p paper, order string) client.DocQuery
	finds bool
}

var searches = []search{
	{"a first page", func(paper, string) client.DocQuery { return client.DocQuery{} }, false},
	{"a page anywhere", func(p paper, order string) client.DocQuery {
		return client.DocQuery{After: map[string]string{
			"name":    p.name,
			"changed": fmt.Sprint("c", p.changedMS, "~", p.name),
			"title":   "t" + base64.RawURLEncoding.EncodeToString([]byte(strings.ToLower(p.title))) + "~" + p.name,
		}[order]}
	}, false},
	{"a matter", func(p paper, _ string) client.DocQuery { return client.DocQuery{Matter: p.matter} }, true},
	{"a client's name", func(p paper, _ string) client.DocQuery { return client.DocQuery{Words: p.client} }, true},
	{"a whole title", func(p paper, _ string) client.DocQuery { return client.DocQuery{Words: p.title} }, true},
	{"a common word", func(paper, string) client.DocQuery { return client.DocQuery{Words: kinds[rand.IntN(len(kinds))]} }, false},
	{"two that never meet", func(paper, string) client.DocQuery { return client.DocQuery{Words: "lease letter"} }, false},
	{"an unknown word", func(p paper, _ string) client.DocQuery { return client.DocQuery{Words: p.client[:3] + "quay"} }, false},
}

// narrowMatters is how many a caller with few rights may see.
const narrowMatters = 50

// lists asks in each order by turns.
func (r *run) lists(ctx context.Context) error {
	for _, s := range searches {
		if err := r.timeSearch(ctx, r.admin, s, r.anyNumber); err != nil {
			return err
		}
	}
	grant := auth.Grant{Name: "ann", Role: auth.Reader, Rate: 1 << 30}
	var numbers []int
	for range narrowMatters {
		numbers = append(numbers, r.anyNumber())
		grant.Docs = append(grant.Docs, paperOf(numbers[len(numbers)-1]).matter+".*")
	}
	credential, _, err := r.Authority.Issue(grant, time.Now().Add(time.Hour))
	if err != nil {
		return err
	}
	narrow, err := r.clientAt(r.Nodes[0], credential)
	for _, s := range []search{searches[0], searches[3]} {
		if s.what = "50 matters: " + s.what; err == nil {
			err = r.timeSearch(ctx, narrow, s, func() int { return numbers[rand.IntN(len(numbers))] })
		}
	}
	return err
}

func (r *run) timeSearch(ctx context.Context, c *client.Client, s search, anyNumber func() int) error {
	requests := 0
	return r.timed(s.what, func() error {
		requests++
		p, order := paperOf(anyNumber()), []string{"name", "changed", "title"}[requests%3]
		q := s.query(p, order)
		q.Order, q.Limit = order, 100
		page, err := c.FindPage(ctx, q)
		isWanted := func(doc client.Summary) bool { return doc.Name == p.name && doc.Title == p.title }
		switch {
		case err != nil:
			return err
		case page.Next != "" && len(page.Docs) < q.Limit, s.finds && page.Next == "" && !slices.ContainsFunc(page.Docs, isWanted):
			return fmt.Errorf("%+v gives %d documents, and the next page is %q", q, len(page.Docs), page.Next)
		case order == "changed" && !slices.IsSortedFunc(page.Docs, func(a, b client.Summary) int { return b.Changed.Compare(a.Changed) }):
			return fmt.Errorf("%+v is out of order", q)
		}
		return nil
	})
}
