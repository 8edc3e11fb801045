package api

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/node/policy"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

type price struct {
	From       time.Time `json:"from" jsonschema:"it holds for calls that begin from then, until the next price's"`
	Input      int64     `json:"input" jsonschema:"whole millionths of the firm's currency for a million tokens, as are the next three"`
	CacheRead  int64     `json:"cache_read" jsonschema:"that of input, if it is left out"`
	CacheWrite int64     `json:"cache_write" jsonschema:"likewise"`
	Output     int64     `json:"output"`
}

type pricesRequest struct {
	Prices []price `json:"prices" jsonschema:"all of the model's prices; none leaves its calls unpriced"`
}

type modelPrices struct {
	Model    string  `json:"model"`
	Prices   []price `json:"prices" jsonschema:"earliest first"`
	Conflict bool    `json:"conflict,omitzero" jsonschema:"changes have raced, and the higher rates hold until the next"`
}

func modelPricesOf(state access.PriceState) modelPrices {
	listed := modelPrices{Model: state.Model, Conflict: state.Conflict}
	for _, p := range state.Prices {
		listed.Prices = append(listed.Prices, price{time.UnixMilli(p.FromMS).UTC(), p.Input, p.CacheRead, p.CacheWrite, p.Output})
	}
	return listed
}

type pricesAnswer struct {
	modelPrices
	Stale bool `json:"stale"`
}

type priceListAnswer struct {
	Models []modelPrices `json:"models"`
	Next   string        `json:"next,omitzero" jsonschema:"the after of the next page; absent on the last"`
	Stale  bool          `json:"stale"`
}

// maxPrices is of one model. Earlier charges keep their cost, so an old price can be left out.
const maxPrices = 64

func (s *server) modelIn(c *call) (model string, err error) {
	if model = c.r.PathValue("model"); !isLabel(model) {
		return "", problem.New(problem.BadRequest, "a model's name must be text of up to %d bytes, as its calls give it", maxLabel)
	}
	return model, s.require(wire.Prices)
}

func (s *server) prices(c *call) error {
	model, err := s.modelIn(c)
	if err != nil {
		return err
	}
	state := s.policy.Access().Prices(model)
	c.setETag(state.Changes.Version())
	return c.reply(pricesAnswer{modelPricesOf(state), c.stale()})
}

var priceListParameters = append(slices.Clone(listParameters), freshParameter)

func (s *server) priceList(c *call) error {
	q := c.query()
	limit, after := q.pageSize(), q.Get("after")
	if err := cmp.Or(q.err, s.require(wire.Prices)); err != nil {
		return err
	}
	answer, count := priceListAnswer{Stale: c.stale()}, 0
	for _, model := range s.policy.Access().PricedModels() {
		state := s.policy.Access().Prices(model)
		if model <= after || len(state.Prices) == 0 {
			continue
		}
		if len(answer.Models) == limit {
			answer.Next = answer.Models[limit-1].Model
			break
		}
		answer.Models, count = append(answer.Models, modelPricesOf(state)), count+len(state.Prices)
	}
	if err := c.chargeAnswer(count * rowBytes); err != nil {
		return err
	}
	return c.reply(answer)
}

// givenPrice tells a rate that is absent from one that is 0. To take the first for the second would make tokens free for good.
type givenPrice struct {
	From       *time.Time `json:"from"`
	Input      *int64     `json:"input"`
	CacheRead  *int64     `json:"cache_read"`
	CacheWrite *int64     `json:"cache_write"`
	Output     *int64     `json:"output"`
}

func (g givenPrice) checked() (access.Price, error) {
	g.CacheRead, g.CacheWrite = cmp.Or(g.CacheRead, g.Input), cmp.Or(g.CacheWrite, g.Input)
	if g.From == nil || g.From.UTC().Year() < 0 || g.From.UTC().Year() > 9999 {
		return access.Price{}, problem.New(problem.BadRequest, "each price needs from: a time in RFC 3339, such as 2027-01-01T00:00:00Z")
	}
	if slices.ContainsFunc([]*int64{g.Input, g.CacheRead, g.CacheWrite, g.Output}, func(rate *int64) bool { return rate == nil || *rate < 0 || *rate > pool.MaxRate }) {
		return access.Price{}, problem.New(problem.BadRequest, "each price needs input and output, and may have cache_read and cache_write: "+
			"whole millionths of your currency for a million tokens, from 0 to %d", pool.MaxRate)
	}
	return access.Price{FromMS: g.From.UnixMilli(), Counts: pool.Counts{Input: *g.Input, CacheRead: *g.CacheRead, CacheWrite: *g.CacheWrite, Output: *g.Output}}, nil
}

func (s *server) setPrices(c *call) error {
	var request struct {
		Prices *[]givenPrice `json:"prices"`
	}
	if err := s.decode(c, &request); err != nil {
		return err
	}
	if request.Prices == nil || len(*request.Prices) > maxPrices {
		return problem.New(problem.BadRequest, `give prices, as a list of up to %d: {"prices": []} removes them`, maxPrices)
	}
	var prices []access.Price
	for _, given := range *request.Prices {
		p, err := given.checked()
		if err != nil {
			return err
		}
		if slices.ContainsFunc(prices, func(other access.Price) bool { return other.FromMS == p.FromMS }) {
			return problem.New(problem.BadRequest, "two prices have the same from: give one")
		}
		prices = append(prices, p)
	}
	slices.SortFunc(prices, func(a, b access.Price) int { return cmp.Compare(a.FromMS, b.FromMS) })
	model, err := s.modelIn(c)
	if err != nil {
		return err
	}
	c.detail = model + ":"
	for _, p := range modelPricesOf(access.PriceState{Prices: prices}).Prices {
		c.detail += fmt.Sprintf(" from %s %d/%d/%d/%d", p.From.Format(time.RFC3339Nano), p.Input, p.CacheRead, p.CacheWrite, p.Output)
	}
	setting := access.Setting{Key: access.Key{Kind: access.OfPrices, Name: model}, Prices: prices}
	outcome, err := c.changePolicySetting(policy.Request{Setting: &setting})
	if err != nil {
		return err
	}
	return c.replyWaiting(outcome)
}
