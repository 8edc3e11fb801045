package api

import (
	"cmp"
	"context"
	"encoding/csv"
	"net/http"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"quillmesh.dev/quillmesh/internal/core/setting"
	"quillmesh.dev/quillmesh/internal/front/spend"
	"quillmesh.dev/quillmesh/internal/ops/admin"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
	"quillmesh.dev/quillmesh/internal/problem"
)

const (
	keptDays = 400
	// csvPage is how many rows are added up in one pass over a ledger.
	csvPage = 20_000
	// rowBytes is about the most that a row takes in memory, of a ledger or of its sums.
	rowBytes = 512
	// A day's ledger that has given longLedger rows is read to its end, however late that is: another attempt would be no quicker.
	longLedger = 10_000
)

var spendParameters = slices.Concat(dayParameters, listParameters, []parameter{
	{"days", "integer", "how many days, ending with that one; at most 400, and 1 if absent"},
	{"by", "string", "what tells a day's rows apart: some of doc, agent and model, with commas between them, or just day; all three if absent"},
	{"agent", "string", "only this agent's charges"},
	{"model", "string", "only this model's charges"},
	{"format", "string", "csv gives every row as text/csv, and no pages"},
	freshParameter,
})

type spendAnswer struct {
	Rows  []spend.Row `json:"rows"`
	Next  string      `json:"next,omitzero" jsonschema:"the after of the next page; absent on the last"`
	Days  []time.Time `json:"days" jsonschema:"the days that were asked for, including those on which nothing was spent"`
	Stale bool        `json:"stale"`
}

// spend adds up the ledgers of one document, or of all that the caller sees.
func (s *server) spend(c *call) error {
	q := c.query()
	days, format := q.number("days", 1, 1, keptDays), q.Get("format")
	query := spend.Query{After: q.Get("after"), Limit: q.pageSize(), Until: c.req.Due().Add(-answerWithin / 2)}
	if format != "" && format != "csv" && format != "json" {
		q.refuse("format must be json or csv")
	}
	last, err := c.day()
	if err == nil {
		query.By, err = spend.ParseGrouping(q.Get("by"))
	}
	if err != nil {
		return err
	}
	if q.err != nil {
		return q.err
	}
	pool, err := tokens.PoolOp.Do(&c.req, last)
	if err != nil {
		return err
	}
	for back := days - 1; back >= 0; back-- {
		if day := pool.Day.Add(-time.Duration(back) * s.node.Period()); day.Unix() >= 0 && !day.After(pool.Day) {
			query.Days = append(query.Days, day.UTC())
		}
	}
	ledger := s.ledgerFor(c, spend.Key{Agent: q.Get("agent"), Model: q.Get("model")})
	if format == "csv" {
		return c.writeSpendCSV(query, ledger)
	}
	rows, next, err := query.Page(ledger)
	if err != nil {
		return err
	}
	return c.reply(spendAnswer{rows, next, query.Days, c.stale()})
}

// ledgerFor reads the charges that a caller sees and has asked for. Callers take turns, a day at a time.
func (s *server) ledgerFor(c *call, only spend.Key) spend.Ledger {
	return func(day time.Time, visit func(spend.Key, spend.Charge)) error {
		c.req.Streaming = c.out.begun // Each further day of a file has its own time.
		inTime, cancel := c.req.Deadline()
		defer cancel()
		ctx, giveUp := context.WithCancel(c.r.Context())
		defer giveUp()
		readToEnd, rows := context.AfterFunc(inTime, giveUp), 0
		count := func(charge tokens.Charge) error {
			if rows++; rows == longLedger {
				readToEnd()
			}
			key := spend.Key{Doc: charge.Doc, Agent: s.agentOf(charge), Model: charge.Model}
			wanted := (c.doc == "" || key.Doc == c.doc) && (only.Agent == "" || key.Agent == only.Agent) && (only.Model == "" || key.Model == only.Model)
			if wanted && c.who.sees(charge.Doc) {
				visit(key, spend.Charge{Tokens: charge.Tokens, IsMeasured: charge.Call != ""})
			}
			return nil
		}
		return s.ledgerSums.Run(ctx, c.who.name(), func() error {
			_, err := tokens.ChargesOp.Do(s.reading(ctx), tokens.LedgerQuery{At: day, Beside: c.doc, Visit: count})
			return err
		})
	}
}

// agentOf names who spent a charge's tokens. For a model call that is who made the call.
func (s *server) agentOf(charge tokens.Charge) string {
	if charge.Call != "" {
		return s.spenderOf(charge.Call)
	}
	return s.spenderOf(charge.ID)
}

func (c *call) writeSpendCSV(query spend.Query, ledger spend.Ledger) error {
	if err := c.chargeAnswer(csvPage * rowBytes); err != nil {
		return err
	}
	query.Limit = csvPage
	rows, next, err := query.Page(ledger)
	if err != nil {
		return err
	}
	c.beginFile("text/csv; charset=utf-8")
	out := csv.NewWriter(&patientWriter{w: c.w})
	out.Write(spend.Columns)
	for {
		for _, row := range rows {
			out.Write(row.Cells())
		}
		out.Flush()
		if next == "" || out.Error() != nil { // A failed write means that the client has gone.
			return nil
		}
		_ = http.NewResponseController(c.w).Flush()
		query.After, query.Until = next, time.Now().Add(answerWithin/2)
		if rows, next, err = query.Page(ledger); err != nil {
			breakOff("the spend", err)
		}
	}
}

type budgetLimits struct {
	Limit      *int64 `json:"limit,omitzero" jsonschema:"the document's tokens a day; no cap if null or absent"`
	AgentLimit *int64 `json:"agent_limit,omitzero" jsonschema:"each agent's tokens a day in this document; no cap if null or absent"`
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

func (s *server) setBudget(c *call) error {
	var request struct {
		Limit      givenCap `json:"limit"`
		AgentLimit givenCap `json:"agent_limit"`
	}
	if err := s.decode(c, &request); err != nil {
		return err
	}
	if !request.Limit.given && !request.AgentLimit.given {
		return problem.New(problem.BadRequest, `give limit, agent_limit or both: {"limit": null} removes every cap`)
	}
	whole, wholeErr := request.Limit.checked("limit")
	each, eachErr := request.AgentLimit.checked("agent_limit")
	if err := cmp.Or(wholeErr, eachErr); err != nil {
		return err
	}
	if _, err := c.changeSetting(admin.SettingChange{Kind: setting.Budget, Value: setting.Value{Numbers: [2]int64{whole, each}}}); err != nil {
		return err
	}
	return c.reply(budgetLimits{request.Limit.tokens, request.AgentLimit.tokens})
}
