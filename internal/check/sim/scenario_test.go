package sim

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
)

const scenarios = "testdata/scenarios"

// TestScenarios plays each script in testdata, whose README lists the commands.
// The oracle of the random runs watches them too, so that -rewrite cannot bless a broken promise.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, scenarios, func(t *testing.T, path string) {
		datadriven.RunTest(t, path, newScenario().play)
	})
}

// A script that loses every notice of bounds comes out differently with them, so here only the oracle judges it.
func TestScenariosWithoutNoticesBreakNoPromiseWithThem(t *testing.T) {
	datadriven.Walk(t, scenarios, func(t *testing.T, path string) {
		script := string(must(os.ReadFile(path)))
		if !strings.Contains(script, "begin no-notices") {
			return
		}
		s := newScenario()
		datadriven.RunTestFromString(t, strings.ReplaceAll(script, "begin no-notices", "begin"), func(t *testing.T, d *datadriven.TestData) string {
			s.play(t, d)
			return d.Expected
		})
	})
}

func newScenario() *scenario {
	return &scenario{disks: map[string]*disk{}, edits: map[string]*edit{}, versions: map[string]*reading{}, waits: map[string]time.Duration{}}
}

// scenario is a World in which nothing goes wrong but what the script says.
type scenario struct {
	*World
	out      strings.Builder
	snapshot snapshot
	rules    []*rule
	disks    map[string]*disk
	edits    map[string]*edit
	versions map[string]*reading
	waits    map[string]time.Duration // the longest of each stream

	quickJobs time.Duration // as in Setup
}

// A scenario's one document is in the one shard that runs.
var scenarioDoc = docIn[0]

func (s *scenario) play(t *testing.T, d *datadriven.TestData) string {
	defer func() {
		if p := recover(); p != nil {
			d.Fatalf(t, "broken: panic: %v", p)
		}
	}()
	s.out.Reset()
	for line := range strings.Lines(d.Input) {
		c := parse(line)
		if commands[c.verb] == nil {
			d.Fatalf(t, "no such command: %s", line)
		}
		if commands[c.verb](s, c); s.failure != nil {
			d.Fatalf(t, "broken: %v\nduring: %s%s", s.failure, line, s.out.String())
		}
	}
	return s.out.String()
}

func (s *scenario) say(format string, args ...any) { fmt.Fprintf(&s.out, format+"\n", args...) }

// command is a line of a script: a verb, words, and options of the form key=value.
type command struct {
	verb    string
	words   []string
	options map[string]string
}

func parse(line string) command {
	fields := strings.Fields(line)
	c := command{verb: fields[0], options: map[string]string{}}
	for _, field := range fields[1:] {
		if key, value, ok := strings.Cut(field, "="); ok {
			c.options[key] = value
		} else {
			c.words = append(c.words, field)
		}
	}
	return c
}

func (c command) number(key string, otherwise int64) int64 {
	if c.options[key] == "" {
		return otherwise
	}
	return must(strconv.ParseInt(c.options[key], 10, 64))
}

func (c command) duration(key string, otherwise time.Duration) time.Duration {
	if c.options[key] == "" {
		return otherwise
	}
	return must(time.ParseDuration(c.options[key]))
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (s *scenario) site(name string) *site { return s.sites[name[len(name)-1]-'A'] }

func (s *scenario) named(name string) *process {
	switch site := s.site(name); name[:len(name)-1] {
	case "old":
		return site.zombie
	case "new":
		return site.learner
	default:
		return site.process
	}
}

func scenarioSetup(c command) Setup {
	t := replica.Standard
	t.Patience = 3500 * time.Millisecond // The scenarios hold messages back for nearly that long.
	t.DropAfter, t.WindowTime = c.duration("drop-after", t.DropAfter), c.duration("window", t.WindowTime)
	t.WindowEdits, t.CandidateEdits = uint64(c.number("window-edits", int64(t.WindowEdits))), 2
	t.ErasureWait, t.Beat = c.duration("erasure-wait", t.ErasureWait), c.duration("beat", t.Beat)
	if keep := c.duration("keep", 0); keep > 0 {
		t.History.Keep = func() time.Duration { return keep }
	}
	if slices.Contains(c.words, "forgetful") {
		t.TailBytes, t.CheckpointBytes, t.ArchiveRecords = 16, 1, 4
	}
	if slices.Contains(c.words, "images") {
		t.MinReplay = time.Microsecond
	}
	if slices.Contains(c.words, "partial") {
		t.PageRecords = 1
	}
	if slices.Contains(c.words, "large") {
		t.PayloadBytes = 1
	}
	sites := func(option string) (named mesh.SiteSet) {
		for _, name := range c.options[option] {
			named = named.With(mesh.Site(name - 'A'))
		}
		return named
	}
	return Setup{
		Docs: []string{scenarioDoc}, Limit: mesh.Shards * c.number("pool", 1000), Period: c.duration("day", 24*time.Hour), Tuning: t,
		Seals: slices.Contains(c.words, "sealed"), LosesNotices: slices.Contains(c.words, "no-notices"),
		Dry: slices.Contains(c.words, "dry"), Patient: sites("patient"), Unsaved: sites("unsaved"), Keeping: sites("keeping"),
		Follows: slices.Contains(c.words, "followed"), Branches: slices.Contains(c.words, "branches"),
	}
}

func (s *scenario) begin(c command) {
	s.World = NewWorld(1, scenarioSetup(c), nil)
	s.intercept, s.setup.QuickJobs = s.applyRules, s.quickJobs
	s.onStop = func(p *process, err error) { s.say("%s stops: %s", p.name(), reason(err)) }
	if !slices.Contains(c.words, "unfounded") {
		s.found()
	}
}

// reason shortens what a replica tells its operator.
func reason(err error) string {
	for _, known := range []struct {
		err   error
		short string
	}{
		{replica.ErrFenced, "fenced"}, {replica.ErrAbandoned, "its history was given up"},
		{view.ErrNoQuorum, "no quorum"}, {view.ErrLostDisks, "two disks are lost"}, {view.ErrFounded, "the shard is not new"},
		{view.ErrDiverged, "two histories"}, {view.ErrRetired, "no quorum"},
	} {
		if strings.Contains(err.Error(), known.err.Error()) {
			return known.short
		}
	}
	short, _, _ := strings.Cut(err.Error(), ":")
	short, _, _ = strings.Cut(short, ",")
	return short
}

func siteNames(r mesh.SiteSet) (name string) {
	for site := range r.All() {
		name += siteName(site)
	}
	return name
}

// facts are what "show" prints of a process, and what "until" can wait for.
func facts(p *process) (facts []string) {
	if p == nil {
		return []string{"down"}
	}
	h := p.hosted[0]
	status, condition := h.status, h.Condition()
	add := func(holds bool, fact string) {
		if holds {
			facts = append(facts, fact)
		}
	}
	add(status.Active && status.Open, "active in "+siteNames(status.Members))
	add(status.Active && !status.Open, "installed")
	add(!status.Active && status.View.Less(status.State.Promised), "promised")
	add(status.State.Successor, "a successor")
	add(status.State.Pledge != 0, "pledged")
	add(status.State.Voters.Sites.Len() == 2, "voters "+siteNames(status.State.Voters.Sites))
	add(condition.SnapshotsInstalled > 0, "took a snapshot")
	add(!condition.Backfilled, "backfilling")
	add(condition.Foreign != 0, "strangers "+siteNames(condition.Foreign))
	add(p.site.learner == p && p.hasCopied(), "has copied")
	add(p.site.learner != p && condition.Waiting != "", "waits: "+reason(errors.New(condition.Waiting)))
	return facts
}

// rule takes matching messages off the network. An empty field matches all.
type rule struct {
	from, to string
	kinds    []string
	holds    bool
	taken    []message
}

func (s *scenario) applyRules(m message) bool {
	to := siteName(m.to.Site)
	if p := s.receiver(m); p != nil {
		to = p.name()
	}
	for _, r := range slices.Backward(s.rules) {
		if (r.from == "" || r.from == m.from.name()) && (r.to == "" || r.to == to) && (len(r.kinds) == 0 || slices.Contains(r.kinds, m.kind)) {
			r.taken = append(r.taken, m)
			return true
		}
	}
	return false
}
