package calls

import (
	"encoding/json"
	"flag"
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/standin"
)

// -plant shows that the check can fail. Off because it builds a program for each bug; turn it on after a change to the check. Its gain was not
// measured; see journal/decisions/true-spend.md.
var plant = flag.Bool("plant", false, "build programs with planted bugs, and check each: a few minutes")

func finds(v Verdict, rule string) bool {
	return slices.ContainsFunc(v.Findings, func(f Finding) bool { return f.Rule == rule })
}

func mustRun(t *testing.T, check Check) *Record {
	check.Lab.Dir = t.TempDir()
	record, err := check.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return record
}

// TestARealRunPassesAndADoctoredOneDoesNot changes one thing at a time in the record of a short run.
func TestARealRunPassesAndADoctoredOneDoesNot(t *testing.T) {
	real := mustRun(t, Check{
		Lab: lab.Config{Binary: labtest.Binary(t), PoolPeriod: 2 * time.Second}, Seed: 1, Agents: 24, Duration: 6 * time.Second,
		Faults: []string{"kill", "isolate"}, Longest: 2 * time.Second, Hasty: true,
	})
	verdict := Judge(real)
	if t.Log(verdict); len(verdict.Findings) > 0 || verdict.Exact == 0 {
		t.Fatal("the run broke a rule, or charged nothing")
	}

	// Each doctor is given a call that was charged exactly, and its row at the first site.
	for rule, doctor := range map[string]func(r *Record, c *Call, row *Row){
		"forgiven":       func(_ *Record, _ *Call, row *Row) { row.Tokens-- },
		"overcharged":    func(r *Record, c *Call, row *Row) { row.Tokens, r.Faults, c.Released = row.Tokens+1, nil, false },
		"charged-twice":  func(r *Record, _ *Call, row *Row) { r.Ledgers[lab.Varnholm] = append(r.Ledgers[lab.Varnholm], *row) },
		"called-twice":   func(r *Record, _ *Call, _ *Row) { r.Bill = append(r.Bill, r.Bill...) },
		"refusal-called": func(_ *Record, c *Call, _ *Row) { c.Status = 429 },
		"wrong-day":      func(r *Record, _ *Call, row *Row) { row.Day = row.Day.Add(time.Hour) },
		"wrong-charge":   func(_ *Record, c *Call, row *Row) { c.Edits = []Ack{{ID: "another", Tokens: row.Tokens}} },
		"edit-refused":   func(_ *Record, c *Call, _ *Row) { c.Edits = []Ack{{Failure: "429 Too Many Requests"}} },
		"ledgers-differ": func(r *Record, _ *Call, _ *Row) { r.Ledgers[lab.Northmoor] = r.Ledgers[lab.Northmoor][1:] },
		"over-limit":     func(r *Record, _ *Call, row *Row) { r.Limit = row.Tokens - 1 },
		"over-budget":    func(r *Record, c *Call, row *Row) { r.Budgets[c.Doc] = Budget{Agent: row.Tokens - 1} },
		"unheld": func(r *Record, _ *Call, row *Row) {
			r.Samples = []Sample{{Asked: time.Now().Add(time.Minute), Day: row.Day}}
		},
	} {
		var r Record
		if encoded, err := json.Marshal(real); err != nil || json.Unmarshal(encoded, &r) != nil {
			t.Fatal("the record cannot be copied", err)
		}
		call, row := exactlyCharged(&r)
		if doctor(&r, call, row); !finds(Judge(&r), rule) {
			t.Errorf("the judge misses %s", rule)
		}
	}
}

func TestAFaultExcusesACallOnlyWhileItMayBeRunning(t *testing.T) {
	sent := time.Unix(1000, 0)
	for _, c := range []struct {
		heard, fault time.Duration // After it was sent.
		excused      bool
	}{
		{100 * time.Millisecond, 2 * time.Second, true},
		{100 * time.Millisecond, 2500 * time.Millisecond, false},
		{2800 * time.Millisecond, 3100 * time.Millisecond, true},
		{2800 * time.Millisecond, 5 * time.Second, false},
	} {
		j := judge{
			Record: &Record{Faults: []Fault{{From: sent.Add(c.fault), To: sent.Add(time.Minute)}}},
			bill:   map[string][]standin.Billed{"m": {{At: sent.Add(c.heard)}}},
		}
		if excused := j.disturbed(&Call{Model: "m", Sent: sent}); excused != c.excused {
			t.Errorf("heard after %v, with a fault after %v: excused is %v", c.heard, c.fault, excused)
		}
	}
}

func exactlyCharged(r *Record) (*Call, *Row) {
	rows := r.Ledgers[lab.Varnholm]
	for _, line := range r.Bill {
		if i := slices.IndexFunc(rows, func(row Row) bool { return row.Model == line.Model && row.Tokens == line.Tokens }); i >= 0 {
			return r.Calls[slices.IndexFunc(r.Calls, func(c *Call) bool { return c.Model == line.Model })], &rows[i]
		}
	}
	return nil, nil
}

var plantedBugs = []struct{ name, rule, file, from, to string }{
	{"an expired debt is forgiven", "forgiven", "core/pool/debts.go", "append(t.ops, d.about(opPay))", "append(t.ops, Op{kind: opReport, Day: d.day, hold: d.id, frees: d.tokens})"},
	{"a broken stream costs nothing", "forgiven", "front/gateway/price.go", "outcome{unknown, held}", "outcome{unknown, 0}"},
	{"cached tokens are not counted", "forgiven", "front/gateway/anthropic.go", "m.input+m.cacheWrite+m.cacheRead,", "m.input,"},
	{"a response's input is not counted", "forgiven", "front/gateway/responses.go", "count(*usage.Input, *usage.Output, usage.Total)", "count(1, *usage.Output, 0)"},
	{"a stream is dropped with its agent", "overcharged", "front/gateway/stream.go", "&& events.Scan() {", "&& !a.gone && events.Scan() {"},
	{"the provider is called without a hold", "refusal-called", "front/gateway/gateway.go", "\t\tc.withdraw(err)\n", "\t\tc.withdraw(err)\nc.sendCapped(g.life)\n"},
	{"any site pays a debt", "charged-twice", "core/pool/debts.go", "p.elsewhere = !a.keeps(d.keeper)", ""},
	{"a debt is not taken from the quota", "over-limit", "core/pool/book.go", "-spent-held)", "-spent-min(held, 0))"},
	{"a budget is not checked for an agent", "over-budget", "core/pool/budgets.go", "budget.Agent != NoLimit && s.agent != 0", "false"},
	{"a past day's debts are not shown", "unheld", "ops/tokens/totals.go", "sum.Held = sum.Owed", "sum.Held = 0"},
}

func TestPlantedBugs(t *testing.T) {
	for _, bug := range plantedBugs {
		build := labtest.Plant(t, bug.file, bug.from, bug.to)
		if !*plant {
			continue
		}
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			verdict := Judge(mustRun(t, Check{Lab: lab.Config{Binary: build(t)}, Seed: 1, Agents: 48, Duration: 15 * time.Second}))
			if t.Log(verdict); !finds(verdict, bug.rule) {
				t.Errorf("the judge misses %s", bug.rule)
			}
		})
	}
}
