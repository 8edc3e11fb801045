package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/prose"
)

const (
	dayAge   = 200_000 // edits of Peak's mix that age a contract of the standard size
	coldSize = 10_000
)

func day() *Scenario {
	s := newScenario("day", "A working day with security on: agents search, read, reserve and replace by quotation, in 201 documents")
	s.secure = true
	w := new(workday)
	s.Flags.IntVar(&w.others, "documents", 200, "the documents, besides the contract, that get half of the edits")
	s.Flags.IntVar(&w.cold, "cold", 5000, "the documents of which one is opened each second")
	s.Flags.DurationVar(&w.longestWait, "longest-wait", 30*time.Second, "between an agent's reservation and its replace; the shortest is 1s")
	s.Flags.DurationVar(&w.period, "period", time.Minute, "how often editors reconnect, and someone names a version and takes a redline")
	// --merge-only lets release 0.1 run this load, and gains little else: p99 was 18 ms above the floor, against 19-20. Off because real agents
	// use if_unchanged; turn it on to compare with 0.1. See journal/decisions/deciding-site.md.
	s.Flags.BoolVar(&w.mergeOnly, "merge-only", false, "no replace uses if_unchanged, which release 0.1 does not have")
	fault := s.Flags.String("fault", "", "fail a site meanwhile: one of "+faultNames())
	victim := s.Flags.String("victim", lab.KestrelBay, "the `site` that fails")
	s.play = func(ctx context.Context, r *run) error {
		if w.others < 1 || w.cold < 1 || w.longestWait < shortestWait || w.period <= 0 || r.Parts > 1 {
			return errors.New("day needs --documents, --cold and --period above 0, a --longest-wait of 1s or more, and one load machine at each site")
		}
		w.run, r.workday = r, w
		p := r.steady(peakRate)
		p.workday = true
		if *fault == "" {
			if err := w.prepare(ctx, p); err != nil {
				return err
			}
			whole, err := r.hold(ctx, "Day", p, r.lasting(time.Minute))
			r.show(whole, whole.only("the edits of the contract alone", func(rec *record) bool { return rec.doc == 0 }))
			return err
		}
		o, err := r.newOutage(*fault, *victim)
		if err != nil {
			return err
		}
		if err := w.prepare(ctx, p); err != nil {
			return err
		}
		return o.playFailure(ctx, p, r.lasting(20*time.Second))
	}
	return s
}

// A workday is the Day load. Its agents' tasks are in task.go.
type workday struct {
	run                 *run
	others, cold        int
	longestWait, period time.Duration
	mergeOnly           bool

	tasks tasks
}

// prepare returns once as many tasks are ending as are beginning.
func (w *workday) prepare(ctx context.Context, p pace) error {
	r := w.run
	c := r.peakCast()
	size := c.sizes[0]
	for rank := 1; rank <= w.others; rank++ {
		// The busiest must have room for all the passages that agents work on at once.
		c.sizes = append(c.sizes, max(size/5/rank, size/100, coldSize))
	}
	c.active = len(c.sizes)
	for range w.cold {
		c.sizes = append(c.sizes, coldSize)
	}
	if err := r.open(ctx, c); err != nil {
		return err
	}
	if r.Age == 0 {
		r.Age, r.AgeTail = int(dayAge*int64(size)/3_000_000), 0
	}
	if err := r.age(ctx, r.Age); err != nil {
		return err
	}
	r.setPace(pace{})
	if err := r.drained(ctx); err != nil {
		return err
	}

	reconnecting := max(1, c.watchers/10/3) // at each site
	r.watchEverywhere(c.watchers - 3*reconnecting)
	first, err := w.nameVersion(ctx, 0)
	if err != nil {
		return err
	}
	r.WarmUp += w.longestWait
	r.load.Go(func() { w.openColdDocuments(r.loading) })
	// The first period ends a quarter of a period after the warm-up.
	r.load.Go(func() { w.eachPeriod(r.loading, r.WarmUp+w.period/4, reconnecting, first) })
	return r.warmUp(ctx, p)
}

// issue begins what has just arrived: an agent's task, or an editor's keystroke.
func (w *workday) issue(a author, home *site, due time.Duration, agent bool) {
	r := w.run
	doc := r.docs[0]
	if a.IntN(2) == 0 {
		doc = r.docs[1+r.zipf.draw(a.Rand, w.others)]
	}
	if !agent {
		r.issueTo(doc, a, home, due, false, new(pace))
		return
	}
	t := &task{guarded: !w.mergeOnly && a.IntN(2) == 0, workday: w, author: author{Writer: prose.New(a.Uint64()), zipf: a.zipf}, doc: doc, home: home}
	r.load.Go(func() { t.prepare(due) })
}

// openColdDocuments reads a document that nobody edits each second, and compares it with what was written.
func (w *workday) openColdDocuments(ctx context.Context) {
	r := w.run
	order := rand.New(rand.NewPCG(r.Seed, 0)).Perm(w.cold)
	for n := 0; sleep(ctx, time.Second) == nil; n++ {
		i, home := len(r.docs)+order[n%w.cold], r.homes[n%len(r.homes)]
		r.load.Go(func() {
			var read client.Document
			answered := r.timedCall(opening, r.now(), r.docs[0], home, "GET /v1/docs/"+r.docName(i), nil, &read)
			if answered && read.Text != firstDraft(i, coldSize) {
				r.fail("wrong read", "the cold document %s is not as it was written", r.docName(i))
			}
		})
	}
}

// eachPeriod has some editors reconnect at once, each taking the whole contract again, while someone names a version and takes a redline.
func (w *workday) eachPeriod(ctx context.Context, wait time.Duration, reconnecting int, last namedVersion) {
	r := w.run
	for n := 1; ; n++ {
		connected, disconnect := context.WithCancel(ctx)
		for _, s := range r.homes {
			r.addWatchers(connected, s, reconnecting, fromReset)
		}
		next := time.After(wait)
		if n > 1 {
			last = w.takeRedline(last, n)
		}
		select {
		case <-next:
			disconnect()
			wait = w.period
		case <-ctx.Done():
			disconnect()
			return
		}
	}
}

// A namedVersion has the text that a watcher built for it.
type namedVersion struct{ name, text string }

func (w *workday) nameVersion(ctx context.Context, n int) (namedVersion, error) {
	r := w.run
	doc, home := r.docs[0], r.homes[0]
	m := doc.source(home, r.now())
	m.mu.Lock()
	named, version := namedVersion{fmt.Sprintf("%s-%d", r.id, n), m.text.String()}, m.version
	m.mu.Unlock()
	request := fmt.Appendf(nil, `{"version":%q}`, version)
	var label struct{ Version string }
	if !r.timedCall(naming, r.now(), doc, home, "PUT /v1/docs/"+doc.name+"/versions/"+named.name, request, &label) {
		return named, cmp.Or(ctx.Err(), fmt.Errorf("naming a version failed: %q", r.failures.lines()))
	}
	if label.Version != version {
		r.fail("wrong named version", "%s names %s, not %s", named.name, label.Version, version)
	}
	return named, nil
}

// takeRedline names a version and returns it. The redline from the last one must turn the one text into the other.
func (w *workday) takeRedline(last namedVersion, n int) namedVersion {
	r := w.run
	named, err := w.nameVersion(r.loading, n)
	if err != nil {
		return last // The failure has been recorded.
	}
	var redline struct{ Changes []redlineChange }
	line := fmt.Sprintf("GET /v1/docs/%s/redline?from=@%s&to=@%s", r.Doc, last.name, named.name)
	if r.timedCall(comparing, r.now(), r.docs[0], r.homes[0], line, nil, &redline) && !explains(redline.Changes, last.text, named.text) {
		r.fail("wrong redline", "its changes do not lead from %s to %s", last.name, named.name)
	}
	return named
}
