package api

import (
	"context"
	"math"
	"strconv"
	"time"

	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/ops/docs"
)

// Every route that reads what the sites share either says how stale its answer is, or refuses unless it is fresh.
// A handler that reads one text has that from the text. Any other is wrapped by a function of this file.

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

// marked finds out how stale the site is before serve reads anything, for the answer to say. It also honours the freshParameter.
func (s *server) marked(serve func(*call) error) func(*call) error {
	return func(c *call) error {
		q := c.query()
		fresh := q.flag("fresh")
		if q.err != nil {
			return q.err
		}
		return s.serveAsOfNow(c, fresh, serve)
	}
}

// onlyFresh is for an answer that outlives any mark, such as a file, or that the next write builds on.
func (s *server) onlyFresh(serve func(*call) error) func(*call) error {
	return func(c *call) error { return s.serveAsOfNow(c, true, serve) }
}

// markedByPolicy is marked for the revocations, walls and shares, which are kept apart from the shards.
func (s *server) markedByPolicy(serve func(*call) error) func(*call) error {
	return func(c *call) error {
		c.restsOn(time.Since(s.policy.AsOf()))
		return serve(c)
	}
}

// markedIfAlone is for the audit log. Nobody acknowledges its records, so there is no bound, but a node that hears no other site gets none.
func (s *server) markedIfAlone(serve func(*call) error) func(*call) error {
	return func(c *call) error {
		c.w.Header().Set(staleHeader, strconv.FormatBool(!s.policy.Current()))
		return serve(c)
	}
}

func (s *server) serveAsOfNow(c *call, fresh bool, serve func(*call) error) error {
	if fresh {
		c.freshAfter = time.Now()
	}
	ctx, cancel := c.deadline()
	defer cancel()
	age, err := s.node.Staleness(ctx, c.doc, fresh)
	if err != nil {
		return err
	}
	c.restsOn(age)
	return serve(c)
}

// readPart reads a text that goes into a marked or fresh answer. A text can lag behind its site while it is merged.
func (s *server) readPart(ctx context.Context, c *call, read docs.Read) (docs.Text, error) {
	text, err := s.node.Read(ctx, read)
	if err == nil && !c.freshAfter.IsZero() && text.Staleness > time.Since(c.freshAfter) {
		read.Fresh = true
		text, err = s.node.Read(ctx, read)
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
func (c *call) stale() bool { return stalenessOf(time.Since(c.asOf)).Stale }

// markHeaders gives the bound itself, if the handler has noted one.
func (c *call) markHeaders() {
	if !c.asOf.IsZero() {
		h, s := c.w.Header(), stalenessOf(time.Since(c.asOf))
		h.Set(staleHeader, strconv.FormatBool(s.Stale))
		h.Set("Quillmesh-Staleness-Ms", strconv.FormatInt(s.StalenessMS, 10))
	}
}
