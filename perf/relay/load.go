package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/alarm"
)

const warmUp = 3 * time.Second

// The standard links in ms: the delay one way between sites, and each site's round trip to its nearest.
var (
	oneWay = [3][3]float64{{0, 40, 120}, {40, 0, 80}, {120, 80, 0}}
	floor  = [3]float64{80, 80, 160}
)

// runLoad sends edits at random moments, and times each from the moment when it was due, as "quillmesh-lab bench" does.
// It needs a machine with no delay to any site.
func runLoad(addresses []string) {
	var (
		mu               sync.Mutex
		sent             [3]int
		answers, notices [3][]float64 // ms above the floor, by the edit's site
		senders          sync.WaitGroup
	)
	start := time.Now().Add(time.Second)
	for site, address := range addresses {
		conn := dial(address)
		frame{hello}.sendTo(conn)
		go readFrames(conn, func(f frame) {
			waited, origin := (time.Since(start)-f.due()).Seconds()*1000, f.origin()
			mu.Lock()
			defer mu.Unlock()
			switch {
			case f.due() < warmUp:
			case f.kind() == answer:
				answers[origin] = append(answers[origin], waited-floor[origin])
			default:
				notices[origin] = append(notices[origin], waited-oneWay[origin][site])
			}
		})
		senders.Go(func() {
			meanGap := 3 * float64(time.Second) / *rate
			for due := time.Duration(0); due < warmUp+*duration; due += 1 + time.Duration(rand.ExpFloat64()*meanGap) {
				alarm.SleepUntil(start.Add(due))
				newEdit(site, due).sendTo(conn)
				if due >= warmUp {
					sent[site]++
				}
			}
		})
	}
	senders.Wait()
	time.Sleep(time.Second)
	mu.Lock()
	defer mu.Unlock()
	for site := range addresses {
		if len(answers[site]) != sent[site] || len(notices[site]) != 2*sent[site] {
			log.Fatalf("site %d was sent %d edits, but there were %d answers and %d notices", site, sent[site], len(answers[site]), len(notices[site]))
		}
		fmt.Printf("site %d: ack %s; seen %s\n", site, percentiles(answers[site]), percentiles(notices[site]))
	}
}

func percentiles(ms []float64) string {
	slices.Sort(ms)
	return fmt.Sprintf("p50 %.1f p99 %.1f p99.9 %.1f", ms[len(ms)/2], ms[len(ms)*99/100], ms[len(ms)*999/1000])
}
