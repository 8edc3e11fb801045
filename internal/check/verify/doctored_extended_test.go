package verify

import (
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/judge"
	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

// TestDoctoredRecordsOfTheExtendedFaults adds events to a sound record. Each case names a rule, and says whether it must convict.
func TestDoctoredRecordsOfTheExtendedFaults(t *testing.T) {
	t.Parallel()
	load, dir := modelLoad(t, ""), t.TempDir()
	load.Local = true
	if err := Record(t.Context(), load, dir); err != nil {
		t.Fatal(err)
	}

	// The added events are an hour after the record's own, which begins at the start of its day.
	const hour, day = time.Hour, 24 * time.Hour
	began, _ := time.Parse(time.RFC3339, modelDay)
	dayAfter := func(d time.Duration) string { return began.Add(d).Format(time.RFC3339) }
	call := func(node int, seconds float64, status int) record.Call {
		sent := hour + time.Duration(seconds*float64(time.Second))
		code := map[int]string{409: "id_reused", 503: "behind"}[status]
		return record.Call{Node: node, Sent: sent, Done: sent + time.Millisecond, Status: status, Code: code}
	}
	fault := func(f record.Fault) record.Event {
		f.From, f.To, f.Over = hour, hour+10*time.Second, hour+10*time.Second
		return record.Event{Fault: &f}
	}
	cutOff := fault(record.Fault{Kind: "isolate", Sites: []string{"b"}})
	attack := fault(record.Fault{Kind: "attack", ByClients: true, Sites: []string{"b"}})
	fastClocks := fault(record.Fault{Kind: "two-clocks", Ahead: 2 * day})
	poolOn := func(seconds float64, ahead time.Duration) record.Event {
		return record.Event{Pool: &record.Pool{Call: call(0, seconds, 200), Totals: record.Totals{Day: dayAfter(ahead)}}}
	}
	revoked := func(tries ...record.Call) record.Event {
		return record.Event{Revocation: &record.Revocation{Attempts: []record.Call{call(0, 0, 200)}, Tries: tries}}
	}
	waitedAtB := func(try record.Call) record.Event {
		attempt := call(1, 0, 200)
		attempt.Done += 3 * time.Second
		return record.Event{Revocation: &record.Revocation{Attempts: []record.Call{attempt}, Tries: []record.Call{try}}}
	}
	hold := func(seconds float64, status int) *record.Hold {
		return &record.Hold{Call: call(0, seconds, status), ID: "agent:1", Reservation: "h", Tokens: 5, Day: modelDay, TTL: time.Minute}
	}
	// The hold is granted at 0 s and freed at 2 s. Node b1 is asked for its list once.
	followed := func(again *record.Hold, seconds float64, listed int64) record.Event {
		return record.Event{Followed: &record.FollowedHold{
			ID: "agent:1", Hold: hold(0, 200), FreedBy: record.ByAdministrator, Freeing: []record.Call{call(0, 2, 204)},
			Again: again, Looks: []record.Look{{Call: call(1, seconds, 200), Tokens: listed}},
		}}
	}
	heldOn := func(ahead time.Duration, tokens int64) record.Event {
		return record.Event{Ledger: &record.Ledger{Day: dayAfter(ahead), Totals: record.Totals{Held: tokens}}}
	}
	empty := hold(0, 200)
	empty.Short = empty.Tokens
	refusedRelease := followed(nil, 1.5, 5)
	refusedRelease.Followed.Freeing[0].Status = 403

	type events = []record.Event
	for _, c := range []struct {
		name, rule string
		convicted  bool
		added      events
	}{
		{"a restart waits for what was retired", "stuck-start", true, events{cutOff, fault(record.Fault{Ready: 9 * time.Second, ReadyWithin: 3 * time.Second})}},
		{"a restart waits before the retirement", "stuck-start", false, events{cutOff, fault(record.Fault{Ready: 9 * time.Second})}},

		{"the day follows two fast clocks", "early-day", false, events{fastClocks, poolOn(5, 2*day)}},
		{"the day passes two fast clocks", "early-day", true, events{fastClocks, poolOn(5, 3*day)}},
		{"the day stays ahead afterwards", "early-day", true, events{fastClocks, poolOn(14, 2*day)}},
		{"the day follows one fast clock", "early-day", true, events{fault(record.Fault{Kind: "clock"}), poolOn(5, day)}},

		{"a revocation arrives in time", "slow-revocation", false, events{revoked(call(1, 1, 200), call(1, 2.1, 401))}},
		{"a revocation arrives late", "slow-revocation", true, events{attack, revoked(call(1, 2.1, 200))}},
		{"a revocation cannot reach a site", "slow-revocation", false, events{cutOff, revoked(call(1, 2.1, 200))}},
		{"a revocation waits at a site that is cut off", "slow-revocation", false, events{cutOff, waitedAtB(call(0, 2.5, 200))}},
		{"a revocation waits there, and its 200 comes too soon", "slow-revocation", true, events{cutOff, waitedAtB(call(0, 4, 200))}},
		{"a revocation waits there, and then arrives late", "slow-revocation", true, events{cutOff, waitedAtB(call(0, 5.1, 200))}},
		{"a revocation is refused", "slow-revocation", true, events{attack, {Revocation: &record.Revocation{Attempts: []record.Call{call(1, 0, 503)}}}}},
		{"a revocation is forgotten", "unrevoked", true, events{cutOff, revoked(call(1, 1, 401), call(1, 3, 200))}},
		{"a revocation never arrives", "unrevoked", true, events{cutOff, {Revocation: &record.Revocation{Attempts: []record.Call{call(0, 0, 200)}, Finally: []record.Call{call(1, 30, 200)}}}}},

		{"a hold stays on a date that two fast clocks showed", "hold", true, events{fastClocks, {Hold: hold(5, 200)}, heldOn(2*day, 5)}},
		{"a hold returns to that date", "hold", false, events{fastClocks, {Hold: hold(5, 200)}, heldOn(2*day, 0)}},
		{"more stays there than was reserved", "hold", true, events{fastClocks, {Hold: hold(5, 200)}, heldOn(2*day, 6)}},
		{"a hold stays on another date", "hold", true, events{fastClocks, {Hold: hold(5, 200)}, heldOn(3*day, 5)}},
		{"a hold stays after one fast clock", "hold", true, events{fault(record.Fault{Kind: "clock"}), {Hold: hold(5, 200)}, heldOn(0, 5)}},

		{"a hold has its tokens", "empty-hold", false, events{{Hold: hold(0, 200)}}},
		{"a hold has nothing", "empty-hold", true, events{cutOff, {Hold: empty}}},
		{"a new ID is called reused", "wrong-answer", true, events{{Hold: hold(0, 409)}}},
		{"a released ID is called reused", "wrong-answer", false, events{followed(nil, 1.5, 5), {Hold: hold(5, 409)}}},
		{"an administrator may not release", "wrong-answer", true, events{refusedRelease}},

		{"a hold is listed", "hold-list", false, events{followed(nil, 1.5, 5)}},
		{"a hold is not listed", "hold-list", true, events{followed(nil, 1.5, 0)}},
		{"a hold is not listed at a site that is cut off", "hold-list", false, events{cutOff, followed(nil, 1.5, 0)}},
		{"a freed hold is gone", "hold-list", false, events{followed(nil, 4.5, 0)}},
		{"a freed hold stays", "hold-list", true, events{followed(nil, 4.5, 5)}},
		{"a hold is granted again, and is not there", "hold-list", true, events{followed(hold(5, 200), 6.5, 0)}},
	} {
		t.Run(c.name, func(t *testing.T) {
			verdict := mustJudge(t, doctor(t, dir, func(_ int, e *record.Event) []record.Event {
				if e.Header != nil {
					e.Header.Began = began
				}
				if e.End != nil {
					return c.added
				}
				return nil
			}))
			if found := slices.ContainsFunc(verdict.Findings, func(f *judge.Finding) bool { return f.Name == c.rule }); found != c.convicted {
				t.Errorf("%s convicted: %v\n%s", c.rule, found, printed(verdict))
			}
		})
	}

	for name, c := range map[string]struct{ jumped, lowered time.Duration }{
		"a lowered limit binds today, whatever days two fast clocks opened": {-time.Minute, 0},
		"a limit that was lowered yesterday binds a date that they opened":  {-2*day - time.Minute, -day},
	} {
		t.Run(name, func(t *testing.T) {
			verdict := mustJudge(t, doctor(t, dir, func(_ int, e *record.Event) []record.Event {
				if e.Header != nil {
					e.Header.Began = began.Add(hour)
				}
				if e.End == nil {
					return nil
				}
				over := c.jumped + 30*time.Second
				earlier := &record.Fault{Kind: "two-clocks", Ahead: 2 * day, From: c.jumped, To: over, Over: over}
				return events{{Fault: earlier}, {Limit: &record.Limit{Call: record.Call{Sent: c.lowered, Done: c.lowered, Status: 200}, Limit: 1}}}
			}))
			if !strings.Contains(printed(verdict), "while the limit was 1,") {
				t.Error(printed(verdict))
			}
		})
	}

	t.Run("an edit is refused that the last of the pool would cover", func(t *testing.T) {
		const dearest = 302
		mustFind(t, mustJudge(t, doctor(t, dir, func(_ int, e *record.Event) []record.Event {
			if e.Header != nil {
				e.Header.Began, e.Header.Limit = began.Add(hour), e.Header.Limit+dearest
			}
			if e.Edit != nil && slices.ContainsFunc(e.Edit.Attempts, func(a record.Attempt) bool { return a.Status == 429 }) {
				delay(e, time.Minute) // until every hold has ended
			}
			return nil
		})), "stranded")
	})
}
