package api

import (
	"cmp"
	"time"

	"github.com/go-json-experiment/json"

	"quillmesh.dev/quillmesh/internal/core/setting"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/ops/admin"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
	"quillmesh.dev/quillmesh/internal/problem"
)

type budgetLimits struct {
	Limit      *int64 `json:"limit,omitzero" jsonschema:"the document's tokens a day; null removes the cap, and so does leaving it out under If-Match"`
	AgentLimit *int64 `json:"agent_limit,omitzero" jsonschema:"each agent's tokens a day in this document; null removes the cap, and so does leaving it out under If-Match"`
}

type budgetAnswer struct {
	budgetLimits
	Day   time.Time `json:"day"`
	Used  *int64    `json:"used,omitzero" jsonschema:"what the document has spent or holds today"`
	Stale bool      `json:"stale"`
}

var budgetParameters = []parameter{freshParameter, {"used", "boolean", "false leaves out used, and so answers even if the site cannot tell that"}}

func (s *server) budget(c *call) error {
	q := c.query()
	withUse := !q.Has("used") || q.flag("used")
	if q.err != nil {
		return q.err
	}
	read, err := c.readSetting(setting.Budget, false)
	if err != nil {
		return err
	}
	budget := read.Budget
	if withUse && budget.Unknown {
		return problem.New(problem.Recovering, "this site cannot tell what the document has spent today, so it spends nothing under a cap: ask another site, or tomorrow")
	}
	shown := func(limit int64) *int64 {
		if limit == tokens.NoLimit {
			return nil
		}
		return &limit
	}
	answer := budgetAnswer{budgetLimits: budgetLimits{shown(budget.Doc), shown(budget.Agent)}, Day: budget.Day.UTC(), Stale: budget.Stale}
	if withUse {
		answer.Used = &budget.Used
	}
	return c.reply(answer)
}

// givenCap tells a cap that is null from one that is absent.
type givenCap struct {
	given  bool
	tokens *int64
}

func (g *givenCap) UnmarshalJSON(value []byte) error {
	g.given = true
	return json.Unmarshal(value, &g.tokens)
}

func (g givenCap) checked(name string) (int64, error) {
	if g.tokens == nil {
		return tokens.NoLimit, nil
	}
	return *g.tokens, checkTokens(name, *g.tokens, 0)
}

type givenBudget struct {
	Limit      givenCap `json:"limit"`
	AgentLimit givenCap `json:"agent_limit"`
}

// drops reports whether the request would remove one of a budget's caps by leaving its field out.
func (g givenBudget) drops(now tokens.Budget) bool {
	return !g.Limit.given && now.Doc != tokens.NoLimit || !g.AgentLimit.given && now.Agent != tokens.NoLimit
}

var errDropsCap = problem.New(problem.PreconditionRequired, "this would remove a cap by leaving it out, so nothing was changed: "+
	"give both limit and agent_limit, with null for no cap, or send the budget's ETag as If-Match")

func (s *server) setBudget(c *call) error {
	var request givenBudget
	if err := s.decode(c, &request); err != nil {
		return err
	}
	if !request.Limit.given && !request.AgentLimit.given {
		return problem.New(problem.BadRequest, `give limit, agent_limit or both: null removes a cap`)
	}
	whole, wholeErr := request.Limit.checked("limit")
	each, eachErr := request.AgentLimit.checked("agent_limit")
	fence, err := c.fence()
	if err = cmp.Or(wholeErr, eachErr, err); err != nil {
		return err
	}
	change := admin.SettingChange{Kind: setting.Budget, Value: setting.Value{Numbers: [2]int64{whole, each}}}
	if len(fence.IfMatch) > 0 || request.Limit.given && request.AgentLimit.given {
		_, err = c.changeSettingUnder(fence, change)
	} else {
		err = c.changeBudgetUnlessItDrops(request, fence.Key, change)
	}
	if err != nil {
		return err
	}
	return c.reply(budgetLimits{request.Limit.tokens, request.AgentLimit.tokens})
}

// matchesNone is no setting's version. A change that names it does nothing, and a retry still gets its first answer.
const matchesNone = ""

// changeBudgetUnlessItDrops names the version that it has judged, so that it cannot remove a cap which comes meanwhile.
func (c *call) changeBudgetUnlessItDrops(request givenBudget, key string, change admin.SettingChange) error {
	for {
		read, err := admin.SettingOp.Do(&c.req, admin.SettingQuery{Doc: c.doc, Kind: setting.Budget, Fresh: true})
		if err = cmp.Or(err, node.Ended(c.r.Context())); err != nil {
			return err
		}
		if request.drops(read.Budget) {
			read.ETag = matchesNone
		}
		_, err = c.changeSettingUnder(admin.Fence{Key: key, IfMatch: []string{read.ETag}, Implied: true}, change)
		if !problem.Has(err, problem.Changed) {
			return err
		} else if request.drops(read.Budget) {
			return errDropsCap
		}
	}
}
