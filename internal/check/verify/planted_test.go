package verify

import (
	"errors"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"quillmesh.dev/quillmesh/internal/check/verify/drive"
	"quillmesh.dev/quillmesh/internal/check/verify/judge"
	"quillmesh.dev/quillmesh/internal/check/verify/record"
	"quillmesh.dev/quillmesh/internal/check/verify/report"
)

// modelLoad starts three sites of the model, and returns a load for them.
func newModel(bug string) *model {
	return &model{bug: bug, limit: 20_000, docs: map[string]*modelDoc{}}
}

func modelLoad(t *testing.T, bug string) drive.Config { return newModel(bug).load(t) }

func (m *model) load(t *testing.T) drive.Config {
	load := drive.Config{
		HTTP: drive.NewHTTP(nil), Seed: 7, Recorders: 1, Docs: 2, Size: 1600, Rate: 3000, Clashes: 30, Duration: 100 * time.Millisecond, Clients: 8,
		Watchers: 4, Limit: m.limit, Period: 24 * time.Hour, Patience: time.Minute,
	}
	for _, site := range []string{"a", "b", "c"} {
		server := httptest.NewServer(m.site(site))
		t.Cleanup(server.Close)
		load.Nodes = append(load.Nodes, record.Node{Site: site, Name: site + "1", URL: server.URL})
	}
	return load
}

// oneRound runs a round, and gives the cluster the given time for each step of its closing.
func oneRound(t *testing.T, driver *drive.Driver, patience time.Duration) *judge.Verdict {
	t.Helper()
	dir := t.TempDir()
	round, err := driver.Begin(t.Context(), dir)
	if err != nil {
		t.Fatal(err)
	}
	driver.Patience = patience
	if err := errors.Join(round.Load(t.Context()), round.Finish(t.Context(), round.Now())); err != nil {
		t.Fatal(err)
	}
	return mustJudge(t, dir)
}

func modelDriver(t *testing.T, bug string) *drive.Driver {
	driver, err := drive.New(modelLoad(t, bug))
	if err != nil {
		t.Fatal(err)
	}
	return driver
}

func mustJudge(t *testing.T, dir string) *judge.Verdict {
	t.Helper()
	verdict, err := judge.Judge(dir)
	if err != nil {
		t.Fatal(err)
	}
	return verdict
}

func printed(v *judge.Verdict) string {
	var text strings.Builder
	report.Round(&text, v)
	return text.String()
}

func mustFind(t *testing.T, v *judge.Verdict, rule string) {
	t.Helper()
	if !slices.ContainsFunc(v.Findings, func(f *judge.Finding) bool { return f.Name == rule }) {
		t.Errorf("the checker did not find %s:\n%s", rule, printed(v))
	}
}

func mustBeRight(t *testing.T, v *judge.Verdict) {
	t.Helper()
	if len(v.Wrong()) > 0 || v.Count("edits acknowledged") == 0 {
		t.Errorf("%s", printed(v))
	}
}

func TestPlantedBugs(t *testing.T) {
	t.Parallel()
	for bug, rule := range map[string]string{
		// 1. Durable
		"drops edits":      "lost-edit",
		"drops deletes":    "lost-edit",
		"deletes too much": "lost-text",
		// 2. Convergent
		"merges in another order": "diverged",
		"inserts at the start":    "order",
		"is off by one":           "torn-text",
		// 3. Causal
		"shows effects before their causes": "missing-cause",
		"hides its own writes":              "own-writes",
		"ignores after":                     "after",
		// 4. Never overspent
		"overspends":                 "over-limit",
		"forgets IDs":                "applied-twice",
		"charges for retries":        "charged-twice",
		"forgets to charge":          "wrong-charge",
		"applies what it refuses":    "refusal-applied",
		"loses a site's ledger rows": "ledgers-differ",
		// 5. Honest
		"labels an old text with a new version": "two-texts",
		"understates its lag":                   "staleness",
		"takes back what it showed":             "vanished",
		"shows edits in part":                   "part-edit",
		"ignores fresh":                         "fresh",
		"mislabels a watcher's edits":           "watch",
	} {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			mustFind(t, oneRound(t, modelDriver(t, bug), 3*time.Second), rule) // Some bugs never let the round close.
		})
	}
}

func TestPlantedBugsInLargeEdits(t *testing.T) {
	t.Parallel()
	for _, bug := range []string{"", "cuts a paste short", "skips one of many patches"} {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			load := modelLoad(t, bug)
			load.Pasters, load.Rate, load.Clashes = 12, 500, 5
			driver, err := drive.New(load)
			if err != nil {
				t.Fatal(err)
			}
			if verdict := oneRound(t, driver, time.Minute); bug == "" {
				mustBeRight(t, verdict)
			} else {
				mustFind(t, verdict, "lost-edit")
			}
		})
	}
}

func TestPlantedBugsInTheAgentsTools(t *testing.T) {
	t.Parallel()
	for bug, rule := range map[string]string{
		"":                                 "",
		"leaves the quotation's last word": "lost-edit",
		"searches one word further on":     "wrong-answer",
		"forgets a site's names":           "lost-name",
		"names the version before":         "lost-name",
		"lists too few":                    "lost-document",
	} {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			if verdict := roundWithTools(t, bug); bug == "" {
				mustBeRight(t, verdict)
			} else {
				mustFind(t, verdict, rule)
			}
		})
	}
}

// roundWithTools begins afresh if the model itself, and not the checker, says that its bug has left nothing to find.
func roundWithTools(t *testing.T, bug string) *judge.Verdict {
	for range 10 {
		m := newModel(bug)
		load := m.load(t)
		load.Tools, load.Duration = true, 2*load.Duration
		driver, err := drive.New(load)
		if err != nil {
			t.Fatal(err)
		}
		verdict := oneRound(t, driver, time.Minute)
		if !m.leftOversAreGone() {
			return verdict
		}
		t.Log("the bug left no trace in the final texts")
	}
	t.Fatal("no round set up the case")
	return nil
}

func TestSoundModelPassesRoundAfterRound(t *testing.T) {
	t.Parallel()
	driver := modelDriver(t, "")
	verdicts := []*judge.Verdict{oneRound(t, driver, time.Minute), oneRound(t, driver, time.Minute)}
	for _, verdict := range verdicts {
		mustBeRight(t, verdict)
	}
	if err := report.Write(filepath.Join(t.TempDir(), "report.html"), verdicts); err != nil {
		t.Error(err)
	}
}

func TestRecordersWithClocksADayApart(t *testing.T) {
	t.Parallel()
	load, dir := modelLoad(t, ""), t.TempDir()
	load.Recorders = 2
	var recorders errgroup.Group
	for i := range load.Recorders {
		load := load
		load.Recorder = i
		recorders.Go(func() error { return Record(t.Context(), load, dir) })
	}
	if err := recorders.Wait(); err != nil {
		t.Fatal(err)
	}
	mustBeRight(t, mustJudge(t, doctor(t, dir, func(recorder int, e *record.Event) []record.Event {
		if recorder == 1 {
			delay(e, 24*time.Hour)
		}
		return nil
	})))
}
