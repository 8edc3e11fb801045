package conformance

import (
	"archive/zip"
	"io/fs"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestAZipHasALedgerHoweverFarItsDayIsFromToday(t *testing.T) { checkZippedLedger(t, 24*time.Hour) }

func TestAZipHasALedgerOnceThoughDaysAreVeryLong(t *testing.T) {
	checkZippedLedger(t, 1000*24*time.Hour)
}

func checkZippedLedger(t *testing.T, period time.Duration) {
	c, n, _ := start(t, lab.Config{PoolPeriod: period, Delays: &lab.Delays{}, Sizes: [3]int{2, 1, 1}, Flags: []string{"--history", "0"}})
	appendWords(t, n, "d", "Paid for. ")
	for _, days := range []time.Duration{401, -2} {
		c.Nodes.Kill()
		for _, n := range c.Nodes {
			n.ClockOffset = days * 24 * time.Hour
		}
		must(t, c.Nodes.Start())
		labtest.WaitReady(t, c.Nodes)
		var archive *zip.Reader
		eventually(t, "a whole backup", func() bool {
			body := tryAsk(n, "GET /v1/admin/backup", "").body
			archive, _ = zip.NewReader(strings.NewReader(body), int64(len(body)))
			return archive != nil
		})
		var rows []byte
		names, _ := fs.Glob(archive, "ledger/*")
		for _, name := range names {
			ledger, err := fs.ReadFile(archive, name)
			must(t, err)
			rows = append(rows, ledger...)
		}
		if strings.Count(string(rows), `"doc":"d"`) != 1 {
			t.Errorf("after %d days, %v have the rows %q", days, names, rows)
		}
	}
}
