package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/alarm"
)

const peakRate = 2000

// A put's times are since the load began. One that was never answered has no second.
type put struct{ due, answered time.Duration }

// load sends the trace at Peak's pace, open loop, to each site's own member. The dead site's clients move to Varnholm.
func (c *etcdCluster) load(length, killed time.Duration) (puts [3][]*put) {
	var all sync.WaitGroup
	began, due := time.Now(), time.Duration(0)
	for e := range newContract().edits(math.MaxInt) {
		if due += time.Duration(rand.ExpFloat64() / peakRate * float64(time.Second)); due > length {
			break
		}
		site, p := e.writer%3, &put{due: due}
		puts[site] = append(puts[site], p)
		alarm.SleepUntil(began.Add(due))
		all.Go(func() {
			// etcd drops a write that it had passed to a dead leader, so a client must time out and try again.
			for time.Since(began)-p.due < 45*time.Second && p.answered == 0 {
				if site == leaderSite && time.Since(began) > killed {
					site = 0
				}
				ctx, cancel := context.WithTimeout(context.Background(), time.Second)
				if _, err := c[site].client.Put(ctx, strconv.Itoa(int(p.due)), fmt.Sprint(e)); err == nil {
					p.answered = time.Since(began)
				} else {
					time.Sleep(50 * time.Millisecond)
				}
				cancel()
			}
		})
	}
	all.Wait()
	return puts
}

var putFigures = strings.Fields("ack_p50_ms ack_p99_ms longest_gap_ms")

// measurePuts gives the waits above the floor of the puts that were due in a window.
func measurePuts(puts []*put, from, to, floor time.Duration) row {
	var waits []float64
	var answers []time.Duration
	for _, p := range puts {
		switch {
		case p.due < from || p.due >= to:
		case p.answered == 0:
			waits = append(waits, math.Inf(1))
		default:
			waits, answers = append(waits, millis(p.answered-p.due-floor)), append(answers, p.answered)
		}
	}
	slices.Sort(waits)
	slices.Sort(answers)
	var gap time.Duration
	for i := 1; i < len(answers); i++ {
		gap = max(gap, answers[i]-answers[i-1])
	}
	return row{"ok": strconv.FormatBool(len(answers) == len(waits)), "longest_gap_ms": figure(millis(gap)),
		"ack_p50_ms": figure(waits[len(waits)/2]), "ack_p99_ms": figure(waits[len(waits)*99/100])}
}
