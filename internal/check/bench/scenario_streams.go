package bench

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/standin"
)

func streams() *Scenario {
	s := newScenario("streams", "Peak beside 2,000 streams from a model at one node, and the wait for their first tokens")
	s.standIn = true
	var load streamLoad
	s.Flags.IntVar(&load.open, "streams", 2000, "streams that are open at once, at the first node of the first site")
	s.Flags.DurationVar(&load.gap, "gap", 50*time.Millisecond, "between the tokens of a stream")
	s.Flags.DurationVar(&load.length, "length", 20*time.Second, "of a stream")
	s.play = func(ctx context.Context, r *run) error {
		p := r.steady(peakRate)
		if err := r.prepare(ctx, r.peakCast(), p); err != nil {
			return err
		}
		load.run, load.site, load.doc = r, r.homes[0], r.Doc+"-calls"
		if _, err := load.site.client.Create(ctx, load.doc); err != nil {
			return err
		}
		return load.play(ctx, p)
	}
	return s
}

// streamLoad keeps streams open at one node. The stand-in answers at once, so all the wait for a first token is the gateway's.
type streamLoad struct {
	*run
	site        *site
	doc         string
	open        int
	gap, length time.Duration

	mu          sync.Mutex
	firstTokens []firstToken
}

type firstToken struct{ sent, wait time.Duration }

func (l *streamLoad) play(ctx context.Context, p pace) error {
	// First a few short streams, whose waits show the gateway's cost when it is not crowded.
	stop := l.keepOpen(ctx, 10, 2*l.gap)
	alone, err := l.hold(ctx, "beside 10 streams", p, l.lasting(20*time.Second))
	stop()
	if err != nil {
		return err
	}
	stop = l.keepOpen(ctx, l.open, l.length)
	_, err = l.hold(ctx, "opening streams", p, l.length)
	var beside window
	if err == nil {
		beside, err = l.hold(ctx, fmt.Sprintf("beside %d streams", l.open), p, l.lasting(20*time.Second))
	}
	metrics := l.scrape(ctx, l.site.senders[0])
	stop()
	if err != nil {
		return err
	}
	l.show(beside, alone)
	l.figure("streams_open", Number(metrics["quillmesh_model_calls_open"]))
	l.figure("streams_add_ms", round(float64(l.measure(beside).ackP99()-l.measure(alone).ackP99())))
	for i, w := range []window{alone, beside} {
		waits, name := l.waitsIn(w), []string{"first_token", "crowded_first_token"}[i]
		l.figure(name+"_p50_ms", waits.P50)
		l.figure(name+"_p99_ms", waits.P99)
	}
	return l.chargeAll(ctx)
}

// keepOpen begins so many streams over the length of one, and replaces each as it ends. stop waits for those that are open.
func (l *streamLoad) keepOpen(ctx context.Context, streams int, length time.Duration) (stop func()) {
	opening, cancel := context.WithCancel(ctx)
	var all sync.WaitGroup
	for range streams {
		all.Go(func() {
			_ = sleep(opening, rand.N(length)) // The loop sees its error.
			for opening.Err() == nil {
				if err := l.stream(ctx, length); err != nil {
					l.fail("model call", "%v", err)
					return
				}
			}
		})
	}
	return func() {
		cancel()
		all.Wait()
	}
}

func (l *streamLoad) stream(ctx context.Context, length time.Duration) error {
	words := max(int(length/l.gap), 1)
	body := fmt.Sprintf(`{"model":"stand-in","stream":true,"max_tokens":%d,"messages":[{"role":"user","content":%q}]}`, words, standin.Paced(words, l.gap))
	sent := l.now()
	response, err := l.callModel(ctx, body)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	heard, lines := 0, bufio.NewScanner(response.Body)
	for lines.Scan() {
		if !strings.Contains(lines.Text(), `"content"`) {
			continue
		}
		heard++
		if heard == 1 {
			l.mu.Lock()
			l.firstTokens = append(l.firstTokens, firstToken{sent, l.now() - sent})
			l.mu.Unlock()
		}
	}
	if heard != words {
		return fmt.Errorf("%s, with %d of %d words: %v", response.Status, heard, words, lines.Err())
	}
	return nil
}

// callModel tries again after a 503, as the providers' SDKs do. That time counts in the wait for the first token.
func (l *streamLoad) callModel(ctx context.Context, body string) (*http.Response, error) {
	for began := l.now(); ; {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, l.site.senders[0].url+"/v1/docs/"+l.doc+"/openai/v1/chat/completions", strings.NewReader(body))
		if err != nil {
			return nil, err
		}
		request.Header.Set("Authorization", "Bearer "+l.Credential)
		response, err := l.http.Do(request)
		if err != nil || response.StatusCode != http.StatusServiceUnavailable || l.now()-began > giveUp {
			return response, err
		}
		response.Body.Close()
		l.retries.count("model call")
		_ = sleep(ctx, 50*time.Millisecond) // The next attempt sees its error.
	}
}

// waitsIn is above the floor.
func (l *streamLoad) waitsIn(w window) Spread {
	var waits []time.Duration
	for _, first := range l.firstTokens {
		if w.from <= first.sent && first.sent < w.to {
			waits = append(waits, first.wait-l.floor(l.site, nil))
		}
	}
	return spread(waits)
}

// chargeAll releases the calls' holds, so that the ledgers stand still while they are checked.
func (l *streamLoad) chargeAll(ctx context.Context) error {
	for {
		page, err := l.site.client.Holds(ctx, "", "", 1000)
		var ours []client.OpenHold
		for _, hold := range page.Holds {
			if hold.Doc == l.doc {
				ours = append(ours, hold)
			}
		}
		if err == nil {
			err = each(ctx, len(ours), func(ctx context.Context, i int) error { return l.site.client.Release(ctx, l.doc, ours[i].Reservation) })
		}
		if err != nil || len(ours) == 0 {
			return errors.Join(err, sleep(ctx, settleTime))
		}
	}
}
