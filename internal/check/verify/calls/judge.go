package calls

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/standin"
)

// Record is all that the agents, the provider and the sites said.
type Record struct {
	Period  time.Duration
	Limit   int64
	Budgets map[string]Budget

	Calls    []*Call
	Bill     []standin.Billed
	Samples  []Sample
	Faults   []Fault
	Ledgers  map[string][]Row // By site, once every hold has ended.
	Failures []string         // Of the cluster to recover, or to end its holds.
}

// Budget has 0 for no cap.
type Budget struct{ Doc, Agent int64 }

// Call is one request to a gateway.
type Call struct {
	Model, Doc, Agent, Prompt string
	Sent                      time.Time
	Status                    int // 0 if there was no answer.
	Released                  bool
	Edits                     []Ack // Of the edits that named it.

	reservation string
}

// Ack is the answer to an edit.
type Ack struct {
	ID      string
	Tokens  int64
	Failure string // Begins with the status, if there was an answer.
}

// Sample is one answer about the pool, while the load ran.
type Sample struct {
	Node        string
	Asked, Day  time.Time
	Spent, Held int64
	Stale       bool
}

type Fault struct {
	What     string
	From, To time.Time
}

type Row struct {
	Day time.Time
	client.Charge
}

// Finding is one breach of a rule. docs/checking.md lists the rules.
type Finding struct{ Rule, Detail string }

// Verdict has the findings, and counts that show what the run reached.
type Verdict struct {
	Findings []Finding

	Calls, Refused, Billed   int // All that were sent; those that got 429; those that cost the provider tokens.
	Exact, WithEdit, Unknown int // Charged just their bill; of all that were charged, in an edit's entry; charged in full.
	Days, FullDays, FullCaps int // Days with charges; those that ended within a tenth of the limit; likewise for budgets.
	Samples                  int
	Bill, Ledger             int64
}

const (
	// A call is running, or its report is on its way, for at most a hang and this long. A fault may have cost it its report.
	callSlack = 3 * time.Second
	// Of that, this long may come after the provider has heard the call.
	answerSlack = 2 * time.Second
	// An answer that is not stale has all that was acknowledged this long before.
	staleAfter = time.Second
)

type judge struct {
	*Record
	Verdict
	bill map[string][]standin.Billed // By model, as are the rows.
	rows map[string][]Row
}

// Judge holds a record against promise 10.
func Judge(r *Record) Verdict {
	j := &judge{Record: r, bill: map[string][]standin.Billed{}, rows: map[string][]Row{}}
	for _, failure := range r.Failures {
		j.find("no-recovery", "%s", failure)
	}
	ledger := j.agreedLedger()
	for _, line := range r.Bill {
		j.bill[line.Model] = append(j.bill[line.Model], line)
	}
	for _, row := range ledger {
		j.rows[row.Model] = append(j.rows[row.Model], row)
	}
	for _, call := range r.Calls {
		j.call(call)
	}
	j.limits(ledger)
	j.samples()
	return j.Verdict
}

func (j *judge) find(rule, format string, args ...any) {
	j.Findings = append(j.Findings, Finding{rule, fmt.Sprintf(format, args...)})
}

func (j *judge) agreedLedger() []Row {
	sorted := func(site string) []Row {
		return slices.SortedFunc(slices.Values(j.Ledgers[site]), func(a, b Row) int { return cmp.Or(a.Day.Compare(b.Day), cmp.Compare(a.ID, b.ID)) })
	}
	first := sorted(lab.Sites[0])
	for _, site := range lab.Sites[1:] {
		if other := sorted(site); !slices.Equal(first, other) {
			j.find("ledgers-differ", "%s has %d rows, which are not the %d of %s", site, len(other), len(first), lab.Sites[0])
		}
	}
	return first
}

func (j *judge) call(c *Call) {
	j.Verdict.Calls++
	lines, rows := j.bill[c.Model], j.rows[c.Model]
	var line standin.Billed
	var row Row
	if len(lines) > 0 {
		line = lines[0]
	}
	if len(rows) > 0 {
		row = rows[0]
	}
	j.Verdict.Bill, j.Ledger = j.Verdict.Bill+line.Tokens, j.Ledger+row.Tokens
	count(&j.Refused, c.Status == http.StatusTooManyRequests)
	count(&j.Billed, line.Tokens > 0)
	count(&j.WithEdit, row.ID != row.Call)
	switch {
	case c.Status == http.StatusTooManyRequests && len(lines)+len(rows) > 0:
		j.find("refusal-called", "%s got 429, yet the provider heard it or it was charged", c.Model)
	case len(lines) > 1:
		j.find("called-twice", "the provider heard %s %d times", c.Model, len(lines))
	case len(rows) > 1:
		j.find("charged-twice", "%s has the rows %v", c.Model, rows)
	case row.Tokens < line.Tokens:
		j.find("forgiven", "%s (%s) was billed %d and charged %d", c.Model, c.Prompt, line.Tokens, row.Tokens)
	case row.Tokens == line.Tokens:
		count(&j.Exact, line.Tokens > 0)
	case j.mayBeUnknown(c):
		j.Unknown++
	default:
		j.find("overcharged", "%s (%s) was billed %d and charged %d, though nothing hid its outcome", c.Model, c.Prompt, line.Tokens, row.Tokens)
	}
	if len(rows) > 0 && len(lines) > 0 && (row.Doc != c.Doc || !j.mayBeDayOf(row.Day, c, line)) {
		j.find("wrong-day", "%s of %s was heard at %v, and charged to %s on %v", c.Model, c.Doc, line.At, row.Doc, row.Day)
	}
	for _, ack := range c.Edits {
		if strings.HasPrefix(ack.Failure, "4") {
			j.find("edit-refused", "an edit that names %s, and so is paid for, got %s", c.Model, ack.Failure)
		}
		if paysNothing := ack.Tokens == 0; !paysNothing && (ack.ID != row.ID || ack.Tokens != row.Tokens) {
			j.find("wrong-charge", "the edit %s was told that it paid %d for %s, whose row is %v", ack.ID, ack.Tokens, c.Model, row)
		}
	}
}

func count(n *int, counts bool) {
	if counts {
		*n++
	}
}

// mayBeUnknown reports whether the cluster has an excuse for charging a call in full.
func (j *judge) mayBeUnknown(c *Call) bool {
	return hidesUsage(c.Prompt) && len(j.bill[c.Model]) > 0 || c.Released || j.disturbed(c)
}

// disturbed reports whether a fault came near a call. A call may wait long for its hold, so one that the provider heard ends by that time.
func (j *judge) disturbed(c *Call) bool {
	end := c.Sent.Add(callSlack)
	if lines := j.bill[c.Model]; len(lines) > 0 {
		end = lines[0].At.Add(answerSlack)
	}
	return slices.ContainsFunc(j.Faults, func(f Fault) bool { return f.From.Before(end) && f.To.Add(callSlack).After(c.Sent) })
}

// mayBeDayOf allows any day that was open between the call's sending and the provider's hearing it. A fault may keep a day open for longer.
func (j *judge) mayBeDayOf(day time.Time, c *Call, line standin.Billed) bool {
	return !day.After(line.At) && (day.Add(j.Period+staleAfter).After(c.Sent) || j.disturbed(c))
}

// limits holds each day's ledger against the pool's limit and the budgets. No call is charged less than its bill, so they bound that too.
func (j *judge) limits(ledger []Row) {
	type account struct {
		day        time.Time
		doc, agent string
	}
	spent := map[account]int64{}
	for _, row := range ledger {
		agent, _, _ := strings.Cut(row.ID, "/")
		for _, a := range []account{{day: row.Day}, {row.Day, row.Doc, ""}, {row.Day, row.Doc, agent}} {
			spent[a] += row.Tokens
		}
	}
	for a, tokens := range spent {
		rule, limit, full := "over-budget", j.Budgets[a.doc].Agent, &j.FullCaps
		if a.doc == "" {
			rule, limit, full = "over-limit", j.Limit, &j.FullDays
			j.Days++
		} else if a.agent == "" {
			limit = j.Budgets[a.doc].Doc
		}
		if limit > 0 && tokens > limit {
			j.find(rule, "%v has spent %d of %d", a, tokens, limit)
		}
		count(full, limit > 0 && tokens > limit-limit/10)
	}
}

// samples checks that at every moment, a day's bill was at most its ledger and what was owed, and those at most the limit.
func (j *judge) samples() {
	billed := map[time.Time][]standin.Billed{}
	for _, line := range j.Record.Bill {
		if rows := j.rows[line.Model]; len(rows) > 0 {
			billed[rows[0].Day] = append(billed[rows[0].Day], line)
		}
	}
	for _, s := range j.Record.Samples {
		var bill int64
		for _, line := range billed[s.Day.UTC()] {
			if line.At.Before(s.Asked.Add(-staleAfter)) {
				bill += line.Tokens
			}
		}
		count(&j.Verdict.Samples, !s.Stale && bill > 0)
		if s.Spent+s.Held > j.Limit {
			j.find("over-limit", "%+v, with a limit of %d", s, j.Limit)
		} else if !s.Stale && bill > s.Spent+s.Held {
			j.find("unheld", "%+v, though the provider had billed %d", s, bill)
		}
	}
}

func (v Verdict) String() string {
	text := fmt.Sprintf("%d calls: %d got 429, and %d were billed. %d were charged exactly, and %d in full because their outcome was unknown; %d were charged with an edit.\n"+
		"The bill is %d tokens, and the ledger %d. Of %d days, %d ended within a tenth of the limit, as did %d budgets. %d answers about the pool were held against the bill so far.\n",
		v.Calls, v.Refused, v.Billed, v.Exact, v.Unknown, v.WithEdit, v.Bill, v.Ledger, v.Days, v.FullDays, v.FullCaps, v.Samples)
	shown := map[string]int{}
	for _, f := range v.Findings {
		shown[f.Rule]++
		if shown[f.Rule] <= 3 {
			text += fmt.Sprintf("WRONG %s: %s\n", f.Rule, f.Detail)
		}
	}
	return text + fmt.Sprintf("%d findings %v\n", len(v.Findings), strings.TrimPrefix(fmt.Sprint(shown), "map"))
}
