package bench

import (
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/segmentio/encoding/json"
)

// A step is a kind of request other than an edit.
type step string

const (
	searching     step = "search"
	readingClause step = "read"
	reserving     step = "reserve"
	deciding      step = "if_unchanged" // an edit, but timed apart from those that merge
	opening       step = "open"
	naming        step = "name"
	comparing     step = "redline"
)

var steps = []step{searching, readingClause, reserving, deciding, opening, naming, comparing}

// timings holds how long one site's clients waited for their steps.
type timings struct {
	mu     sync.Mutex
	byStep map[step][]timing
}

type timing struct{ due, wait time.Duration }

func (t *timings) add(s step, due, wait time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byStep == nil {
		t.byStep = map[step][]timing{}
	}
	t.byStep[s] = append(t.byStep[s], timing{due, wait})
}

// within describes the steps that were due in a window. Only a reservation has a floor, since it waits for a second site.
func (t *timings) within(w window, floor time.Duration) map[step]Spread {
	t.mu.Lock()
	defer t.mu.Unlock()
	spreads := map[step]Spread{}
	for s, all := range t.byStep {
		var waits []time.Duration
		for _, one := range all {
			if one.due < w.from || one.due >= w.to {
				continue
			}
			if s == reserving && one.wait != never {
				one.wait -= floor
			}
			waits = append(waits, one.wait)
		}
		if len(waits) > 0 {
			spreads[s] = spread(waits)
		}
	}
	return spreads
}

// timedCall is call, with its wait counted from when it was due.
func (r *run) timedCall(s step, due time.Duration, doc *document, home *site, line string, body []byte, into any) bool {
	wait := never
	answered := r.call(doc, home, line, body, into)
	if answered {
		wait = r.now() - due
	}
	home.timings.add(s, due, wait)
	return answered
}

// call sends a request by the route of a document's edits, with their retries, and decodes a 200's answer.
// It records any other outcome as a failure, and then returns false.
func (r *run) call(doc *document, home *site, line string, body []byte, into any) bool {
	began := r.now()
	for attempt := 0; ; attempt++ {
		if attempt > 0 && attempt%3 == 0 {
			time.Sleep(retryPause(attempt))
		}
		status, refusal, err := doc.sender(doc.route(home, attempt, r.now())).call(line, body, into)
		why := refusal.Code
		switch {
		case err != nil:
			why = err.Error()
		case status == http.StatusOK:
			return true
		case status != http.StatusServiceUnavailable:
			r.fail(fmt.Sprint("answered ", status, " ", refusal.Code), "at %v, to %s %s: %s", r.now(), line, body, refusal.Detail)
			return false
		}
		r.retries.count(why)
		if r.now()-began > giveUp {
			r.fail("never answered", "%s, last with %s", line, why)
			return false
		}
	}
}

type refusal struct{ Code, Detail string }

// call makes one attempt, on a connection that is kept for the next. It waits for its turn, or a slow node would leave the edits no descriptors.
func (l *sender) call(line string, body []byte, into any) (status int, why refusal, err error) {
	l.calls <- struct{}{}
	defer func() { <-l.calls }()
	w := worker{sender: l, conn: l.takeSpare()}
	status, answer, _, err := w.exchange(line, body, func() {})
	switch {
	case err != nil:
		l.failed.Store(int64(l.run.now()))
	case status == http.StatusOK:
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
