package gateway

import (
	"context"
	"net/http"
	"time"

	lru "github.com/hashicorp/golang-lru"
	"golang.org/x/time/rate"

	"quillmesh.dev/quillmesh/internal/problem"
)

// Both providers count a request's input for nothing, so a count has no hold, and never reaches the pool.
// It is checked as its call would be: what may not be called is not shown to the provider this way either.
var (
	ResponsesCount = Responses.counter("/input_tokens")
	AnthropicCount = Anthropic.counter("/count_tokens")
)

const (
	longestCount = time.Minute
	// No budget bounds counts, and all agents share the provider's limit on them. So each agent has a rate at each node.
	countsPerSecond = 10
	countsAtOnce    = 100
	countingAgents  = 4096
)

var (
	errManyCounts = problem.New(problem.Overloaded, "an agent may have tokens counted %d times a second: try again shortly", countsPerSecond)
	errNotCounted = problem.New(problem.ProviderFailed, "the provider gave no count, and nothing is charged: try again, and tell the operator if this lasts")
)

func (d Dialect) counter(suffix string) *Dialect {
	d.Route, d.path, d.onlyCounts = d.Route+suffix, d.path+suffix, true
	d.limit = func(f fields, _ *bounded) error {
		delete(f, "store") // A count has no such field.
		return nil
	}
	return &d
}

// countRates is safe for concurrent use.
type countRates struct{ byAgent *lru.Cache }

func newCountRates() countRates {
	byAgent, _ := lru.New(countingAgents) // It fails only for a size of 0.
	return countRates{byAgent}
}

func (r countRates) allow(agent string) bool {
	limiter := rate.NewLimiter(countsPerSecond, countsAtOnce)
	if earlier, known, _ := r.byAgent.PeekOrAdd(agent, limiter); known {
		limiter = earlier.(*rate.Limiter)
	}
	return limiter.Allow()
}

// count relays the provider's count of a request's tokens.
func (c *call) count(w http.ResponseWriter) error {
	defer c.done()
	if !c.countRates.allow(c.Holder.Name) {
		return errManyCounts
	}
	ctx, cancel := context.WithTimeout(c.Context, longestCount)
	defer cancel()
	response, _, err := c.send(ctx)
	if err != nil {
		return errNotCounted
	}
	defer response.Body.Close()
	body, cut := readShort(response.Body)
	if err := c.turnsNodeAway(response.StatusCode); err != nil {
		return err
	}
	if cut {
		return errNotCounted
	}
	a := &agent{w: w, lapsed: c.Lapsed}
	c.begin(a, response)
	a.send(c.withoutKey(body))
	return a.finish()
}
