package bench

import (
	"bytes"
	"container/heap"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/segmentio/encoding/json"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/alarm"
	"quillmesh.dev/quillmesh/internal/prose"
)

const (
	shortestWait             = time.Second
	leastPassage, topPassage = 30, 55 // bytes, before the last word is completed
	rivalOneIn               = 20     // tasks that take a passage which another is working on
	auditOneIn               = 1000   // searches that are compared with a scan of the whole text
	searchTries              = 10
	reservedTokens           = 2000
	// claimLingers is long enough for every site's watcher to have seen the replace.
	claimLingers = time.Second
)

// A task is one edit of an agent's: it searches for a passage, reads the clause, reserves, waits, and replaces by quotation.
type task struct {
	*workday
	author
	doc     *document
	home    *site
	guarded bool // its replace has the mode if_unchanged

	clause   clauseKey
	old, new string
	base     string
	hold     string
	readAt   time.Duration
	due      time.Duration // of the replace
}

type clauseKey struct {
	doc    int
	number string
}

// tasks holds those that are open.
type tasks struct {
	mu      sync.Mutex
	claims  map[clauseKey][]*claim
	waiting [3]taskQueue // for their time to replace, at each site

	sent sync.Map // from an edit's ID to its rewrite
}

// A claim is a passage that an agent is working on.
type claim struct{ words string }

type rewrite struct {
	old, new  string
	guarded   bool
	keepsEnds bool // the first and last words
}

// prepare does all that comes before the wait. An agent that does not find its words exactly once takes other words.
func (t *task) prepare(due time.Duration) {
	r := t.run
	for range searchTries {
		held, seen := t.choose()
		if held == nil {
			break
		}
		found, answered := t.search(due, seen)
		if answered && found.Total == 1 && t.read(found) && t.reserve() {
			t.due = r.now() + shortestWait + time.Duration(t.Int64N(int64(t.longestWait-shortestWait)+1))
			t.tasks.wait(t)
			clause := t.clause
			time.AfterFunc(t.due-r.now()+claimLingers, func() { t.tasks.release(clause, held) })
			return
		}
		t.tasks.release(t.clause, held)
		if !answered || found.Total == 1 {
			return // The failure has been recorded.
		}
		r.retries.count("an agent's words were not in the text exactly once")
		due = r.now()
	}
	r.retries.count("an agent found no passage to work on")
}

// choose claims a passage of the text that a watcher shows, and returns the version in which it was seen.
func (t *task) choose() (held *claim, version string) {
	now := t.run.now()
	m := t.doc.source(t.doc.route(t.home, 0, now), now)
	m.mu.Lock()
	defer m.mu.Unlock()
	t.tasks.mu.Lock()
	defer t.tasks.mu.Unlock()
	rival := t.IntN(rivalOneIn) == 0
	const tries = 100
	for try := range tries {
		i, _ := m.text.find(t.IntN(m.text.length))
		line := bytes.TrimSuffix(m.text.pieces[i].text, []byte("\n"))
		if !m.text.pieces[i].numbered || len(line) < 4*topPassage {
			continue
		}
		t.clause = clauseKey{t.doc.index, string(line[:clauseNumber])}
		claims := t.tasks.claims[t.clause]
		if rival && try < tries/2 {
			t.old = t.takenPassage(line, claims)
		} else {
			t.old = t.freePassage(line, claims)
		}
		if t.old != "" {
			held = &claim{t.old}
			if t.tasks.claims == nil {
				t.tasks.claims = map[clauseKey][]*claim{}
			}
			t.tasks.claims[t.clause] = append(claims, held)
			return held, m.version
		}
	}
	return nil, ""
}

// freePassage draws some whole words of a clause. It returns "" if they touch a claim.
func (t *task) freePassage(line []byte, claims []*claim) string {
	afterSpace := func(i int) int { return i + bytes.IndexByte(line[i:], ' ') + 1 }
	from := afterSpace(clauseNumber + t.IntN(len(line)-clauseNumber-topPassage))
	to := afterSpace(min(len(line), from+leastPassage+t.IntN(topPassage-leastPassage))) - 1
	if line[from-1] != ' ' || to-from < leastPassage || line[to] != ' ' {
		return ""
	}
	for _, c := range claims {
		at := bytes.Index(line, []byte(c.words))
		if at >= 0 && at <= to && from <= at+len(c.words) {
			return ""
		}
	}
	return string(line[from:to])
}

func (t *task) takenPassage(line []byte, claims []*claim) string {
	for _, c := range claims {
		if bytes.Contains(line, []byte(c.words)) {
			return c.words
		}
	}
	return ""
}

func (ts *tasks) release(clause clauseKey, held *claim) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.claims[clause] = slices.DeleteFunc(ts.claims[clause], func(c *claim) bool { return c == held })
}

// search looks for the passage without regard to case, in the site's newest text.
func (t *task) search(due time.Duration, seen string) (found client.Found, answered bool) {
	r, words := t.run, strings.ToLower(t.old)
	line := "GET /v1/docs/" + t.doc.name + "/search?after=" + seen + "&q=" + url.QueryEscape(words)
	if !r.timedCall(searching, due, t.doc, t.home, line, nil, &found) {
		return found, false
	}
	if err := checkMatches(found, words); err != nil {
		r.fail("wrong search", "%s: %v", line, err)
		return found, false
	}
	// The words were in the text a moment ago, so finding none needs proof.
	if found.Total == 0 || t.IntN(auditOneIn) == 0 {
		r.load.Go(func() { t.audit(found, words) })
	}
	return found, true
}

// audit compares a search with a scan of the whole text at its version, as another site gives it.
func (t *task) audit(found client.Found, words string) {
	var whole client.Document
	if !t.run.call(t.doc, t.home.nearest[1], "GET /v1/docs/"+t.doc.name+"?at="+found.Version, nil, &whole) {
		return
	}
	if err := checkAgainstScan(found, words, whole.Text); err != nil {
		t.run.fail("wrong search", "%q in %s at %s: %v", words, t.doc.name, found.Version, err)
	}
}

// read takes a clause's length of text around the match, which must be there with its context, and quotes from it.
func (t *task) read(found client.Found) bool {
	r, match := t.run, found.Matches[0]
	from := max(0, match.From-prose.ClauseLength/2)
	line := fmt.Sprintf("GET /v1/docs/%s?at=%s&from=%d&to=%d", t.doc.name, found.Version, from, from+prose.ClauseLength)
	var clause client.Document
	if !r.timedCall(readingClause, r.now(), t.doc, t.home, line, nil, &clause) {
		return false
	}
	if clause.Version != found.Version || !holds(clause.Text, match.From-from, match) {
		r.fail("search and read differ", "%s gave %q, and the search %+v", line, clause.Text, match)
		return false
	}
	t.base, t.readAt, t.old = found.Version, r.now(), match.Text
	t.new = t.reword()
	return true
}

// reword gives as many characters as it takes. With if_unchanged it keeps the first and last words, which the cluster must then leave alone.
func (t *task) reword() string {
	from, to := 0, len(t.old)
	if t.keepsEnds() {
		from, to = strings.IndexByte(t.old, ' ')+1, strings.LastIndexByte(t.old, ' ')
	}
	for {
		words := string(t.AppendWords(nil, utf8.RuneCountInString(t.old[from:to])))
		if !t.guarded || words != t.old[from:to] {
			return t.old[:from] + words + t.old[to:]
		}
	}
}

func (t *task) keepsEnds() bool { return t.guarded && len(strings.Fields(t.old)) > 2 }

func (t *task) reserve() bool {
	r := t.run
	request := fmt.Appendf(nil, `{"id":"%s%s-hold/%x","tokens":%d}`, r.prefix, r.id, t.Uint64(), reservedTokens)
	var hold client.Hold
	if !r.timedCall(reserving, r.now(), t.doc, t.home, "POST /v1/docs/"+t.doc.name+"/reservations", request, &hold) {
		return false
	}
	if hold.Reservation == "" || hold.Tokens != reservedTokens {
		r.fail("wrong reservation", "%s was answered with %+v", request, hold)
		return false
	}
	t.hold = hold.Reservation
	return true
}

// replace is called by the site's driver, which alone may add to its records.
func (t *task) replace() {
	r, agents := t.run, t.doc.agents[t.home.index]
	agent, tokens := agents[t.IntN(len(agents))], leastTokens+t.IntN(topTokens-leastTokens+1)
	index, rec := t.home.records.addInMode(t.due, t.doc.index, tokens, true, t.guarded, wording)
	id := fmt.Sprintf("%s:%d", agent.name, agent.number(index))
	request := client.Replacement{ID: id, Base: t.base, Old: t.old, New: t.new, Tokens: int64(tokens), Reservation: t.hold}
	if t.guarded {
		request.Mode = client.IfUnchanged
	}
	body, _ := json.Marshal(request) // Strings and numbers cannot fail.
	t.tasks.sent.Store(id, rewrite{t.old, t.new, t.guarded, t.keepsEnds()})
	t.home.inFlight.Add(1)
	e := &edit{record: rec, doc: t.doc, home: t.home, line: "POST /v1/docs/" + t.doc.name + "/replace", body: body, id: []byte(id), baseAge: t.due - t.readAt}
	t.doc.sender(t.doc.route(t.home, 0, r.now())).submit(e)
}

func (ts *tasks) wait(t *task) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	heap.Push(&ts.waiting[t.home.index], t)
}

// replaceUntil sends, each at its time, the replaces of a site that are due before a moment.
func (w *workday) replaceUntil(home *site, moment time.Duration) {
	for {
		t := w.tasks.takeDue(home, moment)
		if t == nil {
			return
		}
		alarm.SleepUntil(w.run.start.Add(t.due))
		t.replace()
	}
}

func (ts *tasks) takeDue(home *site, moment time.Duration) *task {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	queue := &ts.waiting[home.index]
	if len(*queue) == 0 || (*queue)[0].due > moment {
		return nil
	}
	return heap.Pop(queue).(*task)
}

// taskQueue is a heap with the task that is due first on top.
type taskQueue []*task

func (q taskQueue) Len() int           { return len(q) }
func (q taskQueue) Less(i, j int) bool { return q[i].due < q[j].due }
func (q taskQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *taskQueue) Push(t any)        { *q = append(*q, t.(*task)) }

func (q *taskQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
