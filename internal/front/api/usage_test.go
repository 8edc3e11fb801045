package api

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestDaysThatAreAskedForAtOnceEachListTheirOwnAgents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var totals agentTotals
		sum := func(day time.Time) (map[string]int64, error) {
			time.Sleep(time.Second / 3)
			return map[string]int64{"bot": day.Unix()}, nil
		}
		var askers sync.WaitGroup
		for i := range int64(20) {
			askers.Go(func() {
				if agents, known := totals.of(t.Context(), time.Unix(i%5, 0), sum); !known || len(agents) != 1 || agents[0].Spent != i%5 {
					t.Errorf("day %d has %v", i%5, agents)
				}
			})
		}
		askers.Wait()
	})
}
