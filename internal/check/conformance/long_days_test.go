package conformance

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestSpendListsOnlyTrueDaysThoughFourHundredOfThemOverflowADuration(t *testing.T) {
	const period = 1000 * 24 * time.Hour
	c := labtest.Start(t, lab.Config{Delays: &lab.Delays{}, PoolPeriod: period})
	var spend struct{ Days []time.Time }
	must(t, json.Unmarshal([]byte(want(t, c.Nodes[0], "GET /v1/pool/spend?days=400", "", "200").body), &spend))
	var days []time.Time
	for day := time.Unix(0, 0); day.Before(time.Now()); day = day.Add(period) {
		days = append(days, day)
	}
	if !slices.EqualFunc(spend.Days, days, time.Time.Equal) {
		t.Errorf("it lists %d days, and there have been %d", len(spend.Days), len(days))
	}
}
