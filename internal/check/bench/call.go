package bench

import (
	"cmp"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/segmentio/encoding/json"
)

// A step is a kind of request that is timed apart from rewrites and keystrokes.
type step string

const (
	searching     step = "search"
	readingClause step = "read"
	reserving     step = "reserve"
	deciding      step = "if_unchanged" // an edit, but timed apart from those that merge
	opening       step = "open"
	naming        step = "name"
	comparing     step = "redline"

	suggesting       step = "suggest"
	judging          step = "decide"
	commenting       step = "comment"
	readingStructure step = "structure"
	readingSection   step = "clause"
	readingToCheck   step = "to_check"
	reformatting     step = "reformat"
)

var steps = []step{searching, readingClause, reserving, deciding, opening, naming, comparing,
	kinds[adding].step, kinds[joining].step, kinds[citing].step, kinds[formatting].step, kinds[moving].step,
	suggesting, judging, commenting, readingStructure, readingSection, readingToCheck, reformatting}

// timings holds how long one site's clients waited for their steps.
type timings struct {
	mu     sync.Mutex
	byStep map[step][]timing
}

type timing struct {
	due, wait time.Duration
	refusals  int
}

func (t *timings) add(s step, one timing) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byStep == nil {
		t.byStep = map[step][]timing{}
	}
	t.byStep[s] = append(t.byStep[s], one)
}

// within describes the steps that were due in a window. Only a reservation has a floor, since it waits for a second site.
func (t *timings) within(w window, floor time.Duration) map[step]StepFigures {
	t.mu.Lock()
	defer t.mu.Unlock()
	figures := map[step]StepFigures{}
	for s, all := range t.byStep {
		var waits []time.Duration
		refusals := 0
		for _, one := range all {
			if one.due < w.from || one.due >= w.to {
				continue
			}
			if s == reserving && one.wait != never {
				one.wait -= floor
			}
			waits, refusals = append(waits, one.wait), refusals+one.refusals
		}
		if len(waits) > 0 {
			figures[s] = StepFigures{spread(waits), len(waits), refusals}
		}
	}
	return figures
}

// A question is a request other than an edit of the mix.
type question struct {
	step       step
	credential string // if not the run's own
	line       string
	body       []byte
	status     int    // of its answer, if not 200
	mayDecline string // the code of a refusal that is an answer too, if any
}

// A reply says how a question ended.
type reply struct {
	answered, declined bool
	refusals           int // the attempts that got 503, or no answer
}

// timedAsk is ask, with its wait counted from when it was due.
func (r *run) timedAsk(due time.Duration, doc *document, home *site, q question, into any) reply {
	got, wait := r.ask(doc, home, q, into), never
	if got.answered {
		wait = r.now() - due
	}
	home.timings.add(q.step, timing{due, wait, got.refusals})
	return got
}

func (r *run) timedCall(s step, due time.Duration, doc *document, home *site, line string, body []byte, into any) bool {
	return r.timedAsk(due, doc, home, question{step: s, line: line, body: body}, into).answered
}

func (r *run) call(doc *document, home *site, line string, body []byte, into any) bool {
	return r.ask(doc, home, question{line: line, body: body}, into).answered
}

// ask sends a request by the route of a document's edits, with their retries, and decodes the answer.
// It records any outcome that the question does not allow as a failure.
func (r *run) ask(doc *document, home *site, q question, into any) reply {
	began := r.now()
	for attempt := 0; ; attempt++ {
		if attempt > 0 && attempt%3 == 0 {
			time.Sleep(retryPause(attempt))
		}
		status, refusal, err := doc.sender(doc.route(home, attempt, r.now())).call(q.credential, q.line, q.body, into)
		why := refusal.Code
		switch {
		case err != nil:
			why = err.Error()
		case status == cmp.Or(q.status, http.StatusOK):
			return reply{answered: true, refusals: attempt}
		case why != "" && why == q.mayDecline:
			return reply{answered: true, declined: true, refusals: attempt}
		case status != http.StatusServiceUnavailable:
			r.fail(fmt.Sprint("answered ", status, " ", refusal.Code), "at %v, to %s %s: %s", r.now(), q.line, q.body, refusal.Detail)
			return reply{refusals: attempt}
		}
		r.retries.count(why)
		if r.now()-began > giveUp {
			r.fail("never answered", "%s, last with %s", q.line, why)
			return reply{refusals: attempt + 1}
		}
	}
}

type refusal struct{ Code, Detail string }

// call makes one attempt, on a connection that is kept for the next. It waits for its turn, or a slow node would leave the edits no descriptors.
func (l *sender) call(credential, line string, body []byte, into any) (status int, why refusal, err error) {
	l.calls <- struct{}{}
	defer func() { <-l.calls }()
	w := worker{sender: l, conn: l.takeSpare()}
	status, answer, _, err := w.exchange(credential, line, body, func() {})
	switch {
	case err != nil:
		l.failed.Store(int64(l.run.now()))
	case status < http.StatusMultipleChoices:
		err = json.Unmarshal(answer, into)
	default:
		err = json.Unmarshal(answer, &why)
	}
	if w.conn != nil {
		l.keepSpare(w.conn)
	}
	return status, why, err
}

func (l *sender) takeSpare() (c *conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if last := len(l.spare) - 1; last >= 0 {
		c, l.spare = l.spare[last], l.spare[:last]
	}
	return c
}

func (l *sender) keepSpare(c *conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		c.Close()
		return
	}
	l.spare = append(l.spare, c)
}
