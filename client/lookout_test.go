package client

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// pace is how one of some nodes on a virtual clock answers.
type pace struct {
	ready, work time.Duration // to say that it is ready, and to answer anything else
	isCutOff    bool
	freezesAt   time.Duration // if not zero
	thawsAt     time.Duration // likewise. What it was asked meanwhile stays unanswered.
}

type pacedNodes struct {
	paces []pace
	began time.Time

	mu               sync.Mutex
	asked, questions []int
}

func pacedClient(t *testing.T, paces ...pace) (*Client, *pacedNodes) {
	nodes := &pacedNodes{paces: paces, began: time.Now()}
	var urls []string
	for i := range paces {
		urls = append(urls, fmt.Sprint("http://", i))
	}
	c, err := New(Config{URLs: urls, HTTP: &http.Client{Transport: nodes}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { time.Sleep(time.Minute) }) // Questions outlast their races.
	return c, nodes
}

func (n *pacedNodes) wait(ctx context.Context, p pace, d time.Duration) error {
	select {
	case <-time.After(d):
		if now := time.Since(n.began); p.freezesAt != 0 && now >= p.freezesAt && (p.thawsAt == 0 || now < p.thawsAt) {
			<-ctx.Done()
		}
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

func (n *pacedNodes) RoundTrip(r *http.Request) (*http.Response, error) {
	i := int(r.URL.Host[0] - '0')
	p, answer := n.paces[i], &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}
	list, takes := &n.asked, p.work
	if r.URL.Path == "/readyz" {
		if list, takes = &n.questions, p.ready; p.isCutOff {
			answer.StatusCode = http.StatusServiceUnavailable
		}
	}
	n.mu.Lock()
	*list = append(*list, i)
	n.mu.Unlock()
	if strings.HasSuffix(r.URL.Path, "/watch") {
		events, out := io.Pipe()
		go func() {
			for d := time.Duration(0); n.wait(r.Context(), p, d) == nil; d = 500 * time.Millisecond {
				io.WriteString(out, "event: status\ndata: {\"version\":\"v\"}\n\n")
			}
			out.CloseWithError(context.Cause(r.Context()))
		}()
		answer.Body = events
	}
	if err := n.wait(r.Context(), p, takes); err != nil {
		return nil, err
	}
	return answer, nil
}

func editOf(size int) Edit {
	return Edit{ID: "w:1", Patches: []Patch{{Insert: strings.Repeat("x", size)}}}
}

func TestAnEditLeavesANodeThatCannotAnswerWithinASecond(t *testing.T) {
	frozen, sound := pace{freezesAt: 1, ready: 1, work: 1}, pace{ready: 160 * time.Millisecond, work: 240 * time.Millisecond}
	for name, paces := range map[string][]pace{
		"frozen":              {frozen, sound},
		"cut off":             {{isCutOff: true, work: 3 * time.Second}, sound},
		"a whole site frozen": {frozen, frozen, frozen, frozen, sound},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, nodes := pacedClient(t, paces...)
			_, err := c.Edit(t.Context(), "lease", editOf(1))
			if took := time.Since(nodes.began); err != nil || took > time.Second || !slices.Equal(nodes.asked, []int{0, len(paces) - 1}) {
				t.Errorf("%s: it took %v, went to nodes %v, and gave %v", name, took, nodes.asked, err)
			}
		})
	}
}

// The law: however slow the nodes are, a request stays where it is unless another is quicker by the head start.
func TestASlowClusterGetsNoEditTwice(t *testing.T) {
	for seed := range uint64(200) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			upTo := func(ms int) time.Duration { return time.Duration(random.IntN(ms)) * time.Millisecond }
			slowness, paces := upTo(1800), make([]pace, 2+random.IntN(8))
			for i := range paces {
				paces[i] = pace{ready: slowness + upTo(150), work: upTo(5000)}
			}
			c, nodes := pacedClient(t, paces...)
			if _, err := c.Edit(t.Context(), "lease", editOf(1)); err != nil || len(nodes.asked) != 1 {
				t.Errorf("seed %d: it went to nodes %v, and gave %v", seed, nodes.asked, err)
			}
		})
	}
}

func TestANodeThatWasOnlySlowIsGivenLongerNextTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, nodes := pacedClient(t, pace{ready: 600 * time.Millisecond, work: time.Second}, pace{})
		for range 2 {
			c.Edit(t.Context(), "lease", editOf(1))
			time.Sleep(avoidFor + time.Second)
		}
		if !slices.Equal(nodes.asked, []int{0, 1, 0}) {
			t.Errorf("two edits went to nodes %v", nodes.asked)
		}
	})
}

func TestNoQuestionQueuesBehindALargeEdit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, nodes := pacedClient(t, pace{ready: 10 * time.Second, work: 10 * time.Second}, pace{})
		if _, err := c.Edit(t.Context(), "lease", editOf(1<<20)); err != nil || len(nodes.asked) != 1 || len(nodes.questions) != 0 {
			t.Errorf("it went to nodes %v, asked %v, and gave %v", nodes.asked, nodes.questions, err)
		}
	})
}

func TestAQuietWatchAsksNothingUntilItsNodeFreezes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, nodes := pacedClient(t, pace{freezesAt: 10*time.Second + time.Millisecond}, pace{})
		var longest time.Duration
		last := time.Now()
		for _, err := range c.Watch(t.Context(), "lease", "v") {
			if longest, last = max(longest, time.Since(last)), time.Now(); err != nil || last.Sub(nodes.began) > 15*time.Second {
				break
			}
		}
		if longest > 750*time.Millisecond || !slices.Equal(nodes.asked, []int{0, 1}) || !slices.Equal(nodes.questions, []int{0, 1}) {
			t.Errorf("it was silent for %v, watched at nodes %v, and asked %v", longest, nodes.asked, nodes.questions)
		}
	})
}

func TestAWatchGoesBackToItsNodeOnlyOnceThatIsReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, nodes := pacedClient(t, pace{freezesAt: time.Second + time.Millisecond, thawsAt: time.Minute}, pace{})
		var longest time.Duration
		last := time.Now()
		for _, err := range c.Watch(t.Context(), "lease", "v") {
			if longest, last = max(longest, time.Since(last)), time.Now(); err != nil || last.Sub(nodes.began) > 3*time.Minute {
				break
			}
		}
		if longest > 750*time.Millisecond || !slices.Equal(nodes.asked, []int{0, 1, 0}) {
			t.Errorf("it was silent for %v, and watched at nodes %v", longest, nodes.asked)
		}
	})
}

// trickling is nodes that all send the same answer in parts, a second apart. Only the first is not ready.
type trickling struct {
	parts []string
	asked atomic.Int32
}

func (n *trickling) RoundTrip(r *http.Request) (*http.Response, error) {
	answer := &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}
	if r.URL.Path == "/readyz" {
		if r.URL.Host == "0" {
			answer.StatusCode = http.StatusServiceUnavailable
		}
		return answer, nil
	}
	n.asked.Add(1)
	body, out := io.Pipe()
	context.AfterFunc(r.Context(), func() { out.CloseWithError(context.Cause(r.Context())) })
	go func() {
		for _, part := range n.parts {
			time.Sleep(time.Second)
			io.WriteString(out, part)
		}
		out.Close()
	}()
	answer.Body = body
	return answer, nil
}

// On a slow line the question queues behind the answer itself. And a node's disk may well be slow while it gives a backup.
func TestAnAnswerThatHasBegunIsNotGivenUpForAnotherNode(t *testing.T) {
	for name, c := range map[string]struct {
		parts []string
		ask   func(context.Context, *Client) error
	}{
		"a download": {[]string{"one\n", "two\n"}, func(ctx context.Context, c *Client) error {
			return c.download(ctx, request{path: "/file"}, copyFile(io.Discard))
		}},
		"an event": {[]string{"event: status\ndata: {", "\"version\":\"v\"}\n\n"}, func(ctx context.Context, c *Client) (err error) {
			for _, err = range c.Watch(ctx, "lease", "v") {
				break
			}
			return err
		}},
	} {
		synctest.Test(t, func(t *testing.T) {
			nodes := &trickling{parts: c.parts}
			client, err := New(Config{URLs: []string{"http://0", "http://1"}, HTTP: &http.Client{Transport: nodes}})
			if err == nil {
				err = c.ask(t.Context(), client)
			}
			if time.Sleep(time.Minute); err != nil || nodes.asked.Load() != 1 {
				t.Errorf("%s was asked for %d times, and gave %v", name, nodes.asked.Load(), err)
			}
		})
	}
}
