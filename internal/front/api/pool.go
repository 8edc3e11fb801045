package api

import (
	"bufio"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/setting"
	"quillmesh.dev/quillmesh/internal/ops/admin"
	"quillmesh.dev/quillmesh/internal/ops/spend"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
	"quillmesh.dev/quillmesh/internal/problem"
)

type poolAnswer struct {
	Day   time.Time `json:"day"`
	Limit int64     `json:"limit"`
	Spent int64     `json:"spent"`
	Held  int64     `json:"held"`
	Stale bool      `json:"stale"`

	Owed        int64 `json:"owed,omitzero" jsonschema:"the part of held that is for model calls, and will be charged to this day"`
	Overrun     int64 `json:"overrun,omitzero" jsonschema:"what providers billed for this day's calls beyond their holds and all headroom; it is not in spent"`
	Unrecovered int64 `json:"unrecovered,omitzero" jsonschema:"the overruns of all days that have yet to be made up for, by withholding as many tokens"`
}

func poolOf(p tokens.Pool) poolAnswer {
	return poolAnswer{p.Day.UTC(), p.Limit, p.Spent, p.Held, p.Stale, p.Owed, p.Overrun, p.Unrecovered}
}

// day gives the zero time for today.
func (c *call) day() (time.Time, error) {
	q := c.query()
	if q.err != nil || q.Get("day") == "" {
		return time.Time{}, q.err
	}
	// A '+' that the client did not escape arrives as a space.
	day, err := time.Parse(time.RFC3339, strings.ReplaceAll(q.Get("day"), " ", "+"))
	if err != nil {
		day, err = time.Parse(time.DateOnly, q.Get("day"))
	}
	if err != nil || day.Unix() < 0 || day.Year() > 2200 {
		return day, problem.New(problem.BadRequest, "day must be the start of a pool day in RFC 3339, as an acknowledgement gives it")
	}
	return day, nil
}

func (s *server) pool(c *call) error {
	day, err := c.day()
	if err != nil {
		return err
	}
	pool, err := tokens.PoolOp.Do(&c.req, day)
	if err != nil {
		return err
	}
	return c.reply(poolOf(pool))
}

type chargeAnswer struct {
	Doc    string `json:"doc"`
	ID     string `json:"id"`
	Tokens int64  `json:"tokens"`
	Call   string `json:"call,omitzero" jsonschema:"the ID of the model call that this pays for; id is the same if it led to no edit"`
	Model  string `json:"model,omitzero"`

	Time   time.Time `json:"time,omitzero" jsonschema:"of the hold, or of an edit that had none; absent from before format 13"`
	Matter string    `json:"matter,omitzero" jsonschema:"that the document was in at that time"`
	For    string    `json:"for,omitzero" jsonschema:"the model call's header Quillmesh-For"`

	Input      int64 `json:"input,omitzero" jsonschema:"a model call has this and the next four, which add up to tokens"`
	CacheRead  int64 `json:"cache_read,omitzero"`
	CacheWrite int64 `json:"cache_write,omitzero"`
	Output     int64 `json:"output,omitzero"`
	Unknown    int64 `json:"unknown,omitzero" jsonschema:"charged without a usage from the provider"`

	Cost *int64 `json:"cost,omitzero" jsonschema:"in millionths of the firm's currency, at the price when the call began; absent without a price or a usage"`

	Hidden bool `json:"hidden,omitzero" jsonschema:"only in a last row, whose doc and id are empty: it adds up the charges that the caller may not see"`
}

var ledgerParameters = append(slices.Clone(dayParameters), freshParameter, endMarkParameter)

func (s *server) charges(c *call) error { return c.streamLedger(false) }

func (s *server) overruns(c *call) error { return c.streamLedger(true) }

func (c *call) streamLedger(overruns bool) error {
	day, err := c.day()
	if err != nil {
		return err
	}
	if err := c.chargeAnswer(tokens.LedgerRowsHeld * rowBytes); err != nil {
		return err
	}
	return c.download("the ledger", string(ledgerMedia), func(to io.Writer) error {
		return c.writeLedger(tokens.LedgerQuery{At: day, Overruns: overruns, BeginBy: c.req.FirstDue()}, to)
	})
}

// writeLedger writes a chargeAnswer a line.
func (c *call) writeLedger(q tokens.LedgerQuery, to io.Writer) error {
	w := bufio.NewWriterSize(to, textPiece)
	var hiddenTokens int64
	var hidden pool.Money
	q.Visit = func(charge tokens.Charge) error {
		if c.who.access.HidesCharge(c.who.grant(), charge.Doc, charge.Matter) {
			hiddenTokens, hidden = hiddenTokens+charge.Tokens, hidden.Plus(charge.Money())
			return nil
		}
		_, err := w.Write(appendCharge(w.AvailableBuffer(), charge))
		return err
	}
	if _, err := tokens.ChargesOp.Do(&c.req, q); err != nil {
		return err
	}
	if hiddenTokens > 0 {
		rest := chargeAnswer{Tokens: hiddenTokens, Hidden: true}
		if hidden.Priced > 0 {
			rest.Cost = &hidden.Cost
		}
		row, err := json.Marshal(rest)
		if err != nil {
			return err
		}
		w.Write(append(row, '\n')) // Flush reports a failure.
	}
	return w.Flush()
}

func appendCharge(b []byte, charge tokens.Charge) []byte {
	text := func(field, value string) { b = appendQuoted(append(b, field...), value) }
	number := func(field string, value int64) { b = strconv.AppendInt(append(b, field...), value, 10) }
	text(`{"doc":`, charge.Doc)
	text(`,"id":`, charge.ID)
	number(`,"tokens":`, charge.Tokens)
	if charge.Call != "" {
		text(`,"call":`, charge.Call)
		text(`,"model":`, charge.Model)
		split := spend.SplitOf(charge.Tokens, charge.Counts)
		number(`,"input":`, split.Input)
		number(`,"cache_read":`, split.CacheRead)
		number(`,"cache_write":`, split.CacheWrite)
		number(`,"output":`, split.Output)
		number(`,"unknown":`, split.Unknown)
		if money := charge.Money(); money.Priced > 0 {
			number(`,"cost":`, money.Cost)
		}
	}
	if charge.UnixMS != 0 {
		b = append(time.UnixMilli(charge.UnixMS).UTC().AppendFormat(append(b, `,"time":"`...), time.RFC3339Nano), '"')
	}
	if charge.Matter != "" {
		text(`,"matter":`, charge.Matter)
	}
	if charge.For != "" {
		text(`,"for":`, charge.For)
	}
	return append(b, "}\n"...)
}

type limitRequest struct {
	Limit *int64 `json:"limit"`
}

type limitAnswer struct {
	Limit int64 `json:"limit"`
	Stale bool  `json:"stale"`
}

func (s *server) limit(c *call) error {
	limit, err := c.readSetting(setting.Limit, false)
	if err != nil {
		return err
	}
	return c.reply(limitAnswer{limit.Value.Numbers[0], c.stale()})
}

func (s *server) setLimit(c *call) error {
	var request limitRequest
	if err := s.decode(c, &request); err != nil {
		return err
	}
	if request.Limit == nil {
		return problem.New(problem.BadRequest, "limit is required: the pool always has one")
	}
	if err := checkTokens("limit", *request.Limit, 0); err != nil {
		return err
	}
	c.detail = strconv.FormatInt(*request.Limit, 10)
	change := admin.SettingChange{Kind: setting.Limit, Value: setting.Value{Numbers: [2]int64{*request.Limit}}}
	if _, err := c.changeSetting(change); problem.Has(err, problem.NoHeadroom) {
		// The contract keeps 429 for tokens that a client wants to spend.
		return problem.New(problem.CutOff, "this site could not gather the unspent tokens in time: send the same request again")
	} else if err != nil {
		return err
	}
	return c.reply(request)
}
