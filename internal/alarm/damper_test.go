package alarm

import (
	"runtime"
	"strings"
	"testing"
	"time"
)

func TestHushIsKeptOnceAndEnds(t *testing.T) {
	if !canDoze {
		t.Skip("there is no damper on this system")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(minProcessors))
	keepers := func() int {
		stacks := make([]byte, 1<<20)
		return strings.Count(string(stacks[:runtime.Stack(stacks, true)]), "created by quillmesh.dev/quillmesh/internal/alarm.(*MonitorDamper)")
	}
	var v MonitorDamper
	v.Keep(true)
	v.Keep(true)
	if n := keepers(); n != 1 {
		t.Errorf("%d goroutines keep it", n)
	}
	v.Keep(false)
	for limit := time.Now().Add(time.Minute); keepers() > 0; time.Sleep(dozeFor) {
		if time.Now().After(limit) {
			t.Fatal("it did not end")
		}
	}
}
