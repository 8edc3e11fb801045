package api

import (
	"cmp"
	"encoding/csv"
	"io"
	"slices"
	"strconv"
	"time"

	"quillmesh.dev/quillmesh/internal/ops/spend"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
	"quillmesh.dev/quillmesh/internal/wire"
)

const (
	keptDays = 400
	// csvPage is how many rows are added up in one pass over a ledger.
	csvPage = 20_000
	// rowBytes is about the most that a row takes in memory, of a ledger or of its sums.
	rowBytes = 512
)

var spendParameters = slices.Concat(dayParameters, listParameters, []parameter{
	{"days", "integer", "how many days, ending with that one; at most 400, and 1 if absent"},
	{"month", "string", "such as 2027-01, in UTC, in place of day and days; its rows have no day"},
	{"by", "string", "what tells a day's rows apart: some of doc, agent, model, matter and for, with commas between them, or just day; the first three if absent"},
	{"agent", "string", "only this agent's charges"},
	{"model", "string", "only this model's charges"},
	{"matter", "string", "only what was charged in this matter; its team may ask"},
	{"format", "string", "csv gives every row as text/csv, and no pages"},
	endMarkParameter,
	freshParameter,
})

type spendAnswer struct {
	Rows  []spend.Row `json:"rows"`
	Next  string      `json:"next,omitzero" jsonschema:"the after of the next page; absent on the last"`
	Days  []time.Time `json:"days" jsonschema:"the days that were asked for, including those on which nothing was spent; of a month, those that have charges"`
	Final *bool       `json:"final,omitzero" jsonschema:"only of a month: it is over, its calls are all charged, and its rows will never change"`
	Stale bool        `json:"stale"`
}

// spend adds up the ledgers of one document, or of all.
func (s *server) spend(c *call) error {
	q := c.query()
	days, format := q.number("days", 1, 1, keptDays), q.Get("format")
	query := tokens.SpendQuery{
		Query:  spend.Query{After: q.Get("after"), Limit: q.pageSize()},
		Only:   spend.Key{Doc: c.doc, Agent: q.Get("agent"), Model: q.Get("model"), Matter: q.Get("matter")},
		Secure: s.Verifier != nil, Caller: c.who.name(), Reader: c.who.grant(),
	}
	if q.Has("matter") {
		q.err = cmp.Or(q.err, checkMatterID(query.Only.Matter))
	}
	if err := c.checkSpendOf(query.Only.Matter); err != nil {
		return err
	}
	if format != "" && format != "csv" && format != "json" {
		q.refuse("format must be json or csv")
	}
	month, err := time.Parse("2006-01", q.Get("month"))
	if query.AsOne = q.Has("month"); query.AsOne && (err != nil || month.Unix() < 0 || month.Year() > 2200 || q.Has("day") || q.Has("days")) {
		q.refuse("month must be like 2027-01, and takes the place of day and days")
	}
	last, err := c.day()
	if err == nil {
		query.By, err = spend.ParseGrouping(q.Get("by"))
	}
	if err = cmp.Or(err, q.err); err != nil {
		return err
	}
	// A neighbour of an earlier release would add up all matters as one.
	if off := s.node.Format().Require(wire.ChargeDetails); off != nil && query.IsForBill() {
		return off
	}
	var final *bool
	if query.AsOne {
		var found tokens.Month
		found, err = tokens.MonthOp.Do(&c.req, month)
		query.Month, query.Days, final = month, found.Days, &found.Final
		c.w.Header().Set(finalHeader, strconv.FormatBool(found.Final))
	} else {
		query.Days, err = s.daysUpTo(c, last, days)
	}
	if err != nil {
		return err
	}
	query.Within = cmp.Or(time.Until(c.req.Due())-answerWithin/2, time.Nanosecond)
	if format == "csv" {
		return c.writeSpendCSV(query)
	}
	page, err := tokens.SpendOp.Do(&c.req, query)
	if err != nil {
		return err
	}
	return c.reply(spendAnswer{page.Rows, page.Next, query.Days, final, c.stale()})
}

// finalHeader says of a month's CSV file what final does in JSON.
const finalHeader = "Quillmesh-Final"

func (s *server) daysUpTo(c *call, last time.Time, count int) (days []time.Time, _ error) {
	pool, err := tokens.PoolOp.Do(&c.req, last)
	for day := pool.Day; err == nil && len(days) < count && day.Unix() >= 0; day = day.Add(-s.node.Period()) {
		days = append(days, day.UTC())
	}
	slices.Reverse(days)
	return days, err
}

// checkSpendOf lets a matter's team ask about that. All else that is about no one document needs a right to every one.
func (c *call) checkSpendOf(matter string) error {
	g := c.who.grant()
	if g == nil {
		return nil
	}
	if c.matter = matter; c.doc == "" && (matter == "" || c.who.access.RoleOn(matter, g.Name, g.Groups) == "") {
		c.needs = toReadAll
	}
	return c.lapse()
}

func (c *call) writeSpendCSV(query tokens.SpendQuery) error {
	if err := c.chargeAnswer(csvPage * rowBytes); err != nil {
		return err
	}
	query.Limit = csvPage
	page, err := tokens.SpendOp.Do(&c.req, query)
	if err != nil {
		return err
	}
	c.req.Streaming = true // Each further page has its own time.
	return c.download("the spend", "text/csv; charset=utf-8", func(to io.Writer) error {
		out := csv.NewWriter(to)
		columns, cells := spend.Columns, spend.Row.Cells
		if query.IsForBill() {
			columns, cells = spend.BillColumns, spend.Row.BillCells
		}
		out.Write(columns)
		for {
			for _, row := range page.Rows {
				out.Write(cells(row))
			}
			out.Flush()
			if page.Next == "" || out.Error() != nil {
				return out.Error()
			}
			_ = c.flush()
			query.After, query.Within = page.Next, answerWithin/2
			if page, err = tokens.SpendOp.Do(&c.req, query); err != nil {
				return err
			}
		}
	})
}
