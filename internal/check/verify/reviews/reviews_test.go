package reviews

import (
	"encoding/json"
	"flag"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// -plant shows that the check can fail: it caught all nine planted bugs. Off because it builds a program for each; turn it on after a change
// to the check. See journal/measurements/review-check.md.
var plant = flag.Bool("plant", false, "build programs with planted bugs, and check each: a few minutes")

func recordOf(t *testing.T, binary string, check Check) *Record {
	check.Lab, check.Seed = lab.Config{Binary: binary, Dir: t.TempDir()}, 1
	record, err := check.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return record
}

func first[T any](t *testing.T, from []T, fits func(T) bool) T {
	i := slices.IndexFunc(from, fits)
	if i < 0 {
		t.Fatalf("the run has no %T to doctor", from)
	}
	return from[i]
}

// TestTheJudgePassesARealRunAndNoDoctoredOne changes one thing at a time in the record of a short run.
func TestTheJudgePassesARealRunAndNoDoctoredOne(t *testing.T) {
	real := recordOf(t, labtest.Binary(t), Check{Agents: 30, Reviewers: 12, Duration: 5 * time.Second, Faults: []string{"kill", "isolate"}, Longest: 2 * time.Second})
	verdict := Judge(real)
	if t.Log(verdict); len(verdict.Findings) > 0 {
		t.Fatal("the run broke a rule")
	}
	encoded, _ := json.Marshal(real)

	var r *Record
	ok := Attempt{Status: http.StatusOK, Answer: Answer{State: "applied"}}
	rewrite := func(state client.State) *Rewrite {
		return first(t, r.Rewrites, func(w *Rewrite) bool { return w.Doc == contested && w.outcomes()[state] })
	}
	end := func(doc string) *End {
		return &r.Ends[slices.IndexFunc(r.Ends, func(e End) bool { return e.Doc == doc })]
	}
	for _, doctored := range []struct {
		rule   string
		doctor func()
	}{
		{"rivals-applied", func() { rewrite(client.StateOutdated).Attempts = []Attempt{ok} }},
		{"garbled", func() { r.Texts[r.Reads[0].Text] = strings.Replace(r.Texts[r.Reads[0].Text], "\n", " days\n", 1) }},
		{"stale-read", func() {
			r.Reads[0].FreshAt, r.Reads[0].Doc, r.Texts[r.Reads[0].Text] = time.Hour, contested, r.Originals[contested]
		}},
		{"undecided", func() {
			rewrite(client.StateOutdated).Attempts = []Attempt{{Status: http.StatusAccepted, Answer: Answer{State: "pending"}}}
		}},
		{"falsely-outdated", func() { w := rewrite(client.StateOutdated); w.Old = wordsOf(lines(end(contested).Text)[w.Line]) }},
		{"wrong-wording", func() { rewrite(client.StateOutdated).Attempts[0].Current = &client.Wording{Text: "half a"} }},
		{"decided-twice", func() { rewrite(client.StateApplied).Decisions = []*Request{{ID: "reject", Attempts: []Attempt{ok}}} }},
		{"unasked", func() { rewrite(client.StateApplied).Mode = client.Suggest }},
		{"wrong-answer", func() { r.Rewrites[0].Attempts[0].Status = http.StatusConflict }},
		{"wrong-charge", func() { e := end(contested); e.Charges = append(e.Charges, e.Charges[0]) }},
		{"wrong-list", func() { e := end(contested); e.Suggestions = e.Suggestions[1:] }},
		{"lists-differ", func() { end(contested).Suggestions[0].Reason = "another" }},
		{"lists-differ", func() { r.Listings = []Listing{{Hash: "one"}, {Hash: "another"}} }},
		{"wrong-comment", func() { end(negotiated).Comments[0].To++ }},
		{"silent-garble", func() { first(t, r.Clashes, func(c *Clash) bool { return c.rivals() != nil }).Listed["any"] = nil }},
		{"false-conflict", func() { e := end(clashing); e.Conflicts = append(e.Conflicts, client.Conflict{From: len(e.Text)}) }},
		{"wrong-history", func() { e := end(contested); e.History = e.History[1:] }},
		{"wrong-history", func() { end(contested).History[0].Author = "another" }},
		{"wrong-history", func() { end(contested).History[0].Patches[0].Deleted += " not" }},
		{"histories-differ", func() { end(clashing).Past["history?suggestions=true"]++ }},
		{"settled-twice", func() {
			c := first(t, r.Clashes, func(c *Clash) bool { return c.Settles != nil })
			c.Settles = append(c.Settles, &Change{Request: Request{Attempts: []Attempt{ok}}})
		}},
	} {
		r = new(Record)
		if err := json.Unmarshal(encoded, r); err != nil {
			t.Fatal(err)
		}
		if doctored.doctor(); Judge(r).Findings[doctored.rule] == nil {
			t.Errorf("the judge misses %s", doctored.rule)
		}
	}
}

var plantedBugs = []struct{ name, rule, file, from, to string }{
	{"a rival in flight is ignored", "rivals-applied", "core/decider/pipeline.go", "(busy.words, r.Span.Touches)", "(busy.words[:0], r.Span.Touches)"},
	{"words added at the end change nothing", "garbled", "front/api/suggestions.go", "if p.Delete > 0 || 0 < p.At && p.At < length {", "if p.At >= 0 {"},
	{"a verdict in flight is ignored", "decided-twice", "core/decider/pipeline.go", "a.subjects[f.subject] = true", ""},
	{"a verdict is given before its commit", "stale-read", "core/service/verdict.go", "applied || record.Applied()", "record != nil"},
	{"each copy of a suggestion is another", "wrong-answer", "core/service/signer.go", "\t\tw.Text(e.Digest)\n", "\t\tdocument.WriteBody(w, e.body())\n"},
	{"a suggestion is free", "wrong-charge", "ops/reviews/propose.go", "\t\tedit.Patches = nil\n", "\t\tedit.Patches, edit.Tokens = nil, 0\n"},
	{"a conflict is settled again", "settled-twice", "core/review/decision.go", " || d.SettledSince(s.Base, old.Span().From, old.Span().To)", ""},
	{"a rewrite is applied on the newest text", "silent-garble", "core/review/decision.go", "return old.accept().answering(Request{ID: r.ID, Span: old.Span()}, s.Base)", "return s.accept().answering(r, t.at)"},
	{"a list is of the newest version", "lists-differ", "ops/reviews/review_lists.go", "fill(a.Reading.Text, a.Reading.At, &page)", "fill(a.Reading.Text, a.Reading.Text.Version(), &page)"},
}

func TestPlantedBugs(t *testing.T) {
	for _, bug := range plantedBugs {
		build := labtest.Plant(t, bug.file, bug.from, bug.to)
		if *plant {
			t.Run(bug.name, func(t *testing.T) {
				t.Parallel()
				verdict := Judge(recordOf(t, build(t), Check{Agents: 40, Reviewers: 24, Duration: 15 * time.Second}))
				if t.Log(verdict); verdict.Findings[bug.rule] == nil {
					t.Errorf("the judge misses %s", bug.rule)
				}
			})
		}
	}
}
