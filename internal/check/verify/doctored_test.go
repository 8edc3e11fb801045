package verify

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/judge"
	"quillmesh.dev/quillmesh/internal/check/verify/record"
	"quillmesh.dev/quillmesh/internal/lab"
)

// doctor copies a record, letting alter change each event and add others before it.
func doctor(t *testing.T, dir string, alter func(recorder int, e *record.Event) []record.Event) string {
	t.Helper()
	files, err := record.Find(dir)
	if err != nil {
		t.Fatal(err)
	}
	doctored := t.TempDir()
	for _, f := range files {
		out, err := record.Create(doctored, f.Recorder, f.Part)
		if err != nil {
			t.Fatal(err)
		}
		err = f.Each(func(e record.Event) {
			for _, added := range alter(f.Recorder, &e) {
				out.Write(added)
			}
			out.Write(e)
		})
		if err := errors.Join(err, out.Close()); err != nil {
			t.Fatal(err)
		}
	}
	return doctored
}

// delay moves an edit, a read or a watcher's event later.
func delay(e *record.Event, by time.Duration) {
	switch {
	case e.Edit != nil:
		e.Edit.BaseNewest += by
		for i := range e.Edit.Attempts {
			e.Edit.Attempts[i].Sent += by
			e.Edit.Attempts[i].Done += by
		}
	case e.Read != nil:
		e.Read.Sent, e.Read.Done = e.Read.Sent+by, e.Read.Done+by
	case e.Watch != nil:
		e.Watch.At += by
	}
}

// stall has the first node acknowledge nothing.
func stall(a *record.Attempt) {
	if a.Node == 0 {
		a.Sent, a.Status, a.Code = 0, 503, "cut_off"
	}
}

// TestDoctoredRecords plants the bugs that concern faults and time, which the model has none of, in a sound record.
func TestDoctoredRecords(t *testing.T) {
	t.Parallel()
	load, dir := modelLoad(t, ""), t.TempDir()
	load.Local = true
	if err := Record(t.Context(), load, dir); err != nil {
		t.Fatal(err)
	}
	mustBeRight(t, mustJudge(t, dir))

	add := func(added record.Event) func(*record.Event) []record.Event {
		return func(e *record.Event) []record.Event {
			if e.End == nil {
				return nil
			}
			return []record.Event{added}
		}
	}
	change := func(alter func(*record.Event)) func(*record.Event) []record.Event {
		return func(e *record.Event) []record.Event { alter(e); return nil }
	}
	attempts := func(alter func(*record.Attempt)) func(*record.Event) []record.Event {
		return change(func(e *record.Event) {
			for i := 0; e.Edit != nil && i < len(e.Edit.Attempts); i++ {
				alter(&e.Edit.Attempts[i])
			}
		})
	}
	for rule, alter := range map[string]func(*record.Event) []record.Event{
		"ack-alone":     add(record.Event{Fault: &record.Fault{To: time.Hour, Over: time.Hour, Isolated: []string{"a"}}}),
		"lost-document": add(record.Event{Read: &record.Read{Call: record.Call{Status: 404, Code: "no_such_document"}}}),
		"no-recovery":   add(record.Event{Fault: &record.Fault{Failure: "a1 is not ready"}}),
		"slow-start":    add(record.Event{Fault: &record.Fault{Ready: 4 * time.Second}}),
		"over-limit":    add(record.Event{Limit: &record.Limit{Call: record.Call{Status: 200}, Limit: 1}}),
		"slow-answer":   attempts(func(a *record.Attempt) { a.Done += 6 * time.Second }),
		"early-day":     attempts(func(a *record.Attempt) { a.Day = "2200-01-01T00:00:00Z" }),
		"wrong-answer": attempts(func(a *record.Attempt) {
			if a.Refused() {
				a.Status, a.Code = 410, "version_too_old"
			}
		}),
		"stalled": attempts(stall),
		"slow-convergence": change(func(e *record.Event) {
			if e.Closing != nil {
				e.Closing.Agreed += 4 * time.Second
			}
		}),
		"unread": func(e *record.Event) []record.Event {
			if e.Read != nil {
				e.Read.Status, e.Read.Code = 503, "cut_off"
			}
			return add(record.Event{Fault: &record.Fault{To: time.Hour, Over: time.Hour, Isolated: []string{"a"}}})(e)
		},
		"stranded": change(func(e *record.Event) {
			if e.Header != nil {
				e.Header.Limit *= 2
			}
		}),
		"no-status": change(func(e *record.Event) {
			if e.Watch != nil && e.Watch.Kind == "status" {
				e.Watch.At += 4 * time.Second
			}
		}),
		"hold": change(func(e *record.Event) {
			if e.Ledger != nil {
				e.Ledger.Totals.Held = 1
			}
		}),
	} {
		t.Run(rule, func(t *testing.T) {
			mustFind(t, mustJudge(t, doctor(t, dir, func(_ int, e *record.Event) []record.Event { return alter(e) })), rule)
		})
	}

	t.Run("an answer about the pool is held to its own limit", func(t *testing.T) {
		over := add(record.Event{Pool: &record.Pool{Call: record.Call{Status: 200}, Totals: record.Totals{Limit: 10, Spent: 6, Held: 5}}})
		mustFind(t, mustJudge(t, doctor(t, dir, func(_ int, e *record.Event) []record.Event { return over(e) })), "over-limit")
	})

	t.Run("a healthy site's pool is not stale", func(t *testing.T) {
		for _, pool := range []*record.Pool{{Call: record.Call{Status: 200}, Totals: record.Totals{Stale: true}}, {Call: record.Call{Status: 503, Code: "behind"}}} {
			mustFind(t, mustJudge(t, doctor(t, dir, func(_ int, e *record.Event) []record.Event { return add(record.Event{Pool: pool})(e) })), "stale-pool")
		}
	})

	t.Run("neither a drain nor a split inside a site excuses a stall", func(t *testing.T) {
		for name, c := range map[string]struct {
			faults    map[string]string // Kinds, and the site of each.
			convicted bool
		}{
			"a drain":                    {map[string]string{"drain": "a"}, true},
			"a drain, and a lost site":   {map[string]string{"drain": "a", "kill": "b"}, true},
			"both at the other sites":    {map[string]string{"drain": "b", "kill": "c"}, true},
			"a split":                    {map[string]string{"split-site": "a"}, true},
			"a split, and a node killed": {map[string]string{"split-site": "a", "kill": "a"}, false},
			"two lost sites":             {map[string]string{"pause": "b", "kill": "c"}, false},
		} {
			verdict := mustJudge(t, doctor(t, dir, func(_ int, e *record.Event) (added []record.Event) {
				attempts(stall)(e)
				for kind, site := range c.faults {
					added = append(added, add(record.Event{Fault: &record.Fault{Kind: kind, Sites: []string{site}, To: time.Hour, Over: time.Hour}})(e)...)
				}
				return added
			}))
			// Only the planted stall counts: on a busy machine the record may have late moments of its own.
			planted := func(e judge.Example) bool { return strings.HasPrefix(e.Detail, "a acknowledged no edit") }
			found := slices.ContainsFunc(verdict.Findings, func(f *judge.Finding) bool {
				return f.Name == "stalled" && slices.ContainsFunc(f.Examples, planted)
			})
			if found != c.convicted {
				t.Errorf("during %s:\n%s", name, printed(verdict))
			}
		}
	})

	t.Run("only a wrong clock excuses refusing an edit that its hold covers", func(t *testing.T) {
		for kind, convicted := range map[string]bool{"kill": true, "clock": false} {
			hold := &record.Hold{Call: record.Call{Status: 200}, Reservation: "h", Tokens: 1e6, TTL: time.Hour}
			verdict := mustJudge(t, doctor(t, dir, func(_ int, e *record.Event) []record.Event {
				if e.Header != nil {
					// The day's first second is not judged, so the round is moved to its noon.
					day := e.Header.Began.Truncate(24 * time.Hour)
					e.Header.Began, hold.Day = day.Add(12*time.Hour), day.UTC().Format(time.RFC3339)
				}
				if e.Edit != nil {
					e.Edit.Reservation = hold.Reservation
				}
				return append(add(record.Event{Hold: hold})(e), add(record.Event{Fault: &record.Fault{Kind: kind, To: time.Hour, Over: time.Hour}})(e)...)
			}))
			if found := slices.ContainsFunc(verdict.Findings, func(f *judge.Finding) bool { return f.Name == "hold" }); found != convicted {
				t.Errorf("during a %s:\n%s", kind, printed(verdict))
			}
		}
	})

	t.Run("no fault excuses two contents under one ID", func(t *testing.T) {
		for _, kind := range []string{"drain", "kill", "kill-all"} {
			sites := lab.Sites
			if kind == "kill" {
				sites = sites[:1]
			}
			var first *record.Edit
			verdict := mustJudge(t, doctor(t, dir, func(_ int, e *record.Event) []record.Event {
				if edit := e.Edit; edit != nil && edit.Tokens == 0 && edit.Attempts[0].OK() && first == nil {
					first = edit
				} else if first != nil && edit != nil && edit.Tokens == 0 && edit.Attempts[0].OK() && edit.Doc == first.Doc {
					edit.Request.ID = first.Request.ID
				}
				return add(record.Event{Fault: &record.Fault{Kind: kind, Sites: sites, To: time.Hour, Over: time.Hour}})(e)
			}))
			if !slices.ContainsFunc(verdict.Findings, func(f *judge.Finding) bool { return f.Name == "applied-twice" }) {
				t.Errorf("during a %s:\n%s", kind, printed(verdict))
			}
		}
	})

	t.Run("a record cut short is not judged", func(t *testing.T) {
		if _, err := judge.Judge(doctor(t, dir, func(_ int, e *record.Event) []record.Event { e.End = nil; return nil })); err == nil {
			t.Error("it was")
		}
	})
}
