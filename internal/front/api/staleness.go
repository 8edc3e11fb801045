package api

import (
	"math"
	"strconv"
	"time"

	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/ops/docs"
)

// staleness says how much an answer may lack.
type staleness struct {
	Stale       bool  `json:"stale"`
	StalenessMS int64 `json:"staleness_ms"`
}

const staleHeader = "Quillmesh-Stale"

// longestAge can be added to, and taken from a time.
const longestAge = math.MaxInt64 / 4

func stalenessOf(age time.Duration) staleness {
	ms := millisecondsUp(min(age, longestAge))
	return staleness{ms > node.StaleAfter.Milliseconds(), ms}
}

// millisecondsUp rounds up, because a bound must stay a bound.
func millisecondsUp(d time.Duration) int64 { return (d + time.Millisecond - 1).Milliseconds() }

var freshParameter = parameter{"fresh", "boolean", "include everything acknowledged anywhere before now"}

// freshness is how a route keeps old facts from passing for current ones.
type freshness int

const (
	// unmarked is for a write, which a site that is cut off refuses, or for an answer that is only about this node.
	unmarked freshness = iota + 1
	// byAnswer is for the answer of one operation, which says itself how stale it is, or fails unless it is fresh.
	byAnswer
	// bySite finds out how stale the site is before anything is read, for the answer to say. It also honours the freshParameter.
	bySite
	// onlyFresh is for an answer that outlives any mark, such as a file.
	onlyFresh
	// byPolicy is bySite for the revocations, walls and shares, which are kept apart from the shards.
	byPolicy
	// byLinks is for the audit log. Nobody acknowledges its records, so there is no bound, but a node that hears no other site gets none.
	byLinks
)

// markFreshness is done before a handler reads anything.
func (s *server) markFreshness(c *call, rule freshness) error {
	switch rule {
	case bySite:
		q := c.query()
		fresh := q.flag("fresh")
		if q.err != nil {
			return q.err
		}
		return c.markAsOfNow(fresh)
	case onlyFresh:
		return c.markAsOfNow(true)
	case byPolicy:
		return s.markAsOfPolicy(c)
	case byLinks:
		c.w.Header().Set(staleHeader, strconv.FormatBool(!s.policy.Current()))
	}
	return nil
}

func (s *server) markAsOfPolicy(c *call) error {
	q := c.query()
	if q.flag("fresh") {
		if err := s.policy.AwaitFresh(c.r.Context()); err != nil {
			return err
		}
	}
	c.restsOn(time.Since(s.policy.AsOf()))
	return q.err
}

func (c *call) markAsOfNow(fresh bool) error {
	if fresh {
		c.freshAfter = time.Now()
	}
	age, err := docs.StalenessOp.Do(&c.req, docs.StalenessQuery{Doc: c.doc, Fresh: fresh})
	if err == nil {
		c.restsOn(age)
	}
	return err
}

// readPart reads a text that goes into a marked or fresh answer. A text can lag behind its site while it is merged.
func (c *call) readPart(read docs.Read) (docs.Text, error) {
	text, err := docs.ReadOp.Do(&c.req, read)
	if err == nil && !c.freshAfter.IsZero() && text.Staleness > time.Since(c.freshAfter) {
		read.Fresh = true
		text, err = docs.ReadOp.Do(&c.req, read)
	}
	if err == nil {
		c.restsOn(text.Staleness)
	}
	return text, err
}

// restsOn notes that a part of the answer is now of this age.
func (c *call) restsOn(age time.Duration) {
	if asOf := time.Now().Add(-min(age, longestAge)); c.asOf.IsZero() || asOf.Before(c.asOf) {
		c.asOf = asOf
	}
}

// stale is for the body of an answer. It goes by the oldest part.
func (c *call) stale() bool { return c.staleness().Stale }

func (c *call) staleness() staleness {
	c.out.awaitRecord()
	return stalenessOf(time.Since(c.asOf))
}

// markHeaders gives the bound itself, if the handler has noted one.
func (c *call) markHeaders() {
	if !c.asOf.IsZero() {
		h, s := c.w.Header(), c.staleness()
		h.Set(staleHeader, strconv.FormatBool(s.Stale))
		h.Set("Quillmesh-Staleness-Ms", strconv.FormatInt(s.StalenessMS, 10))
	}
}
