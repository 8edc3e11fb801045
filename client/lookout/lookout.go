// Package lookout tells a node that has died, frozen or been cut off from one that is only slow.
//
// Neither closes its connections, so a request cannot tell by waiting. When one is overdue, its node is asked whether it is ready.
// After a head start the other nodes are asked too, one by one. The request is given up only if one of them answers first.
// So nothing is sent twice when the whole cluster is slow, or the client's own line or process is.
package lookout

import (
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Overdue is longer than an edit takes between any two sites.
	Overdue = 250 * time.Millisecond
	// OverdueInWatch is just over the time between a watch's statuses.
	OverdueInWatch = 550 * time.Millisecond

	leastHeadStart = 150 * time.Millisecond
	// stagger lets a near node answer before a far one is asked.
	stagger = 50 * time.Millisecond
	// askFor is the longest wait for an answer, and so the longest head start.
	askFor = 2 * time.Second
	// rememberFor is how long a node that has answered late keeps its longer head start.
	rememberFor = 30 * time.Second
)

// Lookout watches one client's nodes. It is safe for concurrent use.
type Lookout struct {
	http    *http.Client
	began   time.Time
	inOrder []*node
}

type node struct {
	url      string
	heard    atomic.Int64 // when it last answered, since began
	sending  atomic.Int32 // large requests
	mu       sync.Mutex
	race     func() Verdict // under way
	tookLong time.Duration  // its slowest answer lately
	tookAt   time.Time
}

// Verdict is empty if the node is still the one to wait for.
type Verdict struct {
	Winner string   // the node that answered first
	Losers []string // the one in question, and those that were asked before the winner
}

// New takes the nodes' URLs, nearest first.
func New(client *http.Client, urls []string) *Lookout {
	l := &Lookout{http: client, began: time.Now().Add(-Overdue)}
	for _, url := range urls {
		l.inOrder = append(l.inOrder, &node{url: url})
	}
	return l
}

func (l *Lookout) find(url string) *node {
	return l.inOrder[slices.IndexFunc(l.inOrder, func(n *node) bool { return n.url == url })]
}

// Heard notes that a node has done what a request asked. That spares it the question.
func (l *Lookout) Heard(url string) { l.find(url).heard.Store(int64(time.Since(l.began))) }

// Sending says that a request begins. While a large one may still be on its way its node is not judged, since the question would queue behind it.
// Call answered when the wait for its answer ends.
func (l *Lookout) Sending(url string, bytes int64) (answered func()) {
	if TimeToSend(bytes) <= Overdue {
		return func() {}
	}
	n := l.find(url)
	n.sending.Add(1)
	sent := sync.OnceFunc(func() { n.sending.Add(-1) })
	timer := time.AfterFunc(TimeToSend(bytes), sent)
	return func() {
		timer.Stop()
		sent()
	}
}

// TimeToSend is what a node allows for a request's body. Buffers on the way hide how much of it has really arrived.
func TimeToSend(bytes int64) time.Duration {
	return time.Duration(bytes) * 4 * time.Second / (256 << 10)
}

// WasHeard reports whether Judge would clear a node unasked.
func (l *Lookout) WasHeard(url string) bool { return l.wasHeard(l.find(url)) }

func (l *Lookout) wasHeard(n *node) bool {
	return n.sending.Load() > 0 || time.Since(l.began)-time.Duration(n.heard.Load()) < Overdue
}

// Judge is for a node that has left a request overdue. All who ask meanwhile share one verdict.
func (l *Lookout) Judge(url string) Verdict {
	n := l.find(url)
	if len(l.inOrder) == 1 || l.wasHeard(n) {
		return Verdict{}
	}
	n.mu.Lock()
	if n.race == nil {
		n.race = sync.OnceValue(func() Verdict {
			verdict := l.run(n)
			n.mu.Lock()
			defer n.mu.Unlock()
			n.race = nil
			return verdict
		})
	}
	race := n.race
	n.mu.Unlock()
	return race()
}

func (l *Lookout) run(suspect *node) Verdict {
	runners := slices.Concat([]*node{suspect}, slices.DeleteFunc(slices.Clone(l.inOrder), func(n *node) bool { return n == suspect }))
	type result struct {
		place   int
		isReady bool
	}
	results, next := make(chan result, len(runners)), time.NewTimer(0)
	defer next.Stop()
	for asked, answered := 0, 0; answered < len(runners); {
		select {
		case <-next.C:
			if l.wasHeard(suspect) {
				return Verdict{}
			}
			if asked == len(runners) {
				continue
			}
			go func(place int) { results <- result{place, l.ask(runners[place], place == 0)} }(asked)
			if asked++; asked == 1 {
				next.Reset(suspect.headStart())
			} else {
				next.Reset(stagger)
			}
		case r := <-results:
			if r.isReady && l.wasHeard(suspect) {
				return Verdict{}
			}
			if r.isReady {
				return verdictFor(runners, r.place)
			}
			if answered++; answered == asked {
				next.Reset(0)
			}
		}
	}
	return Verdict{}
}

func verdictFor(runners []*node, place int) Verdict {
	if place == 0 {
		return Verdict{}
	}
	verdict := Verdict{Winner: runners[place].url}
	for _, n := range runners[:place] {
		verdict.Losers = append(verdict.Losers, n.url)
	}
	return verdict
}

// IsReady asks one node.
func (l *Lookout) IsReady(url string) bool { return l.ask(l.find(url), false) }

// ask outlasts its race, to learn whether the node was only slow. A suspect is cleared by any answer but a refusal, since a proxy may hide the route.
func (l *Lookout) ask(n *node, isSuspect bool) bool {
	ctx, cancel := context.WithTimeout(context.Background(), askFor)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.url+"/readyz?prompt=true", nil)
	if err != nil {
		return false
	}
	began := time.Now()
	response, err := l.http.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, 1<<10) // so that the connection is kept
	if response.StatusCode != http.StatusOK && (!isSuspect || response.StatusCode >= 500) {
		return false
	}
	l.Heard(n.url)
	n.mu.Lock()
	defer n.mu.Unlock()
	if took := time.Since(began); isSuspect && (took > n.tookLong || time.Since(n.tookAt) > rememberFor) {
		n.tookLong, n.tookAt = took, time.Now()
	}
	return true
}

func (n *node) headStart() time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	if time.Since(n.tookAt) > rememberFor {
		return leastHeadStart
	}
	return min(max(2*n.tookLong, leastHeadStart), askFor)
}
